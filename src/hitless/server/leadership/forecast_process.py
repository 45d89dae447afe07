"""Computes a forecast in a process of its own, since a dry run takes seconds of CPU time."""

import asyncio
import os
import sys
import time

import msgspec

from hitless.orchestrator.model.plan import Forecast
from hitless.orchestrator.planning.forecast import ForecastInputs, compute_forecast

_TIMEOUT_S = 240.0  # Well after the forecast's own deadlines.
_NICENESS = 10


async def compute_forecast_in_process(inputs: ForecastInputs) -> Forecast:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", __name__),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
    )
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            output, _ = await process.communicate(msgspec.msgpack.encode(inputs))
    except TimeoutError:
        raise ChildProcessError(f"the forecast took longer than {_TIMEOUT_S:g} s") from None
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise ChildProcessError(f"the forecast's process exited with {process.returncode}")
    return msgspec.msgpack.decode(output, type=Forecast)


def main() -> None:
    os.nice(_NICENESS)
    inputs = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ForecastInputs)
    started_s = time.monotonic()
    forecast = compute_forecast(inputs, lambda: time.monotonic() - started_s)
    sys.stdout.buffer.write(msgspec.msgpack.encode(forecast))


if __name__ == "__main__":
    main()

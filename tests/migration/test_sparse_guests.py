"""A migration omits the holes in a guest's RAM, but no write to them that bypasses the tracking."""

import pytest

from tests.migration.test_guest_state import WAIT_BEFORE_SWITCHOVER, execute, run_scripted_guest
from tests.support.waiting import wait_until

OFFSET = 20 << 20
START_CHILD = f"""
import builtins
reader, builtins.writer = os.pipe()
if not os.fork():
    os.read(reader, 1)
    ram[{OFFSET}:{OFFSET + 3}] = b"new"
    os._exit(0)
os.close(reader)
"""


@pytest.mark.parametrize("release", [1, 5])
@pytest.mark.parametrize(
    ("preparation", "write"),
    [
        (START_CHILD, "os.write(writer, b'x'); os.wait(); os.close(writer)"),
        ("pass", f"os.pwrite(3, b'new', {OFFSET})"),
    ],
    ids=["child", "pwrite"],
)
async def test_untracked_write_to_a_hole_reaches_the_destination(preparation, write, release):
    patches = (WAIT_BEFORE_SWITCHOVER, "")
    async with run_scripted_guest(patches, memory_mib=32, release=release) as (cluster, spec):
        source = cluster.hosts[0]
        assert await execute(spec, preparation) is None
        source.arm_patch()
        migration = await cluster.start_migration(spec)
        await wait_until(lambda: not source.is_patch_armed())
        assert await execute(spec, write) is None
        (source.directory / "armed-continue").touch()
        outcome = await migration.finish()
        assert outcome.status == "switched", outcome
        assert await execute(spec, f"result = ram[{OFFSET}:{OFFSET + 3}].decode()") == "new"


RECORD_RATE = """
from hitless_cloud.services.hypervisor.migration.memory.precopy import Precopy
copy_first_round = Precopy._copy_first_round
async def record_rate(precopy):
    await copy_first_round(precopy)
    with open(MARKER + "-rate", "w") as file:
        print(precopy.bytes_per_s, file=file)
Precopy._copy_first_round = record_rate
"""


@pytest.mark.parametrize("zero_mib", [0, 256], ids=["untouched", "zero pages"])
async def test_first_round_without_data_does_not_measure_the_link(zero_mib):
    """The rate decides whether the guest's TCP queues fit a pause."""
    options = {"memory_mib": 256, "link_mib_per_s": 1000, "release": 5}
    async with run_scripted_guest((RECORD_RATE, ""), **options) as (cluster, spec):
        assert await execute(spec, f"ram.write(bytes({zero_mib << 20}))") is None
        await cluster.migrate(spec)
        assert float((cluster.hosts[0].directory / "armed-rate").read_text()) > 900 << 20

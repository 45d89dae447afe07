"""Runs scenarios with real processes and in the simulator, and compares their makespans."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from hitless_lab.report import Report

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
DEFAULT_SCENARIOS = ("drain-serial.toml", "example.toml", "drain-mixed.toml", "drain.toml")


def run_scenario(command: str, scenario: Path, seed: int) -> Report:
    with tempfile.TemporaryDirectory(prefix="hitless-calibration-", dir="/var/tmp") as directory:
        report_path = Path(directory, "report.json")
        options = ["--report", str(report_path), "--seed", str(seed)]
        options += ["--directory", f"{directory}/lab"]
        program = [sys.executable, "-m", "hitless", "lab", command, str(scenario)]
        result = subprocess.run([*program, *options], capture_output=True, text=True)
        if not report_path.exists():
            raise SystemExit(f"lab {command} {scenario} wrote no report:\n{result.stderr}")
        return msgspec.json.decode(report_path.read_bytes(), type=Report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = [SCENARIO_DIRECTORY / name for name in DEFAULT_SCENARIOS]
    parser.add_argument("scenarios", nargs="*", type=Path, default=defaults)
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    options = parser.parse_args()
    for seed in options.seeds:
        for scenario in options.scenarios:
            real, simulated = (run_scenario(name, scenario, seed) for name in ("run", "simulate"))
            print(
                f"{scenario.stem}, seed {seed}: real {real.makespan_s:.1f} s ({real.result}),"
                f" simulated {simulated.makespan_s:.1f} s,"
                f" {simulated.makespan_s / real.makespan_s - 1:+.1%};"
                f" forecast {simulated.extra['forecast_s']:.1f} s",
                flush=True,
            )
            for violation in real.violations[:3]:
                print(f"  {violation.promise}: {violation.detail}")


if __name__ == "__main__":
    main()

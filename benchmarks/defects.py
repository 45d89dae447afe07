"""Upgrades to each defective release, and reports how far it came and how soon it was found."""

import argparse
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import msgspec
import tomli_w

from hitless.protocol.configuration import ConfigurationError, load_toml
from hitless_lab.defects.model import Defect, load_catalogue
from hitless_lab.report import Report

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios/canary.toml"
COLUMNS = (
    "Defect",
    "Nodes reached",
    "Restored",
    "Harmed hosts",
    "Final state",
    "Detection (s)",
    "Subject",
    "Result",
)
REACHED_PREFIX = "defect_reached_"


def run_defect(defect: Defect, options: argparse.Namespace, report_path: Path) -> None:
    scenario = tomllib.loads(options.scenario.read_text(encoding="utf-8-sig"))
    scenario["seed"] = options.seed
    defect = msgspec.structs.replace(defect, delay_s=defect.delay_s * options.delay_ratio)
    scenario.setdefault("upgrade", {})["defect"] = msgspec.to_builtins(defect)
    if options.soak_s is not None:
        scenario["upgrade"]["soak_s"] = options.soak_s
        scenario["deadline_s"] = scenario.get("deadline_s", 0) + 12 * options.soak_s
    if "faults" not in scenario:  # The operator's answer to a pause.
        canary = tomllib.loads(SCENARIO_PATH.read_text())
        scenario |= {key: canary[key] for key in ("faults", "expected")}
    report_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as name, report_path.with_suffix(".log").open("w") as log:
        path = Path(name, "canary.toml")
        path.write_text(tomli_w.dumps(scenario))
        command = [sys.executable, "-m", "hitless", "lab"]
        command += ["simulate"] if options.simulate else ["run", "--directory", f"{name}/lab"]
        command += [str(path), "--report", str(report_path)]
        subprocess.run(command, stdout=log, stderr=log, check=False)


def format_row(name: str, report: Report) -> str:
    reached = [
        f"{key.removeprefix(REACHED_PREFIX)} {count:g}"
        for key, count in report.extra.items()
        if key.startswith(REACHED_PREFIX)
    ]
    cells = [
        name,
        ", ".join(reached) or "none",
        {1: "yes", 0: "no"}.get(int(report.extra.get("defect_restored", -1)), ""),
        f"{report.extra.get('defect_harmed_host_count', '')}",
        report.final_state,
        str(report.extra.get("defect_detection_s", "missed")),
        report.pauses[-1].subject if report.pauses else "",
        " ".join([report.result, *sorted({item.promise for item in report.violations})]),
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: every defect of the catalogue")
    parser.add_argument("--catalogue", type=Path, help="a TOML file of other defects")
    parser.add_argument("--scenario", type=Path, default=SCENARIO_PATH)
    parser.add_argument("--simulate", action="store_true", help="those with a simulated_loss_ratio")
    parser.add_argument("--soak-s", type=float, help="default: the scenario's")
    parser.add_argument("--delay-ratio", type=float, default=1, help="scales each defect's delay_s")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--output-directory", type=Path, default=Path("build/defects"))
    parser.add_argument("--summarize", action="store_true", help="only read the saved reports")
    options = parser.parse_args()
    try:
        path = options.catalogue
        catalogue = load_toml(path, dict[str, Defect]) if path else load_catalogue()
    except ConfigurationError as error:
        parser.error(str(error))
    if options.simulate:
        catalogue = {name: item for name, item in catalogue.items() if item.simulated_loss_ratio}
    if unknown := sorted(set(options.names) - catalogue.keys()):
        parser.error(f"the defects {unknown} are not among {[*catalogue]}")
    index, count = options.shard
    if not 0 <= index < count:
        parser.error(f"--shard {index} {count} must satisfy 0 <= INDEX < COUNT")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    names, reports = (options.names or [*catalogue])[index::count], []
    print(f"| {' | '.join(COLUMNS)} |")
    print("|---" * len(COLUMNS) + "|")
    for name in names:
        report_path = options.output_directory / f"{name}.json"
        if not options.summarize:
            run_defect(catalogue[name], options, report_path)
        if report_path.exists():
            reports.append(msgspec.json.decode(report_path.read_bytes(), type=Report))
            print(format_row(name, reports[-1]), flush=True)
        else:
            print(f"| {name} {'| ' * (len(COLUMNS) - 1)}no report |", flush=True)
    detected = (item for item in reports if "defect_detection_s" in item.extra)
    stopped = [item for item in detected if all(v.promise != "O6" for v in item.violations)]
    print(f"\n{len(stopped)} of {len(names)} defects paused their upgrade, with no finding of O6.")
    if times_s := [item.extra["defect_detection_s"] for item in stopped]:
        print(f"Detection: median {statistics.median(times_s):.1f} s, maximum {max(times_s)} s.")
    sys.exit(sum(item.result == "pass" for item in reports) < len(names))


if __name__ == "__main__":
    main()

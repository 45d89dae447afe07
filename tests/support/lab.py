"""Runs `hitless lab` as a user would."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import tomli_w

from hitless_lab.launcher.configuration import describe_lab
from hitless_lab.launcher.credentials import create_credentials
from hitless_lab.layout import expand_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
LAB_COMMAND = (sys.executable, "-m", "hitless", "lab")


def run_lab_command(*arguments, prefix=(), expected_code=0):
    command = [*prefix, *LAB_COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result


def describe_scenario(scenario, directory):
    """Return the description of a lab that is not started."""
    layout = expand_scenario(scenario)
    return describe_lab(scenario, layout, directory, create_credentials(), (), 0)


def write_scenario(directory, name, **tables):
    """Copy scenarios/`name`.toml. A dictionary in `tables` is merged, and any other value set."""
    document = tomllib.loads((SCENARIO_DIRECTORY / f"{name}.toml").read_text())
    for key, value in tables.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    path = directory / f"{name}.toml"
    path.write_text(tomli_w.dumps(document))
    return path


def run_scenario_file(path, directory):
    """Return the report of a run that passes."""
    report_path = directory / "report.json"
    run_lab_command("run", path, "--directory", directory / "lab", "--report", report_path)
    return json.loads(report_path.read_text())

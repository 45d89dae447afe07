"""Records in stored/COMMIT the files that the code of COMMIT writes. Run it once for each release.

    python -m tests.upgrade.record_stored COMMIT

That commit's own lab and test fixtures run, so it needs root and that commit's dependencies.
"""

import contextlib
import gzip
import json
import os
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from tests.upgrade.released import extract_commit

STORED_DIRECTORY = Path(__file__).with_name("stored")
SCENARIO = """
[fleet]
control_node_count = 3
network_node_count = 2
host_count = 3
host_classes = [{ count = 3, memory_mib = 64 }]
reboot_required_ranges = [[0, 0]]
reboot_duration_s = 1
[guests]
sizes = [{ memory_mib = 4, count = 6 }]
[upgrade]
releases = [1, 2, 3]
"""
# The journal ends in a paused upgrade to release 3.
OPERATOR_COMMANDS = (
    "apply --to=2 --soak=0s --yes",
    "rollback --yes",
    "apply --to=2 --soak=1s --yes --finalize",
    "host cordon host-2",
    "apply --to=3 --soak=1h --yes --detach",
    "pause",
)
JOURNAL_SQL = "SELECT format_version || ' ' || entry FROM journal ORDER BY sequence"


def record_lab(source, output_directory):
    lab_directory = source / "lab"
    (source / "scenario.toml").write_text(SCENARIO)

    def run_lab_command(verb, *arguments):
        command = [sys.executable, "-Pm", "hitless", "lab", verb, "--directory", lab_directory]
        return subprocess.check_output([*command, *arguments], text=True)

    run_lab_command("up", source / "scenario.toml")
    try:
        for command in OPERATOR_COMMANDS:
            run_lab_command("exec", "--", sys.executable, "-Pm", "hitless", *command.split())
        processes = json.loads(run_lab_command("inventory", "--json"))["processes"]
        pid = next(item["pid"] for item in processes if item["node"] == "control-0")
        psql = ("runuser", "-u", "postgres", "--", "psql", "-XAtd", "journal", "-c", JOURNAL_SQL)
        rows = subprocess.check_output(["nsenter", f"--target={pid}", "--mount", "--net", *psql])
        (output_directory / "journal.txt.gz").write_bytes(gzip.compress(rows))
        nodes_directory = lab_directory / "nodes"
        for name in ("control-0", "host-0"):
            path = next((nodes_directory / name).rglob("node-state.jsonl"))
            shutil.copy(path, output_directory / f"node-state-{name}.jsonl")
        for path in (nodes_directory / "control-0").rglob("data.epoch"):
            shutil.copy(path, output_directory)
        for path in (nodes_directory / "storage-0").rglob("volume-records"):
            shutil.make_archive(str(output_directory / path.name), "gztar", path)
        for path in (lab_directory / "bundles").iterdir():
            manifest = zipfile.ZipFile(path).read("manifest.toml")
            (output_directory / f"manifest-{path.stem}.toml").write_bytes(manifest)
    finally:
        run_lab_command("down")


def record_fixtures(source, output_directory):
    path = source / "tests/drivers/test_record.py"
    shutil.copy(Path(__file__).with_name("record_fixtures.py.txt"), path)
    environment = os.environ | {"OUTPUT_DIRECTORY": str(output_directory)}
    subprocess.run([sys.executable, "-m", "pytest", "-q", path], env=environment, check=True)


def main(commit):
    (output_directory := STORED_DIRECTORY / commit).mkdir()
    with tempfile.TemporaryDirectory() as name:
        source = extract_commit(Path(name, "source"), commit)
        (source / "tests/drivers").mkdir(exist_ok=True)
        os.environ["PYTHONPATH"] = str(source / "src")
        with contextlib.chdir(source):
            record_fixtures(source, output_directory)
            record_lab(source, output_directory)


if __name__ == "__main__":
    main(*sys.argv[1:])

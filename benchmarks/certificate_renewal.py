"""Runs a checked upgrade, under load, after every certificate that the cloud started with expired.

In the warm-up, each certificate is first truncated, and then renewed in place. The upgrade and its
faults follow the expiry, and open every kind of connection again.
"""

import argparse
import asyncio
import os
import sys
import time
import tomllib
from pathlib import Path
from unittest import mock

from hitless.node.certificates.issuance import issue_certificate
from hitless_lab.description import load_description
from hitless_lab.launcher import configuration, database, lifecycle
from hitless_lab.launcher.credentials import create_credentials
from hitless_lab.launcher.renewal import renew_certificates
from hitless_lab.report import format_report
from hitless_lab.run import run_scenario
from hitless_lab.scenario import convert_scenario

SCENARIO = Path(__file__).parents[1] / "scenarios/smoke.toml"
FAULTS = {
    "database": ("sigkill", "upgrade_started"),
    "orchestrator": ("sigkill", "drain_started"),
}


def build_scenario(warmup_s):
    document = tomllib.loads(SCENARIO.read_text()) | {"name": "renewal", "warmup_s": warmup_s}
    document["fleet"] |= {"reboot_required_ranges": [[0, 0]], "reboot_duration_s": 1}
    document["faults"] = [
        {"id": name, "when": {"event": event}, "action": action, "target": {"component": name}}
        for name, (action, event) in FAULTS.items()
    ]
    document["expected"] = {
        "min_first_attempt_success_ratio": 0.9,  # Outside the faults, the checker requires 0.99.
        "allowed_pauses": ["member_unreachable", "api_unhealthy"],
    }
    return convert_scenario(document)


async def run_renewal(directory, lifetime_s, renew):
    expires_at, credentials, is_loaded = (
        time.time() + lifetime_s,
        create_credentials(),
        asyncio.Event(),
    )

    def issue_expiring_certificate(*arguments):
        return issue_certificate(*arguments, valid_days=(expires_at - time.time()) / 86400)

    def print_progress(message):
        print(f"{time.time() - expires_at:+6.1f} s from the expiry: {message}", file=sys.stderr)
        if message.startswith("Starting the load"):
            is_loaded.set()

    async def replace_files():
        await is_loaded.wait()
        await asyncio.sleep(5)
        paths = [path.with_suffix(".crt") for path in directory.glob("nodes/*/config/**/*.key")]
        contents = {path: path.read_bytes() for path in paths}
        for path in paths:
            os.truncate(path, 300)
        print_progress(f"Truncated {len(paths)} certificates")
        await asyncio.sleep(5)
        for path, content in contents.items():
            path.write_bytes(content)
        if renew:
            renew_certificates(load_description(directory), credentials.authority, 365 * 86400)
            print_progress("Renewed them")

    options = lifecycle.LaunchOptions(directory, print_progress, credentials=credentials)
    with (
        mock.patch.object(configuration, "issue_certificate", issue_expiring_certificate),
        mock.patch.object(database, "issue_certificate", issue_expiring_certificate),
    ):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(replace_files())
            return await run_scenario(build_scenario(lifetime_s), options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="For the lab; it is kept.")
    parser.add_argument("--lifetime", type=float, default=40, help="Seconds, from the start.")
    parser.add_argument("--no-renewal", action="store_true", help="The control, which must fail.")
    options = parser.parse_args()
    directory = options.directory.absolute()
    report = asyncio.run(run_renewal(directory, options.lifetime, not options.no_renewal))
    print(format_report(report))
    sys.exit(report.result != "pass")


if __name__ == "__main__":
    main()

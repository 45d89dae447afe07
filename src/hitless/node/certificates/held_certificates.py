"""Remembers when the certificate expires that each service has loaded at its start.

A service of hitless 0.1.0 uses the node's files, loads no renewal, and answers no diagnostics.
"""

import contextlib
import os
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
from cryptography import x509

from hitless.linux.files import write_file
from hitless.node.certificates.certificate_checks import describe_expiry
from hitless.node.supervision.process import ServiceProcess
from hitless.protocol.configuration import NodeConfig


class HeldCertificates:
    def __init__(self, config: NodeConfig) -> None:
        self._certificate_path = Path(config.tls.certificate)
        self._path = Path(config.runtime_directory, "held-certificates.json")
        self._expiry_times: dict[str, float] = {}  # By incarnation.
        with contextlib.suppress(OSError, ValueError):
            self._expiry_times = msgspec.json.decode(self._path.read_bytes(), type=dict[str, float])

    def record_processes(self, processes: Collection[ServiceProcess]) -> None:
        """Only a process that has started after the file's latest change is known to hold it."""
        new = [item for item in processes if item.record.incarnation not in self._expiry_times]
        with contextlib.suppress(OSError, ValueError):  # The check of the file reports these.
            certificate = x509.load_pem_x509_certificate(self._certificate_path.read_bytes())
            changed_at = self._certificate_path.stat().st_ctime
            self._expiry_times |= {
                item.record.incarnation: certificate.not_valid_after_utc.timestamp()
                for item in new
                if changed_at <= _compute_start_unix_s(item)
            }
            current = {item.record.incarnation for item in processes} & self._expiry_times.keys()
            self._expiry_times = {key: self._expiry_times[key] for key in current}
            write_file(self._path, msgspec.json.encode(self._expiry_times), sync=False)

    async def find_problems(
        self, processes: Collection[ServiceProcess], valid_for_s: float
    ) -> list[str]:
        self.record_processes(processes)
        problems = []
        for process in processes:
            expires_at = self._expiry_times.get(process.record.incarnation)
            subject = f"the certificate that {process.describe()} has loaded"
            problem = expires_at and describe_expiry(subject, expires_at, valid_for_s)
            if problem and await process.lacks_diagnostics():
                problems.append(f"{problem}; after a renewal, end that process to restart it")
        return problems


def _compute_start_unix_s(process: ServiceProcess) -> float:
    start_s = (process.record.start_time + 1) / os.sysconf("SC_CLK_TCK")  # It is rounded down.
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_s

"""Signals against a real Prometheus that requires mutual TLS and a password."""

import asyncio
import socket
import subprocess
import time

import pytest
from msgspec.structs import replace

from hitless.server.leadership.signals import ConfiguredSignals
from hitless.server.signal_config import PrometheusConfig, SignalConfig
from tests.support.postgres import find_free_port

PASSWORD_HASH = (
    "$2b$04$QzFbyj.hryosL5dqo4DRCuHGbyZlHjFe9hZ.TWkz1Ppl4JoYHlX1G"  # bcrypt of "secret".
)
FILES = {
    "password": "secret\r\n",
    "prometheus.yml": "{global: {evaluation_interval: 100ms}, rule_files: [rules.yml]}",
    "rules.yml": """groups: [{name: test, rules: [
        {alert: Firing, expr: vector(7)}, {alert: Inactive, expr: vector(0) > 1}]}]""",
    "web.yml": f"""{{basic_auth_users: {{hitless: "{PASSWORD_HASH}"}}, tls_server_config: {{
        cert_file: tls.pem, key_file: tls.key, client_ca_file: tls.pem,
        client_auth_type: RequireAndVerifyClientCert}}}}""",
}
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=test"
    " -addext subjectAltName=IP:127.0.0.1"
)


def find_failure(config, **fields):
    signals = ConfiguredSignals([SignalConfig("test", **fields)], config)
    return "".join(blocker.detail for blocker in asyncio.run(signals.check_gate("soak", "2")))


@pytest.fixture(scope="module")
def prometheus(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prometheus")
    for name, content in FILES.items():
        (directory / name).write_text(content)
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=directory, check=True, capture_output=True)
    address = f"127.0.0.1:{find_free_port()}"
    certificate, key, password = (str(directory / n) for n in ("tls.pem", "tls.key", "password"))
    config = PrometheusConfig(
        f"https://{address}",
        certificate,
        certificate,
        key,
        username="hitless",
        password_file=password,
    )
    command = ["prometheus", "--config.file=prometheus.yml", "--web.config.file=web.yml"]
    command += ["--storage.tsdb.path=data", f"--web.listen-address={address}"]
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            deadline = time.monotonic() + 30
            while failure := find_failure(config, alert="Inactive"):
                assert time.monotonic() < deadline, failure
                time.sleep(0.1)
            yield config
        finally:
            process.kill()


@pytest.mark.parametrize(
    ("fields", "expected_detail"),
    [
        ({"query": "vector(1)", "min": 1, "max": 1}, ""),
        ({"query": "0.5", "min": 1}, "is 0.5, expected min=1"),
        ({"query": "vector(3)", "max": 1}, "is 3, expected max=1"),
        ({"query": "vector(0) / 0", "max": 1}, "is nan"),
        ({"query": "vector(1) / 0", "min": 1}, "is inf"),
        ({"query": "missing_metric", "max": 1}, "no data"),
        ({"query": "up[1m]", "max": 1}, "returns a matrix"),
        ({"query": "sum(", "max": 1}, "parse error"),
        ({"alert": "Inactive"}, ""),
        ({"alert": "Firing"}, "Firing is firing with 7"),
        ({"alert": "Misspelled"}, "no alerting rule Misspelled"),
        ({"command": ("false",), "gates": ("role",)}, ""),
        ({"command": ("sh", "-c", "echo $HITLESS_GATE $HITLESS_RELEASE; exit 1")}, "1: soak 2"),
    ],
)
def test_only_evidence_passes(prometheus, fields, expected_detail):
    detail = find_failure(prometheus, **fields)
    assert expected_detail in detail
    assert bool(detail) == bool(expected_detail), detail


@pytest.mark.parametrize(
    ("changes", "expected_detail"),
    [
        ({"username": "other"}, "status 401"),
        ({"authority": ""}, "CERTIFICATE_VERIFY_FAILED"),
        ({"certificate": "", "key": ""}, "BAD_CERTIFICATE"),
    ],
)
def test_failed_connection_is_no_pass(prometheus, changes, expected_detail):
    config = replace(prometheus, **changes)
    assert expected_detail in find_failure(config, alert="Inactive")


@pytest.mark.parametrize(
    "fields", [{}, {"query": "up"}, {"alert": "A", "max": 1}, {"query": "up", "min": 2, "max": 1}]
)
def test_invalid_signal_is_refused(fields):
    with pytest.raises(ValueError, match="signal test"):
        SignalConfig("test", **fields)


def test_unreachable_prometheus_is_no_pass():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        config = PrometheusConfig(f"http://127.0.0.1:{closed_socket.getsockname()[1]}")
        assert "no answer from" in find_failure(config, alert="Inactive", timeout_s=0.5)

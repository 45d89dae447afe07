"""HAProxy: on each control node in front of the APIs, and on the client in front of those."""

import json
import signal
from pathlib import Path

from hitless.control_node import MONOTONIC_TIME_SOURCE
from hitless.linux.files import write_file
from hitless.rpc.tls import TlsConfig
from hitless_cloud.failover.config import REFUSAL_PORT
from hitless_cloud.services.api.application import MAX_BODY_BYTES
from hitless_lab.description import API_PORT, PROXY_PORT, LabDescription, LabNode
from hitless_lab.launcher.commands import install_library
from hitless_lab.launcher.node_init import NODE_MOUNT
from hitless_lab.launcher.topology import BALANCER_ADDRESS
from hitless_lab.launcher.units import Unit, count_cpus

_CONFIG_DIRECTORY = f"{NODE_MOUNT}/config"
_HEALTH_PORT = 8404
# After a stall, requests queue here instead of each starting a TLS handshake with the API, which
# would prolong the stall. The limit for each API grows with the proxy's requests in progress, so
# that an API can hold those of a planned switchover (journal/control-plane-speed.md).
_MIN_API_CONNECTIONS, _MAX_API_CONNECTIONS = 8, 32
_FULL_LOAD_REQUEST_COUNT = 192
# HAProxy cannot evict a client, so its last connections are for sources that have few.
_MAX_CLIENT_COUNT, _UNRESERVED_CLIENT_COUNT, _RESERVE_PER_SOURCE = 8000, 7000, 8
# A stopping API waits until its idle connections are closed. With a shorter delay, requests wait
# for TLS handshakes all the time (journal/lab.md).
_PURGE_DELAY = "1s"
# A request takes a connection to an API only once it is whole, so the buffer must hold the largest.
_MAX_HEADER_BYTES = 16 << 10  # Of the headers, and again of the URL.
_BUFFER_BYTES = MAX_BODY_BYTES + 4 * _MAX_HEADER_BYTES
# HAProxy's status, and the API's error code that says the same.
_ERRORS = {
    502: ("outcome_unknown", "the API process failed before it answered"),
    503: ("unavailable", "no API process accepts connections"),
    504: ("outcome_unknown", "the API process did not answer in time"),
}
# Only a failed connection attempt is retried: nothing of the request was sent then.
_COMMON_SETTINGS = """\
global
    nbthread 1
    maxconn 8100
    hard-stop-after 2s

defaults
    balance roundrobin
    retries 3
    option redispatch 1
    timeout connect 1s
    timeout client 120s
    timeout check 2s
    default-server check inter 1s fall 2 rise 1
"""


def configure_api_proxy(
    description: LabDescription, node: LabNode, tls: TlsConfig, node_environment: dict[str, str]
) -> Unit:
    pem = Path(tls.certificate).read_bytes() + Path(tls.key).read_bytes()
    write_file(node.config_directory / "haproxy.pem", pem, sync=False)
    # Clients leave a node whose API is drained, so that its reboot resets no connection.
    is_drained = f"!{{ srv_is_up(api/{node.name}) }} {{ nbsrv(api) gt 0 }}"
    too_large = _format_error("body_too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
    lines = [
        "listen api",
        "mode http",
        f"bind {node.addresses['public']}:{PROXY_PORT} ssl crt {_CONFIG_DIRECTORY}/haproxy.pem",
        f"maxconn {_MAX_CLIENT_COUNT}",
        "stick-table type ipv6 size 100k expire 10s store conn_cur",
        "tcp-request connection track-sc0 src",
        f"tcp-request connection reject if {{ fe_conn gt {_UNRESERVED_CLIENT_COUNT} }}"
        f" {{ sc0_conn_cur gt {_RESERVE_PER_SOURCE} }}",
        "http-after-response set-header Connection close if { status 401 }",
        "option idle-close-on-response",
        "option httpchk GET /health",
        f"http-after-response set-header Connection close if {is_drained}",
        "timeout queue 2300ms",  # Outlasts a planned switchover (journal/switchover.md).
        f"fullconn {_FULL_LOAD_REQUEST_COUNT}",
        "retry-on conn-failure",
        "http-reuse always",
        "option http-buffer-request",
        f"http-request return status 413 content-type application/json string '{too_large}'"
        f" if {{ req.body_size gt {MAX_BODY_BYTES} }}",
        f"http-request deny status 400 if {{ req.hdrs,length gt {_MAX_HEADER_BYTES} }}"
        f" || {{ url,length gt {_MAX_HEADER_BYTES} }}",
        "timeout http-request 10s",
        "timeout http-keep-alive 110s",
        "timeout server 4s",
        "use_backend refusals if { nbsrv(api) eq 0 }",
    ]
    error_files = []
    for status, (code, message) in _ERRORS.items():
        body = _format_error(code, message)
        (node.config_directory / f"{status}.http").write_bytes(
            "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\n"
            f"Retry-After: 1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        error_files.append(f"errorfile {status} {_CONFIG_DIRECTORY}/{status}.http")
    lines += [
        f"server {peer.name} {peer.addresses['management']}:{API_PORT} ssl verify required "
        f"verifyhost {peer.name} ca-file {_CONFIG_DIRECTORY}/authority.crt "
        f"pool-purge-delay {_PURGE_DELAY} maxconn {_MAX_API_CONNECTIONS} "
        f"minconn {min(_MIN_API_CONNECTIONS, 2 * count_cpus())}"
        for peer in description.get_nodes("control")
    ]
    lines += [*error_files, "backend refusals", "mode http", "retries 0", "timeout server 2s"]
    lines.append(f"server database_agent 127.0.0.1:{REFUSAL_PORT} no-check")
    lines += [f"errorfile {status} {_CONFIG_DIRECTORY}/503.http" for status in _ERRORS]
    # Without TLS, the balancer's check costs almost nothing.
    lines += ["frontend health", "mode http", "timeout client 5s", "timeout http-request 5s"]
    lines.append(f"http-request return status 404 if {is_drained}")
    lines.append("http-request return status 200")
    lines.append(f"bind {node.addresses['public']}:{_HEALTH_PORT}")
    lines += ["global", f"tune.bufsize {_BUFFER_BYTES}"]
    return _write_configuration(description, node, lines, node_environment)


def configure_balancer(
    description: LabDescription, node: LabNode, node_environment: dict[str, str]
) -> Unit:
    """It passes TCP through, and stands in for the customer's own layer 4 load balancer."""
    lines = [
        "listen proxies",
        "mode tcp",
        f"bind {BALANCER_ADDRESS}:{PROXY_PORT}",
        "option httpchk GET /",
        "http-check disable-on-404",  # No new connections; the open ones stay.
        "timeout server 120s",
    ]
    lines += [
        f"server {peer.name} {peer.addresses['public']}:{PROXY_PORT} port {_HEALTH_PORT} "
        "on-marked-down shutdown-sessions"
        for peer in description.get_nodes("control")
    ]
    return _write_configuration(description, node, lines, node_environment)


def _format_error(code: str, message: str) -> str:
    return json.dumps({"error": {"code": code, "message": message}})


def _write_configuration(
    description: LabDescription, node: LabNode, lines: list[str], node_environment: dict[str, str]
) -> Unit:
    content = _COMMON_SETTINGS + "\n" + "\n    ".join(lines) + "\n"
    (node.config_directory / "haproxy.cfg").write_text(content)
    command = ("haproxy", "-db", "-f", f"{_CONFIG_DIRECTORY}/haproxy.cfg")
    libraries = [install_library(description, node, MONOTONIC_TIME_SOURCE)]
    if skew_library := node_environment.get("LD_PRELOAD"):  # It still applies.
        libraries.append(skew_library)
    return Unit(
        "haproxy", command, {"LD_PRELOAD": ":".join(libraries)}, drain_signal=signal.SIGUSR1
    )

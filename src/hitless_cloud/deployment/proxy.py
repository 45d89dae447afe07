"""The configuration of HAProxy, which runs on each control node in front of the APIs."""

import json
import textwrap
from pathlib import Path

from hitless_cloud.deployment.ports import (
    API_PORT,
    PROXY_ADMIN_SOCKET,
    PROXY_HEALTH_PORT,
    PROXY_PORT,
)
from hitless_cloud.deployment.site import Node, Site
from hitless_cloud.failover.config import REFUSAL_PORT
from hitless_cloud.services.api.application import MAX_BODY_BYTES

MIN_API_CONNECTIONS = 8
# A queue of this length means overload. A stall cannot cause it at 1,000 requests/s for each proxy,
# because a request is queued for at most 2.3 s.
OVERLOAD_QUEUE_LENGTH = 2400
SHORT_QUEUE_LENGTH = 64  # The limit during overload. It keeps every API process busy.
_MAX_HEADER_BYTES = 16 << 10  # Of the headers, and again of the URL.
# HAProxy's status, and the API's error code that says the same.
_ERRORS = {
    502: ("outcome_unknown", "the API process failed before it answered"),
    503: ("unavailable", "no API process accepts connections"),
    504: ("outcome_unknown", "the API process did not answer in time"),
}
COMMON_SETTINGS = """\
global
    maxconn 8100
    # By default HAProxy stops reusing backend connections once clients hold 20% of its descriptors.
    tune.pool-low-fd-ratio 90
    tune.pool-high-fd-ratio 95

defaults
    balance roundrobin
    retries 3
    option redispatch 1
    timeout connect 1s
    timeout client 120s
    timeout check 2s
    default-server check inter 1s fall 2 rise 1
"""
# The limits on connections to an API, the queue timeout and the purge delay were measured:
# journal/design/control-plane-speed.md, overload.md, switchover.md and lab.md.
_PROXY_SETTINGS = """
global
    # A request takes a connection to an API only once it is whole, so this holds the largest.
    tune.bufsize {buffer_bytes}
    # The node agent loads renewed certificates through it.
    stats socket {admin_socket} mode 600 level admin
    # As root, the public listener could read this node's database passwords.
    user haproxy
    group haproxy
    chroot /var/lib/haproxy

listen api
    mode http
    bind {api_endpoint} ssl crt {directory}/haproxy.pem alpn http/1.1
    # With HTTP/2, one connection could hold a hundred buffers.
    option disable-h2-upgrade
    # HAProxy cannot evict a client, so its last 1,000 connections are for sources that have few.
    maxconn 8000
    stick-table type ipv6 size 100k expire 10s store conn_cur
    tcp-request connection track-sc0 src
    tcp-request connection reject if {{ fe_conn gt 7000 }} {{ sc0_conn_cur gt 8 }}
    http-after-response set-header Connection close if {{ status 401 }}
    option idle-close-on-response
    option httpchk GET /health
    # Clients leave a node whose API is drained, so that its reboot resets no connection.
    http-after-response set-header Connection close if {is_drained}
    # Only while another node serves. In a general outage, a handshake would delay each refusal.
    http-after-response set-header Connection close if {is_cut_off}
    # Outlasts a planned move of the database primary.
    timeout queue 2300ms
    # After a stall, requests queue here instead of each starting a TLS handshake with an API. Each
    # API's limit grows from minconn to maxconn as the requests in progress approach this.
    fullconn 192
    # Retry only a failed connection attempt: nothing of the request was sent then.
    retry-on conn-failure
    http-reuse always
    option http-buffer-request
    http-request return status 413 content-type application/json string '{too_large}' \
if {{ req.body_size gt {body_bytes} }}
    http-request deny status 400 if {{ req.hdrs,length gt {header_bytes} }} \
|| {{ url,length gt {header_bytes} }}
    # In overload, refuse a request at once unless the queue is short. The counter of refusals
    # extends that state, which ends 1 to 2 s after the last one.
    http-request track-sc1 int(0) table overload if {{ queue ge {short_queue_length} }}
    http-request sc-inc-gpc0(1) if {{ queue ge {overload_queue_length} }} \
|| {{ sc1_gpc0_rate gt 0 }}
    http-request return status 503 content-type application/json string '{overloaded}' \
hdr Retry-After 1 if {{ sc1_gpc0_rate gt 0 }}
    .if version_atleast(2.9)
    timeout client-hs 5s
    .endif
    timeout http-request 10s
    timeout http-keep-alive 110s
    timeout server 4s
    use_backend refusals if {{ nbsrv(api) eq 0 }}
    # A stopping API waits until its idle connections are closed, so purge them within a second.
{servers}
{api_errors}

backend overload
    stick-table type integer size 1 store gpc0_rate(1s)

# While no API process runs, the database agent refuses requests and names what it waits for.
backend refusals
    mode http
    retries 0
    timeout server 2s
    server database_agent 127.0.0.1:{refusal_port} no-check
{refusal_errors}

# These three take no requests. They tell a node that is cut off from the last one that is left.
# A first failure can take 3 s, and the clients must have left within 5 s.
backend own_database
    mode http
    option httpchk GET /health/database
    server api {own_server} no-ssl-reuse fall 3 fastinter 200ms

backend other_apis
    mode http
    option httpchk GET /health
{other_apis}

backend other_proxies
    mode http
    option httpchk GET /health/database
{proxies}

# For the load balancer in front of the control nodes. On 404 it must stop opening connections, and
# keep the open ones.
frontend health
    mode http
    bind {health_endpoint}
    option disable-h2-upgrade
    timeout client 5s
    timeout http-request 5s
    http-request return status 404 if {is_drained}
    http-request return status 404 if {is_cut_off}
    http-request return status 200
"""


def format_proxy_config(
    site: Site, node: Node, directory: Path, min_api_connections: int = MIN_API_CONNECTIONS
) -> str:
    """`directory` has haproxy.pem, authority.crt and the files of `list_error_files`."""

    def format_server(peer: Node, port: int) -> str:
        return (
            f"{peer.format_endpoint(port, 'management')} ssl verify required"
            f" verifyhost {peer.name} ca-file {directory}/authority.crt"
        )

    others = [peer for peer in site.control_nodes if peer.name != node.name]
    # A node with a wrong date or authority verifies no certificate, and must still see the others
    # serve. These checks send no secret, and decide only whether a node that cannot serve leaves.
    proxies = [
        f"server {peer.name} {peer.format_endpoint(PROXY_PORT, 'public')} ssl verify none fall 1"
        for peer in others
    ]
    # A resumed TLS session verifies no certificate, so its check could pass with a wrong date.
    other_apis = [
        f"server {peer.name} {format_server(peer, API_PORT)} no-ssl-reuse fastinter 200ms"
        for peer in others
    ]
    servers = [
        f"server {peer.name} {format_server(peer, API_PORT)}"
        f" pool-purge-delay 1s maxconn 32 minconn {min_api_connections}"
        for peer in site.control_nodes
    ]
    return COMMON_SETTINGS + _PROXY_SETTINGS.format(
        directory=directory,
        admin_socket=PROXY_ADMIN_SOCKET,
        api_endpoint=node.format_endpoint(PROXY_PORT, "public"),
        health_endpoint=node.format_endpoint(PROXY_HEALTH_PORT, "public"),
        refusal_port=REFUSAL_PORT,
        buffer_bytes=MAX_BODY_BYTES + 4 * _MAX_HEADER_BYTES,
        body_bytes=MAX_BODY_BYTES,
        header_bytes=_MAX_HEADER_BYTES,
        too_large=_format_error("body_too_large", f"the body exceeds {MAX_BODY_BYTES} bytes"),
        short_queue_length=SHORT_QUEUE_LENGTH,
        overload_queue_length=OVERLOAD_QUEUE_LENGTH,
        overloaded=_format_error("overloaded", "requests arrive faster than the API serves them"),
        is_drained=f"!{{ srv_is_up(api/{node.name}) }} {{ nbsrv(api) gt 0 }}",
        is_cut_off="{ nbsrv(other_apis) eq 0 } { nbsrv(own_database) eq 0 }"
        " { nbsrv(other_proxies) gt 0 }",
        other_apis=_indent_lines(other_apis),
        own_server=format_server(node, API_PORT),
        proxies=_indent_lines(proxies),
        servers=_indent_lines(servers),
        api_errors=_indent_lines([f"errorfile {key} {directory}/{key}.http" for key in _ERRORS]),
        refusal_errors=_indent_lines([f"errorfile {key} {directory}/503.http" for key in _ERRORS]),
    )


def list_error_files() -> dict[str, bytes]:
    """Return, by file name, the retryable responses that replace HAProxy's own."""
    bodies = {status: _format_error(*error) for status, error in _ERRORS.items()}
    return {
        f"{status}.http": (
            "HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\n"
            f"Retry-After: 1\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        ).encode()
        for status, body in bodies.items()
    }


def _format_error(code: str, message: str) -> str:
    return json.dumps({"error": {"code": code, "message": message}})


def _indent_lines(lines: list[str]) -> str:
    return textwrap.indent("\n".join(lines), "    ")

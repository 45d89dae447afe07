"""HAProxy: on each control node in front of the APIs, and on the client in front of those."""

import signal
from pathlib import Path

from hitless.control_node import MONOTONIC_TIME_SOURCE
from hitless.linux.files import write_file
from hitless.protocol.configuration import HaproxyConfig
from hitless.rpc.tls import TlsConfig
from hitless_cloud.deployment import proxy
from hitless_cloud.deployment.ports import PROXY_HEALTH_PORT, PROXY_PORT
from hitless_lab.description import LabDescription, LabNode
from hitless_lab.launcher.commands import install_library
from hitless_lab.launcher.node_init import NODE_MOUNT
from hitless_lab.launcher.topology import BALANCER_ADDRESS, describe_node, describe_site
from hitless_lab.launcher.units import Unit, count_cpus

_CONFIG_DIRECTORY = Path(NODE_MOUNT, "config")
_LAB_SETTINGS = """\
global
    nbthread {thread_count}
    hard-stop-after 2s

"""


def describe_paths(config: HaproxyConfig) -> HaproxyConfig:
    """The lab's HAProxy names its files under the node's mount."""
    paths = (str(_CONFIG_DIRECTORY / name) for name in ("haproxy.pem", "authority.crt"))
    return HaproxyConfig(config.admin_socket, *paths)


def configure_api_proxy(
    description: LabDescription, node: LabNode, tls: TlsConfig, node_environment: dict[str, str]
) -> Unit:
    pem = Path(tls.certificate).read_bytes() + Path(tls.key).read_bytes()
    write_file(node.config_directory / "haproxy.pem", pem, sync=False)
    for name, content in proxy.list_error_files().items():
        (node.config_directory / name).write_bytes(content)
    settings = proxy.format_proxy_config(
        describe_site(description.scenario, description.nodes),
        describe_node(description.scenario, node),
        _CONFIG_DIRECTORY,
        min(proxy.MIN_API_CONNECTIONS, 2 * count_cpus()),
    )
    return _write_configuration(description, node, settings, node_environment)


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
        f"server {peer.name} {peer.addresses['public']}:{PROXY_PORT} port {PROXY_HEALTH_PORT} "
        "on-marked-down shutdown-sessions"
        for peer in description.get_nodes("control")
    ]
    settings = proxy.COMMON_SETTINGS + "\n" + "\n    ".join(lines) + "\n"
    return _write_configuration(description, node, settings, node_environment)


def _write_configuration(
    description: LabDescription, node: LabNode, settings: str, node_environment: dict[str, str]
) -> Unit:
    lab_settings = _LAB_SETTINGS.format(thread_count=description.scenario.api.proxy_thread_count)
    (node.config_directory / "haproxy.cfg").write_text(lab_settings + settings)
    command = ("haproxy", "-db", "-f", f"{_CONFIG_DIRECTORY}/haproxy.cfg")
    libraries = [install_library(description, node, MONOTONIC_TIME_SOURCE)]
    if skew_library := node_environment.get("LD_PRELOAD"):  # It still applies.
        libraries.append(skew_library)
    return Unit(
        "haproxy", command, {"LD_PRELOAD": ":".join(libraries)}, drain_signal=signal.SIGUSR1
    )

import concurrent.futures
import subprocess

from hitless.linux import libc
from hitless_cloud.services.messages import Gateway
from hitless_cloud.services.network.health import GatewayProber


def choose_uplinks_after_a_drain():
    libc.unshare(libc.CLONE_NEWNET)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    gateways = [
        Gateway(node="drained", tunnel_address="10.2.0.1", health_address="192.0.2.1"),
        Gateway(node="serving", tunnel_address="10.2.0.2", health_address="127.0.0.1"),
    ]
    predecessor, successor = GatewayProber(), GatewayProber()
    try:
        predecessor.probe(gateways, {"10.2.0.1", "10.2.0.2"})
        subprocess.run(["ip", "address", "del", "192.0.2.1/32", "dev", "lo"], check=True)
        return successor.probe(gateways, {"10.2.0.2"})
    finally:
        predecessor.close()
        successor.close()


def test_successor_ignores_the_replies_that_it_received_while_idle():
    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # The namespace is this thread's.
        assert executor.submit(choose_uplinks_after_a_drain).result() == {"10.2.0.2"}

"""A permitted packet passes even while the transaction that replaces its chain commits."""

import concurrent.futures
import socket
import subprocess
import sys

from hitless_cloud.linux import libc
from hitless_cloud.linux.nftables import Nftables
from hitless_cloud.linux.nftables_netlink import Hook
from hitless_cloud.services.network.generation import ENTRY_CHAIN, Generation
from hitless_cloud.services.network.ruleset import TABLE, Ruleset

UPDATE_COUNT = 300
# On the output hook a dropped datagram fails its own send. The loop ends with standard input.
SENDER = """
import select, socket, sys
sender, drop_count = socket.socket(type=socket.SOCK_DGRAM), 0
print(flush=True)
while not select.select([sys.stdin], [], [], 0)[0]:
    for _ in range(1000):
        try:
            sender.sendto(b"", ("127.0.0.1", 7000))
        except PermissionError:
            drop_count += 1
print(drop_count)
"""


def build_base(prefix):
    base = Ruleset()
    base.add_chain("dispatch", f"goto {prefix}{ENTRY_CHAIN}", hook=Hook("output", 0, "drop"))
    return base


def build_ruleset(prefix, index):
    ruleset, chain = Ruleset(), f"{prefix}policy_{index}"
    ruleset.add_chain(chain, "udp dport 7000 accept")
    ruleset.add_set(f"{prefix}policies", "ipv4_addr : verdict", [f"127.0.0.1 : goto {chain}"])
    # Widens the time between the start of the evaluation and the lookup.
    misses = [f"udp dport {port} drop" for port in range(1, 200)]
    ruleset.add_chain(prefix + ENTRY_CHAIN, *misses, f"ip daddr vmap @{prefix}policies")
    return ruleset


def count_drops():
    libc.unshare(libc.CLONE_NEWNET)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nftables = Nftables()
    nftables.commit([f"add table {TABLE}"])
    generation = Generation(nftables, 1, build_base)
    generation.update(build_ruleset(generation.prefix, 0))
    generation.activate()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        socket.socket(type=socket.SOCK_DGRAM) as receiver,
        subprocess.Popen([sys.executable, "-c", SENDER], **pipes) as sender,
    ):
        receiver.bind(("127.0.0.1", 7000))
        sender.stdout.readline()
        for index in range(1, UPDATE_COUNT):
            generation.update(build_ruleset(generation.prefix, index))
        generation.abandon()
        return int(sender.communicate()[0])


def test_no_packet_is_dropped_while_a_map_moves_to_a_new_chain():
    with concurrent.futures.ThreadPoolExecutor(1) as executor:  # The namespace is this thread's.
        assert executor.submit(count_drops).result() == 0

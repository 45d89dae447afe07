"""Sockets that share a port or an address pair move together between real hypervisors."""

import asyncio
import contextlib
import fcntl
import socket
import struct
import subprocess
from pathlib import Path

import pytest

from hitless_cloud.linux import socket_control
from tests.migration.cluster import WITHOUT_PAUSE_LIMITS
from tests.migration.test_guest_state import execute, run_scripted_guest
from tests.migration.test_socket_state import set_md5_key
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until

PORT, SIOCOUTQ = 9000, 0x5411
CREATE_LISTENER = f"move_socket(socket.create_server(('', {PORT})), 101)"
ACCEPT = "s = open_socket(101); s.settimeout(5); move_socket(s.accept()[0], {})"
FAIL_INSTALL = ("", "intercept(sockets, 'install_sockets', fail)")


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


async def connect_client(stack, spec, source_address=None, timeout_s=5):
    address = (spec.address, PORT)
    client = await asyncio.to_thread(socket.create_connection, address, timeout_s, source_address)
    client.settimeout(5)
    return stack.enter_context(client)


async def wait_until_acknowledged(clients):
    await wait_until(lambda: not any(any(fcntl.ioctl(c, SIOCOUTQ, bytes(4))) for c in clients))


async def abort_and_migrate(cluster, spec):
    """The source rebuilds the unaccepted connections in each attempt."""
    cluster.hosts[1].arm_patch()
    assert "injected failure" in (await cluster.migrate(spec)).detail
    for _ in range(2):
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome


CREATE_GROUPS = f"""
for index in range(8):
    move_socket(socket.create_server(("", {PORT}), reuse_port=True, backlog=2), 110 + index)
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    receiver.bind(("", {PORT}))
    move_socket(receiver, 120 + index)
"""
PEEK_DATAGRAMS = """
result = [[] for _ in range(8)]
for index, payloads in enumerate(result):
    receiver = open_socket(120 + index)
    receiver.setsockopt(socket.SOL_SOCKET, 42, 0)  # SO_PEEK_OFF.
    try:
        while True:
            payloads.append(receiver.recv(99, socket.MSG_PEEK | socket.MSG_DONTWAIT).decode())
    except BlockingIOError:
        receiver.setsockopt(socket.SOL_SOCKET, 42, -1)
"""
ACCEPT_REQUESTS = """
result = []
while ready := select.select(range(110, 118), [], [], 0)[0]:
    result.append(open_socket(ready[0]).accept()[0].recv(99).decode())
"""


async def test_full_queues_of_a_reuse_port_group_move(stack):
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        assert await execute(spec, CREATE_GROUPS) is None
        clients = []
        for index in range(48):
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(b"%d" % index, (spec.address, PORT))
            with contextlib.suppress(TimeoutError):  # That listener's queue is full.
                clients.append(await connect_client(stack, spec, timeout_s=0.1))
                clients[-1].sendall(b"%d" % len(clients))
        await wait_until_acknowledged(clients)
        expected_datagrams = await execute(spec, PEEK_DATAGRAMS)
        assert min(len(clients), sum(map(len, expected_datagrams))) > 10
        await abort_and_migrate(cluster, spec)
        assert await execute(spec, PEEK_DATAGRAMS) == expected_datagrams
        requests = await execute(spec, ACCEPT_REQUESTS)
        assert sorted(int(item) for item in requests if item) == [*range(1, len(clients) + 1)]
        join_group = f"socket.create_server(('', {PORT}), reuse_port=True)"
        assert await execute(spec, join_group) is None


async def test_unaccepted_connection_keeps_the_data_after_an_urgent_byte(stack):
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        client = await connect_client(stack, spec)
        client.sendall(bytes(100))
        client.send(b"!", socket.MSG_OOB)
        client.sendall(bytes(20_000))
        await wait_until_acknowledged([client])
        await abort_and_migrate(cluster, spec)
        assert await execute(spec, ACCEPT.format(102)) is None
        assert await execute(spec, "result = open_socket(102).recv(1, socket.MSG_OOB)[0]") == 33
        assert await execute(spec, "result = read_sizes(102)") == [100, 20_000]


async def test_idle_client_of_a_deferring_listener_moves(stack):
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        option = "socket.SOL_TCP, socket.TCP_DEFER_ACCEPT"
        statements = f"{CREATE_LISTENER}; open_socket(101).setsockopt({option}, 255)"
        assert await execute(spec, statements) is None
        client = await connect_client(stack, spec)
        await abort_and_migrate(cluster, spec)
        assert await execute(spec, f"result = open_socket(101).getsockopt({option})") >= 255
        assert await execute(spec, "result = select.select([101], [], [], 0)[0]") == []
        client.sendall(bytes(7))
        assert await execute(spec, ACCEPT.format(102) + "; result = read_sizes(102)") == [7]


async def test_ended_connections_move_with_a_later_one_of_the_same_addresses(stack):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        source_address = None
        for descriptor in (104, 103):
            with await connect_client(stack, spec, source_address) as client:
                source_address = client.getsockname()
                assert await execute(spec, ACCEPT.format(descriptor)) is None
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        assert "ConnectionResetError" in await execute(spec, "read_sizes(103)")
        client = await connect_client(stack, spec, source_address)
        assert await execute(spec, ACCEPT.format(102)) is None
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome
        client.sendall(bytes(7))
        assert await execute(spec, "result = [read_sizes(102), read_sizes(103)]") == [[7], [0]]
        assert "ConnectionResetError" in await execute(spec, "read_sizes(104)")


async def test_closed_connection_does_not_keep_the_port_of_its_listener(stack):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        client = await connect_client(stack, spec)
        assert await execute(spec, ACCEPT.format(102) + "; os.close(102)") is None
        assert client.recv(1) == b""
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, f"os.close(101); {CREATE_LISTENER}") is None


async def test_unaccepted_connection_that_was_reset_keeps_its_data(stack):
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        with await connect_client(stack, spec) as client:
            client.sendall(bytes(100))
            await wait_until_acknowledged([client])
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        await abort_and_migrate(cluster, spec)
        statements = ACCEPT.format(102) + "; result = len(os.read(102, 999))"
        assert await execute(spec, statements) == 100
        assert "ConnectionResetError" in await execute(spec, "read_sizes(102)")


CLOSE_LOCAL_CLIENT = """
client, server = connect_pair()
client.close()
move_socket(server, 101)
"""


async def test_loopback_connection_whose_client_has_closed_is_not_reset():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CLOSE_LOCAL_CLIENT) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [0]
        await asyncio.sleep(0.3)  # The ACK of the FIN can be delayed.
        assert await execute(spec, "result = os.write(101, b'x')") == 1


SHARE_GROUP_ADDRESS = """
for target, host in enumerate(("", "{host}", "{host}"), 101):
    member = socket.socket(type=socket.SOCK_DGRAM)
    member.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    member.bind((host, 9000))
    request = socket.inet_aton("239.1.1.1") + bytes(4)
    member.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, request)
    move_socket(member, target)
"""
SEND_TO_GROUP = """
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
sender.sendto(bytes({size}), ("{host}", 9000))
"""


@pytest.mark.lab  # Memberships need the RTNL in the pause, which parallel tests hold for long.
@pytest.mark.parametrize("host", ["239.1.1.1", "255.255.255.255"])
async def test_each_receiver_of_a_multicast_or_broadcast_keeps_one_copy(host):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, SHARE_GROUP_ADDRESS.format(host=host)) is None
        assert await execute(spec, SEND_TO_GROUP.format(host=host, size=1)) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, SEND_TO_GROUP.format(host=host, size=2)) is None
        assert (
            await execute(spec, "result = list(map(read_sizes, (101, 102, 103)))") == [[1, 2]] * 3
        )


QUEUE_LOOPBACK_MULTICAST = """
receiver, interface = bind_udp(("239.1.1.1", 9000)), socket.inet_aton("127.0.0.1")
request = socket.inet_aton("239.1.1.1") + interface
receiver.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, request)
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_IP, socket.IP_MULTICAST_IF, interface)
sender.sendto(bytes(6), ("239.1.1.1", 9000))
move_socket(receiver, 101)
"""


@pytest.mark.lab  # It also needs the RTNL in the pause.
async def test_datagram_of_a_group_on_the_loopback_interface_moves():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, QUEUE_LOOPBACK_MULTICAST) is None
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [6]


SEND_FRAGMENT = """
import socket, struct
def send_fragment(offset_field, payload):
    header = struct.pack("!BxHHHBB2x", 0x45, 28, 7, offset_field, 64, socket.IPPROTO_UDP)
    addresses = socket.inet_aton("10.7.0.254") + socket.inet_aton("10.9.0.1")
    with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as sender:
        sender.sendto(header + addresses + payload, ("10.9.0.1", 0))
"""
# The guest gets a datagram's first fragment just before its packets are held.
SPLIT_DATAGRAM = f"""{SEND_FRAGMENT}
from hitless_cloud.services.hypervisor.relay import PacketPath
hold = PacketPath.hold
def hold_between_fragments(self):
    if not os.path.exists(MARKER):
        return hold(self)
    os.unlink(MARKER)
    send_fragment(0x2000, struct.pack("!4H", 1, 9000, 16, 0))
    self.drain()
    hold(self)
    send_fragment(1, bytes(8))
PacketPath.hold = hold_between_fragments
"""
LAST_ATTEMPT = """
from hitless_cloud.services.hypervisor.migration.sockets import fragments
fragments._MAX_POSTPONEMENT_COUNT = 0
"""


async def test_lost_fragment_does_not_overflow_the_buffer_of_a_parked_guest():
    send_datagrams = (
        "[socket.socket(type=2).sendto(bytes(9), ('10.9.0.1', 9000)) for _ in range(60)]"
    )
    patch = SPLIT_DATAGRAM.replace("send_fragment(1, bytes(8))", send_datagrams)
    patch += LAST_ATTEMPT
    patch += """
from hitless_cloud.services.hypervisor.migration.protocol import switchover
switchover._FRAGMENT_TIMEOUT_S = 0.2
read_sockets = sockets.read_sockets
def check_sockets(*arguments, **keywords):
    states = read_sockets(*arguments, **keywords)
    assert max(len(state.datagrams) for state in states) <= 8
    return states
sockets.read_sockets = check_sockets
"""
    async with run_scripted_guest((patch, "")) as (cluster, spec):
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [9] * 60


async def test_datagram_whose_fragments_are_far_apart_arrives():
    send_others = "[socket.socket(type=2).sendto(b'', ('10.9.0.1', 9)) for _ in range(20)]; "
    patch = SPLIT_DATAGRAM.replace("send_fragment(1, ", f"{send_others}send_fragment(1, ")
    async with run_scripted_guest((patch, "")) as (cluster, spec):
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [8]


@mark_known_issue("fragments-across-a-pause")
async def test_datagram_whose_last_fragment_follows_the_migration_arrives():
    patch = SPLIT_DATAGRAM.replace("send_fragment(1, bytes(8))", "")
    async with run_scripted_guest((patch, "")) as (cluster, spec):
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"
        exec(SEND_FRAGMENT + "send_fragment(1, bytes(8))", {})
        sizes = await execute(spec, "result = read_sizes(101)")
        with expect_known_issue():
            assert sizes == [8]


SEND_PACKETS_UP_TO_THE_LIMIT = """
    for _ in range(7):
        socket.socket(type=2).sendto(b'', ('10.9.0.1', 9))
    socket.socket(type=2).sendto(bytes(4000), ('10.9.0.1', 9000))
"""


async def test_wait_for_a_lost_fragment_does_not_split_a_later_packet():
    patch = SPLIT_DATAGRAM.replace("send_fragment(1, bytes(8))", SEND_PACKETS_UP_TO_THE_LIMIT)
    async with run_scripted_guest((patch + LAST_ATTEMPT, "")) as (cluster, spec):
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [4000]


async def test_guest_that_loses_a_fragment_in_every_pause_migrates():
    patch = SPLIT_DATAGRAM.replace("send_fragment(1, bytes(8))", "open(MARKER, 'w').close()")
    patch = patch.replace("28, 7,", "28, next(identifiers),") + "identifiers = iter(range(1, 999))"
    async with run_scripted_guest((patch, "")) as (cluster, spec):
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"


async def test_datagram_whose_fragments_straddle_the_pause_arrives():
    async with run_scripted_guest((SPLIT_DATAGRAM + LAST_ATTEMPT, "")) as (cluster, spec):
        assert await execute(spec, "move_socket(bind_udp(('', 9000)), 101)") is None
        cluster.hosts[0].arm_patch()
        assert (await cluster.migrate(spec)).status == "switched"
        assert await execute(spec, "result = read_sizes(101)") == [8]


CLOSE_SENDING_CLIENT = """
client, server = connect_pair()
result = client.send(bytes(1 << 22), socket.MSG_DONTWAIT)
client.close()
move_socket(server, 101)
"""


async def test_closed_loopback_connection_with_unsent_data_moves():
    async with run_scripted_guest() as (cluster, spec):
        sent_size = await execute(spec, CLOSE_SENDING_CLIENT)
        outcome = await cluster.migrate(spec)
        assert outcome.status == "switched", outcome
        sizes = await execute(spec, "result = read_sizes(101)")
        assert (sum(sizes), sizes[-1]) == (sent_size, 0)


async def check_migration_waits(cluster, spec, release_statements):
    migration = await cluster.start_migration(spec)
    await asyncio.sleep(2.5)
    assert (await migration.source.get_report(spec)).migration.status == "copying"
    assert await execute(spec, release_statements) is None
    assert (await migration.finish()).status == "switched"


SEND_URGENT_BYTE = """
listener = open_socket(101)
connection = listener.accept()[0]
connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
connection.sendall(bytes(100_000))
connection.send(b"!", socket.MSG_OOB)
connection.sendall(b"end")
move_socket(connection, 102)
"""


async def test_migration_waits_for_an_unsent_urgent_byte(stack):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, "move_socket(socket.create_server(('', 8080)), 101)") is None
        client = stack.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(60)
        client.connect((spec.address, 8080))
        assert await execute(spec, SEND_URGENT_BYTE) is None
        migration = await cluster.start_migration(spec)
        await asyncio.sleep(2.5)
        assert (await migration.source.get_report(spec)).migration.status == "copying"
        content = await asyncio.to_thread(stack.enter_context(client.makefile("rb")).read, 100_003)
        assert content == bytes(100_000) + b"end"
        assert (await migration.finish()).status == "switched"


MARK_CONGESTION = f"""
add table ip test; add chain ip test out {{ type filter hook output priority 0; }}
add rule ip test out tcp dport {PORT} ip ecn ect0 ip ecn set ce
"""


@pytest.mark.parametrize("is_urgent", [False, True], ids=["closed", "urgent"])
async def test_probes_work_after_a_congestion_mark(stack, is_urgent):
    async with run_scripted_guest() as (cluster, spec):
        Path("/proc/sys/net/ipv4/tcp_ecn").write_text("1")  # Of the cluster's namespace.
        subprocess.run(["nft", MARK_CONGESTION], check=True)
        assert await execute(spec, CREATE_LISTENER) is None
        client = stack.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(60)
        client.connect((spec.address, PORT))
        client.sendall(b"?")
        statements = SEND_URGENT_BYTE.replace("[0]", "[0]; connection.recv(1)")
        if not is_urgent:
            statements = statements.replace('b"!", socket.MSG_OOB', "b''") + "os.close(102)"
        assert await execute(spec, statements) is None
        migration = await cluster.start_migration(spec)
        if is_urgent:
            await asyncio.sleep(2)
            assert (await migration.source.get_report(spec)).migration.status == "copying"
        else:
            assert (await migration.finish()).status == "switched"
        content = await asyncio.to_thread(stack.enter_context(client.makefile("rb")).read, 100_003)
        assert content == bytes(100_000) + b"end"


SEND_LOCAL_URGENT_BYTE = """
client, server = connect_pair()
client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
result = client.send(bytes(1 << 22), socket.MSG_DONTWAIT)
client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
client.send(b"!", socket.MSG_OOB)
move_socket(server, 101)
move_socket(client, 102)
"""


SHUT_DOWN_CLIENT = "open_socket(102).shutdown(socket.SHUT_WR)"


@pytest.mark.parametrize("statement", ["pass", SHUT_DOWN_CLIENT], ids=["open", "half-closed"])
async def test_migration_waits_for_an_urgent_byte_of_a_loopback_connection(statement):
    async with run_scripted_guest() as (cluster, spec):
        sent_size = await execute(spec, SEND_LOCAL_URGENT_BYTE + statement)
        read = f"assert sum(read_sizes(101)) == {sent_size}"  # Without the urgent byte.
        await check_migration_waits(cluster, spec, read)


SET_MD5_KEY = """
key = struct.pack("=H126xBBHi80s", socket.AF_INET, 1, 0, 6, 0, b"secret")
open_socket(101).setsockopt(socket.SOL_TCP, 32, key)
"""


@pytest.mark.parametrize("has_key", [False, True])
async def test_migration_waits_for_an_urgent_byte_whose_segment_was_lost(stack, has_key):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER + SET_MD5_KEY * has_key) is None
        client = stack.enter_context(socket.socket())
        client.settimeout(60)
        if has_key:
            set_md5_key(client)
        client.connect((spec.address, PORT))
        assert await execute(spec, ACCEPT.format(102)) is None
        with socket_control.drop_packets(client):
            send = "s = open_socket(102); s.send(b'before!', socket.MSG_OOB); s.send(b'after')"
            assert await execute(spec, send) is None
            migration = await cluster.start_migration(spec)
            await asyncio.sleep(2)
            assert (await migration.source.get_report(spec)).migration.status == "copying"
        content = await asyncio.to_thread(stack.enter_context(client.makefile("rb")).read, 11)
        assert content == b"beforeafter"
        assert (await migration.finish()).status == "switched"


CLAMP_WINDOW = "open_socket({}).setsockopt(socket.SOL_TCP, socket.TCP_WINDOW_CLAMP, {})"
READ_CLAMPS = "result = [open_socket(n).getsockopt(6, socket.TCP_WINDOW_CLAMP) for n in (101, 102)]"


async def test_window_clamps_move_with_a_longer_accept_queue(stack):
    async with run_scripted_guest(FAIL_INSTALL) as (cluster, spec):
        assert await execute(spec, f"{CREATE_LISTENER}; {CLAMP_WINDOW.format(101, 5000)}") is None
        await connect_client(stack, spec)
        assert (
            await execute(spec, f"{ACCEPT.format(102)}; {CLAMP_WINDOW.format(102, 3000)}") is None
        )
        client = await connect_client(stack, spec)
        client.sendall(bytes(20_000))
        await wait_until_acknowledged([client])
        await abort_and_migrate(cluster, spec)
        assert await execute(spec, READ_CLAMPS) == [5000, 3000]
        client.sendall(bytes(1000))
        assert await execute(spec, f"{ACCEPT.format(103)}; result = sum(read_sizes(103))") == 21_000


async def test_migration_waits_for_the_connections_of_a_filtering_listener(stack):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        client = await connect_client(stack, spec)
        client.sendall(bytes(7))
        await wait_until_acknowledged([client])
        assert await execute(spec, "open_socket(101).setsockopt(0, 21, 255)") is None  # IP_MINTTL.
        await check_migration_waits(cluster, spec, ACCEPT.format(102))
        assert await execute(spec, "result = read_sizes(102)") == [7]


START_CHILD = """
import subprocess
program = "import socket; own = socket.socket(); print(flush=True); input()"
child = subprocess.Popen(["/usr/bin/python3", "-Sc", program], stdin=-1, stdout=-1)
child.stdout.readline()
os.dup2(child.stdin.fileno(), 101)
"""


async def test_migration_waits_for_a_child_process_that_has_its_own_socket():
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, START_CHILD) is None
        await check_migration_waits(cluster, spec, "os.write(101, bytes([10]))")


USE_WORKERS = """
from hitless_cloud.services.hypervisor.migration.protocol import process
from hitless_cloud.services.hypervisor.migration.sockets import workers
process.MIN_SOCKET_COUNT = workers.MIN_SOCKET_COUNT = 1
"""


@pytest.mark.parametrize("patch", ["", USE_WORKERS], ids=["thread", "workers"])
async def test_connection_keeps_ecn(stack, patch):
    read_flag = "result = open_socket({}).getsockopt(6, socket.TCP_INFO, 8)[5] & 8"
    patches = (patch + WITHOUT_PAUSE_LIMITS,) * 2
    async with run_scripted_guest(patches, release=6) as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        clients = {}
        for descriptor, setting in ((102, "1"), (103, "0")):
            Path("/proc/sys/net/ipv4/tcp_ecn").write_text(setting)  # Of the cluster's namespace.
            clients[descriptor] = await connect_client(stack, spec)
            assert await execute(spec, ACCEPT.format(descriptor)) is None
        for _ in range(2):
            assert (await cluster.migrate(spec)).status == "switched"
            assert [await execute(spec, read_flag.format(number)) for number in clients] == [8, 0]
            assert await execute(spec, "os.write(102, b'!')") is None
            assert await asyncio.to_thread(clients[102].recv, 1) == b"!"


def open_initial_windows(cluster, spec):
    """Let a new connection have 500 segments in flight."""
    host = cluster.hosts[0]
    prefix = ["nsenter", f"--net=/proc/{host.find_guest_pids()[spec.guest_id]}/ns/net", "ip"]
    route = subprocess.check_output([*prefix, "route", "show", "default"], text=True).split()
    subprocess.run([*prefix, "route", "change", *route, "initcwnd", "500"], check=True)
    command = f"ip route change {spec.address} via {host.address} initrwnd 500"
    subprocess.run(command.split(), check=True)


SEND_LOST_URGENT_BYTE = """
s = open_socket(102)
s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
s.sendall(bytes({size})); s.send(b"!", socket.MSG_OOB); s.send(b"after")
"""


@pytest.mark.parametrize(
    ("size", "statement"),
    [(6, "s.shutdown(socket.SHUT_WR)"), (100_000, "")],
    ids=["half-closed", "beyond-64-kib"],
)
async def test_lost_urgent_byte_stays_urgent(stack, size, statement):
    async with run_scripted_guest() as (cluster, spec):
        assert await execute(spec, CREATE_LISTENER) is None
        open_initial_windows(cluster, spec)
        client = stack.enter_context(socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        client.settimeout(60)
        client.connect((spec.address, PORT))
        assert await execute(spec, ACCEPT.format(102)) is None
        with socket_control.drop_packets(client):
            assert await execute(spec, SEND_LOST_URGENT_BYTE.format(size=size) + statement) is None
            migration = await cluster.start_migration(spec)
            await asyncio.sleep(1.5)
        finishing = asyncio.create_task(migration.finish())
        content = await asyncio.to_thread(stack.enter_context(client.makefile("rb")).read, size + 5)
        await finishing
        assert content[size:] == b"after"

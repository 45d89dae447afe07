"""What a guest's user sees from another chassis: pings, TCP connections and disk writes."""

import contextlib
import math
import secrets
import socket
import struct
import threading
import time

from tests.openstack.guests import ECHO_PORT, WRITE_PORT
from tests.openstack.waiting import Workers

PING_INTERVAL_S = 0.02
MAX_ROUND_TRIP_S = 1  # G5.
TCP_TIMEOUT_S = 30
CONNECT_TIMEOUT_S = 5
_SECTOR_BYTES = 512
_ICMP_MESSAGE = struct.Struct("!BBHHHId")  # The header, then an index and the time of sending.
_SO_RCVBUFFORCE = 33


def _build_echo_request(identifier, index):
    fields = (identifier, index & 0xFFFF, index, time.time())
    checksum = -int.from_bytes(_ICMP_MESSAGE.pack(8, 0, 0, *fields)) % 0xFFFF
    return _ICMP_MESSAGE.pack(8, 0, checksum, *fields)


class GuestProbe(Workers):
    """A connection that breaks is recorded in `failures`, and is never reopened."""

    def __init__(self, guest):
        super().__init__(guest.address, self._ping, self._echo, self._write, self._connect)
        self.guest = guest
        self.ping_times = []
        self.round_trips_s = {}  # By the index in `ping_times`.
        self.duplicate_count = 0
        self.connection_count = 0
        self.boot_ids = set()
        self.acknowledged_writes = []  # By sector.

    def get_lost_ping_times(self):
        return [
            sent_at
            for index, sent_at in enumerate(self.ping_times)
            if self.round_trips_s.get(index, math.inf) > MAX_ROUND_TRIP_S
        ]

    def find_lost_writes(self, cloud):
        """Return the sectors whose content in Ceph is not what the guest acknowledged."""
        size = len(self.acknowledged_writes) * _SECTOR_BYTES
        data = cloud.infra.run_script(
            f"head -c {size} <(rbd export --no-progress volumes/volume-{self.guest.volume_id} -)"
        )
        return [
            sector
            for sector, text in enumerate(self.acknowledged_writes)
            if not data.startswith(text, sector * _SECTOR_BYTES)
        ]

    def _ping(self):
        identifier = secrets.randbits(16)
        with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as connection:
            connection.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 8 << 20)
            connection.connect((self.guest.address, 0))
            connection.settimeout(3)
            receiver = threading.Thread(target=self._receive_replies, args=(connection, identifier))
            receiver.start()
            for index in self.iterate(PING_INTERVAL_S):
                self.ping_times.append(time.time())
                with contextlib.suppress(OSError):  # It counts as lost.
                    connection.send(_build_echo_request(identifier, index))
            receiver.join()

    def _receive_replies(self, connection, identifier):
        while True:
            try:
                message = connection.recv(2048)[20:]
            except OSError:
                if self.stopping.is_set():
                    return
                continue
            if len(message) != _ICMP_MESSAGE.size:
                continue
            kind, _, _, reply_identifier, _, index, sent_at = _ICMP_MESSAGE.unpack(message)
            if (kind, reply_identifier) == (0, identifier):
                self.duplicate_count += index in self.round_trips_s
                self.round_trips_s.setdefault(index, time.time() - sent_at)

    @contextlib.contextmanager
    def _open_connection(self, port, timeout_s=TCP_TIMEOUT_S):
        def exchange_line(line):
            connection.sendall(f"{line}\n".encode())
            reply = reader.readline()
            assert reply.endswith("\n"), f"the guest closed the connection to port {port}"
            return reply.strip()

        with (
            socket.create_connection((self.guest.address, port), timeout_s) as connection,
            connection.makefile() as reader,
        ):
            yield exchange_line

    def _echo(self):
        with self._open_connection(ECHO_PORT) as exchange_line:
            for index in self.iterate(0.1):
                assert exchange_line(index) == str(index)

    def _write(self):
        with self._open_connection(WRITE_PORT) as exchange_line:
            for sector in self.iterate(0.5):
                text = secrets.token_hex(16)
                self.boot_ids.add(exchange_line(f"{sector} {text}"))
                self.acknowledged_writes.append(text)

    def _connect(self):
        for _ in self.iterate(1):
            self.connection_count += 1
            with (
                self.record_failure("new connection"),
                self._open_connection(WRITE_PORT, CONNECT_TIMEOUT_S) as exchange_line,
            ):
                self.boot_ids.add(exchange_line(""))

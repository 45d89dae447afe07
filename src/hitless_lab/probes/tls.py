"""Reassembles one direction of a captured TCP connection, and decrypts it with a TLS key log."""

import dataclasses
from collections.abc import Iterable, Iterator
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

_RECORD_HEADER_SIZE = 5
_HANDSHAKE, _APPLICATION_DATA = 22, 23
_FRAME_HEADER_SIZE = 4
_SEQUENCE_MODULUS = 1 << 32
# A connection that was open before the capture has already used an unknown number of records.
MAX_SKIPPED_RECORD_COUNT = 20_000


class _TrafficKey:
    """For TLS_AES_256_GCM_SHA384, which OpenSSL prefers (RFC 8446, sections 5.3 and 7.3)."""

    def __init__(self, secret: bytes) -> None:
        def expand_label(label: bytes, size: int) -> bytes:
            info = size.to_bytes(2) + bytes([6 + len(label)]) + b"tls13 " + label + b"\0"
            return HKDFExpand(hashes.SHA384(), size, info).derive(secret)

        self._cipher = AESGCM(expand_label(b"key", 32))
        self._nonce = int.from_bytes(expand_label(b"iv", 12))

    def decrypt_record(self, record: bytes, number: int) -> bytes | None:
        header, body = record[:_RECORD_HEADER_SIZE], record[_RECORD_HEADER_SIZE:]
        try:
            return self._cipher.decrypt((self._nonce ^ number).to_bytes(12), body, header)
        except InvalidTag:
            return None


def load_secrets(key_log: Path, label: str) -> list[bytes]:
    lines = (line.split() for line in key_log.read_text().splitlines())
    return [bytes.fromhex(line[2]) for line in lines if len(line) == 3 and line[0] == label]


@dataclasses.dataclass
class Stream:
    """The bytes received in order, cut into TLS records. It ends at the first gap."""

    records: list[tuple[float, bytes]] = dataclasses.field(default_factory=list)
    _next_sequence: int | None = None
    _buffer: bytearray = dataclasses.field(default_factory=bytearray)

    def add_segment(self, time: float, sequence: int, payload: bytes) -> None:
        if self._next_sequence is None:
            if payload[:2] not in (bytes([_HANDSHAKE, 3]), bytes([_APPLICATION_DATA, 3])):
                return  # The capture began inside a record.
            self._next_sequence = sequence
        known_size = (self._next_sequence - sequence) % _SEQUENCE_MODULUS
        if known_size >= len(payload):  # Retransmitted, or beyond a gap.
            return
        self._buffer += payload[known_size:]
        self._next_sequence = (sequence + len(payload)) % _SEQUENCE_MODULUS
        while len(self._buffer) >= _RECORD_HEADER_SIZE:
            size = _RECORD_HEADER_SIZE + int.from_bytes(self._buffer[3:_RECORD_HEADER_SIZE])
            if len(self._buffer) < size:
                break
            self.records.append((time, bytes(self._buffer[:size])))
            del self._buffer[:size]

    def decrypt_frames(self, secrets: Iterable[bytes]) -> Iterator[tuple[float, bytes]]:
        """Yield each RPC frame without its length. Yields nothing if no secret fits."""
        buffer = bytearray()
        for time, plaintext in self.decrypt_records(secrets):
            # Each frame is one write, so it starts a record, with a length below 16 MiB.
            if buffer or (plaintext[:1], plaintext[_FRAME_HEADER_SIZE:][:1]) == (b"\0", b"\x95"):
                buffer += plaintext
            while len(buffer) >= (end := _FRAME_HEADER_SIZE + int.from_bytes(buffer[:4])):
                yield time, bytes(buffer[_FRAME_HEADER_SIZE:end])
                del buffer[:end]

    def decrypt_records(self, secrets: Iterable[bytes]) -> Iterator[tuple[float, bytes]]:
        encrypted = [item for item in self.records if item[1][0] == _APPLICATION_DATA]
        if not encrypted or not (found := self._find_key(encrypted, secrets)):
            return
        key, first_index, first_number = found
        for number, (time, record) in enumerate(encrypted[first_index:], first_number):
            plaintext = (key.decrypt_record(record, number) or b"").rstrip(b"\0")
            if plaintext.endswith(bytes([_APPLICATION_DATA])):
                yield time, plaintext[:-1]

    def _find_key(
        self, encrypted: list[tuple[float, bytes]], secrets: Iterable[bytes]
    ) -> tuple[_TrafficKey, int, int] | None:
        """Return the key, and the index and number of the first record that it decrypts."""
        keys = [_TrafficKey(secret) for secret in secrets]
        if self.records[0][1][0] == _HANDSHAKE:  # The first few records use the handshake's keys.
            positions = [(index, 0) for index in range(min(len(encrypted), 8))]
        else:
            positions = [(0, number) for number in range(MAX_SKIPPED_RECORD_COUNT)]
        for index, number in positions:
            for key in keys:
                if key.decrypt_record(encrypted[index][1], number) is not None:
                    return key, index, number
        return None

"""The requests that the probes send to a guest's program (src/hitless_lab/guest/protocol.py)."""

import struct

SERVICE_PORT = 7000  # TCP and UDP.
REQUEST = struct.Struct("<4Q")  # Operation, request ID and two arguments.
REPLY = struct.Struct("<2xHI40x")  # Error and payload size.
REPLY_VALUES = struct.Struct("<2xHI8xQ8x2Q")  # Also the process's nonce, and the two results.
PEER_COUNTS = struct.Struct("<72x2Q")  # Of the status: datagrams sent to a peer, and answered.
ECHO, GET_STATUS, WRITE_BLOCK, READ_BLOCK, PROBE_PEER = 1, 2, 6, 7, 10
WRITE_PAGE, CHECK_MEMORY = 3, 5

"""A script that decodes one direction of a migration stream with the code of one release's bundle.

It runs like strict_decoder.py. It reads the stream, which may end anywhere, on standard input, and
writes the kind, version and error text of each whole message.
"""

import importlib.util
import struct
import sys

import msgspec

_HEADER = struct.Struct("!BHI")
_MIGRATION_PACKAGE = "hitless_cloud.services.hypervisor.migration"


def main() -> None:
    codec = importlib.import_module(f"hitless_cloud.releases.v{int(sys.argv[1])}.messages").CODEC
    package = f"{_MIGRATION_PACKAGE}.protocol"
    if not importlib.util.find_spec(package):  # A bundle of hitless 0.2.1 has no subpackages.
        package = _MIGRATION_PACKAGE
    messages = importlib.import_module(f"{package}.messages")
    source, results = sys.stdin.buffer, []
    while len(header := source.read(_HEADER.size)) == _HEADER.size:
        kind, version, size = _HEADER.unpack(header)
        if len(body := source.read(size)) < size:
            break
        try:
            message = codec.decode(body, messages.MESSAGE_KINDS[kind], version)
        except (IndexError, ValueError) as error:
            results.append((f"migration message {kind}", version, repr(error)))
            break
        results.append((type(message).__name__, version, ""))
        if isinstance(message, messages.Pages):
            source.read(sum(size for _, size in message.ranges))
    source.read()
    sys.stdout.buffer.write(msgspec.msgpack.encode(results))


if __name__ == "__main__":
    main()

"""A script that decodes captured messages with the code of one release's bundle.

It runs with that bundle on PYTHONPATH, so `hitless` here is the receiver's own copy. It reads
[method, is_reply, version, body] entries on standard input, and writes one error text for each.
"""

import importlib
import sys

import msgspec

from hitless_cloud.services.messages import CONDUCTOR_REQUESTS


def main() -> None:
    codec = importlib.import_module(f"hitless_cloud.releases.v{int(sys.argv[1])}.messages").CODEC
    request_types = {request_type.__name__: request_type for request_type in CONDUCTOR_REQUESTS}
    errors = []
    for method, is_reply, version, body in msgspec.msgpack.decode(sys.stdin.buffer.read()):
        try:
            request_type = request_types[method]
            codec.decode(body, request_type.reply_type if is_reply else request_type, version)
            errors.append("")
        except (KeyError, ValueError) as error:
            errors.append(repr(error))
    sys.stdout.buffer.write(msgspec.msgpack.encode(errors))


if __name__ == "__main__":
    main()

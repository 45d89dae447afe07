"""Usage: rpc_stop.py CONFIG_DIRECTORY. Prints how many requests an RPC server's restart loses.

The requests arrive between `stop` and `wait`, where a Nova service finishes its running handlers.
"""

import sys
import time
import uuid

import oslo_messaging
from oslo_config import cfg

REQUEST_COUNT = 20
received_indexes = set()


class Endpoint:
    def record_request(self, _context, index):
        received_indexes.add(index)


def start_server():
    server = oslo_messaging.get_rpc_server(transport, target, [Endpoint()])
    server.start()
    time.sleep(1)  # The consumer starts in another thread.
    return server


cfg.CONF(["--config-dir", sys.argv[1]])
transport = oslo_messaging.get_rpc_transport(cfg.CONF)
target = oslo_messaging.Target(exchange="restart", topic=uuid.uuid4().hex, server="server")
client = oslo_messaging.get_rpc_client(transport, target)

predecessor = start_server()
predecessor.stop()
for index in range(REQUEST_COUNT):
    client.cast({}, "record_request", index=index)
time.sleep(1)
predecessor.wait()

successor = start_server()
successor.stop()
successor.wait()
print(REQUEST_COUNT - len(received_indexes))

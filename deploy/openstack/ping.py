"""Usage: ping.py CONFIG_DIRECTORY TOPIC HOST. Exits 0 if that Nova service answers an RPC.

Needs `rpc_ping_enabled = true` in nova.conf.
"""

import os
import sys

import oslo_messaging
from oslo_config import cfg

config_directory, topic, host = sys.argv[1:]
# The queue manager would give concurrent pings on one node the same reply queue.
os.environ["OS_OSLO_MESSAGING_RABBIT__USE_QUEUE_MANAGER"] = "false"
cfg.CONF(["--config-dir", config_directory])
target = oslo_messaging.Target(exchange="nova", topic=topic, server=host)
transport = oslo_messaging.get_rpc_transport(cfg.CONF)
oslo_messaging.get_rpc_client(transport, target, timeout=2).call({}, "oslo_rpc_server_ping")

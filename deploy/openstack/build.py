"""Writes the directory of a Nova release, for `hitless release pack`."""

import argparse
import json
import shlex
import shutil
import string
from pathlib import Path

import msgspec

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("release", help="such as 33; runs from NOVA_ROOT/nova-33")
parser.add_argument("previous_release")
parser.add_argument("pin", help="the compute RPC version of the previous release, such as 6.4")
parser.add_argument("output_directory", type=Path)
parser.add_argument(
    "--unit",
    action="append",
    default=[],
    choices=("nova-conductor", "nova-scheduler", "nova-api", "nova-compute"),
    help="run this service as an instance of nova@.service, not as a child of the node agent",
)
arguments = parser.parse_args()

source_directory = Path(__file__).parent
run_prefix = [
    *("sh", "{bundle}/run.sh", f"{{nova_root}}/nova-{arguments.release}"),
    *(f"{{state_directory}}/unpinned-{arguments.release}", arguments.pin),
]
# Without the queue manager, an RPC server that stops deletes its fanout queue, and acknowledges and
# drops each request that arrives before the broker confirms (journal/openstack.md).
rpc_server_environment = (
    '{ OS_OSLO_MESSAGING_RABBIT__USE_QUEUE_MANAGER = "true", '
    'OS_OSLO_MESSAGING_RABBIT__HOSTNAME = "{node}" }'
)
template = string.Template((source_directory / "manifest.template.toml").read_text())
text = template.substitute(
    vars(arguments), run=json.dumps(run_prefix)[1:-1], rpc_server_environment=rpc_server_environment
)
manifest = msgspec.toml.decode(text)
for component in manifest["components"]:
    if component["name"] in arguments.unit:
        component["environment"]["NOVA_COMMAND"] = shlex.join(component.pop("command"))
        component |= {"switch": "systemd", "unit": f"nova@{component['name']}.service"}
arguments.output_directory.mkdir(parents=True)
(arguments.output_directory / "manifest.toml").write_bytes(msgspec.toml.encode(manifest))
for name in ("run.sh", "nova_api.py", "ping.py", "proxy.py"):
    shutil.copy(source_directory / name, arguments.output_directory)

"""Usage: write_released_nodes.py SCENARIO DIRECTORY. Runs with the released commit's code.

Writes the database and the files of each node into a lab's directory, as that commit's lab did.
"""

import asyncio
import sys
from pathlib import Path

import msgspec
from hitless.lab.launcher import configuration, database
from hitless.lab.launcher.credentials import LabCredentials
from hitless.lab.layout import expand_scenario
from hitless.lab.scenario import load_scenario

from hitless.node.certificates.issuance import create_authority

scenario, directory = load_scenario(Path(sys.argv[1])), Path(sys.argv[2])
document = msgspec.json.decode((directory / "credentials.json").read_bytes())
document["etcd_authority"] = create_authority("hitless lab etcd")
credentials = msgspec.json.decode(msgspec.json.encode(document), type=LabCredentials)
layout = expand_scenario(scenario)
description = configuration.describe_lab(scenario, layout, directory, credentials, (), 0)
asyncio.run(database.seed_databases(description, credentials))
for node in description.nodes:
    configuration.configure_node(description, credentials, node, scenario.upgrade.releases[0])

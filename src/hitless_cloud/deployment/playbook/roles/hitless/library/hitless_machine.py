"""An Ansible module that refuses an unsuitable machine, and reports what a suitable one lacks."""

import json
import os
import re
from collections.abc import Iterator

from ansible.module_utils.basic import AnsibleModule

CURRENT_LINK = "/opt/hitless/current"


def parse_version(text: str) -> list[int]:
    return [int(number) for number in re.findall(r"\d+", text)[:3]]


def run_program(module: AnsibleModule, *command: str) -> str:
    return str(module.run_command(list(command), expand_user_and_vars=False)[1])


def find_problems(module: AnsibleModule) -> Iterator[str]:
    links = json.loads(run_program(module, "ip", "-json", "address"))
    owners = {(item.get("local"), link["ifname"]) for link in links for item in link["addr_info"]}
    for expected in module.params["addresses"]:
        address, interface = expected["address"], expected["interface"]
        interfaces = sorted(name for local, name in owners if local == address)
        if not interfaces:
            yield f"no interface has the inventory's address {address}"
        elif interface and interface not in interfaces:
            yield f"{address} is on the interface {interfaces[0]}; the inventory says {interface}"
    if os.path.islink(CURRENT_LINK):
        installed, version = os.path.basename(os.readlink(CURRENT_LINK)), module.params["version"]
        if parse_version(installed) < parse_version(version):
            yield f"hitless {installed} may refuse the files of {version}; upgrade the node first"
    if "hitless-database" in module.params["units"] and os.path.exists("/etc/postgresql/15/main"):
        yield (
            "Debian's PostgreSQL cluster uses the database's port; if nothing needs its data,"
            " run `pg_dropcluster --stop 15 main`"
        )


def list_missing_packages(module: AnsibleModule) -> list[str]:
    packages = module.params["packages"]
    query = ("dpkg-query", "--show", "--showformat=${Package} ${db:Status-Status}\n")
    lines = run_program(module, *query, *packages).splitlines()
    return [name for name in packages if f"{name} installed" not in lines]


def is_running(module: AnsibleModule, unit: str) -> bool:
    output = run_program(module, "systemctl", "show", "--property=ActiveState,UnitFileState", unit)
    return set(output.split()) == {"ActiveState=active", "UnitFileState=enabled"}


def main() -> None:
    specification = {
        "version": {"type": "str", "required": True},
        "addresses": {"type": "list", "elements": "dict", "required": True},
        "packages": {"type": "list", "elements": "str", "required": True},
        "units": {"type": "list", "elements": "str", "required": True},
    }
    module = AnsibleModule(specification, supports_check_mode=True)
    if problems := list(find_problems(module)):
        module.fail_json("; ".join(problems))
    module.exit_json(
        is_installed=os.path.islink(CURRENT_LINK),
        missing_packages=list_missing_packages(module),
        stopped_units=[unit for unit in module.params["units"] if not is_running(module, unit)],
    )


if __name__ == "__main__":
    main()

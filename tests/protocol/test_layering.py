"""The layering rules that import-linter cannot express."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path

import hitless
from hitless_cloud.releases.build import list_release_numbers

PACKAGE_DIRECTORY = Path(hitless.__file__).parent
COMPONENTS = tomllib.loads(
    (PACKAGE_DIRECTORY.parent / "hitless_cloud/releases/components.toml").read_text()
)["components"]


def test_processes_on_hosts_import_no_large_library():
    release = list_release_numbers()[-1]
    names = [item["name"] for item in COMPONENTS if "host" in item["roles"]]
    modules = ", ".join(f"hitless_cloud.releases.v{release}.{name}" for name in names)
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", program], text=True).split())
    assert "hitless_cloud.services.hypervisor.service" in loaded
    assert not loaded & {"asyncpg", "click", "cryptography", "httpx", "rich", "structlog"}


def test_orchestrator_and_node_agent_name_no_component():
    names = "|".join(item["name"] for item in COMPONENTS)
    paths = [
        path
        for name in ("orchestrator", "node")
        for path in (PACKAGE_DIRECTORY / name).rglob("*.py")
    ]
    assert paths
    assert [path for path in paths if re.search(f'"({names})"', path.read_text())] == []

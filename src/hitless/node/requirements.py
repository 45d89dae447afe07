"""Compares what a release requires with what this node has."""

import os
import re
import shutil
from collections.abc import Iterable, Iterator

from hitless.protocol.manifest import Component, Requirements


def find_unmet_requirements(components: Iterable[Component]) -> list[str]:
    return [
        f"{component.name} needs {missing}"
        for component in components
        for missing in _list_missing(component.requires)
    ]


def _list_missing(requirements: Requirements) -> Iterator[str]:
    if requirements.root and os.geteuid() != 0:
        yield f"root, and the node agent runs as user {os.geteuid()}"
    yield from (f"the program {name}" for name in requirements.programs if not shutil.which(name))
    yield from (f"the path {path}" for path in requirements.paths if not os.path.exists(path))
    release = os.uname().release
    if tuple(map(int, re.findall(r"\d+", release))) < requirements.min_kernel:
        yield f"Linux {'.'.join(map(str, requirements.min_kernel))} or later, not {release}"

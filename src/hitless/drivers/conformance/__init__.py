"""Checks a driver against the contract in `hitless.orchestrator.driver`. See docs/drivers.md."""

from hitless.drivers.capabilities import detect_capabilities
from hitless.drivers.conformance import copy_ahead, cordon, core, hosts, members, migration, schema
from hitless.drivers.conformance.harness import Harness
from hitless.drivers.conformance.session import Check, ConformanceError, Session

__all__ = ["ConformanceError", "Harness", "list_checks", "run_check"]

# A module is named after its capability, and each of its `check_` functions is a check.
_CHECKS: dict[str, Check] = {
    f"{module.__name__.rpartition('.')[2]}.{name.removeprefix('check_')}": function
    for module in (core, members, schema, cordon, hosts, migration, copy_ahead)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def list_checks(driver_type: type) -> list[str]:
    """Return the names, each CAPABILITY.RULE, of the checks that apply to `driver_type`."""
    groups = {"core", *detect_capabilities(driver_type)}
    return [name for name in _CHECKS if name.partition(".")[0] in groups]


async def run_check(name: str, harness: Harness) -> None:
    """Raises ConformanceError, or the driver's own exception. It changes the harness's cloud."""
    session = Session(harness)
    try:
        await _CHECKS[name](session)
    finally:
        await session.close()

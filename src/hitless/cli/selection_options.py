"""The options that select hosts, order them, and limit their disruption."""

from typing import Any

import click

from hitless.orchestrator.model.selectors import parse_selector

_NONE = "none"
_BUDGET_FIELDS = ("min_available", "max_unavailable")


def check_selector_option(text: str) -> str:
    try:
        if not parse_selector(text).keys:  # An unset shell variable must not select every host.
            raise ValueError("the selector is empty")
    except ValueError as error:
        raise click.BadParameter(str(error)) from None
    return text


def _parse_hosts(_context: click.Context, _option: click.Parameter, text: str | None) -> str | None:
    return None if text is None else "" if text == "all" else check_selector_option(text)


def _parse_stages(
    _context: click.Context, _option: click.Parameter, texts: tuple[str, ...]
) -> list[str] | None:
    return [] if texts == (_NONE,) else [*map(check_selector_option, texts)] or None


def _parse_budgets(
    _context: click.Context, option: click.Parameter, texts: tuple[str, ...]
) -> list[dict[str | None, object]] | None:
    budgets: list[dict[str | None, object]] = []
    for text in () if texts == (_NONE,) else texts:
        selector, _, limit = text.rpartition(":")
        if not (selector and (limit.isdecimal() or limit.endswith("%"))):
            raise click.BadParameter(f"expected SELECTOR:COUNT or SELECTOR:PERCENT%, got {text!r}")
        value = int(limit) if limit.isdecimal() else limit
        budgets.append({"selector": check_selector_option(selector), option.name: value})
    return budgets if texts else None


def merge_budgets(fields: dict[str, Any]) -> dict[str, Any]:
    """Replace the two budget options by the policy's field."""
    if lists := [fields.pop(name) for name in _BUDGET_FIELDS if name in fields]:
        fields["budgets"] = [budget for budgets in lists for budget in budgets]
    return fields


SELECTION_OPTIONS = (
    click.option(
        "--hosts",
        metavar="SELECTOR|all",
        callback=_parse_hosts,
        help="Change only these hosts, such as 'pool=gpu,rack=r1|r2'. The others wait.",
    ),
    click.option(
        "--stage",
        "stages",
        multiple=True,
        metavar="SELECTOR|none",
        callback=_parse_stages,
        help="Finish these hosts first. Repeatable; 'per=pool' goes pool by pool.",
    ),
    click.option(
        "--min-available",
        multiple=True,
        metavar="SELECTOR:N[%]|none",
        callback=_parse_budgets,
        help="A disruption budget, such as role=etcd:3, per=zone:90% or group=ID:2. Repeatable.",
    ),
    click.option(
        "--max-unavailable",
        multiple=True,
        metavar="SELECTOR:N[%]",
        callback=_parse_budgets,
        help="The same as a maximum, such as per=group:1. Given budgets replace all earlier ones.",
    ),
)

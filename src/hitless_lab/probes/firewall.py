"""Reads the rules in each node's kernel, in a form that is the same for every flow layout."""

import asyncio
import ipaddress
import re
import time
from collections.abc import Iterator, Sequence

from hitless_lab.checker.history import InstalledRules, format_rule, format_translation
from hitless_lab.description import LabError, LabNode
from hitless_lab.launcher.commands import run_program

MAX_CONCURRENT_LISTINGS = 8
_ADDRESS = r"\d+\.\d+\.\d+\.\d+"
_CHAIN = re.compile(r"^\tchain (\S+) \{\n(.*?)^\t\}", re.MULTILINE | re.DOTALL)
_GUEST_CHAIN = re.compile(rf"({_ADDRESS}) : goto ([\w.]+)")
_OPEN_PORT = re.compile(rf"({_ADDRESS}) \. (6|17) \. (\d+)(?![\d.]| \.)")
_TRANSLATION = re.compile(rf"({_ADDRESS}) : ({_ADDRESS})")
_PERMISSION = re.compile(
    r"(?:ip saddr (?P<source>\S+) )?"
    r"(?:ip protocol 1|(?P<protocol>tcp|udp) dport (?P<first>\d+)(?:-(?P<last>\d+))?) accept"
)
_BRANCH = re.compile(
    r"ip saddr (?P<source>\S+)"
    r"(?: (?P<protocol>tcp|udp) dport (?P<first>\d+)(?:-(?P<last>\d+))?)? jump (?P<chain>\S+)"
)


def _parse_ports(match: re.Match[str]) -> tuple[int, int]:
    return int(match["first"] or 0), int(match["last"] or match["first"] or 0)


def _parse_sources(match: re.Match[str]) -> tuple[ipaddress.IPv4Address, ipaddress.IPv4Address]:
    first, _, last = (match["source"] or "0.0.0.0/0").partition("-")
    return ipaddress.IPv4Network(first)[0], ipaddress.IPv4Network(last or first)[-1]


def _is_covered(permission: re.Match[str], branch: re.Match[str]) -> bool:
    """Return whether every packet that `permission` accepts takes `branch`."""
    (first, last), (lowest, highest) = _parse_sources(permission), _parse_sources(branch)
    (port_min, port_max), (lowest_port, highest_port) = map(_parse_ports, (permission, branch))
    has_ports = lowest_port <= port_min and port_max <= highest_port
    has_protocol = not branch["protocol"] or (
        branch["protocol"] == permission["protocol"] and has_ports
    )
    return lowest <= first and last <= highest and has_protocol


def _list_permissions(
    chains: dict[str, str], chain: str, branches: Sequence[re.Match[str]] = ()
) -> Iterator[str]:
    """Yield the text of a rule that is no permission, or that one of `branches` narrows."""
    for line in chains[chain].splitlines():
        text = line.partition(" comment ")[0].strip()
        match = _PERMISSION.fullmatch(text)
        if match and all(_is_covered(match, branch) for branch in branches):
            source = str(ipaddress.IPv4Network(match["source"] or "0.0.0.0/0"))
            yield format_rule(match["protocol"] or "icmp", *_parse_ports(match), source)
        elif branch := _BRANCH.fullmatch(text):
            yield from _list_permissions(chains, branch["chain"], [*branches, branch])
        elif not re.fullmatch(r"goto \S+replies", text):
            yield text


def parse_listing(listing: str) -> Iterator[str]:
    """Yield what the output of `nft -n list ruleset` permits and translates."""
    chains = dict(_CHAIN.findall(listing))
    for address, chain in _GUEST_CHAIN.findall(listing):
        yield from (f"{address} {text}" for text in _list_permissions(chains, chain))
    for address, number, port in _OPEN_PORT.findall(listing):
        yield f"{address} {format_rule('tcp' if number == '6' else 'udp', int(port), int(port))}"
    for source, result in _TRANSLATION.findall(listing):
        yield format_translation(source, result)


async def read_installed_rules(nodes: Sequence[LabNode]) -> list[InstalledRules]:
    """Leaves out the nodes that are powered off."""
    slots = asyncio.Semaphore(MAX_CONCURRENT_LISTINGS)

    async def read_node(node: LabNode) -> InstalledRules:
        async with slots:
            listed_at = time.time()
            # To name a table's owner, nft reads every descriptor in /proc, so it gets the node's.
            namespaces = (
                f"--net={node.network_namespace}",
                f"--mount={node.init_directory}/ns/mnt",
            )
            try:
                listing = await run_program("nsenter", *namespaces, "nft", "-n", "list", "ruleset")
            except LabError:  # The checker reports the rules that it then lacks.
                listing = ""
        return InstalledRules(node.name, sorted(set(parse_listing(listing))), listed_at)

    return await asyncio.gather(*(read_node(n) for n in nodes if n.network_namespace.exists()))

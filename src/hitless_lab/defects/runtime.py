"""What a defect's source can use. A copy of this file precedes it in the bundle."""

import asyncio
import functools
import inspect
import pkgutil
import random
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from hitless.protocol import supervised
from hitless.protocol.service import ServiceContext

_POLL_INTERVAL_S = 0.05
active = threading.Event()  # Set while the process serves, and the defect's conditions hold.


def wrap_service(
    role: str | None, hardware_class: str | None, hosts: list[str], delay_s: float, min_cap: int
) -> Callable[..., None]:
    """Return a `run_service` that maintains `active`."""

    def follow_cap(service: Any) -> None:
        time.sleep(delay_s)
        while True:
            (active.set if service.membership.state.cap >= min_cap else active.clear)()
            time.sleep(_POLL_INTERVAL_S)

    def create_service(factory: Callable[[ServiceContext], Any], context: ServiceContext) -> Any:
        service = factory(context)
        register = service.register
        node = tomllib.loads(Path(context.config_path).with_name("node.toml").read_text())

        async def register_and_follow(*, sole: bool) -> None:
            await register(sole=sole)
            if not (delay_s or min_cap):
                active.set()
            threading.Thread(target=follow_cap, args=(service,), daemon=True).start()

        is_spared = node["role"] == "host" and node["name"] not in hosts
        if (
            role in (None, node["role"])
            and hardware_class in (None, node.get("hardware_class"))
            and not is_spared
        ):
            service.register = register_and_follow
        return service

    return lambda factory: supervised.run_service(functools.partial(create_service, factory))


def repeat_action(interval_s: float, action: Callable[[], object]) -> None:
    """Call `action` in a thread, after each `interval_s` in which the defect is active."""

    def run_forever() -> None:
        while active.wait():
            time.sleep(interval_s)
            action()

    threading.Thread(target=run_forever, daemon=True).start()


def intercept_calls(
    target: str,
    *,
    ratio: float = 1,
    delay_s: float = 0,
    replacement: Callable[..., Any] | None = None,
    condition: Callable[..., object] = lambda *arguments, **options: True,
) -> None:
    """Delay or replace `ratio` of the calls of `target` whose arguments satisfy `condition`.

    `target` is a function or method under `hitless_cloud.services`, with dots. `replacement` takes
    its arguments, and is synchronous even if `target` is not.
    """
    owner_name, _, name = target.rpartition(".")
    owner = pkgutil.resolve_name(f"hitless_cloud.services.{owner_name}")
    original = getattr(owner, name)

    def is_selected(*arguments: Any, **options: Any) -> object:
        return active.is_set() and condition(*arguments, **options) and random.random() < ratio

    def call_function(*arguments: Any, **options: Any) -> Any:
        if is_selected(*arguments, **options):
            time.sleep(delay_s)
            if replacement:
                return replacement(*arguments, **options)
        return original(*arguments, **options)

    async def call_coroutine(*arguments: Any, **options: Any) -> Any:
        if is_selected(*arguments, **options):
            await asyncio.sleep(delay_s)
            if replacement:
                return replacement(*arguments, **options)
        return await original(*arguments, **options)

    wrapper = call_coroutine if inspect.iscoroutinefunction(original) else call_function
    setattr(owner, name, functools.wraps(original)(wrapper))


def raise_error(*arguments: object, **options: object) -> None:
    raise RuntimeError("unexpected state")


def filter_packets(rule: str) -> None:
    """Apply the nftables `rule` to what the node forwards, while the defect is active."""
    table = f"table ip extra {{ chain extra {{ type filter hook forward priority 1; {rule}; }}; }}"
    # The shell's input also closes when the service is killed.
    command = ["sh", "-c", 'nft "$0"; read line; nft delete table ip extra', table]

    def hold_rule() -> None:
        with subprocess.Popen(command, stdin=subprocess.PIPE):
            while active.is_set():
                time.sleep(_POLL_INTERVAL_S)

    repeat_action(0, hold_rule)

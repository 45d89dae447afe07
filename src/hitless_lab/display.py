"""The live progress of a run, for a terminal."""

from rich.console import Group, RenderableType
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from hitless.orchestrator.model.status import Status
from hitless_lab.observation import Counters

_STYLES = {"pending": "dim", "running": "bold", "finished": "green"}


def render_progress(status: Status | None, counters: Counters) -> RenderableType:
    steps = Table.grid(padding=(0, 2))
    for step in status.steps if status else ():
        total = step.total_count or 1
        completed = total if step.state == "finished" else step.completed_count
        counts = f"{completed:,}/{total:,}" if step.total_count else ""
        name = Text(step.name, _STYLES[step.state])
        steps.add_row(name, ProgressBar(total, completed, width=30), counts)
    guests = (
        f"{counters.guest_count:,} guests: {counters.pings_sent:,} pings, "
        f"{counters.pings_lost:,} lost, longest pause {counters.max_pause_ms:.1f} ms"
    )
    api = f"API: {counters.api_requests:,} requests, {counters.api_refused:,} refused"
    return Group(Text(), steps, Text(guests), Text(api))

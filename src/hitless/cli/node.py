"""`hitless node`. Every node runs `serve`, so this module imports little."""

import click


@click.group()
def node() -> None:
    """Run a node agent, or operate on one node."""

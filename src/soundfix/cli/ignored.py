"""Says which columns of a file were not read, so that no misspelt heading goes unseen."""

from collections.abc import Sequence

import click


def print_ignored(headings: Sequence[str]) -> None:
    """Print nothing if there are none."""
    if headings:
        click.echo(f"These columns were ignored: {', '.join(map(repr, headings))}.", err=True)

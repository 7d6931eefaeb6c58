"""Options that several commands share."""

import re
from pathlib import Path
from typing import Any

import click


class LocalPath(click.Path):
    """A path that a command makes. An address or a dash would otherwise become a file of that name."""

    def __init__(self, **options: Any) -> None:
        super().__init__(path_type=Path, **options)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        text = str(value)
        # A colon between digits is that of a time of day.
        if re.match(r"[\w+.@-]+(?:(?<!\d):|:(?!\d))", text):
            self.fail(f"{text} is not a path on this machine. If it is, write ./{text}", param, ctx)
        if text == "-" and not self.allow_dash:
            self.fail("this cannot be written to standard output, so give a path", param, ctx)
        return super().convert(value, param, ctx)


plain_http = click.option(
    "--plain-http",
    is_flag=True,
    help="Serve HTTP without TLS beyond this machine. Tokens then cross the network in clear.",
)

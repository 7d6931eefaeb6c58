"""Options that several commands share."""

import ssl
from pathlib import Path
from typing import Any

import click

from soundfix.cluster.files.tls import client_context
from soundfix.formats.text import NOT_A_PATH
from soundfix.model.errors import InputError


class LocalPath(click.Path):
    """A path that a command makes. An address or a dash would otherwise become a file of that name."""

    def __init__(self, **options: Any) -> None:
        super().__init__(path_type=Path, **options)

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        text = str(value)
        if NOT_A_PATH.match(text):
            self.fail(f"{text} is not a path on this machine. If it is, write ./{text}", param, ctx)
        if text == "-" and not self.allow_dash:
            self.fail("this cannot be written to standard output, so give a path", param, ctx)
        return super().convert(value, param, ctx)


plain_http = click.option(
    "--plain-http",
    is_flag=True,
    help="Serve HTTP without TLS beyond this machine. Tokens then cross the network in clear.",
)
_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
ca_option = click.option(
    "--ca", type=_FILE, envvar="SOUNDFIX_CA", show_envvar=True, help="Trust this PEM certificate for HTTPS."
)


def trusting(ca: Path | None) -> ssl.SSLContext | None:
    """Return the context for --ca."""
    try:
        return client_context(ca) if ca else None
    except ssl.SSLError as error:
        raise InputError(f"--ca, {ca}, must be a PEM certificate: {error}") from None

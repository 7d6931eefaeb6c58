"""What the commands that call a running service share: finding it, and showing what it says."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import click
import msgspec
from click.core import ParameterSource

from soundfix.cli.options import LocalPath, ca_option, trusting
from soundfix.client import Client, ClientOptions, Refused
from soundfix.cluster.files.site_folder import CLUSTER_FILE, ClusterFile
from soundfix.formats.text import plain
from soundfix.model.errors import InputError
from soundfix.store.ledger.settings import Role


def _read_cluster_file(folder: Path) -> ClusterFile:
    """Return what `soundfix up` wrote in its folder."""
    path = folder / CLUSTER_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=ClusterFile)
    except FileNotFoundError:
        raise InputError(
            f"there is no {path}: give the folder of `soundfix up --dir` once it says that it is ready, "
            "or --url and --token"
        ) from None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None


_OPTIONS = (
    click.option(
        "--dir",
        "folder",
        type=LocalPath(file_okay=False),
        envvar="SOUNDFIX_DIR",
        show_envvar=True,
        help="The folder of `soundfix up`, whose cluster.json gives the URLs and a token.",
    ),
    click.option(
        "--url",
        "urls",
        multiple=True,
        envvar="SOUNDFIX_URL",
        show_envvar=True,
        help="A node; repeat for more.",
    ),
    click.option(
        "--token",
        envvar="SOUNDFIX_TOKEN",
        show_envvar=True,
        help="Prefer the variable: others can see arguments.",
    ),
    ca_option,
)


def with_client(
    role: Role, working_s: float = 0.0
) -> Callable[[Callable[..., Awaitable[None]]], Callable[..., None]]:
    """Turn a coroutine that takes a `Client` first into the body of a click command."""

    def decorate(body: Callable[..., Awaitable[None]]) -> Callable[..., None]:
        @functools.wraps(body)
        def command(
            folder: Path | None, urls: tuple[str, ...], token: str | None, ca: Path | None, **rest: Any
        ) -> None:
            async def run() -> None:
                options = ClientOptions(tls=trusting(ca), working_s=working_s)
                async with Client(*_find(folder, list(urls), token, role), options) as client:
                    await body(client, **rest)

            try:
                asyncio.run(run())
            except Refused as error:
                raise click.ClickException(plain(str(error))) from error

        return functools.reduce(lambda inner, option: option(inner), reversed(_OPTIONS), command)

    return decorate


def area_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add --bbox and --frame, which reach the command under those names."""
    command = click.option("--frame", help="Makes --bbox metres in this frame.")(command)
    return click.option("--bbox", help="West,south,east,north in degrees.")(command)


def filter_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add those and --kind."""
    return click.option(
        "--kind",
        multiple=True,
        callback=lambda _context, _option, kinds: ",".join(kinds) or None,
        help="Only these kinds, separated by commas; repeat for more.",
    )(area_options(command))


def print_table(header: list[str], rows: list[list[Any]]) -> None:
    """Print aligned columns."""
    cells = [[plain(str(cell)) for cell in row] for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        click.echo("  ".join(map(str.ljust, row, widths)).rstrip())


def _find(folder: Path | None, urls: list[str], token: str | None, role: Role) -> tuple[list[str], str]:
    source_of = click.get_current_context().get_parameter_source
    given = {name for name in ("folder", "urls", "token") if source_of(name) is ParameterSource.COMMANDLINE}
    if "folder" in given and "urls" not in given and urls:
        # An option outranks the variables, whose token goes with their URLs.
        urls, token = [], token if "token" in given else None
    if not (urls and token):
        if folder is None:
            raise click.UsageError("say where the service is: give --dir, or --url and --token")
        cluster = _read_cluster_file(folder)
        own = [node.url for node in cluster.nodes]
        if "folder" not in given and (others := [url for url in urls if url.rstrip("/") not in own]):
            raise click.UsageError(f"{others[0]} is not a node of {folder}: give its token, or --dir")
        urls, token = urls or own, token or cluster.tokens.get(role)
    if not token:
        raise click.UsageError(f"this needs a token with the role {role}")
    if not (token.isascii() and token.isprintable()):
        raise click.UsageError("the token has a character that no token has: copy it again")
    if wrong := [url for url in urls if not url.startswith(("http://", "https://"))]:
        raise click.UsageError(f"{wrong[0]} is not a URL such as http://127.0.0.1:8401")
    return urls, token

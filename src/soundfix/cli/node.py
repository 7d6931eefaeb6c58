"""`soundfix node`: one node of a site."""

import contextlib
import gc
from collections.abc import Iterator
from pathlib import Path

import click

from soundfix.cli import options
from soundfix.cli.waiting import waiting
from soundfix.cluster.forking import fork_server


@click.command()
@click.option(
    "--settings", "path", required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option("--name", required=True, help="Which of the settings' nodes this is.")
@click.option("--host", help="In place of `http.listen`.")
@click.option("--port", type=click.IntRange(1, 65535), help="In place of the node's `port`.")
@options.plain_http
@click.option("--etcd", help="In place of `log.etcd`.")
@click.option("--port-fd", type=int, hidden=True, help="The port, as `up` has opened it.")
@click.option("--site-url", "urls", multiple=True, hidden=True, help="Of each node, as `up` has chosen it.")
def node(
    path: Path,
    name: str,
    host: str | None,
    port: int | None,
    plain_http: bool,
    etcd: str | None,
    port_fd: int | None,
    urls: tuple[str, ...],
) -> None:
    """Run one node, in the foreground, until Ctrl-C or SIGTERM.

    Its data folder may be empty, old or damaged: it catches up before it votes or answers.
    """
    # The server loads the children's code while this process loads its own.
    fork_server.start("soundfix.cluster.preload")
    with waiting(lambda: "Starting"), _without_collections():
        from soundfix.cli import serving
    serving.serve(serving.read_settings(path, host, plain_http, etcd), path, name, port, port_fd, urls)


@contextlib.contextmanager
def _without_collections() -> Iterator[None]:
    """Code lasts for ever, so no collection need visit it, either now or later."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()

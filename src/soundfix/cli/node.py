"""`soundfix node`: one node of a site."""

import logging
import os
import resource
import socket
from pathlib import Path

import click
from msgspec.structs import replace

from soundfix.cli import options
from soundfix.cli.logs import log_to_stderr
from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.files.carried import check_added
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.cluster.node import run_node
from soundfix.cluster.tasks import run_until_signalled
from soundfix.model.errors import InputError
from soundfix.web.filters import warm_up_filters
from soundfix.web.node_apps import WebApps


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
    settings = load_settings(path)
    check_added(path)
    if settings.backups and path.name != SETTINGS_FILE:
        raise InputError(f"settings that have [backups] must be in a file named {SETTINGS_FILE}")
    own = settings.node(name)
    settings = replace(
        settings,
        http=settings.http.chosen(host, plain_http),
        log=replace(settings.log, etcd=etcd or settings.log.etcd),
    )
    log_to_stderr(name)
    compile_locator(logging.getLogger(__name__).info)
    warm_up_filters()
    # Array positions are sensitive, and so is every file that a node writes.
    os.umask(0o077)
    # Each feed client holds a socket, and the usual soft limit is 1,024.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    apps = WebApps(settings, own, path.absolute().parent, urls)
    inherited = None if port_fd is None else socket.socket(fileno=port_fd)
    run_until_signalled(run_node(settings, replace(own, port=port or own.port), apps, inherited))

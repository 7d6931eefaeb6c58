"""What `soundfix node` runs. Importing this takes most of a node's start."""

import logging
import os
import resource
import socket
from pathlib import Path

from msgspec.structs import replace

from soundfix.cli.logs import log_to_stderr
from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.files.carried import check_added
from soundfix.cluster.files.settings import SETTINGS_FILE, Settings, load_settings
from soundfix.cluster.forking import fork_server
from soundfix.cluster.node import run_node
from soundfix.cluster.tasks import run_until_signalled
from soundfix.model.errors import InputError
from soundfix.web.filters import warm_up_filters
from soundfix.web.node_apps import WebApps


def read_settings(path: Path, host: str | None, plain_http: bool, etcd: str | None) -> Settings:
    """Return the file's settings, with the command's options in place of theirs."""
    settings = load_settings(path)
    check_added(path)
    if settings.backups and path.name != SETTINGS_FILE:
        raise InputError(f"settings that have [backups] must be in a file named {SETTINGS_FILE}")
    return replace(
        settings,
        http=settings.http.chosen(host, plain_http),
        log=replace(settings.log, etcd=etcd or settings.log.etcd),
    )


def serve(
    settings: Settings, path: Path, name: str, port: int | None, port_fd: int | None, urls: tuple[str, ...]
) -> None:
    """Run the node until it is signalled."""
    own = settings.node(name)
    log_to_stderr(name)
    if compile_locator(logging.getLogger(__name__).info):
        fork_server.load_again()
    warm_up_filters()
    # Array positions are sensitive, and so is every file that a node writes.
    os.umask(0o077)
    # Each feed client holds a socket, and the usual soft limit is 1,024.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    apps = WebApps(settings, own, path.absolute().parent, urls)
    inherited = None if port_fd is None else socket.socket(fileno=port_fd)
    run_until_signalled(run_node(settings, replace(own, port=port or own.port), apps, inherited))

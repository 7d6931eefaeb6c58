"""Runs a whole site on one machine, each node as a process group of its own.

It starts the nodes and, when cancelled, stops those that it started. It never restarts one.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from soundfix.cluster import children
from soundfix.cluster.files.folder import locked
from soundfix.cluster.files.settings import (
    LOOPBACK,
    SETTINGS_FILE,
    HttpSettings,
    LogSettings,
    NodeSettings,
    Settings,
    has_nodes,
)
from soundfix.cluster.files.site_folder import (
    ClusterFile,
    NodeEntry,
    count_replicas,
    create_settings,
    keeping_cluster_file,
    prepare_site,
    publish,
)
from soundfix.cluster.ports import Ports, listen, private_ports
from soundfix.cluster.quorum.etcd_member import find_etcd
from soundfix.cluster.tasks import running
from soundfix.model.errors import InputError

_FIRST_PORT = 8401
_STOP_GRACE_S = 8.0
_POLL_S = 0.05
# Longer than a usual start.
_PATIENCE_S = 10.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Plan:
    """What the operator asked for. None means as the site was before, or the default for a new one."""

    site_dir: Path
    num_nodes: int | None = None
    num_replicas: int | None = None
    host: str | None = None
    port: int | None = None
    plain_http: bool = False


@contextlib.asynccontextmanager
async def site_running(plan: Plan) -> AsyncIterator[ClusterFile]:
    """Enters once every node is ready and `cluster.json` is written."""
    site_dir = plan.site_dir.absolute()
    with locked(site_dir), keeping_cluster_file(site_dir), Ports() as ports:
        is_new = not has_nodes(site_dir)
        if is_new:
            nodes = _lay_out(plan, ports)
            # First, so that a refusal leaves the folder free for another number of nodes.
            if len(nodes) > 1:
                find_etcd(LogSettings())
            create_settings(site_dir, nodes, HttpSettings())
        settings, cluster = prepare_site(site_dir)
        _check_plan(plan, settings)
        host = settings.http.chosen(plan.host, plan.plain_http).listen
        if not is_new and not settings.embedded:
            _claim_private_ports(settings, ports)
        async with contextlib.AsyncExitStack() as stack:
            async with running(_explain_delay()):
                cluster.nodes = _entries(plan, site_dir, settings, host, ports, cluster.nodes)
                processes = await stack.enter_async_context(_processes(cluster.nodes, host))
                await _until_ready(cluster.nodes, processes)
            publish(site_dir, cluster)
            async with running(*map(_report_exit, cluster.nodes, processes)):
                yield cluster


def _lay_out(plan: Plan, ports: Ports) -> list[NodeSettings]:
    num_nodes = plan.num_nodes or 1
    num_replicas = count_replicas(num_nodes, plan.num_replicas)
    candidates = private_ports()
    return [
        NodeSettings(
            name=f"n{index + 1}",
            dir=Path(f"n{index + 1}"),
            replica=index < num_replicas,
            port=(plan.port or _FIRST_PORT) + index,
            peer_port=ports.claim_first(LOOPBACK, candidates),
            etcd_port=ports.claim_first(LOOPBACK, candidates),
            etcd_peer_port=ports.claim_first(LOOPBACK, candidates),
        )
        for index in range(num_nodes)
    ]


def _check_plan(plan: Plan, settings: Settings) -> None:
    for asked, found, what in (
        (plan.num_nodes, len(settings.nodes), "nodes"),
        (plan.num_replicas, len(settings.replicas), "replicas"),
    ):
        if asked not in (None, found):
            raise InputError(
                f"{plan.site_dir} holds a site of {found} {what}, not {asked}. Use another folder, "
                f"or change `nodes` in its {SETTINGS_FILE} as docs/operations.md describes"
            )
    if not settings.embedded:
        find_etcd(settings.log)


def _claim_private_ports(settings: Settings, ports: Ports) -> None:
    for node in settings.nodes:
        for key in ("peer_port", "etcd_port", "etcd_peer_port"):
            if not ports.claim(node.bind_host, getattr(node, key)):
                raise InputError(
                    f"`{key}` {getattr(node, key)} of {node.name} is in use. Is that node still running?"
                )


def _entries(
    plan: Plan, site_dir: Path, settings: Settings, host: str, ports: Ports, last_run: list[NodeEntry]
) -> list[NodeEntry]:
    # A node may be restarted from a shell with another PATH.
    etcd = [] if settings.embedded else ["--etcd", str(Path(find_etcd(settings.log)).absolute())]
    reached_at = {"0.0.0.0": LOOPBACK, "::": "::1"}.get(host, host)
    entries = []
    for index, node in enumerate(settings.nodes):
        if plan.port is None:
            last = [_port_of(entry) for entry in last_run if entry.name == node.name]
            port = ports.claim_first(host, itertools.chain(last, range(node.port, 1 << 16)))
        elif not ports.claim(host, port := plan.port + index):
            raise InputError(f"port {port} is in use")
        command = [sys.executable, "-P", "-m", "soundfix", "node"]
        command += ["--settings", str(site_dir / SETTINGS_FILE)]
        command += ["--name", node.name, "--host", host, "--port", str(port), *etcd]
        command += ["--plain-http"] * plan.plain_http
        entries.append(
            NodeEntry(node.name, settings.http.url(reached_at, port), None, str(node.dir), command)
        )
    for entry in entries:
        assert entry.command is not None
        entry.command.extend(f"--site-url={each.url}" for each in entries)
    return entries


def _port_of(entry: NodeEntry) -> int:
    return int(entry.url.rpartition(":")[2])


async def _explain_delay() -> None:
    await asyncio.sleep(_PATIENCE_S)
    _logger.info("still starting")


@contextlib.asynccontextmanager
async def _processes(entries: list[NodeEntry], host: str) -> AsyncIterator[list[subprocess.Popen[bytes]]]:
    processes: list[subprocess.Popen[bytes]] = []
    try:
        for entry in entries:
            assert entry.command is not None
            # Opened here, lest another program take it while the node loads, and be sent the tokens.
            with listen(host, _port_of(entry)) as port:
                process = children.spawn(
                    [*entry.command, "--port-fd", str(port.fileno())],
                    signal.SIGTERM,
                    pass_fds=[port.fileno()],
                    stdin=subprocess.DEVNULL,
                    start_new_session=True,
                )
            processes.append(process)
            entry.pid = process.pid
        yield processes
    finally:
        await asyncio.gather(*(_stop(process) for process in processes if process.poll() is None))


async def _stop(process: subprocess.Popen[bytes]) -> None:
    # A paused node would not see the request to stop.
    os.killpg(process.pid, signal.SIGCONT)
    await children.stop(process, _STOP_GRACE_S)


async def _until_ready(entries: list[NodeEntry], processes: list[subprocess.Popen[bytes]]) -> None:
    # These are our own children and the question carries no secret, so their certificates need not name us.
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=False)) as session:
        while not all([await _is_ready(session, entry.url) for entry in entries]):
            for entry, process in zip(entries, processes, strict=True):
                if process.poll() is not None:
                    raise InputError(
                        f"node {entry.name} exited with status {process.returncode} while starting"
                    )
            await asyncio.sleep(_POLL_S)


async def _is_ready(session: aiohttp.ClientSession, url: str) -> bool:
    try:
        async with session.get(f"{url}/readyz", timeout=aiohttp.ClientTimeout(total=2)) as response:
            return response.ok
    except (aiohttp.ClientError, TimeoutError):
        return False


async def _report_exit(entry: NodeEntry, process: subprocess.Popen[bytes]) -> None:
    code = await children.until_exit(process)
    _logger.warning("%s exited with status %d; its `command` in cluster.json restarts it", entry.name, code)

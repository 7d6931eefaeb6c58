"""`soundfix up`: a whole site on this machine."""

import asyncio
import logging
from pathlib import Path

import click

from soundfix.cli import options
from soundfix.cli.logs import log_to_stderr
from soundfix.cli.options import LocalPath
from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.files.site_folder import CLUSTER_FILE
from soundfix.cluster.launcher import Plan, site_running
from soundfix.cluster.tasks import run_until_signalled

# Each node takes a few hundred MB.
_MAX_NODES = 64


@click.command()
@click.option(
    "--dir",
    "site_dir",
    required=True,
    type=LocalPath(file_okay=False),
    help="The site's folder. A site that is already there is resumed.",
)
@click.option("--nodes", type=click.IntRange(1, _MAX_NODES), help="1 (the default), or 3 or more with etcd.")
@click.option("--replicas", type=click.Choice([3, 5]), help="By default 5 if there are that many nodes.")
@click.option("--host", help="The address on which to answer clients. By default loopback only.")
@click.option(
    "--port",
    type=click.IntRange(1, 65535 - _MAX_NODES),
    help="The first node's port; the others follow it. By default the first free ones from 8401.",
)
@options.plain_http
def up(
    site_dir: Path,
    nodes: int | None,
    replicas: int | None,
    host: str | None,
    port: int | None,
    plain_http: bool,
) -> None:
    """Run a site on this machine, in the foreground, until Ctrl-C or SIGTERM.

    When every node is ready, DIR/cluster.json holds their addresses and the first tokens.
    """

    async def run() -> None:
        async with site_running(Plan(site_dir, nodes, replicas, host, port, plain_http)) as cluster:
            for node in cluster.nodes:
                click.echo(f"{node.name} is ready at {node.url}")
            click.echo(f"The tokens are in {site_dir / CLUSTER_FILE}")
            await asyncio.Event().wait()

    log_to_stderr("up")
    compile_locator(logging.getLogger(__name__).info)
    run_until_signalled(run())

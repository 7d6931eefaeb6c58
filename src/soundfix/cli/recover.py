"""`soundfix recover`: the decisions that a site leaves to its operator, because each gives something up."""

import asyncio
from pathlib import Path

import click

from soundfix.cluster import recovery
from soundfix.cluster.backup.restoring import begin_from_archive
from soundfix.cluster.files.settings import load_settings


@click.command()
@click.option(
    "--settings", "path", required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option(
    "--without",
    metavar="NAME",
    multiple=True,
    help="Go on without this replica until it returns. It is refused if acknowledged reports may be lost.",
)
@click.option(
    "--accept-loss",
    is_flag=True,
    help="Go on though the disks that are left may lack acknowledged reports, or with --remove, history.",
)
@click.option(
    "--from-archive",
    metavar="NAME",
    help="With every node stopped, begin a new log from this node's archive. Run it on that node's machine. "
    "For when most disks are gone: whatever that archive lacks is lost.",
)
@click.option("--remove", metavar="NAME", help="Take the vote of a replica that has been stopped for good.")
@click.option(
    "--trust-clock", is_flag=True, help="Go on though the history is over an hour ahead of the clock."
)
def recover(
    path: Path,
    without: tuple[str, ...],
    accept_loss: bool,
    from_archive: str | None,
    remove: str | None,
    trust_clock: bool,
) -> None:
    """Go on when a node will never return."""
    if sum(map(bool, (without, from_archive, remove))) != 1:
        raise click.UsageError("give one of --without, --from-archive and --remove")
    settings = load_settings(path)
    if from_archive:
        position = begin_from_archive(settings, from_archive, trust_clock, accept_loss)
        click.echo(f"The site will go on from position {position}. Start every node.")
        click.echo("If most replicas are gone or have lost their archives, set `soundfix retention` again.")
    elif remove:
        asyncio.run(recovery.remove_replica(settings, remove, accept_loss))
        click.echo(f"{remove} no longer has a vote.")
    else:
        told = asyncio.run(recovery.go_on_without(settings, without, accept_loss, trust_clock))
        asyncio.run(recovery.take_votes(settings, without))
        click.echo(f"{', '.join(told)} will go on without {', '.join(without)}.")

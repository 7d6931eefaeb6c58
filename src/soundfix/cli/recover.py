"""`soundfix recover`: the decisions that a site leaves to its operator, because each gives something up."""

import asyncio
from pathlib import Path

import click

from soundfix.cluster import recovery
from soundfix.cluster.backup.restoring import begin_from_archive
from soundfix.cluster.files.settings import Settings, load_settings

_REMOVAL_S = 60.0  # The others resume and remove a replica in seconds, unless something else holds them up.


@click.command()
@click.option(
    "--settings", "path", required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option(
    "--without",
    metavar="NAME",
    multiple=True,
    help="Give up this replica, for as long as it stays away. Name each that is lost. The rest must run.",
)
@click.option(
    "--accept-loss",
    is_flag=True,
    help="With --without: go on though most replicas are lost, or a disk that is left is an old copy.",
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
        position = begin_from_archive(settings, from_archive, trust_clock)
        click.echo(f"The site will go on from position {position}. Start every node.")
    elif remove:
        asyncio.run(recovery.remove_replica(settings, remove))
        click.echo(f"{remove} no longer has a vote.")
    else:
        _go_on_without(settings, without, accept_loss)


def _go_on_without(settings: Settings, lost: tuple[str, ...], accept_loss: bool) -> None:
    went_on = asyncio.run(recovery.go_on_without(settings, lost, accept_loss))
    left = [name for name in went_on.replicas.names(settings) if name not in lost]
    click.echo(f"{', '.join(left)} will go on without {', '.join(lost)}.")
    if went_on.is_new and went_on.replicas.recovery:
        click.echo(f"{went_on.replicas.recovery.describe()}.")
        for cause in went_on.passed_over:
            click.echo(f"A node that may have more could not be used, and sets its history aside. {cause}")
        if len(left) == 1:
            click.echo(
                f"Until another node joins, only the disk of {left[0]} has the site's data: back it up."
            )
        click.echo("Do not start a lost node where it cannot reach these. Once it can, it rejoins by itself.")
        return
    try:
        asyncio.run(asyncio.wait_for(recovery.until_removed(settings, lost), _REMOVAL_S))
    except TimeoutError:
        raise click.ClickException(
            "they have not recorded that yet, and would forget it in a restart. Each node's /readyz says "
            "what it waits for. A replica that is running keeps its vote"
        ) from None
    click.echo("That is on their disks, so it holds through restarts and power cuts.")

"""`soundfix restore`: a site from a backup, on one node or many."""

from pathlib import Path

import click

from soundfix.cli.remote import print_table
from soundfix.cli.token import id_of
from soundfix.cluster import backups
from soundfix.cluster.files.carried import RESTORED_FOLDER
from soundfix.cluster.files.settings import SETTINGS_FILE, load_settings
from soundfix.formats.times import format_time


@click.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--dir",
    "site_dir",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The site's folder. It may be new.",
)
@click.option("--name", help="The node to restore to, which must be on this machine. By default the first.")
@click.option("--replace", is_flag=True, help="Set aside the history that the site has now.")
@click.option(
    "--revoke", metavar="ID", multiple=True, help="A token that is not to come back; repeat for more."
)
def restore(file: Path, site_dir: Path, name: str | None, replace: bool, revoke: tuple[str, ...]) -> None:
    """Make the backup in FILE a site's history. Stop every node first, and start them all afterwards.

    The site may have any number of nodes, whatever the backup's had. Epochs, revisions and cursors jump
    past any that clients may have seen. A new site gets the backup's alerts, brokers and other settings.
    Tokens are as they were at the backup, less those that a surviving archive shows to be revoked.
    """
    restored = backups.restore(file, site_dir, name, replace, list(map(id_of, revoke)))
    click.echo(f"Restored {restored.state.next_report_id} reports and {restored.state.num_lines} lines.\n")
    _tell_of_settings(site_dir, restored)
    _tell_of_tokens(restored)
    click.echo("\nStart every node.")


def _tell_of_settings(site_dir: Path, restored: backups.Restored) -> None:
    carried, path = restored.carried, site_dir / SETTINGS_FILE
    settings = load_settings(path) if path.exists() else None
    names = {each: carried.names(each) if carried else [] for each in ("alerts", "mqtt")}
    if carried is None:
        click.echo("This backup has no settings: releases up to 0.3.0 saved none.")
    if restored.added:
        click.echo(f"From the backup, {path} gets {', '.join(restored.added)}.")
        if settings and len({node.host for node in settings.nodes}) > 1:
            click.echo(f"Copy that file, and the folder {RESTORED_FOLDER} beside it, to every other machine.")
    for connector, saved in names.items() if settings else ():
        names[connector] = [each.name for each in getattr(settings, connector)]
        for missing in (name for name in saved if name not in names[connector]):
            click.echo(f"The backup has {connector} `{missing}`, but the site's own settings no longer do.")
    if carried and carried.https and not (settings and settings.http.certificate):
        click.echo(
            "The backup's site used HTTPS, and this one DOES NOT: set `http.certificate` and `http.key`."
        )
    if names["alerts"]:
        click.echo(f"The site will alert {', '.join(names['alerts'])}.")
    else:
        click.echo(f"The site will ALERT NOBODY until {path} has [[alerts]].")


def _tell_of_tokens(restored: backups.Restored) -> None:
    if restored.tokens:
        known_s = max(restored.known_until_s, *(token.issued for token in restored.tokens))
        click.echo(f"\nThese tokens work again, EVEN ANY THAT WAS REVOKED after {format_time(known_s)}:")
        rows = [[each.id, each.role, format_time(each.issued), each.label] for each in restored.tokens]
        print_table(["ID", "ROLE", "ISSUED", "LABEL"], rows)
        click.echo("To keep one out, run this again with --replace and --revoke ID.")

"""`soundfix restore`: a site from a backup, on one node or many."""

import shutil
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click

from soundfix.cli.options import LocalPath
from soundfix.cli.places import PathOrBucket, bucket_options, open_bucket
from soundfix.cli.remote import print_table
from soundfix.cli.token import id_of
from soundfix.cluster.backup import restoring
from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.cluster.backup.places import Folder
from soundfix.cluster.backup.stored import MANIFEST, fetch_backup
from soundfix.cluster.files.carried import CREDENTIALS_FILE, RESTORED_FOLDER
from soundfix.cluster.files.settings import SETTINGS_FILE, settings_in
from soundfix.cluster.files.site_folder import CLUSTER_FILE
from soundfix.formats.times import format_time, parse_time
from soundfix.model.errors import InputError
from soundfix.store.ledger.senders import Places
from soundfix.store.ledger.settings import Token


@click.command()
@click.argument("file", type=PathOrBucket(exists=True))
@click.option(
    "--dir",
    "site_dir",
    required=True,
    type=LocalPath(file_okay=False),
    help="The site's folder. It may be new.",
)
@click.option("--real", is_flag=True, help="This is the real site: it gets the backup's brokers and alerts.")
@click.option("--trial", is_flag=True, help="This is a trial: it gets no broker, and alerts nobody.")
@click.option("--name", help="The replica to restore to. By default the first that is on this machine.")
@click.option("--replace", is_flag=True, help="Set aside the history that the site has now.")
@click.option(
    "--revoke", metavar="ID", multiple=True, help="A token that is not to come back; repeat for more."
)
@click.option(
    "--limit",
    type=(str, str),
    metavar="ID ARRAY",
    multiple=True,
    help="A device token was limited since the backup, and this is one of its arrays; repeat for more.",
)
@click.option(
    "--withdraw-token",
    type=(str, str),
    metavar="ID SINCE",
    multiple=True,
    help="This token's reports were withdrawn since the backup; repeat for more.",
)
@click.option("--withdraw-array", type=(str, str), metavar="NAME SINCE", multiple=True, help="Likewise.")
@click.option(
    "--places", type=click.Choice(["keep", "forget"]), help="As for `withdraw`. Needed with those two."
)
@click.option(
    "--restored-since",
    type=int,
    metavar="CURSOR",
    help="The site was restored or recovered since the backup, and gave this cursor after that.",
)
@click.option(
    "--no-other-changes",
    is_flag=True,
    help="Since the backup there was no other revocation, limit, withdrawal, restore or recovery.",
)
@click.option(
    "--keep-tokens", is_flag=True, help="Keep every viewer and admin token that is not known to be revoked."
)
@click.option(
    "--trust-clock", is_flag=True, help="Go on though the history is over an hour ahead of the clock."
)
@click.option(
    "--keys",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="A copy of the old site's folder `keys`, which opens a stored backup's secrets.",
)
@bucket_options
def restore(
    file: Path | str,
    site_dir: Path,
    real: bool,
    trial: bool,
    name: str | None,
    replace: bool,
    keep_tokens: bool,
    trust_clock: bool,
    keys: Path | None,
    credentials: Path | None,
    endpoint: str | None,
    region: str | None,
    **changes: Any,
) -> None:
    """Make the backup in FILE a site's history. Stop every node first, and start them all afterwards.

    FILE may be where scheduled backups go, as a folder or as s3://BUCKET/PREFIX, or one backup there.

    Give --real or --trial. The site may have any number of nodes, whatever the backup's had. Epochs,
    revisions and cursors jump past any that clients may have seen. A new site gets the backup's settings.

    If no archive of the site survives on this machine, nothing shows what admins have taken away since the
    backup. A real restore then needs those changes, and --no-other-changes. Device tokens go on working, but
    viewer and admin tokens only with --keep-tokens.
    """
    if real == trial:
        raise InputError(
            "give --real or --trial, not both"
            if real
            else "say which this is. Nothing has been changed.\n"
            "  --real   The real site. It takes the backup's uplinks, and alerts its rangers.\n"
            "  --trial  A trial. It does neither, and its changes enter no later restore of the real site."
        )
    purpose: restoring.Purpose = "real" if real else "trial"
    later, fetched = _later_changes(**changes), None
    one = MANIFEST.fullmatch(str(file))
    if isinstance(file, str) or one or file.is_dir():
        where, key = (one[1], one[0].removeprefix(one[1])) if one else (str(file), None)
        place = (
            open_bucket(where, site_dir, credentials, endpoint, region)
            if isinstance(file, str)
            else Folder(Path(where))
        )
        address, file = fetch_backup(place, key, fetched := restoring.fetching_folder(site_dir, name))
        click.echo(f"Fetched {address}. It stays in {fetched} until it is restored.")
    try:
        restored = restoring.restore(
            file, site_dir, purpose, later, name, replace, keep_tokens, trust_clock, keys
        )
    except restoring.ChangesUnknown as error:
        raise InputError(
            f"no archive on this machine shows what admins took away after {error}, so nothing was changed. "
            "A gateway that was revoked or limited since would be trusted again, and withdrawn reports would "
            "count. Give any such change with --revoke, --limit, --withdraw-token or --withdraw-array. "
            "If the site was restored or recovered since, cursors and epochs could fall: give "
            "--restored-since with any cursor that a client got after that. "
            "If the evidence key was replaced since, replace it again once the site runs. "
            "Then add --no-other-changes. What another replica's disk has is taken when the nodes start"
        ) from None
    if fetched:
        shutil.rmtree(fetched, ignore_errors=True)
    click.echo(f"Restored {restored.num_reports} reports and {restored.state.num_lines} lines.\n")
    if real and restored.is_from_trial:
        click.echo(
            "This backup is of a TRIAL, which has none of what the real site took in after the trial began. "
            "If that is not what you meant, restore the real site's own backup with --replace.\n"
        )
    if (state := restored.state).num_lost_reports or state.num_lost_lines:
        click.echo(
            f"{state.num_lost_reports} of those reports, and {state.num_lost_lines} more lines, were LOST to "
            "damage before this backup was made. An earlier backup may have them.\n"
        )
    for token, count in restored.doubted_uplinks.items():
        click.echo(
            f"A later withdrawal may have covered {count} of the uplinks that the backup holds, so they will "
            f"be stored as WITHDRAWN, under the token {token}. If they are true, cancel that withdrawal.\n"
        )
    if restored.lacking_secrets:
        listed = "".join(f"\n  {each}" for each in restored.lacking_secrets)
        click.echo(
            f"No key here opens the backup's secrets, so these DO NOT COME from it:{listed}\n"
            "To have them, run this again with --replace, and --keys with a copy of the old site's folder "
            "`keys`. A site that finds no evidence key on its disks makes a new one.\n"
        )
    _tell_of_settings(site_dir, restored, trial)
    _tell_of_retention(restored)
    _tell_of_tokens(site_dir, restored)
    click.echo("\nStart every node.")


def _later_changes(
    revoke: Sequence[str],
    limit: Sequence[tuple[str, str]],
    withdraw_token: Sequence[tuple[str, str]],
    withdraw_array: Sequence[tuple[str, str]],
    places: Places | None,
    restored_since: int | None,
    no_other_changes: bool,
) -> LaterChanges:
    limits = defaultdict(list)
    for token, array in limit:
        limits[id_of(token)].append(array)
    withdrawn = [
        *((id_of(token), None, parse_time(since)) for token, since in withdraw_token),
        *((None, array, parse_time(since)) for array, since in withdraw_array),
    ]
    if withdrawn and not places:
        raise InputError("give --places, to keep or forget any places that were learned from those reports")
    return LaterChanges(list(map(id_of, revoke)), limits, withdrawn, places, restored_since, no_other_changes)


def _tell_of_settings(site_dir: Path, restored: restoring.Restored, is_trial: bool) -> None:
    carried, path = restored.carried, site_dir / SETTINGS_FILE
    settings = settings_in(site_dir)
    names = {each: carried.names(each) if carried else [] for each in ("alerts", "mqtt")}
    if carried is None:
        click.echo("This backup has no settings: a node's own archive has none, nor a backup of 0.3.0.")
    if restored.put_back.added:
        click.echo(f"From the backup, {path} gets {', '.join(restored.put_back.added)}.")
        if settings and (
            len({node.host for node in settings.nodes}) > 1 or not (site_dir / CLUSTER_FILE).exists()
        ):
            click.echo(
                f"Copy that file, and the folder {RESTORED_FOLDER} beside it, to every other machine, and to "
                "the folder where you run `soundfix init`, whose next copies would otherwise lack them."
            )
    for file in restored.put_back.written:
        click.echo(f"{file} was missing, and is back from the backup.")
    for file in restored.put_back.missing:
        click.echo(f"{file} is MISSING, and the node will not start without it.")
    for connector, saved in names.items() if settings else ():
        names[connector] = [each.name for each in getattr(settings, connector)]
        for missing in (name for name in saved if name not in names[connector]):
            click.echo(f"The backup has {connector} `{missing}`, but the site's own settings no longer do.")
    if carried and "credentials_file" in carried.table.get("backups", ()):
        key_file = settings.backups.credentials_file if settings and settings.backups else None
        if not (key_file := key_file or site_dir / CREDENTIALS_FILE).exists():
            click.echo(f"No backup has the store's key. Scheduled backups FAIL until it is in {key_file}.")
    if carried and carried.https and not (settings and settings.http.certificate):
        click.echo(
            "The backup's site used HTTPS, and this one DOES NOT: set `http.certificate` and `http.key`."
        )
    if names["mqtt"]:
        click.echo(
            f"It will take the uplinks of {', '.join(names['mqtt'])}, from any site that has them now."
        )
    if is_trial:
        click.echo("This is a trial: it will take no broker's uplinks, and ALERT NOBODY.")
    elif names["alerts"]:
        click.echo(f"The site will alert {', '.join(names['alerts'])}.")
    else:
        click.echo(f"The site will ALERT NOBODY until {path} has [[alerts]].")


def _tell_of_retention(restored: restoring.Restored) -> None:
    if restored.days is not None:
        click.echo(
            f"Reports will be DELETED after {restored.days} days, if most replicas still have their "
            "archives: see `soundfix retention`."
        )
    elif restored.backup_days is not None:
        click.echo(
            "Reports are now KEPT FOR EVER, since the backup's limit may not be the latest. "
            f"To have it again, run `soundfix retention --days {restored.backup_days}`."
        )


def _tell_of_tokens(site_dir: Path, restored: restoring.Restored) -> None:
    now_s = time.time()
    if working := [each for each in restored.tokens if not each.has_expired(now_s)]:
        click.echo("\nThese tokens work:")
        _print_tokens(working)
    if expired := [each for each in restored.tokens if each.has_expired(now_s)]:
        click.echo("\nThese have EXPIRED, by all that is known here:")
        _print_tokens(expired)
        click.echo("Renew any that is still in use with `soundfix token limit ID --expires WHEN`.")
    if restored.withheld:
        click.echo("\nThese DO NOT WORK, since nothing here shows that they are still in force:")
        _print_tokens(restored.withheld)
        click.echo("Issue new ones. If none was revoked, run this again with --replace --keep-tokens.")
    for token_id in restored.unknown:
        click.echo(f"\nNothing here has a token {token_id}. It will be revoked if another replica has it.")
    known = format_time(restored.known_until_s)
    click.echo(f"\nMake again any revocation, token's limit, withdrawal or retirement from after {known}.")
    for role, secret in restored.new_secrets.items():
        where = (
            f"in {site_dir / CLUSTER_FILE}" if restored.secrets_are_saved else f"shown only once: {secret}"
        )
        click.echo(f"The new {role} token is {where}")


def _print_tokens(tokens: list[Token]) -> None:
    rows = [[each.id, each.role, format_time(each.issued), each.label] for each in tokens]
    print_table(["ID", "ROLE", "ISSUED", "LABEL"], rows)

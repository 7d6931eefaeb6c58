"""`soundfix backup`: a site's whole history in one file."""

import secrets
import tempfile
from pathlib import Path
from typing import Any

import click

from soundfix.cli.places import PathOrBucket, bucket_options, open_bucket
from soundfix.cluster.backup.backups import back_up, held_by
from soundfix.cluster.backup.stored import read_back, store_backup
from soundfix.cluster.files.settings import SETTINGS_FILE, settings_in
from soundfix.model.errors import InputError
from soundfix.store.recovery.archive_files import count_reports


@click.command()
@click.argument("file", type=PathOrBucket(dir_okay=False))
@click.option(
    "--dir",
    "site_dir",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The site's folder: the one with soundfix.toml.",
)
@click.option("--name", help="The node to copy. By default the one on this machine that is furthest on.")
@click.option("--incomplete", is_flag=True, help="Copy what the node has, even if it is behind or damaged.")
@click.option(
    "--since",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    metavar="BACKUP",
    help="Leave out the history that this earlier backup has. A restore then needs both.",
)
@bucket_options
def backup(
    file: Path | str, site_dir: Path, name: str | None, incomplete: bool, since: Path | None, **store: Any
) -> None:
    """Copy a site's reports, locations, calibrations, ties, marks, token hashes and settings to FILE.

    The site may be running. Keep FILE private: it shows where the arrays are, and has the secrets
    for the rangers' tools and the brokers. FILE may be s3://BUCKET/PREFIX, which is sent only what it lacks.
    """
    if isinstance(file, str):
        if incomplete or since:
            raise InputError("--incomplete and --since are only for a path on this machine")
        bucket = open_bucket(file, site_dir, **store)
        with tempfile.TemporaryDirectory(prefix="soundfix-") as scratch:
            key = store_backup(
                bucket, site_dir, name, staged := Path(scratch, "backup"), secrets.token_hex(4)
            )
            # No earlier check is on record, so this one begins anywhere.
            checked = read_back(bucket, key, site_dir, name, staged, f"pieces/{secrets.token_hex()}")
            if checked.is_withdrawn:
                raise InputError(checked.fault)
            click.echo(f"Wrote {bucket.url}/{key}: {count_reports(staged)} reports.")
            if checked.fault:
                click.echo(f"{checked.fault}.", err=True)
        return
    held = held_by(since, file) if since else {}
    state, lost = back_up(site_dir, name, file, incomplete, held)
    click.echo(f"Wrote {file}: {count_reports(file)} reports, {state.num_lines} lines, epoch {state.epoch}.")
    if since and not lost:
        needed = "".join(f"\n  {path}" for path in dict.fromkeys(held.values()))
        click.echo(f"Keep the backups that it adds to:{needed}" if held else "It needs no earlier backup.")
    if lost:
        click.echo(
            f"The archive is DAMAGED. The copy is sound, but has lost {lost.reports} of those reports, "
            f"{lost.lines} more lines, {lost.epochs} epochs, and {lost.blocks_of_copies} blocks that say "
            "which further tokens brought a report."
        )
    if settings_in(site_dir) is None:
        click.echo(
            f"{site_dir} has no {SETTINGS_FILE}, so the backup has NO SETTINGS: no alerts, and no brokers."
        )

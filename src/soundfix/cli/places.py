"""How `backup` and `restore` are told of an S3 store."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from soundfix.cli.options import LocalPath
from soundfix.cluster.backup.places import Bucket
from soundfix.cluster.files.settings import S3, BackupSettings, settings_in
from soundfix.model.errors import InputError


class PathOrBucket(LocalPath):
    """A `Path`, or the text of an `s3://` address."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return value if str(value).startswith(S3) else super().convert(value, param, ctx)


def bucket_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options of `open_bucket`."""
    for option in (
        click.option("--region", help="For s3://. By default us-east-1."),
        click.option(
            "--endpoint", metavar="URL", help="For s3://, the store's address. By default Amazon's."
        ),
        click.option(
            "--credentials",
            type=click.Path(exists=True, dir_okay=False, path_type=Path),
            help="For s3://, a file with ID:SECRET. Without it, the store is that of the site's [backups].",
        ),
    ):
        command = option(command)
    return command


def open_bucket(
    url: str, site_dir: Path, credentials: Path | None, endpoint: str | None, region: str | None
) -> Bucket:
    """The site's own key goes to no other endpoint than its own."""
    given = {"to": url, "credentials_file": credentials, "endpoint": endpoint, "region": region}
    if not credentials:
        own = (settings := settings_in(site_dir)) and settings.backups
        if endpoint or region or not (own and own.credentials_file):
            raise InputError(f"{S3} needs --credentials, and --endpoint unless the store is Amazon's")
        given = msgspec.structs.asdict(own) | {"to": url}
    try:
        given = {key: value for key, value in given.items() if value}
        return Bucket(msgspec.convert(given, BackupSettings, dec_hook=lambda _, path: path))
    except msgspec.ValidationError as error:
        raise InputError(str(error).replace("`$.", "`--")) from None

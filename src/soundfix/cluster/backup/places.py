"""Where stored backups lie: a folder, or part of an S3 bucket. An object appears whole or not at all.

Every call blocks. A failure is an `OSError` or an `InputError`, whose words never hold a credential.
"""

import base64
import contextlib
import hashlib
import logging
import math
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from soundfix.cluster.files.settings import S3, BackupSettings
from soundfix.model.errors import InputError
from soundfix.store.disk import replacing
from soundfix.store.segments.files import make_folder

_TIMEOUT_S = 60.0  # without progress
_TRIES = 3
_PACED_BYTES = 8192
_SYSTEM_FOLDER = re.compile(r"lost\+found|\..*")  # Many disks have these, for root or for another user.

_logger = logging.getLogger(__name__)


class Listed(NamedTuple):
    """An object, as a listing shows it."""

    written_s: float
    """By the place's own clock."""
    version: str
    """It changes when the content does."""


class Folder:
    """It is never made, since a disk that is not mounted would otherwise seem to take backups."""

    read_back_bytes = 20 << 30
    """How much each backup reads again, to find decay. This is a few minutes' work for a disk."""

    def __init__(self, path: Path) -> None:
        if not path.is_dir():
            raise InputError(f"there is no folder {path}")
        self.url, self._path = str(path), path

    def list(self, prefix: str) -> dict[str, Listed]:
        """Return all the objects below a prefix that is empty, or ends with a slash.

        A folder that cannot be read is an error, since it may have the newest backup.
        """
        found, top = {}, self._path / prefix

        def refuse(error: OSError) -> None:
            folder = Path(error.filename)
            is_system = folder != top and _SYSTEM_FOLDER.fullmatch(folder.name)
            if not (is_system or isinstance(error, FileNotFoundError)):
                raise OSError(
                    f"cannot read {folder} ({error.strerror}), which may have backups: give it to this "
                    "user with `chown -R`, or run the command as its owner"
                ) from error

        for folder, _, names in os.walk(top, onerror=refuse):
            for path in (Path(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    stat, key = path.stat(), str(path.relative_to(self._path))
                    found[key] = Listed(stat.st_mtime, str(stat.st_mtime_ns))
        return found

    def get(self, key: str) -> bytes:
        return (self._path / key).read_bytes()

    def read_back(self, key: str) -> bytes:
        """Do as `get`, for a check that is in no hurry. A copy in memory would hide the disk's decay."""
        with (self._path / key).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return file.read()

    def put(self, key: str, data: bytes) -> None:
        for folder in reversed(Path(key).parents[:-1]):
            make_folder(self._path / folder)
        with replacing(self._path / key) as file:
            file.write(data)

    def delete(self, key: str) -> None:
        (self._path / key).unlink(missing_ok=True)


class _Paced:
    """A stream that is read no faster than a rate. botocore rewinds it to send it again."""

    def __init__(self, stream: Any, max_mbit_s: float) -> None:
        self._stream, self._max_mbit_s = stream, max_mbit_s

    def read(self, size: int = _PACED_BYTES) -> bytes:
        chunk = bytes(self._stream.read(min(size, _PACED_BYTES)))
        time.sleep(8e-6 * len(chunk) / self._max_mbit_s)
        return chunk

    def seek(self, offset: int) -> None:
        self._stream.seek(offset)


class Bucket:
    """Has the calls of `Folder`. It uses only the key that it is given, and looks for no other."""

    read_back_bytes = 32 << 20  # The link may be thin, and paid for by the byte.

    def __init__(self, settings: BackupSettings) -> None:
        import boto3
        from botocore.config import Config

        self.url, self._max_mbit_s = settings.to.rstrip("/"), settings.max_mbit_s
        self._bucket, _, self._root = f"{self.url}/".removeprefix(S3).partition("/")
        self._frees_versions = True
        key_id, secret = _read_credentials(settings.credentials_file)
        config = Config(
            connect_timeout=_TIMEOUT_S,
            read_timeout=_TIMEOUT_S,
            retries={"mode": "standard", "total_max_attempts": _TRIES},
            defaults_mode="legacy",  # `auto` would ask for the instance's metadata.
            # Many stores lack the newer checksums, and all check Content-MD5.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        with self._explaining():
            session = boto3.Session(key_id, secret, region_name=settings.region)
            self._client = session.client("s3", endpoint_url=settings.endpoint, config=config)
        if self._max_mbit_s:
            self._client.meta.events.register("before-send.s3.PutObject", self._pace)

    def list(self, prefix: str) -> dict[str, Listed]:
        paginator = self._client.get_paginator("list_objects_v2")
        with self._explaining():
            return {
                each["Key"].removeprefix(self._root): Listed(
                    each["LastModified"].timestamp(),
                    each.get("ETag", f"{each['LastModified']} {each.get('Size')}"),  # Small stores have none.
                )
                for page in paginator.paginate(Bucket=self._bucket, Prefix=self._root + prefix)
                for each in page.get("Contents", ())
            }

    def get(self, key: str) -> bytes:
        return self._download(key, None)

    def read_back(self, key: str) -> bytes:
        return self._download(key, self._max_mbit_s)

    def put(self, key: str, data: bytes) -> None:
        md5 = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        with self._explaining():
            self._client.put_object(Bucket=self._bucket, Key=self._root + key, Body=data, ContentMD5=md5)

    def delete(self, key: str) -> None:
        with self._explaining():
            answer = self._client.delete_object(Bucket=self._bucket, Key=self._root + key)
        if answer.get("DeleteMarker") and self._frees_versions:
            try:
                self._delete_versions(self._root + key, answer.get("VersionId"))
            except OSError as error:  # A key may lack this right on purpose, in case it is stolen.
                self._frees_versions = False
                _logger.warning("%s, so it needs a rule that expires deleted backups' old versions", error)

    def _delete_versions(self, key: str, marker: str | None) -> None:
        """A bucket with versions only hides an object behind a marker. That goes last, or it would return."""
        with self._explaining():
            pages = self._client.get_paginator("list_object_versions").paginate(
                Bucket=self._bucket, Prefix=key
            )
            found = [each for page in pages for each in page.get("Versions", ()) if each["Key"] == key]
            if not (hidden := [each["VersionId"] for each in found if not each["IsLatest"]]):
                raise OSError(f"{self.url} does not list an object's versions")
            for version in filter(None, (*hidden, marker)):
                self._client.delete_object(Bucket=self._bucket, Key=key, VersionId=version)

    def _download(self, key: str, max_mbit_s: float | None) -> bytes:
        """botocore tries a request again, but not an answer that breaks off."""
        from botocore.exceptions import BotoCoreError

        def request() -> Any:
            body = self._client.get_object(Bucket=self._bucket, Key=self._root + key)["Body"]
            return _Paced(body, max_mbit_s) if max_mbit_s else body

        with self._explaining():
            for _ in range(_TRIES - 1):
                body = request()
                with contextlib.suppress(BotoCoreError):
                    return b"".join(iter(body.read, b""))
            return b"".join(iter(request().read, b""))

    def _pace(self, request: Any, **_: object) -> None:
        request.body = _Paced(request.body, self._max_mbit_s or math.inf)

    @contextlib.contextmanager
    def _explaining(self) -> Iterator[None]:
        from botocore.exceptions import BotoCoreError, ClientError

        try:
            yield
        except ClientError as error:  # The store's own message may quote the key's id.
            raise OSError(f"{self.url} answers {error.response['Error'].get('Code')}") from None
        except (BotoCoreError, ValueError) as error:
            raise OSError(f"{self.url} is not reached: {error}") from None


Place = Folder | Bucket


def open_place(settings: BackupSettings, site_dir: Path) -> Place:
    """A folder's path is relative to `site_dir`."""
    return Bucket(settings) if settings.to.startswith(S3) else Folder(site_dir / settings.to)


def _read_credentials(path: Path | None) -> tuple[str, str]:
    assert path is not None
    if not (match := re.fullmatch(rb"([!-9;-~]+):([!-~]+)", path.read_bytes().strip())):
        raise InputError(f"{path} must have one line: the access key's id, a colon, and its secret")
    return match[1].decode(), match[2].decode()

"""What retention has deleted, and what it has spared. No I/O.

A deletion is one record of the log, so every node deletes the same. It is made of these settings:

| Key | Holds |
|---|---|
| `retention/days` | The limit. |
| `retention/set/VERSION` | When an admin set this version of the limit. |
| `retention/seen/VERSION` | When a leader first saw this version of the limit. |
| `retention/horizon` | The newest `Horizon`. An archive that stores it deletes the reports behind it. |
| `retention/epochs/VERSION` | The spans of epochs that this version of the horizon deletes. |
| `retention/versions/VERSION` | The same for the blocks of the districts' versions. |
| `retention/kept/ID-CHECKSUM` | A block of marked incidents' reports, stored before their deletion. |
"""

from collections.abc import Mapping

import msgspec

from soundfix.store.schema.state import Setting

RETENTION_PREFIX = "retention/"
DAYS_KEY = "retention/days"
SET_PREFIX = "retention/set/"
SEEN_PREFIX = "retention/seen/"
HORIZON_KEY = "retention/horizon"
DELETED_EPOCHS_PREFIX = "retention/epochs/"
DELETED_VERSIONS_PREFIX = "retention/versions/"
KEPT_PREFIX = "retention/kept/"


class Horizon(msgspec.Struct, frozen=True):
    """How far deletion has got."""

    time_s: float = 0.0
    """A midnight, UTC. The reports that were received before it are deleted."""
    report_id: int = 0
    """The first report that is left."""
    epoch: int = 0
    """An earlier epoch is deleted, unless the map moved in it or a marked incident rests on it."""
    began_s: float = 0.0
    """When the first of the deleted reports was received."""
    version_block: int = 0
    """No block of the districts' versions from this one on is deleted."""


def decode_horizon(value: bytes | None) -> Horizon:
    """Return what the setting `HORIZON_KEY` holds."""
    return msgspec.msgpack.decode(value, type=Horizon) if value else Horizon()


def days_of(settings: Mapping[str, Setting]) -> int | None:
    """Return the limit in force. None keeps everything."""
    value = settings[DAYS_KEY].value if DAYS_KEY in settings else None
    return None if value is None else msgspec.msgpack.decode(value, type=int)


def horizon_of(settings: Mapping[str, Setting]) -> Horizon:
    """Return the horizon in force."""
    return decode_horizon(settings[HORIZON_KEY].value if HORIZON_KEY in settings else None)


def deleted_spans(settings: Mapping[str, Setting], prefix: str) -> list[tuple[int, int]]:
    """Return the first and the stop of each span of epochs, or of versions, that these settings delete."""
    values = (setting.value for key, setting in settings.items() if key.startswith(prefix))
    return [
        span
        for value in values
        if value
        for span in msgspec.msgpack.decode(value, type=list[tuple[int, int]])
    ]

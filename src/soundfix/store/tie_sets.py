"""Every set of ties that a site has had. Each tie is a walk into the forest, so no change loses one.

The set in force is the setting TIES_KEY, whose version is the set's. Each set is also kept under
`ties/VERSION`, at the latest just before another replaces it. Who made it is under `ties-by/VERSION`, which
comes in the same record as the change.
"""

from collections.abc import Mapping

import msgspec

from soundfix.model.tie import Tie
from soundfix.store.settings import TIES_KEY, read_ties
from soundfix.store.state import Setting

_PREFIX = f"{TIES_KEY}/"
AUTHOR_PREFIX = f"{TIES_KEY}-by/"


class TieSet(msgspec.Struct, frozen=True):
    """The ties from one change until the next. Version 0 is a new site's, which has none."""

    version: int
    ties: list[Tie]
    time: float | None = None
    by: str | None = None
    """The label of the token that set them. Neither this nor `time` is known of an earlier release's."""
    undo: int | None = None
    """The version that an undo brings back."""


def tie_set_key(version: int) -> str:
    """Return the setting that keeps a set."""
    return f"{_PREFIX}{version}"


def author_setting(ties: TieSet) -> dict[str, bytes]:
    """Return the setting that holds all of a set but its ties, which would not fit one record twice."""
    return {f"{AUTHOR_PREFIX}{ties.version}": msgspec.msgpack.encode(msgspec.structs.replace(ties, ties=[]))}


def tie_set(settings: Mapping[str, Setting], version: int) -> TieSet | None:
    """Return a set, if it is kept."""
    in_force = settings.get(TIES_KEY) or Setting(TIES_KEY)
    found = _read(settings, tie_set_key(version))
    if found is None and version == in_force.version:
        found = _as_set(settings, in_force)
    author = _read(settings, f"{AUTHOR_PREFIX}{version}")
    return msgspec.structs.replace(author, ties=found.ties) if found and author else found


def _as_set(settings: Mapping[str, Setting], ties: Setting) -> TieSet:
    earlier = [number for number in _kept_versions(settings) if number < ties.version]
    return TieSet(ties.version, read_ties(ties.value), undo=max(earlier, default=None))


def _read(settings: Mapping[str, Setting], key: str) -> TieSet | None:
    setting = settings.get(key)
    return msgspec.msgpack.decode(setting.value, type=TieSet) if setting and setting.value else None


def ties_in_force(settings: Mapping[str, Setting]) -> TieSet:
    """Return the present set."""
    present = tie_set(settings, settings[TIES_KEY].version if TIES_KEY in settings else 0)
    assert present is not None
    return present


def tie_sets(settings: Mapping[str, Setting]) -> list[TieSet]:
    """Return every set, newest first."""
    versions = sorted({*_kept_versions(settings), ties_in_force(settings).version}, reverse=True)
    return [found for version in versions if (found := tie_set(settings, version))]


def _kept_versions(settings: Mapping[str, Setting]) -> list[int]:
    return [int(key.removeprefix(_PREFIX)) for key in settings if key.startswith(_PREFIX)]

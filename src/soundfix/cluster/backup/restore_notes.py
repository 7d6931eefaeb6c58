"""The note that a restore leaves in the site's settings, by which nodes judge what their histories owe it.

A restore is a step back that the operator chose, so a history is owed only if it went on serving after it.
A recovery carries the note on, so a node that missed the restore still learns of it. No I/O.
"""

from collections.abc import Iterable, Mapping

import msgspec

from soundfix.cluster.backup.stopped import History
from soundfix.store.schema.state import Setting

_PREFIX = "restore/"


class _Note(msgspec.Struct, frozen=True):
    given_up_s: float
    """All that happened until then was given up on purpose."""
    resumed: list[tuple[int, int]] | None
    """If it undid an earlier restore: the `State.gaps` of the log that it put back, and gave up none of."""


def note_restore(
    source: History, known: Iterable[History], now_s: float, is_undo: bool
) -> dict[str, Setting]:
    """Return the setting for a restore from this source, given the histories that it is known to replace."""
    # Their own times count too, since the clock that gives `now_s` may be slow.
    own = (each for each in (source, *known) if each.state.cursor_base == source.state.cursor_base)
    note = _Note(max(now_s, *(each.state.active_s for each in own)), source.state.gaps if is_undo else None)
    return {(key := _key_of(source)): Setting(key, 1, msgspec.msgpack.encode(note))}


def amend_note(
    settings: Mapping[str, Setting], source: History, known: Iterable[History], now_s: float
) -> dict[str, Setting]:
    """Return it again, once more is known. A log that a recovery has begun has none."""
    earlier = settings.get(_key_of(source))
    return note_restore(source, known, now_s, _decode(earlier).resumed is not None) if earlier else {}


def given_up_s(history: History, site_settings: Mapping[str, Setting]) -> float | None:
    """Return until when the site's restores have given a history up, or None if no note bears on it."""
    notes = [
        _decode(setting)
        for key, setting in site_settings.items()
        if key.startswith(_PREFIX) and setting != history.settings.get(key)
    ]
    return max((each.given_up_s * (each.resumed != history.state.gaps) for each in notes), default=None)


def _key_of(source: History) -> str:
    return f"{_PREFIX}{len(source.state.gaps)}"


def _decode(setting: Setting) -> _Note:
    return msgspec.msgpack.decode(setting.value or b"", type=_Note)

"""Why a node may turn a sound request away. Bad input raises `InputError` instead."""

from soundfix.store.ledger.marks import Mark
from soundfix.store.log.interface import Unavailable

__all__ = [
    "RETRY_AFTER_S",
    "Conflict",
    "CursorGone",
    "Expired",
    "Overloaded",
    "Overrules",
    "Revoked",
    "Unavailable",
]

RETRY_AFTER_S = 1
"""For `Unavailable` (503) and `Overloaded` (429). Part of a write may have landed; resending is safe."""


class Overloaded(Exception):
    """A queue is full, or one array is flooding (429)."""


class CursorGone(Exception):
    """The cursor is from another site, or was lost in a restore (410). The message names the cause."""


class Expired(Exception):
    """Retention has deleted what the answer needs (410)."""


class Revoked(Exception):
    """The caller's token was revoked before its request took effect (401)."""


class Conflict(Exception):
    """Somebody else has changed the thing since the caller looked. The caller should look again."""


class Overrules(Conflict):
    """A mark would overrule a verdict that its maker had not seen."""

    def __init__(self, rival: Mark) -> None:
        super().__init__(f"{rival.by} has marked it {rival.verdict} meanwhile")
        self.rival = rival

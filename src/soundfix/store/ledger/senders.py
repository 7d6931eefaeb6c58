"""Who brings reports, what each may bring, and what an admin has taken back.

A sender is a token, known by its id, or a broker, known as `mqtt/NAME`. Withdrawals and retirements are
settings of the ledger, each under a key of its own, so that two admins never overwrite each other's.
"""

import hashlib
import re
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal, NamedTuple, TypeVar

import msgspec
from msgspec import Meta

from soundfix.model.report import MAX_ARRAYS
from soundfix.store.schema.state import Setting

SENDER_PREFIX = "sender/"
"""The ledger itself writes these: a sender's number, and its name."""
WITHDRAWAL_PREFIX = "withdrawal/"
NOTICE_KEY = "next withdrawal"
"""A `Withdrawal` that may be about to be stored. It has no effect but to let the nodes prepare."""
RETIREMENT_PREFIX = "retirement/"
RETURN_PREFIX = "return/"
"""The ledger itself writes these, by array: when it first reported again after a retirement."""
REGAINED_PREFIX = "regained/"
"""The ledger itself writes these, by sender: how often a name of the roster has entered its quota."""
BROKER_PREFIX = "mqtt/"
HELD_PREFIX = "held/"
"""With a token's id, it names the sender of uplinks that a node held while the token was revoked."""

MAX_UNPLACED = 25_000
"""A sender's default quota of names that have no place yet: a park of 20,000 arrays, with room to spare."""
WHOLE_SITE_MAX_UNPLACED = 300_000
"""That of a site's first device token, and of a broker. With it even 260,000 arrays can start cold."""
MAX_NAMED_ARRAYS = 10_000
"""In one token's limit, or one retirement. With the longest names they still fit one record of the log."""

ArrayName = Annotated[str, Meta(min_length=1, max_length=64)]
ArrayNames = Annotated[list[ArrayName], Meta(min_length=1, max_length=MAX_NAMED_ARRAYS)]
Places = Literal["keep", "forget"]
Quota = Annotated[int, Meta(ge=0, le=MAX_ARRAYS)]

REVOKED = "the token is unknown or has been revoked"
"""The ledger's cause. It has no clock, so only a node finds a token expired."""
NOT_IN_FORCE = "the token is unknown, has expired or has been revoked"
NOT_ITS_ARRAY = "this token may not report for that array"

_EUI = re.compile(r"[0-9A-Fa-f]{16}")
_ID_BYTES = 6
_Value = TypeVar("_Value")


class Sender(NamedTuple):
    """Whoever brings some reports. The default is nobody in particular, as in a test."""

    name: str = ""
    arrays: frozenset[str] | None = None
    """The only arrays that it may report for, as `permitted` gives them. None for any."""
    max_unplaced: int = MAX_UNPLACED


class Withdrawal(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    """An admin's word that the reports of one token or array, received in a span of time, do not count."""

    id: str
    token: str | None = None
    """A token's id, or `mqtt/NAME`."""
    array: str | None = None
    since: float
    until: float | None = None
    """Without it, reports that are yet to come are withdrawn too."""
    time: float
    by: str
    cancelled: bool = False
    first_report: int
    """The number of reports that the site had received before `since`."""
    places: Places | None = None
    """What becomes of the places that were learned from those reports, if the admin has said."""

    def covers(self, token: str | None, array: str, received_s: float) -> bool:
        """Return whether it takes back such a delivery."""
        is_within = self.since <= received_s and (self.until is None or received_s < self.until)
        return (
            is_within and not self.cancelled and (self.token == token if self.token else self.array == array)
        )


class Retirement(msgspec.Struct, frozen=True):
    """Arrays that were taken out of the forest. Each counts again once it reports after `time`."""

    arrays: list[str]
    time: float


def find_withdrawal(
    settings: Mapping[str, Setting],
    token: str | None,
    array: str | None,
    since_s: float,
    until_s: float | None,
) -> tuple[str, Withdrawal | None]:
    """Return the id for such a withdrawal, and the one that is in force under it, if any.

    The id follows from what is withdrawn, so that copies of a request meet at one key. That of a cancelled
    withdrawal is never used again, since the leader knows it as done.
    """
    num_cancelled = 0
    while True:
        wish = msgspec.msgpack.encode([token, array, since_s, until_s, num_cancelled])
        key = WITHDRAWAL_PREFIX + (name := hashlib.sha256(wish).digest()[:_ID_BYTES].hex())
        if not (value := settings.get(key, Setting(key)).value):
            return name, None
        if not (earlier := msgspec.msgpack.decode(value, type=Withdrawal)).cancelled:
            return name, earlier
        num_cancelled += 1


def over_quota(max_unplaced: int) -> str:
    """Return why a sender may not bring another name."""
    return (
        f"this token has {max_unplaced} arrays that have no place yet, which is its limit: "
        "an admin can raise its `max_unplaced`"
    )


def permitted(arrays: Iterable[str]) -> frozenset[str]:
    """Return the names that a limit allows. A radio's EUI is printed in capitals, but stored without."""
    return frozenset(
        form for name in arrays for form in (name, name.lower() if _EUI.fullmatch(name) else name)
    )


def read_all(settings: Mapping[str, Setting], prefix: str, kind: type[_Value]) -> list[_Value]:
    """Return the values of the settings whose keys begin so, in order of key."""
    values = (settings[key].value for key in sorted(key for key in settings if key.startswith(prefix)))
    return [msgspec.msgpack.decode(value, type=kind) for value in values if value is not None]

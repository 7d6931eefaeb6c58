"""What admins took away after a backup, as the operator tells a restore. No I/O.

If every disk is lost, a backup that such changes followed cannot be told from one that none followed.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from soundfix.model.errors import InputError
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Places, Withdrawal, find_withdrawal, permitted
from soundfix.store.ledger.settings import TOKEN_PREFIX, ArrayLimit, decode_token
from soundfix.store.schema.state import Setting

_BY = "a restore"


@dataclass(frozen=True, slots=True)
class LaterChanges:
    revoked: Sequence[str] = ()
    """Tokens' ids."""
    limits: Mapping[str, Sequence[str]] = field(default_factory=dict)
    """By a device token's id, the only arrays that it may report for."""
    withdrawn: Sequence[tuple[str | None, str | None, float]] = ()
    """A sender or an array, and since when its reports are withdrawn."""
    places: Places | None = None
    """As in a `Withdrawal`."""
    restored_cursor: int | None = None
    """A cursor that the site gave after the last restore or recovery, if one followed the backup."""
    are_all: bool = False
    """The operator's word that there was no other revocation, limit, withdrawal, restore or recovery."""

    def apply(self, settings: dict[str, Setting], now_s: float) -> None:
        """Make the limits and the withdrawals. Raises `InputError` for a token that is not in force."""

        def put(key: str, value: object) -> None:
            version = settings.get(key, Setting(key)).version + 1
            settings[key] = Setting(key, version, msgspec.msgpack.encode(value))

        tokens = {
            key: decode_token(each.value) for key, each in settings.items() if key.startswith(TOKEN_PREFIX)
        }
        devices = {
            token.id: (key, token) for key, token in tokens.items() if token and token.role == "device"
        }
        for name, arrays in self.limits.items():
            if name not in devices:
                raise InputError(f"the backup has no device token in force with the id {name}")
            key, token = devices[name]
            put(key, token.limited(now_s, arrays=permitted(arrays)))
        for name in self.revoked:
            # When it was revoked is not known, but it may bring nothing to cut-off replicas from now on.
            put((limit := ArrayLimit(now_s, frozenset())).key_for(name), limit)
        for sender, array, since_s in self.withdrawn:
            name, _ = find_withdrawal(settings, sender, array, since_s, None)
            withdrawal = Withdrawal(
                id=name,
                token=sender,
                array=array,
                since=since_s,
                time=now_s,
                by=_BY,
                first_report=0,
                places=self.places,
            )
            put(WITHDRAWAL_PREFIX + name, withdrawal)

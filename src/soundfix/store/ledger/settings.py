"""The small things that people store beside the history: tokens, ties, test sounds and named values.

Each is one setting of the ledger, in MessagePack, under a key from here.
"""

import base64
import functools
import hashlib
import secrets
import zlib
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from soundfix.store.ledger.senders import MAX_UNPLACED, Sender
from soundfix.store.schema.state import PAGE_PREFIX

Role = Literal["device", "viewer", "admin"]

TIES_KEY = "ties"
TEST_SOUNDS_KEY = "test-sounds"
TOKEN_PREFIX = "token/"
REVOKED_PREFIX = "revoked/"
"""By a token's id: when it was revoked. Releases up to 0.8.0 did not record that, nor does a restore."""
FORMER_LIMIT_PREFIX = "former-limit/"
"""By a token's id and a time: an `ArrayLimit` that it once had, by which given-back reports are judged."""
VALUE_PREFIX = "value/"
_PAGE_COUNTERS = 1024  # Pages that are written at the same moment seldom share one of so many.
RECEIPT_PREFIX = "receipt/"
"""What each request that came with an idempotency key has done."""

SECRET_PREFIX = "sf_"
_SECRET_BYTES = 32
_TOKEN_ID_DIGITS = 12
_TOKENS_KEPT = 4096
_LIMITS = ("arrays", "max_unplaced", "expires")


def counter_of(key: str) -> str:
    """Return the setting whose version a write to this key must name. Pages share a fixed number of them."""
    return f"page-writes/{zlib.crc32(key.encode()) % _PAGE_COUNTERS}" if key.startswith(PAGE_PREFIX) else key


class ArrayLimit(NamedTuple):
    """The only arrays that a token might report for from some time on, or None for any."""

    since_s: float
    arrays: frozenset[str] | None

    def key_for(self, token_id: str) -> str:
        """Return the setting that keeps it once it has been replaced."""
        return f"{FORMER_LIMIT_PREFIX}{token_id}/{self.since_s!r}"

    def bars(self, array: str) -> bool:
        return self.arrays is not None and array not in self.arrays


class Token(msgspec.Struct, frozen=True):
    """What is known of a token. Its secret is never stored."""

    id: str
    role: Role
    label: str
    issued: float
    arrays: frozenset[str] | None = None
    """The only arrays that it may report for. None for any."""
    max_unplaced: int = MAX_UNPLACED
    limited_s: float = 0.0
    """When its limits were last set, which orders them between histories. 0 if that is not known."""
    sections: tuple[str, ...] | None = None
    """The only sections whose sounds a viewer is shown. None for the whole site."""
    expires: float | None = None
    """From then on it is refused, but it is kept, so that an admin can renew it."""
    each_limited_s: tuple[float, ...] | None = None
    """When each of the `_LIMITS` was last set, or 0. Formats before 6 recorded only `limited_s`."""

    @property
    def has_chosen_arrays(self) -> bool:
        """Whether an admin has set `arrays` since it was issued."""
        return bool(self.array_limit.since_s)

    @property
    def array_limit(self) -> ArrayLimit:
        return ArrayLimit(self._limited_at_s()["arrays"], self.arrays)

    def has_expired(self, now_s: float) -> bool:
        return self.expires is not None and now_s >= self.expires

    def limited(self, now_s: float, **limits: object) -> "Token":
        """Return it with other `arrays`, `max_unplaced` or `expires`."""
        times_s = tuple(now_s if name in limits else at_s for name, at_s in self._limited_at_s().items())
        return msgspec.structs.replace(self, limited_s=now_s, each_limited_s=times_s, **limits)

    def with_later_limits(self, other: "Token") -> "Token":
        """Return it with each limit that another history's copy of it has set later."""
        merged, own_s = self, self._limited_at_s()
        for name, at_s in other._limited_at_s().items():
            if at_s > own_s[name]:
                merged = merged.limited(at_s, **{name: getattr(other, name)})
        return msgspec.structs.replace(merged, limited_s=max(self.limited_s, other.limited_s))

    def _limited_at_s(self) -> dict[str, float]:
        return dict(zip(_LIMITS, self.each_limited_s or [self.limited_s] * len(_LIMITS), strict=True))

    @property
    def sender(self) -> Sender:
        """It, as one who brings reports."""
        return Sender(self.id, self.arrays, self.max_unplaced)


@functools.lru_cache(_TOKENS_KEPT)
def decode_token(value: bytes | None) -> Token | None:
    """Return what a token's setting holds. It may name thousands of arrays, and each request needs it."""
    return None if value is None else msgspec.msgpack.decode(value, type=Token)


def token_keys(settings: Iterable[str]) -> dict[str, str]:
    """Return, by its id, the key of each token that is among some settings, revoked or not."""
    keys = (key for key in settings if key.startswith(TOKEN_PREFIX))
    return {token_id_of(key.removeprefix(TOKEN_PREFIX)): key for key in keys}


def new_secret(entropy: bytes | None = None) -> str:
    """Return a token secret, made of these bytes or of fresh ones."""
    text = base64.urlsafe_b64encode(entropy or secrets.token_bytes(_SECRET_BYTES))
    return SECRET_PREFIX + text.rstrip(b"=").decode()


def hash_token(secret: str) -> str:
    """Return what is stored in a secret's place. A secret is too random to need a salt or a slow hash."""
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def token_id_of(digest: str) -> str:
    """Return the public name of the token whose secret has this `hash_token`."""
    return digest[:_TOKEN_ID_DIGITS]


def new_token(digest: str, role: Role, label: str, now_s: float) -> Token:
    """Return the token whose secret has this `hash_token`."""
    return Token(token_id_of(digest), role, label, round(now_s, 3))

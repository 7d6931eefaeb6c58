"""The small things that people store beside the history: tokens, ties, test sounds and named values.

Each is one setting of the ledger, in MessagePack, under a key from here.
"""

import base64
import functools
import hashlib
import secrets
import zlib
from collections.abc import Iterable
from typing import Literal

import msgspec

from soundfix.store.ledger.senders import MAX_UNPLACED, Sender
from soundfix.store.schema.state import PAGE_PREFIX

Role = Literal["device", "viewer", "admin"]

TIES_KEY = "ties"
TEST_SOUNDS_KEY = "test-sounds"
TOKEN_PREFIX = "token/"
REVOKED_PREFIX = "revoked/"
"""By a token's id: when it was revoked. Releases up to 0.8.0 did not record that, nor does a restore."""
VALUE_PREFIX = "value/"
_PAGE_COUNTERS = 1024  # Pages that are written at the same moment seldom share one of so many.
RECEIPT_PREFIX = "receipt/"
"""What each request that came with an idempotency key has done."""

SECRET_PREFIX = "sf_"
_SECRET_BYTES = 32
_TOKEN_ID_DIGITS = 12
_TOKENS_KEPT = 4096


def counter_of(key: str) -> str:
    """Return the setting whose version a write to this key must name. Pages share a fixed number of them."""
    return f"page-writes/{zlib.crc32(key.encode()) % _PAGE_COUNTERS}" if key.startswith(PAGE_PREFIX) else key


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
    chose_arrays: bool | None = None
    """Whether an admin has set `arrays` since it was issued. Formats before 6 did not record that."""

    @property
    def has_chosen_arrays(self) -> bool:
        return bool(self.limited_s) if self.chose_arrays is None else self.chose_arrays

    def has_expired(self, now_s: float) -> bool:
        return self.expires is not None and now_s >= self.expires

    def limited(self, now_s: float, **limits: object) -> "Token":
        """Return it with other `arrays`, `max_unplaced` or `expires`."""
        chose_arrays = self.has_chosen_arrays or "arrays" in limits
        return msgspec.structs.replace(self, limited_s=now_s, chose_arrays=chose_arrays, **limits)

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

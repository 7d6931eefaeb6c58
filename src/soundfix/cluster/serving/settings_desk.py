"""Reading and writing the ledger's settings: tokens and named values."""

import asyncio
import functools
import time
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.model.errors import InputError
from soundfix.store.records import LEADER, Put
from soundfix.store.settings import TOKEN_PREFIX, VALUE_PREFIX, Role, Token, hash_token, new_secret, new_token

MAX_VALUE_BYTES = 64 * 1024
MAX_TEXT_CHARACTERS = 2000
_ATTEMPTS = 8
_TOKENS_KEPT = 4096
# A barrier is a write on every replica. Callers with unknown tokens wait to share one this often.
_STRANGERS_EVERY_S = 0.1

_Value = TypeVar("_Value")
_encode = msgspec.msgpack.encode


class SettingsDesk:
    """The part of `Service` that keeps settings. Every coroutine may raise `Unavailable`."""

    _replica: Replica
    _presence: Presence

    async def authenticate(self, secret: str) -> Token | None:
        """Return the token, or None if it is unknown or revoked. A known one costs no round trip."""
        key = TOKEN_PREFIX + hash_token(secret)
        if key not in self._replica.ledger.settings:
            await asyncio.sleep(_STRANGERS_EVERY_S - time.monotonic() % _STRANGERS_EVERY_S)
            await self._replica.barrier()
            if key not in self._replica.ledger.settings and not self._presence.ready:
                raise Unavailable("this node is not ready")
        return _decode_token(self._replica.ledger.setting(key).value)

    async def issue_token(self, role: Role, label: str, **limits: object) -> tuple[Token, str]:
        """Return a new token and its secret, which cannot be had again. The limits are fields of `Token`."""
        _check_text("label", label)
        secret = new_secret()
        token = new_token(hash_token(secret), role, label, self._presence.now_s())
        token = msgspec.structs.replace(token, **limits)
        await self._put(TOKEN_PREFIX + hash_token(secret), _encode(token))
        return token, secret

    async def revoke_token(self, token_id: str) -> bool:
        """Return whether there was such a token. The last admin token is refused with `InputError`."""
        await self._replica.barrier()
        tokens = self._read_all(TOKEN_PREFIX, Token)
        admins = [token.id for token in tokens.values() if token.role == "admin"]
        if admins == [token_id]:
            raise InputError("that is the last admin token: issue another first")
        digests = [digest for digest, token in tokens.items() if token.id == token_id]
        for digest in digests:
            await self._put(TOKEN_PREFIX + digest, None)
        return bool(digests)

    async def tokens(self) -> list[Token]:
        """Return the tokens that are in force, oldest first."""
        await self._replica.barrier()
        return sorted(self._read_all(TOKEN_PREFIX, Token).values(), key=lambda token: token.issued)

    async def get_value(self, name: str) -> bytes | None:
        """Return a small named value, such as a connector's place in the feed."""
        await self._replica.barrier()
        return self._replica.ledger.setting(VALUE_PREFIX + name).value

    async def put_value(self, name: str, value: bytes | None) -> None:
        """Store or delete a named value. Raises `Unavailable` unless this node leads."""
        assert len(value or b"") <= MAX_VALUE_BYTES, f"the value {name} is too large"
        term = self._presence.holds.get(LEADER)
        if term is None:
            raise Unavailable("this node does not lead")
        await self._put(VALUE_PREFIX + name, value, term)

    async def _add_first_tokens(self, digests: Mapping[str, Role]) -> None:
        """Store those that the site has never had, so that a revoked one stays revoked."""
        for digest, role in digests.items():
            if TOKEN_PREFIX + digest not in self._replica.ledger.settings:
                token = new_token(digest, role, f"first {role} token", self._presence.now_s())
                await self._replica.commit(Put(TOKEN_PREFIX + digest, 0, _encode(token)))

    async def _put(self, key: str, value: bytes | None, term: int | None = None) -> None:
        for _ in range(_ATTEMPTS):
            version = self._replica.ledger.setting(key).version
            if (await self._replica.commit(Put(key, version, value, term))).taken:
                return
            if self._replica.ledger.setting(key).version == version:
                raise Unavailable("this node no longer leads")
        raise Unavailable("others keep changing the same thing")

    def _read(self, key: str, kind: type[_Value]) -> _Value | None:
        value = self._replica.ledger.setting(key).value
        return None if value is None else msgspec.msgpack.decode(value, type=kind)

    def _read_all(self, prefix: str, kind: type[_Value]) -> dict[str, _Value]:
        keys = [key for key in self._replica.ledger.settings if key.startswith(prefix)]
        return {key.removeprefix(prefix): value for key in keys if (value := self._read(key, kind))}


@functools.lru_cache(_TOKENS_KEPT)
def _decode_token(value: bytes | None) -> Token | None:
    """A gateway's token may name thousands of arrays, and comes with every request."""
    return None if value is None else msgspec.msgpack.decode(value, type=Token)


def _check_text(name: str, text: str) -> None:
    if len(text) > MAX_TEXT_CHARACTERS:
        raise InputError(f"the {name} is longer than {MAX_TEXT_CHARACTERS} characters")

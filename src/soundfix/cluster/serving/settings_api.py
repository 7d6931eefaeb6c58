"""Reading and writing the ledger's settings: tokens and named values."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

import msgspec

from soundfix.cluster.errors import Conflict, Unavailable
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Caller, Change, write, write_once
from soundfix.evidence.keys import EVIDENCE_KEY, SECRET_BYTES, replaced_keys, replacement_of, secret_in_force
from soundfix.model.errors import InputError
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import WHOLE_SITE_MAX_UNPLACED
from soundfix.store.ledger.settings import (
    REVOKED_PREFIX,
    TOKEN_PREFIX,
    VALUE_PREFIX,
    Role,
    Token,
    counter_of,
    decode_token,
    hash_token,
    new_secret,
    new_token,
)
from soundfix.store.schema.records import LEADER, GuardedPut, Put
from soundfix.store.schema.state import Setting

MAX_VALUE_BYTES = 64 * 1024
MAX_TEXT_CHARACTERS = 2000
_ATTEMPTS = 8
# A barrier is a write on every replica. Callers with unknown tokens wait to share one this often.
_STRANGERS_EVERY_S = 0.1

_Value = TypeVar("_Value")
_encode = msgspec.msgpack.encode


class NotFound(Exception):
    """What a request would change does not exist."""


class SettingsApi:
    """The part of `Service` that keeps settings. Every coroutine may raise `Unavailable`."""

    _replica: Replica
    _presence: Presence

    @property
    def site(self) -> int:
        """The number from which the cursors count, which no two sites share."""
        return self._replica.ledger.state.cursor_base

    @property
    def settings(self) -> Mapping[str, Setting]:
        """All but the pages. It follows the log as this node applies it."""
        return self._replica.ledger.settings

    async def change(self, decide: Callable[[], Change | str]) -> None:
        """Do a `write` on the service's own behalf."""
        await write(self._replica, SERVICE_ITSELF, decide)

    async def authenticate(self, secret: str) -> Token | None:
        """Return the token as this node knows it, or None if it is unknown, expired or revoked.

        A known one costs no round trip. To be sure that it is still in force, ask again after `catch_up`.
        An expired one costs what an unknown one does, since this node may have missed its renewal.
        """
        digest = hash_token(secret)
        if (token := self.token_with(digest)) or self._is_revoked(digest):
            return token
        await asyncio.sleep(_STRANGERS_EVERY_S - time.monotonic() % _STRANGERS_EVERY_S)
        await self._replica.barrier()
        if not ((token := self.token_with(digest)) or self._is_revoked(digest) or self._presence.ready):
            raise Unavailable("this node is not ready")
        return token

    def _is_revoked(self, digest: str) -> bool:
        setting = self.settings.get(TOKEN_PREFIX + digest)
        return setting is not None and setting.value is None

    def token_of(self, secret: str) -> Token | None:
        """Return the token, if it is in force by the records that this node has applied."""
        return self.token_with(hash_token(secret))

    def token_with(self, digest: str) -> Token | None:
        """Like `token_of`, given the secret's `hash_token`."""
        token = decode_token(self._replica.ledger.setting(TOKEN_PREFIX + digest).value)
        return None if token and token.expires and token.has_expired(self._presence.now_s()) else token

    async def catch_up(self) -> None:
        """Return once this node knows all that any node has answered with, and the service's time."""
        await self._replica.barrier()
        if not self._presence.peers.clock_in_use:
            raise Unavailable("this node is starting, and does not know the time yet")

    async def issue_token(
        self, role: Role, label: str, caller: Caller = SERVICE_ITSELF, **limits: object
    ) -> tuple[Token, str]:
        """Return a new token and its secret, which is not stored. The limits are fields of `Token`."""
        _check_text("label", label)
        secret = new_secret(caller.derive("secret"))
        key = TOKEN_PREFIX + hash_token(secret)

        def decide() -> Change | str:
            if key in self._replica.ledger.settings:
                return key
            token = new_token(hash_token(secret), role, label, self._presence.now_s())
            return Change(key, _encode(msgspec.structs.replace(token, **limits)))

        await write(self._replica, caller, decide)
        if (token := self.token_of(secret)) is None:
            raise Conflict("this request has issued a token, which has since expired or been revoked")
        return token, secret

    async def revoke_token(self, token_id: str, caller: Caller = SERVICE_ITSELF) -> bool:
        """Return whether there was such a token. The last lasting admin token raises `InputError`."""

        def decide() -> Change:
            key, token = self._find_token(token_id)
            when = REVOKED_PREFIX + token.id
            beside = {} if when in self.settings else {when: _encode(self._presence.now_s())}
            if token.role != "admin" or token.expires:
                return Change(key, None, beside=beside)
            tokens = self._read_all(TOKEN_PREFIX, Token).items()
            admins = tuple(
                TOKEN_PREFIX + digest for digest, each in tokens if each.role == "admin" and not each.expires
            )
            if admins == (key,):
                raise InputError("that is the last admin token that never expires: issue another first")
            return Change(key, None, rests_on=admins, beside=beside)

        try:
            await self._keep_array_limit(token_id)
            await write(self._replica, caller, decide)
        except NotFound:
            return False
        return True

    async def _keep_array_limit(self, token_id: str) -> None:
        """Call this before a token changes. One record could not hold two of the longest limits."""
        await self._replica.barrier()
        with contextlib.suppress(NotFound):
            if (token := self._find_token(token_id)[1]).has_chosen_arrays:
                await write_once(
                    self._replica, token.array_limit.key_for(token.id), _encode(token.array_limit)
                )

    async def tokens(self) -> list[Token]:
        """Return the tokens that have not been revoked, oldest first."""
        await self._replica.barrier()
        return sorted(self._read_all(TOKEN_PREFIX, Token).values(), key=lambda token: token.issued)

    async def get_value(self, name: str) -> bytes | None:
        """Return a small named value, such as a connector's place in the feed."""
        await self._replica.barrier()
        return self._replica.ledger.setting(VALUE_PREFIX + name).value

    async def get_values(self, prefix: str) -> dict[str, bytes]:
        """Return the values whose names begin so."""
        await self._replica.barrier()
        return self.known_values(prefix)

    def known_values(self, prefix: str) -> dict[str, bytes]:
        """Return the same as far as this node has applied the log, with no round trip."""
        return {
            key.removeprefix(VALUE_PREFIX): setting.value
            for key, setting in self._replica.ledger.settings.items()
            if key.startswith(VALUE_PREFIX + prefix) and setting.value
        }

    async def page_numbers(self, prefix: str) -> list[int]:
        """Return the numbers of the pages, as in `PAGE_PREFIX`, whose names begin so."""
        await self._replica.barrier()
        await self._replica.archiver.flush()
        return await self._replica.archiver.read(Archive.page_numbers, VALUE_PREFIX + prefix)

    async def get_pages(self, prefix: str, numbers: Sequence[int]) -> dict[int, bytes]:
        """Return some of those pages, as far as this node has applied the log."""
        await self._replica.archiver.flush()
        return await self._replica.archiver.read(Archive.pages, VALUE_PREFIX + prefix, numbers)

    async def confirm_lead(self) -> int:
        """Return this node's term as leader. Raises `Unavailable` if any node knows of a later one."""
        await self._replica.barrier()
        term = self._replica.ledger.state.seats[LEADER].term
        if term != self._presence.holds.get(LEADER):
            raise Unavailable("this node no longer leads")
        return term

    async def put_value(self, name: str, value: bytes | None) -> None:
        """Store or delete a named value. Raises `Unavailable` unless this node leads."""
        assert len(value or b"") <= MAX_VALUE_BYTES, f"the value {name} is too large"
        term = self._presence.holds.get(LEADER)
        if term is None:
            raise Unavailable("this node does not lead")
        await self._put(VALUE_PREFIX + name, value, term)

    async def share_value(self, name: str, value: bytes) -> None:
        """Store a named value that only this node writes, whether or not it leads."""
        await write(self._replica, SERVICE_ITSELF, lambda: Change(VALUE_PREFIX + name, value))

    async def evidence_secret(self) -> bytes:
        """Return the key that signs evidence files, making it if the site has none in force."""
        ledger = self._replica.ledger
        while (secret := secret_in_force(ledger.settings)) is None:
            version = ledger.setting(EVIDENCE_KEY).version
            await self._replica.commit(GuardedPut(EVIDENCE_KEY, version, secrets.token_bytes(SECRET_BYTES)))
            if ledger.setting(EVIDENCE_KEY).version == version:
                raise Unavailable("the site's key is not stored yet")
        return secret

    async def replace_evidence_key(self, caller: Caller = SERVICE_ITSELF) -> None:
        """Sign with a new key from now on, and never again with the present one."""

        def decide() -> Change:
            old = secret_in_force(self._replica.ledger.settings)
            beside = {replacement_of(old): _encode(round(self._presence.now_s(), 3))} if old else {}
            return Change(EVIDENCE_KEY, secrets.token_bytes(SECRET_BYTES), beside=beside)

        await write(self._replica, caller, decide)

    def replaced_evidence_keys(self) -> dict[str, float]:
        """Return when each earlier public key was replaced, as far as this node has applied the log."""
        return replaced_keys(self._replica.ledger.settings)

    async def _add_first_tokens(self, digests: Mapping[str, Role]) -> None:
        """Store those that the site has never had, so that a revoked one stays revoked."""
        for digest, role in digests.items():
            token = new_token(digest, role, f"first {role} token", self._presence.now_s())
            if role == "device":
                token = msgspec.structs.replace(token, max_unplaced=WHOLE_SITE_MAX_UNPLACED)
            await write_once(self._replica, TOKEN_PREFIX + digest, _encode(token))

    async def _put(self, key: str, value: bytes | None, term: int) -> None:
        for _ in range(_ATTEMPTS):
            version = self._replica.ledger.setting(counter_of(key)).version
            if (await self._replica.commit(Put(key, version, value, term))).taken:
                return
            if self._replica.ledger.setting(counter_of(key)).version == version:
                raise Unavailable("this node no longer leads")
        raise Unavailable("others keep changing the same thing")

    def _find_token(self, token_id: str) -> tuple[str, Token]:
        """Return a token in force, and its key. Raises `NotFound`."""
        for digest, token in self._read_all(TOKEN_PREFIX, Token).items():
            if token.id == token_id:
                return TOKEN_PREFIX + digest, token
        raise NotFound

    def _read(self, key: str, kind: type[_Value]) -> _Value | None:
        value = self._replica.ledger.setting(key).value
        return None if value is None else msgspec.msgpack.decode(value, type=kind)

    def _read_all(self, prefix: str, kind: type[_Value]) -> dict[str, _Value]:
        keys = [key for key in self._replica.ledger.settings if key.startswith(prefix)]
        return {key.removeprefix(prefix): value for key in keys if (value := self._read(key, kind))}


def _check_text(name: str, text: str) -> None:
    if len(text) > MAX_TEXT_CHARACTERS:
        raise InputError(f"the {name} is longer than {MAX_TEXT_CHARACTERS} characters")

"""How a request changes a setting: as one record, which the ledger takes or voids on every node alike.

The record names all that the change rests on, its caller's token included, and carries the request's receipt.
So no write lands after its token's revocation, and a request with a key acts once however often it is sent.
"""

import hmac
import secrets
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from soundfix.cluster.errors import Revoked
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger.settings import RECEIPT_PREFIX, TOKEN_PREFIX, hash_token, token_id_of
from soundfix.store.schema.records import GuardedPut

_RECEIPT_BYTES = 16


@dataclass(frozen=True, slots=True)
class Caller:
    """Who asks for a change. The default is the service itself, or a test."""

    secret: str | None = field(default=None, repr=False)
    request: bytes | None = field(default=None, repr=False)
    """All that was asked, with its idempotency key. None if it came without one."""

    @property
    def token_id(self) -> str | None:
        return None if self.secret is None else token_id_of(hash_token(self.secret))

    def derive(self, purpose: str) -> bytes:
        """Return 32 bytes that only this caller can predict, the same for each copy of a keyed request."""
        if self.secret is None or self.request is None:
            return secrets.token_bytes(32)
        return hmac.digest(self.secret.encode(), purpose.encode() + b"\0" + self.request, "sha256")


SERVICE_ITSELF = Caller()


class Change(NamedTuple):
    """A setting's next value. None deletes it."""

    key: str
    value: bytes | None
    rests_on: tuple[str, ...] = ()
    """Other settings that were read to decide it."""
    beside: Mapping[str, bytes] = {}
    """New settings that go with it."""


class Receipt(NamedTuple):
    """The setting that holds what a request asked for, and its version when it did."""

    key: str
    version: int


async def write(replica: Replica, caller: Caller, decide: Callable[[], Change | str]) -> Receipt:
    """Make the change that `decide` gives, asking again whenever another comes first. Raises `Revoked`.

    `decide` reads the ledger. If there is nothing to change, it gives the setting that is already as wished.
    """
    ledger = replica.ledger
    token = () if caller.secret is None else (TOKEN_PREFIX + hash_token(caller.secret),)
    receipt_key = RECEIPT_PREFIX + caller.derive("receipt")[:_RECEIPT_BYTES].hex()
    await replica.barrier()
    while True:
        if (done := ledger.setting(receipt_key).value) is not None:
            return msgspec.msgpack.decode(done, type=Receipt)
        if any(ledger.setting(key).value is None for key in token):
            raise Revoked
        if isinstance(change := decide(), str):
            receipt = Receipt(change, ledger.setting(change).version)
            if caller.request is None:
                return receipt
            # Else a copy that was held up on its way could act once things have changed.
            change = Change(receipt_key, msgspec.msgpack.encode(receipt), (change,))
        else:
            receipt = Receipt(change.key, ledger.next_version(change.key))
            if caller.request is not None:
                change = change._replace(
                    beside={**change.beside, receipt_key: msgspec.msgpack.encode(receipt)}
                )
        guards = {key: ledger.setting(key).version for key in (*token, *change.rests_on)}
        version = ledger.setting(change.key).version
        put = GuardedPut(change.key, version, change.value, guards=guards, beside={**change.beside})
        if (await replica.commit(put)).taken:
            return receipt


async def write_once(replica: Replica, key: str, value: bytes) -> None:
    """Store a setting, unless it has ever been written."""
    if key not in replica.ledger.settings:
        await replica.commit(GuardedPut(key, 0, value))

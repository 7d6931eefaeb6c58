"""What an admin may do about those who bring reports: limit a token, withdraw reports, retire arrays."""

import secrets
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.cluster.serving.census import Census, as_withdrawn
from soundfix.cluster.serving.settings_desk import SettingsDesk
from soundfix.model.errors import InputError
from soundfix.site.leader import Checkpoint
from soundfix.site.withdrawals import DONE
from soundfix.store.archive import Archive
from soundfix.store.records import Put
from soundfix.store.senders import RETIREMENT_PREFIX, WITHDRAWAL_PREFIX, Retirement, Withdrawal, read_all
from soundfix.store.settings import TOKEN_PREFIX, Token

_ID_BYTES = 6

_encode = msgspec.msgpack.encode


class SendersDesk(SettingsDesk):
    """A part of `Service`. Every coroutine may raise `Unavailable`."""

    census: Census

    async def limit_token(self, token_id: str, **limits: object) -> Token | None:
        """Change a token's `arrays` or `max_unplaced`. Return None if no such token is in force."""
        await self._replica.barrier()
        for digest, token in self._read_all(TOKEN_PREFIX, Token).items():
            if token.id == token_id:
                key, changed = TOKEN_PREFIX + digest, msgspec.structs.replace(token, **limits)
                # Never over a later version, which may be its revocation.
                put = Put(key, self._replica.ledger.setting(key).version, _encode(changed))
                taken = (await self._replica.commit(put)).taken
                return changed if taken else await self.limit_token(token_id, **limits)
        return None

    async def unplaced(self) -> dict[str, int]:
        """Return, by sender, how many of the names that it has brought have no place yet."""
        await self._replica.barrier()
        await self.census.read_epoch()
        return self.census.unplaced()

    async def withdraw(
        self, token: str | None, array: str | None, since_s: float, until_s: float | None, by: str
    ) -> Withdrawal:
        """Withdraw a sender's or an array's reports. The leader then puts right what rested on them."""
        await self._replica.barrier()
        roster, archiver = self._replica.ledger.roster, self._replica.archiver
        if array is not None and array not in roster.arrays.index:
            raise InputError("no array has reported under that name")
        if array is None and not (token and token in roster.senders.index):
            raise InputError("no stored report was brought by a token with that id")
        if since_s > (now_s := self._presence.now_s()):
            raise InputError("`since` is in the future, so nothing would be withdrawn")
        await archiver.flush()
        withdrawal = Withdrawal(
            id=secrets.token_hex(_ID_BYTES),
            token=token,
            array=array,
            since=since_s,
            until=until_s,
            time=round(now_s, 3),
            by=by,
            first_report=await archiver.search(
                Archive.first_id_since, since_s, archiver.stored.next_report_id
            ),
        )
        await self._put(WITHDRAWAL_PREFIX + withdrawal.id, _encode(withdrawal))
        return withdrawal

    async def cancel_withdrawal(self, withdrawal_id: str) -> bool:
        """Make a withdrawal's reports count again. Return whether there is such a withdrawal."""
        await self._replica.barrier()
        if withdrawal := self._read(key := WITHDRAWAL_PREFIX + withdrawal_id, Withdrawal):
            await self._put(key, _encode(msgspec.structs.replace(withdrawal, cancelled=True)))
        return withdrawal is not None

    async def withdrawals(self) -> list[tuple[Withdrawal, bool]]:
        """Return every withdrawal, oldest first, and whether the feed has been put right."""
        await self._replica.barrier()
        ledger = self._replica.ledger
        progress = Checkpoint.decode(ledger.state.checkpoint).withdrawals
        stored = sorted(read_all(ledger.settings, WITHDRAWAL_PREFIX, Withdrawal), key=lambda each: each.time)
        return [(each, progress.get(as_withdrawn(each, 0).name) == DONE) for each in stored]

    async def retire(self, arrays: Sequence[str]) -> None:
        """Stop expecting these arrays, until each reports again."""
        await self._replica.barrier()
        ledger = self._replica.ledger
        if unknown := [name for name in arrays if name not in ledger.roster.arrays.index]:
            raise InputError(f"no array has reported under the name {unknown[0]!r}, so none was retired")
        retirement = Retirement(list(arrays), max(self._presence.now_s(), ledger.state.received_s))
        await self._put(RETIREMENT_PREFIX + secrets.token_hex(_ID_BYTES), _encode(retirement))

    async def retired(self) -> list[str]:
        """Return the arrays that are retired now."""
        await self._replica.barrier()
        names = self._replica.ledger.roster.arrays.names
        return sorted(names[array] for array in np.flatnonzero(self.census.retired()).tolist())

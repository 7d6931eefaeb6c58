"""What an admin may do about those who bring reports: limit a token, withdraw reports, retire arrays."""

import contextlib
import functools
import math
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.cluster.serving.census import Census
from soundfix.cluster.serving.settings_api import NotFound, SettingsApi
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Caller, Change, write
from soundfix.evidence.keys import EVIDENCE_KEY, REPLACED_PREFIX, replacement_of, secret_in_force
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.site.feed.withdrawals import DONE
from soundfix.site.parts.checkpoint import withdrawals_progress
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.senders import (
    HELD_PREFIX,
    NOTICE_KEY,
    RETIREMENT_PREFIX,
    WITHDRAWAL_PREFIX,
    Places,
    Retirement,
    Withdrawal,
    find_withdrawal,
    read_all,
)
from soundfix.store.ledger.settings import (
    REVOKED_PREFIX,
    TOKEN_PREFIX,
    VALUE_PREFIX,
    Token,
    decode_token,
    token_id_of,
    token_keys,
)
from soundfix.store.queries.unfounded import unfounded_arrays
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema.records import GuardedPut
from soundfix.store.schema.retention import DAYS_KEY, RETENTION_PREFIX, days_of, horizon_of
from soundfix.store.schema.state import Setting

_ID_BYTES = 6
_NAMES_SHOWN = 5

_encode = msgspec.msgpack.encode


class SendersApi(SettingsApi):
    """A part of `Service`. Every coroutine may raise `Unavailable`."""

    census: Census

    async def limit_token(
        self, token_id: str, caller: Caller = SERVICE_ITSELF, **limits: object
    ) -> Token | None:
        """Change a token's limits or its expiry. Return None if no such token is in force."""

        def decide() -> Change:
            key, token = self._find_token(token_id)
            if token.role == "admin" and limits.get("expires") and not token.expires:
                raise InputError("an admin token that never expires must stay so: issue another")
            return Change(key, _encode(token.limited(self._presence.now_s(), **limits)))

        try:
            await self._keep_array_limit(token_id)
            return self._read((await write(self._replica, caller, decide)).key, Token)
        except NotFound:
            return None

    async def take_away_as(self, site: int, settings: Sequence[Setting]) -> int:
        """Take away what admins did in another history, if it is this site's. Return how much was new."""
        ledger, count = self._replica.ledger, 0
        await self._replica.barrier()
        # The evidence key comes last, once it is known which keys have been replaced.
        in_order = sorted(settings, key=lambda setting: setting.key == EVIDENCE_KEY)
        for setting in in_order if site == ledger.state.cursor_base else ():
            own = ledger.setting(key := setting.key)
            if key.startswith(TOKEN_PREFIX) and not setting.value and (token := decode_token(own.value)):
                with contextlib.suppress(
                    InputError
                ):  # The last admin stays, since nobody could issue another.
                    await self.revoke_token(token.id)
            elif isinstance(self._restriction(setting), Change):
                if key.startswith(TOKEN_PREFIX):
                    await self._keep_array_limit(token_id_of(key.removeprefix(TOKEN_PREFIX)))
                await write(self._replica, SERVICE_ITSELF, functools.partial(self._restriction, setting))
            count += ledger.setting(key) != own
        return count

    async def repeat(self, put: GuardedPut) -> bool:
        """Send a change that the log may have lost, and return whether it counted.

        Its versions void it if it has landed, or if anything that it rests on has changed since.
        """
        ledger, setting = self._replica.ledger, Setting(put.key, put.version + 1, put.value)
        if put.key == DAYS_KEY:
            # An operator who saw the request fail must not find reports deleted by it later.
            if (days_of({DAYS_KEY: setting}) or math.inf) <= (days_of(ledger.settings) or math.inf):
                return False
        elif put.key.startswith((VALUE_PREFIX, NOTICE_KEY, RETENTION_PREFIX)):
            return False
        if (await self._replica.commit(put)).taken:
            return True
        # A revocation must outlast a later change of that token's limits, if its caller may still ask for it.
        is_allowed = all(ledger.setting(key).value for key in put.guards if key.startswith(TOKEN_PREFIX))
        if not (is_allowed and put.key.startswith(TOKEN_PREFIX) and put.value is None):
            return False
        return bool(await self.take_away_as(ledger.state.cursor_base, [setting]))

    def _restriction(self, setting: Setting) -> Change | str:
        """Return what to write of another history's setting, or else its key."""
        key, value, own = setting.key, setting.value, self._replica.ledger.setting(setting.key).value
        if key.startswith(TOKEN_PREFIX):
            ours, theirs = decode_token(own), decode_token(value)
            merged = ours.with_later_limits(theirs) if ours and theirs else ours
            return key if merged == ours else Change(key, _encode(merged))
        if value and key.startswith(WITHDRAWAL_PREFIX):
            known, withdrawal = self._read(key, Withdrawal), msgspec.msgpack.decode(value, type=Withdrawal)
            if known is None:
                # The ids of that history's reports mean nothing here.
                return Change(key, _encode(msgspec.structs.replace(withdrawal, first_report=0)))
            # A cancellation is never taken, since an admin here may have withdrawn the same again since.
            is_same = known.time == withdrawal.time and not (known.cancelled or withdrawal.cancelled)
            if is_same and withdrawal.places == "forget" != known.places:
                return Change(key, _encode(msgspec.structs.replace(known, places="forget")))
        if value and key.startswith(REVOKED_PREFIX):
            is_earlier = msgspec.msgpack.decode(value, type=float) < (self._read(key, float) or math.inf)
            return Change(key, value) if is_earlier else key
        if value and key == EVIDENCE_KEY:
            ours_all = self._replica.ledger.settings
            is_successor = not secret_in_force(ours_all) and replacement_of(value) not in ours_all
            return Change(key, value) if is_successor else key
        is_taken_away = key.startswith((RETIREMENT_PREFIX, REPLACED_PREFIX))
        return Change(key, value) if value and not own and is_taken_away else key

    async def has_reports(self, reports: Sequence[Report]) -> list[bool]:
        """Return whether the site has stored each of these, whoever brought it."""
        await self._replica.barrier()
        await (archiver := self._replica.archiver).flush()
        draft = Draft(reports, [""] * len(reports), self._replica.ledger.roster)
        if (is_stored := draft.rows["array"] < draft.num_known).any():
            is_stored[is_stored.copy()] = await archiver.search(Archive.holds, draft.rows[is_stored])
        return list(is_stored.tolist())

    def has_setting(self, key: str) -> bool:
        """Return whether a setting has a value, as far as this node has applied the log."""
        return bool(self._replica.ledger.setting(key).value)

    async def unplaced(self) -> dict[str, int]:
        """Return, by sender, how many of the names that it has brought have no place yet."""
        await self._replica.barrier()
        await self.census.read_epoch()
        return self.census.unplaced()

    async def withdraw(
        self,
        token: str | None,
        array: str | None,
        since_s: float,
        until_s: float | None,
        by: str,
        caller: Caller = SERVICE_ITSELF,
        places: Places | None = None,
    ) -> Withdrawal:
        """Withdraw a sender's or an array's reports. The leader then puts right what rested on them.

        One that repeats a withdrawal in force is that withdrawal, though it may come to forget its places.
        Raises `InputError` if places were learned from those reports, and `places` is not given.
        """
        await self._replica.barrier()
        roster, archiver = self._replica.ledger.roster, self._replica.archiver
        if array is not None and array not in roster.arrays.index:
            raise InputError("no array has reported under that name")
        if array is None and not (token and self._may_have_reported(token)):
            raise InputError("no stored report was brought by a token with that id")
        if since_s > (now_s := self._presence.now_s()):
            raise InputError("`since` is in the future, so nothing would be withdrawn")
        if since_s < (kept_from_s := horizon_of(self._replica.ledger.settings).time_s or -math.inf):
            raise InputError(
                f"the reports from before {format_time(kept_from_s)} have been deleted, so what rested "
                "on them can no longer be corrected: give that time, or a later one, as `since`"
            )
        await archiver.flush()
        first_report = await archiver.search(Archive.first_id_since, since_s, archiver.stored.next_report_id)

        def decide() -> Change | str:
            name, earlier = find_withdrawal(self._replica.ledger.settings, token, array, since_s, until_s)
            if earlier and places == "forget" != earlier.places:
                return Change(
                    WITHDRAWAL_PREFIX + name, _encode(msgspec.structs.replace(earlier, places=places))
                )
            if earlier:
                return WITHDRAWAL_PREFIX + name
            new = Withdrawal(
                id=name,
                token=token,
                array=array,
                since=since_s,
                until=until_s,
                time=round(now_s, 3),
                by=by,
                first_report=first_report,
                places=places,
            )
            return Change(WITHDRAWAL_PREFIX + name, _encode(new))

        await self._give_notice(change := decide(), caller)
        if places is None and isinstance(change, Change) and change.value:
            await self._refuse_if_places_rest_on(msgspec.msgpack.decode(change.value, type=Withdrawal))
        withdrawal = self._read((await write(self._replica, caller, decide)).key, Withdrawal)
        assert withdrawal is not None, "no withdrawal is ever deleted"
        return withdrawal

    def _may_have_reported(self, sender: str) -> bool:
        """A history that a recovery or a restore has replaced may yet give back any token's reports."""
        ledger = self._replica.ledger
        if sender in ledger.roster.senders.index or sender.startswith(HELD_PREFIX):
            return True
        return bool(ledger.state.gaps) and sender in token_keys(ledger.settings)

    async def _refuse_if_places_rest_on(self, withdrawal: Withdrawal) -> None:
        withdrawn = self.census.as_it_would_be(withdrawal)
        if arrays := await self._replica.archiver.search(unfounded_arrays, withdrawn):
            names = ", ".join(
                self._replica.ledger.roster.arrays.names[each] for each in arrays[:_NAMES_SHOWN]
            )
            raise InputError(
                f"the places of {len(arrays)} arrays, such as {names}, were learned from these reports, so "
                "nothing was withdrawn. If the reports may be forged, set `places` to `forget`: those arrays "
                "then locate nothing until new sounds place them, even if the withdrawal is cancelled. If "
                "the places are right, set it to `keep`. The command's option is --places"
            )

    def is_in_force(self, withdrawal: Withdrawal) -> bool:
        """Return whether this very withdrawal counts, as far as this node has applied the log."""
        own = self._read(WITHDRAWAL_PREFIX + withdrawal.id, Withdrawal)
        return own is not None and own.time == withdrawal.time and not own.cancelled

    async def cancel_withdrawal(self, name: str, caller: Caller = SERVICE_ITSELF) -> bool:
        """Make a withdrawal's reports count again. Return whether there is such a withdrawal."""
        await self._replica.barrier()
        if withdrawal := self._read(key := WITHDRAWAL_PREFIX + name, Withdrawal):
            cancelled = _encode(msgspec.structs.replace(withdrawal, cancelled=True))
            await self._give_notice(Change(key, cancelled), caller)
            await write(self._replica, caller, lambda: Change(key, cancelled))
        return withdrawal is not None

    async def _give_notice(self, change: Change | str, caller: Caller) -> None:
        """The nodes go on reading if the request is given up, so a repeat of it waits only for the rest."""
        value = change.value if isinstance(change, Change) else None
        if value and self.census.needs_notice(msgspec.msgpack.decode(value, type=Withdrawal)):
            await write(self._replica, Caller(caller.secret), lambda: Change(NOTICE_KEY, value))
            await self.census.until_read_ahead()

    async def withdrawals(self) -> list[tuple[Withdrawal, bool]]:
        """Return every withdrawal, oldest first, and whether the feed has been put right."""
        await self._replica.barrier()
        ledger = self._replica.ledger
        parts = withdrawals_progress(ledger.state.checkpoints)
        stored = sorted(read_all(ledger.settings, WITHDRAWAL_PREFIX, Withdrawal), key=lambda each: each.time)
        names = [each.name for each in self.census.withdrawals]
        undone = [name for name in names if any(progress.get(name) != DONE for progress in parts)]
        return [(each, not any(each.id in name for name in undone)) for each in stored]

    async def retire(self, arrays: Sequence[str], caller: Caller = SERVICE_ITSELF) -> None:
        """Stop expecting these arrays, until each reports again."""
        await self._replica.barrier()
        ledger = self._replica.ledger
        if unknown := [name for name in arrays if name not in ledger.roster.arrays.index]:
            raise InputError(f"no array has reported under the name {unknown[0]!r}, so none was retired")
        key = RETIREMENT_PREFIX + caller.derive("retirement")[:_ID_BYTES].hex()

        def decide() -> Change | str:
            retirement = Retirement(list(arrays), max(self._presence.now_s(), ledger.state.received_s))
            return key if key in ledger.settings else Change(key, _encode(retirement))

        await write(self._replica, caller, decide)

    async def retired(self) -> list[str]:
        """Return the arrays that are retired now."""
        await self._replica.barrier()
        names = self._replica.ledger.roster.arrays.names
        return sorted(names[array] for array in np.flatnonzero(self.census.retired()).tolist())

"""Changes a site's ties or its test sounds.

An edit is worked out from the set in force, and again if another change comes first. So two operators'
edits never cross, and one takes away only what it names. A request that is repeated takes effect once.
"""

import asyncio
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from soundfix.cluster.errors import Conflict
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.writes import SERVICE_ITSELF, Caller, Change, write
from soundfix.formats.fix_files import MAX_FIXES
from soundfix.model.errors import InputError
from soundfix.store.ledger.fix_sets import Difference, KeptSet, Register, Row, without
from soundfix.store.schema.records import PART_BYTES

_Result = TypeVar("_Result")
_encode = msgspec.msgpack.encode

_Digest = TypeVar("_Digest")


class FixSet(NamedTuple, Generic[Row]):
    """A set, with its rows."""

    kept: KeptSet[Row]
    rows: list[Row]
    changed: bool = False
    """Whether the request that returns it made it."""


class Edited(NamedTuple, Generic[Row]):
    """What an edit makes of the set in force."""

    rows: list[Row]
    back_to: KeptSet[Row] | None = None
    """The earlier set whose place in the order of changes it takes, as after an undo of the last change."""
    undoes: int | None = None


class _Plan(NamedTuple, Generic[Row]):
    """The change of one version, and the blocks that it needs. `new` is None if nothing would change."""

    version: int
    new: KeptSet[Row] | None
    beside: dict[str, bytes]
    blocks: dict[str, bytes]


class _Unplanned(Exception):
    """The edit has not been worked out for the set that is now in force."""


class Fixes(Generic[Row]):
    """Every coroutine may raise `Unavailable`. Given the version `seen`, a change may raise `Conflict`.

    The largest sets take a second to go through, so that is done on a thread.
    """

    def __init__(self, register: Register[Row], replica: Replica, clock: Callable[[], float]) -> None:
        self._register: Register[Row] = register
        self._replica, self._settings, self._clock = replica, replica.ledger.settings, clock
        self._digests: dict[object, tuple[int, Any]] = {}
        self._last_difference: tuple[tuple[int | None, int], Difference[Row]] | None = None

    async def in_force(self) -> FixSet[Row]:
        """Return the present set."""
        await self._replica.barrier()
        return await self.opened(self._register.in_force(self._settings))

    async def digest(self, make: Callable[[list[Row]], _Digest]) -> _Digest:
        """Return what a function makes of the present rows. It is kept until they change."""
        await self._replica.barrier()
        if self._digests.get(make, (None,))[0] != (kept := self._register.in_force(self._settings)).version:
            self._digests[make] = kept.version, await asyncio.to_thread(make, (await self.opened(kept)).rows)
        made: _Digest = self._digests[make][1]
        return made

    async def history(self) -> list[KeptSet[Row]]:
        """Return every set, newest first."""
        await self._replica.barrier()
        return await asyncio.to_thread(self._register.history, dict(self._settings))

    async def opened(self, kept: KeptSet[Row]) -> FixSet[Row]:
        """Return a set with its rows."""
        return FixSet(kept, await asyncio.to_thread(self._register.rows, self._settings, kept.pieces))

    async def difference(self, version: int | None, new: KeptSet[Row]) -> Difference[Row]:
        """Return what a set changed of an earlier version. An open page asks the same every few seconds."""
        if self._last_difference is None or self._last_difference[0] != (version, new.version):
            old = None if version is None else self._register.as_of(self._settings, version)
            found = await asyncio.to_thread(self._register.difference, self._settings, old, new)
            self._last_difference = (version, new.version), found
        return self._last_difference[1]

    async def edit(
        self,
        edit: Callable[[list[Row]], list[Row]],
        by: str = "",
        seen: int | None = None,
        caller: Caller = SERVICE_ITSELF,
    ) -> FixSet[Row]:
        """Put in force what `edit` makes of the present rows."""
        return await self._change(lambda old: Edited(edit(old.rows)), by, seen, caller)

    async def repeat(
        self, edit: Callable[[list[Row]], list[Row]], theirs: KeptSet[Row], undoes: int | None
    ) -> None:
        """Do the same for a change that another history made. It keeps its author and its time."""
        await self._change(
            lambda old: Edited(edit(old.rows), undoes=undoes), theirs.by or "", None, SERVICE_ITSELF, theirs
        )

    async def share(self, is_own: Callable[[Row], bool], by: str, caller: Caller) -> None:
        """Note that an author has entered some present rows too, so that another's undo leaves them."""
        present = await self.in_force()
        pieces, blocks = await asyncio.to_thread(
            lambda: self._register.packed([*filter(is_own, present.rows)])
        )
        if pieces:
            again = self._register.again_setting(
                KeptSet(present.kept.version, pieces, by=by, token=caller.token_id)
            )
            await self._store(blocks | again, caller)

    async def replace(
        self, rows: Sequence[Row], by: str = "", seen: int | None = None, caller: Caller = SERVICE_ITSELF
    ) -> FixSet[Row]:
        """Put these rows in force."""
        return await self.edit(lambda _: list(rows), by, seen, caller)

    async def restore(
        self, version: int, by: str, seen: int | None, caller: Caller, undo: bool = True
    ) -> FixSet[Row]:
        """Put an earlier set in force again. If it is the present set's `undo`, that may count as an undo."""

        def restored(old: FixSet[Row]) -> Edited[Row]:
            earlier = self._kept(version)
            rows = self._register.rows(self._settings, earlier.pieces)
            return Edited(rows, earlier if undo and version == old.kept.undo else None)

        return await self._change(restored, by, seen, caller)

    async def undo(self, version: int | None, by: str, caller: Caller) -> FixSet[Row]:
        """Take back the change that made a version, by default this author's last. Later changes stay."""

        def undone(old: FixSet[Row]) -> Edited[Row]:
            change = self._to_undo(old.kept, by, caller.token_id) if version is None else self._kept(version)
            if change is None or change.undo is None:
                raise InputError(f"there is no earlier set of {self._register.noun} of yours to go back to")
            before = self._kept(change.undo)
            if change.version == old.kept.version and not self._register.shared_rows(self._settings, change):
                return Edited(self._register.rows(self._settings, before.pieces), before)
            return Edited(self._taken_back(change, old.rows), undoes=change.first_version)

        return await self._change(undone, by, None, caller)

    async def to_undo(self, present: KeptSet[Row], by: str, token: str | None) -> KeptSet[Row] | None:
        """Return the last change that still stands, of this author or of an unknown one."""
        return await self._steadily(functools.partial(self._to_undo, present, by, token), present.version)

    def _to_undo(self, present: KeptSet[Row], by: str, token: str | None) -> KeptSet[Row] | None:
        """A change that later ones have wholly replaced, or that others have made too, no longer stands."""
        # The changes that were given back may have been made before the newest of this history's own.
        newest = None
        for made, first in self._standing(present, by, token):
            newest = (made, first) if newest is None or first.made_s > newest[1].made_s else newest
            if first.first_time is None:
                break
        return newest[0] if newest else None

    def _standing(
        self, present: KeptSet[Row], by: str, token: str | None
    ) -> Iterator[tuple[KeptSet[Row], KeptSet[Row]]]:
        """Yield the author's changes that stand, the last first, each also as it was at its first version."""
        undone, made = set[int](), present
        label: str | None = by
        while made.undo is not None:
            first = self._kept(made.first_version)
            if made.undoes is not None:
                undone.add(made.undoes)
            elif made.first_version not in undone and first.may_be_by(label, token):
                if made is present and not self._register.shared_rows(self._settings, made):
                    yield made, first
                else:
                    rows = self._register.rows(self._settings, present.pieces)
                    if self._taken_back(made, rows) != rows:
                        yield made, first
            if first.by == label and first.token not in (None, token):
                label = None  # Another token has had it, so the sets before that may be that one's.
            made = self._kept(made.undo)

    def _taken_back(self, change: KeptSet[Row], rows: list[Row]) -> list[Row]:
        assert change.undo is not None
        added, removed = self._register.difference(self._settings, self._kept(change.undo), change)
        shared = self._register.shared_rows(self._settings, change)
        return without(rows, without(added, shared)) + without(removed, rows)

    def _kept(self, version: int) -> KeptSet[Row]:
        if (kept := self._register.kept(self._settings, version)) is None:
            raise InputError(f"there is no set of {self._register.noun} with the version {version}")
        return kept

    async def _change(
        self,
        edit: Callable[[FixSet[Row]], Edited[Row]],
        by: str,
        seen: int | None,
        caller: Caller,
        theirs: KeptSet[Row] | None = None,
    ) -> FixSet[Row]:
        register, plan = self._register, None

        def decide() -> Change | str:
            version = register.version(self._settings)
            if plan is None or plan.version != version:
                raise _Unplanned
            if plan.new is None:
                return register.key
            new = msgspec.structs.replace(
                plan.new,
                time=round(self._clock(), 3),
                by=by,
                token=theirs.token if theirs else caller.token_id,
                first_time=theirs.made_s if theirs else None,
            )
            return Change(
                register.key, _encode(new.pieces), beside=plan.beside | register.author_setting(new)
            )

        while True:
            try:
                receipt = await write(self._replica, caller, decide)
                made = await self.opened(self._kept(receipt.version))
                return made._replace(changed=plan.new is not None if plan else made.kept.by == by)
            except _Unplanned:
                old = register.in_force(self._settings)
                plan = await self._steadily(functools.partial(self._plan, old, edit, seen), old.version)
                await self._store(plan.blocks, caller)

    async def _steadily(self, read: Callable[[], _Result], version: int) -> _Result:
        """Read on a thread. A read that a change overtakes may miss the replaced set, and is repeated."""
        while True:
            try:
                return await asyncio.to_thread(read)
            except InputError:
                if version == (version := self._register.version(self._settings)):
                    raise

    def _plan(
        self, old: KeptSet[Row], edit: Callable[[FixSet[Row]], Edited[Row]], seen: int | None
    ) -> _Plan[Row]:
        register = self._register
        old_rows = register.rows(self._settings, old.pieces)
        rows, back_to, undoes = edit(FixSet(old, old_rows))
        if rows == old_rows:
            return _Plan(old.version, None, {}, {})
        if seen not in (None, old.version):
            raise Conflict(
                f"the {register.noun} have changed since version {seen}: they are at {old.version}"
            )
        if len(rows) > MAX_FIXES:
            raise InputError(f"that would make more than {MAX_FIXES} {register.noun}: remove some first")
        (pieces, blocks), beside = register.packed(rows), {}
        if (key := register.set_key(old.version)) not in self._settings:
            # A release up to 0.5.0 has no blocks, and its largest sets fill a record by themselves.
            if not any(isinstance(piece, str) for piece in old.pieces):
                old_pieces, old_blocks = register.packed(old_rows)
                old, blocks = msgspec.structs.replace(old, pieces=old_pieces), blocks | old_blocks
            beside[key] = _encode(old)
        new = KeptSet(
            self._replica.ledger.next_version(register.key), pieces, undo=old.version, undoes=undoes
        )
        if back_to is not None:
            new = msgspec.structs.replace(
                back_to, version=new.version, pieces=pieces, made_as=back_to.first_version
            )
        return _Plan(old.version, new, beside, blocks)

    async def _store(self, blocks: dict[str, bytes], caller: Caller) -> None:
        """Blocks that no set comes to name do no harm, so these writes need no receipt."""
        for batch in _batches({key: block for key, block in blocks.items() if key not in self._settings}):

            def decide(batch: dict[str, bytes] = batch) -> Change | str:
                missing = {key: block for key, block in batch.items() if key not in self._settings}
                return Change(*missing.popitem(), beside=missing) if missing else next(iter(batch))

            await write(self._replica, Caller(caller.secret), decide)


def _batches(blocks: dict[str, bytes]) -> Iterator[dict[str, bytes]]:
    batch, size = {}, 0
    for key, block in blocks.items():
        batch[key], size = block, size + len(key) + len(block)
        if size >= PART_BYTES:
            yield batch
            batch, size = {}, 0
    if batch:
        yield batch

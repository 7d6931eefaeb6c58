"""Moves arrays from one cell to another, so that each of their reports is stored once.

1. The root commits the move as pending. Routers that have seen it hold back those arrays' reports.
2. The giver seals its log against routers that have not, and gives the arrays' high-water marks.
3. The root commits the marks, which `directory.py` routes by from then on.

Whoever finds a move pending may finish it. The first marks that are committed are the only ones.
"""

from collections.abc import Awaitable, Callable, Sequence

import msgspec

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.directory import MOVE_ARRAYS, Directory, Move, move_key
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.calls import Call, Calls
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger import Outcome
from soundfix.store.records import Put, Record, Seal

Commit = Callable[[Record], Awaitable[Outcome]]


class SealArrays(Call[bytes]):
    """To a giver: refuse reports routed by an older directory, and then give a `MARK` for each array."""

    patience_s = 0.3
    directory: int
    arrays: list[str]


def answer_seals(calls: Calls, replica: Replica) -> None:
    """Have a cell answer them."""

    async def seal(request: SealArrays) -> bytes:
        if replica.ledger.state.seal < request.directory:
            await replica.commit(Seal(request.directory))
        return replica.ledger.marks_of(request.arrays).tobytes()

    calls.add(SealArrays, seal)


class Handovers:
    """The root's side, for one term of its leader. Every coroutine may raise `Unavailable`."""

    def __init__(self, directory: Directory, cells: CellClient, commit: Commit, term: int) -> None:
        self._directory, self._cells, self._commit, self._term = directory, cells, commit, term

    async def move(self, giver: int, taker: int, arrays: Sequence[str]) -> None:
        """Hand over those of the arrays that are the giver's, and are not moving already."""
        directory = self._directory
        for start in range(0, len(arrays), MOVE_ARRAYS):
            moving = {name for move in directory.pending.values() for name in move.arrays}
            chunk = arrays[start : start + MOVE_ARRAYS]
            if names := [name for name in chunk if directory.home_of(name) == giver and name not in moving]:
                # It counts only as the very next move, so the names are then still as they were found here.
                move = Move(directory.version + 1, giver, taker, names)
                await self._write(move, 0)
                await self.finish(move)

    async def finish(self, move: Move) -> None:
        """Complete a move that is pending."""
        marks = await self._cells.ask(move.giver, SealArrays(move.version, move.arrays))
        await self._write(msgspec.structs.replace(move, marks=marks), 1)

    async def _write(self, move: Move, writes_so_far: int) -> None:
        put = Put(move_key(move.version), writes_so_far, msgspec.msgpack.encode(move), self._term)
        if not (await self._commit(put)).taken:
            raise Unavailable("another write of the move came first, or this node no longer leads")

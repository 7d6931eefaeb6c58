"""The ties, and their earlier sets. Only an admin may see them, since each shows where an array is."""

import asyncio
import re
from collections.abc import Container, Iterable

import msgspec
from aiohttp import hdrs, web

from soundfix.cluster.serving.fixes import FixSet
from soundfix.formats.fix_files import MAX_FILE_BYTES, MAX_FIXES, ignored_columns, refuse_other_epochs
from soundfix.formats.ties import TIE_COLUMNS, parse_ties
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie, as_moved, merged
from soundfix.store.ledger.fix_sets import KeptSet, without
from soundfix.web import params
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_body, read_json, reply

_IF_VERSION = {"if_version": "Refuse with 409 if the ties are no longer at this version."}
_SHOWN = {"limit": "List only so many ties, the newest.", "array": "List only this array's ties."}
_SAME_ANGLE_DEG = 0.01
_MAX_NAMES = 20  # A change names so many of the arrays that it touched.


class TieChange(msgspec.Struct, kw_only=True):
    """What the change that made a version did. Each list has the first 20 ties' arrays."""

    version: int
    by: str | None
    added: list[str]
    removed: list[str]
    num_added: int
    num_removed: int


class TieSet(msgspec.Struct, kw_only=True):
    """The ties from one change until the next. Version 0 is a new site's, which has none."""

    version: int
    ties: list[Tie]
    num_ties: int
    time: float | None
    by: str | None
    """The label of the token that set them. Neither this nor `time` is known of an early release's."""
    undo: int | None
    """The version that restoring would take this change back to."""
    change: TieChange
    """From the version before."""


class TiesInForce(TieSet, kw_only=True):
    """The present set."""

    unheard: list[str]
    """The listed ties' arrays that have never reported. A name here may be misspelt."""
    to_undo: TieChange | None
    """The last change of this token that still stands."""
    ignored_columns: list[str] = []
    """The headings of the columns that were passed over, in a file that this request brought."""


class TiesEdited(TiesInForce, kw_only=True):
    """The set after an edit."""

    changed: bool
    """Whether this request made `change`. Otherwise the ties were already as it asked."""


class TieSets(msgspec.Struct):
    """Every set, newest first."""

    sets: list[TieSet]


class Restore(msgspec.Struct, forbid_unknown_fields=True):
    """Names an earlier set. For an undo, that is the present set's `undo`."""

    version: int
    undo: bool = True
    """With false, bringing back that set is a change like any other, which the next undo takes back."""


class Undo(msgspec.Struct, forbid_unknown_fields=True):
    """Names a change by the version that it made. The default is `to_undo`."""

    version: int | None = None


class UnwantedTies(msgspec.Struct, forbid_unknown_fields=True):
    """Ties as they are listed. Each takes one away, so of two that are alike the other stays."""

    ties: list[Tie]


calls = Calls()


@calls.add("GET /v1/ties", "admin", gives=TiesInForce, query=_SHOWN)
async def get_ties(request: web.Request) -> web.Response:
    """List the ties."""
    return await _answer(request, await request.app[SERVICE].ties.in_force())


@calls.add(
    "POST /v1/ties",
    "admin",
    takes="text/csv",
    gives=TiesEdited,
    query={**_SHOWN, "moved": "`true` says that the arrays were moved since the earlier ties were taken."},
    max_body_bytes=MAX_FILE_BYTES,
)
async def add_ties(request: web.Request) -> web.Response:
    """Add the ties of a CSV or GPX file to those that the site has."""
    ties, ignored = await _read_ties(request)
    if not ties:
        raise InputError("the file has no ties")
    moved, service = params.choice_of(request, "moved", ("false", "true")) == "true", request.app[SERVICE]
    now_s = round(service.now_s())

    def add(stored: list[Tie]) -> list[Tie]:
        result = merged(stored, as_moved(ties, stored, now_s) if moved else ties)
        _refuse_dropped_signs(stored, result)
        return result

    places = await asyncio.to_thread(set, ((tie.array, tie.lat, tie.lon) for tie in ties))
    await service.ties.share(
        lambda tie: (tie.array, tie.lat, tie.lon) in places, request[TOKEN].label, request[CALLER]
    )
    return await _answer(
        request, await service.ties.edit(add, request[TOKEN].label, None, request[CALLER]), ignored
    )


@calls.add(
    "PUT /v1/ties",
    "admin",
    takes="text/csv",
    gives=TiesInForce,
    query={**_IF_VERSION, **_SHOWN, "empty": "`true` lets a file with no rows remove every tie."},
    max_body_bytes=MAX_FILE_BYTES,
)
async def put_ties(request: web.Request) -> web.Response:
    """Replace the ties with those of a CSV or GPX file. The earlier set is kept."""
    stored, (ties, ignored) = request.app[SERVICE].ties, await _read_ties(request)
    meant = params.choice_of(request, "empty", ("false", "true")) == "true"
    if not (ties or meant) and (await stored.in_force()).rows:
        raise InputError(
            "the file has no ties, so it would remove them all and take the map off the Earth. "
            "If you mean that, add `?empty=true`, or run `soundfix ties --clear`"
        )
    seen = params.count_of(request, "if_version")
    return await _answer(
        request, await stored.replace(ties, request[TOKEN].label, seen, request[CALLER]), ignored
    )


@calls.add("POST /v1/ties/remove", "admin", takes=UnwantedTies, gives=TiesEdited, query=_SHOWN)
async def remove_ties(request: web.Request) -> web.Response:
    """Remove some ties, and leave all the others."""
    unwanted, stored = (await read_json(request, UnwantedTies)).ties, request.app[SERVICE].ties
    left = await stored.edit(
        lambda ties: without(ties, unwanted), request[TOKEN].label, None, request[CALLER]
    )
    return await _answer(request, left)


@calls.add("POST /v1/ties/undo", "admin", takes=Undo, gives=TiesEdited, query=_SHOWN)
async def undo_ties(request: web.Request) -> web.Response:
    """Take back one change of the ties. What others have added or removed since stays so."""
    wish, stored = await read_json(request, Undo), request.app[SERVICE].ties
    return await _answer(request, await stored.undo(wish.version, request[TOKEN].label, request[CALLER]))


@calls.add("GET /v1/ties/history", "admin", gives=TieSets, query=_SHOWN)
async def get_tie_sets(request: web.Request) -> web.Response:
    """List every set of ties that the site has had."""
    stored, sets, num_listed = request.app[SERVICE].ties, [], 0
    history = await stored.history()
    for kept, before in zip(history, [*(each.version for each in history[1:]), None], strict=True):
        sets.append(await _described(request, await stored.opened(kept), before))
        if (num_listed := num_listed + len(sets[-1].ties)) > 2 * MAX_FIXES:
            raise InputError("the sets hold too many ties for one answer: give a `limit`, or an `array`")
    return reply(TieSets(sets))


@calls.add("PUT /v1/ties/restore", "admin", takes=Restore, gives=TiesInForce, query=_IF_VERSION | _SHOWN)
async def restore_ties(request: web.Request) -> web.Response:
    """Put an earlier set of ties in force again, as a new version."""
    wish, seen = await read_json(request, Restore), params.count_of(request, "if_version")
    stored, by = request.app[SERVICE].ties, request[TOKEN].label
    return await _answer(request, await stored.restore(wish.version, by, seen, request[CALLER], wish.undo))


async def _read_ties(request: web.Request) -> tuple[list[Tie], list[str]]:
    """Return the ties of a request's file, and the columns that were passed over."""
    body, heard = await read_body(request), request.app[SERVICE].roster.arrays.index
    ties = await asyncio.to_thread(lambda: [_as_reported(tie, heard) for tie in parse_ties(body)])
    await asyncio.to_thread(refuse_other_epochs, (tie.time for tie in ties), request.app[SERVICE].now_s())
    return ties, await asyncio.to_thread(ignored_columns, body, TIE_COLUMNS)


def _refuse_dropped_signs(stored: list[Tie], result: list[Tie]) -> None:
    """Refuse to correct a tie by one that lacks the minus sign which most of the site's ties have."""
    replaced = [(old, new) for old, new in zip(stored, result, strict=False) if old is not new]
    for name in ("lat", "lon"):
        signs = ((new, getattr(old, name), getattr(new, name)) for old, new in replaced)
        dropped = [new for new, was, now in signs if was < 0 < now and abs(was + now) < _SAME_ANGLE_DEG]
        if dropped and 2 * sum(getattr(tie, name) < 0 for tie in stored) > len(stored):
            raise InputError(
                f"`{name}` of {dropped[0].array} lacks the minus sign of the tie that it would replace. "
                "If that tie is the wrong one, remove it first"
            )


def _as_reported(tie: Tie, heard: Container[str]) -> Tie:
    """A radio server shows a device's EUI in capitals, but its reports come under that in lower case."""
    name = tie.array.lower()
    is_eui = tie.array not in heard and name in heard and re.fullmatch("[0-9a-f]{16}", name)
    return msgspec.structs.replace(tie, array=name) if is_eui else tie


async def _answer(request: web.Request, ties: FixSet[Tie], ignored: Iterable[str] = ()) -> web.Response:
    service = request.app[SERVICE]
    described = await _described(request, ties, ties.kept.version - 1 if ties.kept.version else None)
    heard = service.roster.arrays.index
    unheard = await asyncio.to_thread(sorted, (tie.array for tie in described.ties if tie.array not in heard))
    last = await service.ties.to_undo(ties.kept, request[TOKEN].label, request[TOKEN].id)
    to_undo = await _change(request, last.undo, last) if last else None
    fields = msgspec.structs.asdict(described)
    fields.update(unheard=list(dict.fromkeys(unheard)), to_undo=to_undo, ignored_columns=list(ignored))
    is_edit = request.method == hdrs.METH_POST
    return reply(TiesEdited(**fields, changed=ties.changed) if is_edit else TiesInForce(**fields))


async def _described(request: web.Request, ties: FixSet[Tie], before: int | None) -> TieSet:
    kept, listed = ties.kept, ties.rows
    if (array := request.query.get("array")) is not None:
        listed = [tie for tie in listed if tie.array == array]
    if (limit := params.count_of(request, "limit")) is not None:
        listed = listed[max(len(listed) - limit, 0) :]
    return TieSet(
        version=kept.version,
        ties=listed,
        num_ties=len(ties.rows),
        time=kept.time,
        by=kept.by,
        undo=kept.undo,
        change=await _change(request, before, kept),
    )


async def _change(request: web.Request, before: int | None, kept: KeptSet[Tie]) -> TieChange:
    added, removed = await request.app[SERVICE].ties.difference(before, kept)
    return TieChange(
        version=kept.version,
        by=kept.by,
        added=[tie.array for tie in added[:_MAX_NAMES]],
        removed=[tie.array for tie in removed[:_MAX_NAMES]],
        num_added=len(added),
        num_removed=len(removed),
    )

"""The ties, and their earlier sets. Only an admin may see them, since each shows where an array is."""

import re
from collections.abc import Container

import msgspec
from aiohttp import web

from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie
from soundfix.store.tie_sets import TieSet
from soundfix.web import params
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_body, read_json, reply

_IF_VERSION = {"if_version": "Refuse with 409 if the ties are no longer at this version."}


class TiesInForce(TieSet, frozen=True, kw_only=True):
    """The present set."""

    unheard: list[str]
    """Its arrays that have never reported. A name here may be misspelt."""


class TieSets(msgspec.Struct):
    """Every set, newest first."""

    sets: list[TieSet]


class Restore(msgspec.Struct, forbid_unknown_fields=True):
    """Names an earlier set. For an undo, that is the present set's `undo`."""

    version: int
    undo: bool = True
    """With false, bringing back that set is a change like any other, which the next undo takes back."""


calls = Calls()


@calls.add("GET /v1/ties", "admin", gives=TiesInForce)
async def get_ties(request: web.Request) -> web.Response:
    """List the ties."""
    return _answer(request, await request.app[SERVICE].ties.in_force())


@calls.add(
    "PUT /v1/ties",
    "admin",
    takes="text/csv",
    gives=TiesInForce,
    query={**_IF_VERSION, "empty": "`true` lets a file with no rows remove every tie."},
)
async def put_ties(request: web.Request) -> web.Response:
    """Replace the ties with those of a CSV file. The earlier set is kept."""
    stored, ties = request.app[SERVICE].ties, parse_ties(await read_body(request))
    ties = [_as_reported(tie, request.app[SERVICE].roster.arrays.index) for tie in ties]
    meant = params.choice_of(request, "empty", ("false", "true")) == "true"
    if not (ties or meant) and (await stored.in_force()).ties:
        raise InputError(
            "the file has no ties, so it would remove them all and take the map off the Earth. "
            "If you mean that, add `?empty=true`, or run `soundfix ties --clear`"
        )
    seen = params.count_of(request, "if_version")
    return _answer(request, await stored.replace(ties, request[TOKEN].label, seen, request[CALLER]))


@calls.add("GET /v1/ties/history", "admin", gives=TieSets)
async def get_tie_sets(request: web.Request) -> web.Response:
    """List every set of ties that the site has had."""
    return reply(TieSets(await request.app[SERVICE].ties.history()))


@calls.add("PUT /v1/ties/restore", "admin", takes=Restore, gives=TiesInForce, query=_IF_VERSION)
async def restore_ties(request: web.Request) -> web.Response:
    """Put an earlier set of ties in force again, as a new version."""
    wish, seen = await read_json(request, Restore), params.count_of(request, "if_version")
    stored, by = request.app[SERVICE].ties, request[TOKEN].label
    return _answer(request, await stored.restore(wish.version, by, seen, request[CALLER], wish.undo))


def _as_reported(tie: Tie, heard: Container[str]) -> Tie:
    """A radio server shows a device's EUI in capitals, but its reports come under that in lower case."""
    name = tie.array.lower()
    is_eui = tie.array not in heard and name in heard and re.fullmatch("[0-9a-f]{16}", name)
    return msgspec.structs.replace(tie, array=name) if is_eui else tie


def _answer(request: web.Request, ties: TieSet) -> web.Response:
    heard = request.app[SERVICE].roster.arrays.index
    unheard = sorted({tie.array for tie in ties.ties if tie.array not in heard})
    return reply(TiesInForce(**msgspec.structs.asdict(ties), unheard=unheard))

"""The test sounds. Only an admin may enter one, since each turns arrays and sets their clocks."""

import asyncio

import msgspec
import numpy as np
from aiohttp import web

from soundfix.cluster.service import Service
from soundfix.cluster.serving.fixes import FixSet
from soundfix.formats.fix_files import MAX_FILE_BYTES, ignored_columns, refuse_other_epochs
from soundfix.formats.known_sounds import SOUND_COLUMNS, parse_known_sounds
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.model.known_sound import KnownSound
from soundfix.site.health.needs import places_of
from soundfix.site.health.unused_sounds import why_unused
from soundfix.store.archive import Archive
from soundfix.store.fix_sets import without
from soundfix.store.segments.directory import END
from soundfix.web.arrays import newest_ties
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_body, read_json, reply

_FAST_WATCH_S = 300.0  # A time further ahead than this was given in the wrong zone, or on the wrong day.


class KnownSounds(msgspec.Struct, forbid_unknown_fields=True):
    """Test sounds. The service lists them in the order in which they were entered."""

    test_sounds: list[KnownSound]


class SoundsAdded(KnownSounds):
    """The test sounds after a file was added."""

    ignored_columns: list[str]
    """The headings of the file's columns that were passed over."""


class UnusedSound(msgspec.Struct):
    """A test sound that cannot be of use."""

    test_sound: KnownSound
    cause: str


class UnusedSounds(msgspec.Struct):
    """Those that their places or their times rule out. No array need have heard the others."""

    unused: list[UnusedSound]


calls = Calls()


@calls.add("GET /v1/test-sounds", "admin", gives=KnownSounds)
async def get_test_sounds(request: web.Request) -> web.Response:
    """List the test sounds."""
    return _answer(await request.app[SERVICE].test_sounds.in_force())


@calls.add("GET /v1/test-sounds/unused", "admin", gives=UnusedSounds)
async def get_unused_test_sounds(request: web.Request) -> web.Response:
    """List the test sounds that no array can have heard, each with the cause."""
    service = request.app[SERVICE]
    sounds = (await service.test_sounds.in_force()).rows
    judged = zip(sounds, await _causes(service, sounds) if sounds else (), strict=True)
    return reply(UnusedSounds([UnusedSound(sound, cause) for sound, cause in judged if cause]))


@calls.add(
    "POST /v1/test-sounds", "admin", takes="text/csv", gives=SoundsAdded, max_body_bytes=MAX_FILE_BYTES
)
async def add_test_sounds(request: web.Request) -> web.Response:
    """Add the test sounds of a CSV or GPX file. One that the site already has is not added again."""
    service, body = request.app[SERVICE], await read_body(request)
    if not (sounds := await asyncio.to_thread(parse_known_sounds, body)):
        raise InputError("the file has no test sounds")
    refuse_other_epochs((sound.time for sound in sounds), service.now_s())
    if (
        last_s := max(sound.time - sound.time_accuracy_s for sound in sounds)
    ) > service.now_s() + _FAST_WATCH_S:
        raise InputError(
            f"a test sound is dated after {format_time(last_s)}, which is yet to come: check its zone"
        )
    by, caller = request[TOKEN].label, request[CALLER]
    stored = await service.test_sounds.edit(lambda old: [*dict.fromkeys(old + sounds)], by, None, caller)
    return reply(SoundsAdded(stored.rows, await asyncio.to_thread(ignored_columns, body, SOUND_COLUMNS)))


@calls.add("POST /v1/test-sounds/remove", "admin", takes=KnownSounds, gives=KnownSounds)
async def remove_test_sounds(request: web.Request) -> web.Response:
    """Remove some test sounds, which are given as they are listed, and leave all the others."""
    unwanted, stored = (await read_json(request, KnownSounds)).test_sounds, request.app[SERVICE].test_sounds
    return _answer(
        await stored.edit(lambda old: without(old, unwanted), request[TOKEN].label, None, request[CALLER])
    )


async def _causes(service: Service, sounds: list[KnownSound]) -> list[str | None]:
    overview, ties, roster = await service.epochs.overview(), await newest_ties(service), service.roster
    places = await asyncio.to_thread(places_of, overview, roster, ties, len(roster.arrays))
    began_s = await service.epochs.read(_first_receipt_s) or service.now_s()
    return await asyncio.to_thread(why_unused, sounds, places[~np.isnan(places[:, 0])], began_s)


def _first_receipt_s(archive: Archive) -> float | None:
    with archive.snapshot():
        if began_s := archive.horizon().began_s:
            return began_s
        first = archive.first_id_since(0.0, END)
        return None if first == END else float(archive.reports_by_id(first, first + 1)["received_s"][0])


def _answer(sounds: FixSet[KnownSound]) -> web.Response:
    return reply(KnownSounds(sounds.rows))

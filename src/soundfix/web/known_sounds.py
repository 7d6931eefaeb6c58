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
from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.known_sound import KnownSound
from soundfix.site.health.needs import places_of
from soundfix.site.health.unused_sounds import (
    LATEST_RECEIPT_S,
    box_round,
    count_hearers,
    count_locators,
    span_of,
    travel_times_s,
    why_unused,
)
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.fix_sets import without
from soundfix.store.queries.traffic import first_receipt_s
from soundfix.store.queries.types import MAX_PAGE, Query
from soundfix.web.arrays import newest_ties
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_body, read_json, reply

_FAST_WATCH_S = 300.0  # A time further ahead than this was given in the wrong zone, or on the wrong day.
_MOST_COUNTED = 100
_MOST_UNPLACED = (
    5000  # With more arrays that have no place, to read all of their reports would take too long.
)
_FEWEST_HEARERS = 2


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


class HeardSound(msgspec.Struct):
    """A test sound, and how many arrays near it reported a sound together at its time."""

    test_sound: KnownSound
    heard_by: int
    words: str
    """The same for a person, with whether that is enough."""
    located: bool = False
    """Whether an event was located at its place and time. Otherwise those reports may be of other sounds."""


class UnusedSounds(msgspec.Struct):
    """Those that their places or their times rule out, and how the newest of the others were heard."""

    unused: list[UnusedSound]
    heard: list[HeardSound]


calls = Calls()


@calls.add("GET /v1/test-sounds", "admin", gives=KnownSounds)
async def get_test_sounds(request: web.Request) -> web.Response:
    """List the test sounds."""
    return _answer(await request.app[SERVICE].test_sounds.in_force())


@calls.add("GET /v1/test-sounds/unused", "admin", gives=UnusedSounds)
async def get_unused_test_sounds(request: web.Request) -> web.Response:
    """List the test sounds that no array can have heard, with the cause, and how many heard the others."""
    service = request.app[SERVICE]
    sounds = (await service.test_sounds.in_force()).rows
    if not sounds:
        return reply(UnusedSounds([], []))
    overview, ties, roster = await service.epochs.overview(), await newest_ties(service), service.roster
    places = await asyncio.to_thread(places_of, overview, roster, ties, len(roster.arrays))
    await service.until_archived()
    began_s = await service.epochs.read(first_receipt_s) or service.now_s()
    causes = await asyncio.to_thread(why_unused, sounds, places[~np.isnan(places[:, 0])], began_s)
    judged = list(zip(sounds, causes, strict=True))
    heard = [await _judge(service, sound, places) for sound, cause in judged[-_MOST_COUNTED:] if not cause]
    unused = [UnusedSound(sound, cause) for sound, cause in judged if cause]
    return reply(UnusedSounds(unused, [each for each in heard if each]))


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


async def _judge(service: Service, sound: KnownSound, places: Floats) -> HeardSound | None:
    """Only an event shows that it was heard. A busy forest sends reports together at any time."""
    since_s, until_s = span_of(sound)
    query = Query(since_s=since_s, until_s=until_s, bbox=box_round(sound), limit=MAX_PAGE)
    lines = (await service.events(query)).items
    if count := count_locators(sound, (line.location for line in lines)):
        return HeardSound(sound, count, f"heard by {count} arrays", located=True)
    return _describe(sound, await service.epochs.read(_hearers, sound, places), service.now_s())


def _hearers(archive: Archive, sound: KnownSound, places: Floats) -> int | None:
    """Return None if retention has deleted the reports of its time."""
    travel_s = travel_times_s(sound, places, np.isnan(places[:, 0]).sum() <= _MOST_UNPLACED)
    first_s, last_s = sound.time - sound.time_accuracy_s, sound.time + sound.time_accuracy_s
    with archive.snapshot():
        if first_s < archive.horizon().time_s:
            return None
        stop_id = archive.state().next_report_id
        span = (archive.first_id_since(each, stop_id) for each in (first_s, last_s + LATEST_RECEIPT_S))
        return count_hearers(sound, archive.reports_of(np.flatnonzero(~np.isnan(travel_s)), *span), travel_s)


def _describe(sound: KnownSound, count: int | None, now_s: float) -> HeardSound | None:
    if count is None:
        return None
    if count >= _FEWEST_HEARERS:
        words = f"not confirmed: perhaps heard by {count} arrays, but no sound has been located there"
        return HeardSound(sound, count, words)
    who = "only one array" if count else "no array"
    if now_s < sound.time + sound.time_accuracy_s + LATEST_RECEIPT_S:
        return HeardSound(sound, count, f"{who} has reported it yet")
    return HeardSound(sound, count, f"not used: {who} near it reported a sound at that time")


def _answer(sounds: FixSet[KnownSound]) -> web.Response:
    return reply(KnownSounds(sounds.rows))

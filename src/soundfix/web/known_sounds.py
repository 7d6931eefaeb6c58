"""The test sounds. Only an admin may enter one, since each turns arrays and sets their clocks."""

import asyncio

import msgspec
from aiohttp import web

from soundfix.cluster.serving.fixes import FixSet
from soundfix.formats.fix_files import MAX_FILE_BYTES, ignored_columns
from soundfix.formats.known_sounds import SOUND_COLUMNS, parse_known_sounds
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.model.known_sound import KnownSound
from soundfix.store.fix_sets import without
from soundfix.web.calls import CALLER, SERVICE, TOKEN, Calls, read_body, read_json, reply

_FAST_WATCH_S = 300.0  # A time further ahead than this was given in the wrong zone, or on the wrong day.


class KnownSounds(msgspec.Struct, forbid_unknown_fields=True):
    """Test sounds. The service lists them in the order in which they were entered."""

    test_sounds: list[KnownSound]


class SoundsAdded(KnownSounds):
    """The test sounds after a file was added."""

    ignored_columns: list[str]
    """The headings of the file's columns that were passed over."""


calls = Calls()


@calls.add("GET /v1/test-sounds", "admin", gives=KnownSounds)
async def get_test_sounds(request: web.Request) -> web.Response:
    """List the test sounds."""
    return _answer(await request.app[SERVICE].test_sounds.in_force())


@calls.add(
    "POST /v1/test-sounds", "admin", takes="text/csv", gives=SoundsAdded, max_body_bytes=MAX_FILE_BYTES
)
async def add_test_sounds(request: web.Request) -> web.Response:
    """Add the test sounds of a CSV or GPX file. One that the site already has is not added again."""
    service, body = request.app[SERVICE], await read_body(request)
    if not (sounds := await asyncio.to_thread(parse_known_sounds, body)):
        raise InputError("the file has no test sounds")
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


def _answer(sounds: FixSet[KnownSound]) -> web.Response:
    return reply(KnownSounds(sounds.rows))

"""Makes on the site the changes that people made in a history which a recovery has replaced.

Each change is judged once, whichever replicas bring it, and the site keeps the outcome as a setting. So one
that an admin has since undone is not made again. A change *conflicts* if the site has changed the same thing
otherwise. The site's then stands, and the node shows a fault until someone removes the change's file.
"""

import asyncio
import contextlib
import functools
import hashlib
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from soundfix.cluster.backup.stopped import History
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.files.origin import write_durably
from soundfix.cluster.service import Service
from soundfix.cluster.serving.archive_work import CLIENT_PATIENCE_S
from soundfix.cluster.serving.field_notes import Choice
from soundfix.cluster.serving.fixes import Fixes
from soundfix.cluster.serving.writes import Change
from soundfix.formats.times import format_time
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie
from soundfix.store.archive.reader import Archive
from soundfix.store.disk import sync_path
from soundfix.store.ledger.fix_sets import KNOWN_SOUNDS, TIES, KeptSet, Register, Row, without
from soundfix.store.ledger.marks import MAX_MARKS, Mark, marked_incidents, marks_of, next_mark_key
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.ledger.settings import RECEIPT_PREFIX, TOKEN_PREFIX, VALUE_PREFIX, Token, decode_token
from soundfix.store.queries.marked_sounds import KnownIncident, describe_incident, find_incident
from soundfix.store.queries.types import StoredIncident
from soundfix.store.reports.first_receipts import FIRST_RECEIPTS_PREFIX
from soundfix.store.schema.blocks import ArchiveDamaged, seal, unseal
from soundfix.store.schema.retention import DAYS_KEY, KEPT_PREFIX, SET_PREFIX, days_of
from soundfix.store.schema.state import Setting

_FILE_PREFIX = "given-changes-"
_OUTCOME_PREFIX = "given/"
_DIGEST_DIGITS = 24
_LOOK_S, _RESTING_LOOK_S, _MOST_BETWEEN_TRIES_S = 2.0, 60.0, 600.0
_SAME_SOUND_S = 2.0
_PROBLEMS_SHOWN = _NAMES_SHOWN = 3

_encode = msgspec.msgpack.encode
_logger = logging.getLogger(__name__)

Settings = Mapping[str, Setting]


class TheirChanges(msgspec.Struct, frozen=True):
    """All that people have set in a replaced history."""

    site: int
    settings: dict[str, Setting]
    incidents: dict[str, KnownIncident]
    """Those whose marks the site lacks."""
    since_s: float = 0.0
    """What was added before this was given up on purpose, by a restore."""


def own_settings(history: History) -> dict[str, Setting]:
    """Return a history's settings, without most of those that no person made."""
    unwanted = VALUE_PREFIX, RECEIPT_PREFIX, KEPT_PREFIX, FIRST_RECEIPTS_PREFIX
    return {
        key: each
        for key, each in history.settings.items()
        if not (key.startswith(unwanted) or history.has_withheld(key))
    }


def read_changes(history: History, site_archive: Path, since_s: float) -> TheirChanges:
    """It blocks."""
    settings = own_settings(history)
    with contextlib.closing(Archive(site_archive, 0)) as archive:
        ours, incidents = archive.settings(), {}
    with contextlib.closing(Archive(history.path, 0)) as archive:
        for name in marked_incidents(settings):
            with contextlib.suppress(ArchiveDamaged):  # Its marks are then listed as having no incident.
                if _lacking_marks(settings, ours, name) and (known := describe_incident(archive, name)):
                    incidents[name] = known
    return TheirChanges(history.state.cursor_base, settings, incidents, since_s)


async def take_changes(service: Service, archive: Path, theirs: TheirChanges) -> None:
    """Make them, and leave any problems to `PendingChanges`. Raises `Unavailable` or `OSError`."""
    if await _Merge(service, archive, theirs).run():
        block = seal(theirs)
        path = archive.with_name(_FILE_PREFIX + hashlib.sha256(block).hexdigest()[:_DIGEST_DIGITS])
        await asyncio.to_thread(write_durably, path, block)


class PendingChanges:
    """Shows the conflicts, and goes on looking for the incidents of marks, which may yet be located."""

    def __init__(self, archive: Path) -> None:
        self._archive = archive
        self._problems: dict[Path, list[str]] = {}

    def fault(self) -> str | None:
        for path, problems in self._problems.items():
            if problems and path.exists():
                more = f", and {len(problems) - _PROBLEMS_SHOWN} more in its log" * bool(
                    problems[_PROBLEMS_SHOWN:]
                )
                return (
                    "the site lacks changes that were confirmed before its history was replaced: "
                    f"{'; '.join(problems[:_PROBLEMS_SHOWN])}{more}. Make any by hand, and remove {path}"
                )
        return None

    async def run(self, service: Service) -> NoReturn:
        """Work beside one service."""
        loop, tries_s = asyncio.get_running_loop(), dict[Path, tuple[float, float]]()
        while True:
            for path in self._archive.parent.glob(f"{_FILE_PREFIX}*") if service.ready else ():
                first_s, last_s = tries_s.setdefault(path, (loop.time(), loop.time()))
                if loop.time() - last_s >= min(last_s - first_s, _MOST_BETWEEN_TRIES_S):
                    with contextlib.suppress(Unavailable, FileNotFoundError):
                        await self._try(service, path)
                        tries_s[path] = first_s, loop.time()
            await service.rest.sleep(_LOOK_S, _RESTING_LOOK_S)

    async def _try(self, service: Service, path: Path) -> None:
        try:
            problems = await _Merge(service, self._archive, unseal(path.read_bytes(), TheirChanges)).run()
        except ArchiveDamaged as error:
            problems = [f"they cannot be read ({error})"]
        for problem in problems:
            if problem not in self._problems.get(path, ()):
                _logger.warning("the site lacks a change of a replaced history: %s", problem)
        self._problems[path] = problems
        if not problems:
            path.unlink()
            sync_path(path.parent)


class _Merge:
    """Each kind of change yields the outcome of every one: a problem, or an empty string."""

    def __init__(self, service: Service, archive: Path, theirs: TheirChanges) -> None:
        self._service, self._archive, self._theirs, self._ours = service, archive, theirs, service.settings

    async def run(self) -> list[str]:
        service, theirs = self._service, self._theirs
        await service.until_archived()
        if theirs.site != service.site:
            return []
        kinds = (
            self._tokens(),
            self._sets(TIES, service.ties),
            self._sets(KNOWN_SOUNDS, service.test_sounds),
            self._marks(),
            self._retention(),
            self._cancellations(),
        )
        problems = [problem for kind in kinds async for problem in kind if problem]
        # This comes last, since it spares the last admin's token, and the site may just have gained another.
        await service.take_away_as(theirs.site, list(theirs.settings.values()))
        return problems

    async def _once(self, identity: object, decide: Callable[[], Change | str]) -> str:
        """Write a change together with its outcome. `decide` gives the outcome if it has nothing to write."""
        key = _outcome_key(identity)

        def decide_once() -> Change | str:
            if key in self._ours:
                return key
            if isinstance(found := decide(), str):
                return Change(key, found.encode())
            return found._replace(rests_on=(*found.rests_on, key), beside={key: b""})

        if key not in self._ours:
            await self._service.change(decide_once)
        return self._outcome(identity)

    def _outcome(self, identity: object) -> str:
        return (self._ours[_outcome_key(identity)].value or b"").decode()

    async def _tokens(self) -> AsyncIterator[str]:
        """One that was issued and revoked there is written too, or a replica that lagged would bring it."""
        theirs = {
            key: each.value for key, each in self._theirs.settings.items() if key.startswith(TOKEN_PREFIX)
        }
        tokens = {key: decode_token(value) for key, value in theirs.items()}
        admins = [key for key, token in tokens.items() if token and token.role == "admin"]
        is_doubtful = any(key in self._ours and not self._ours[key].value for key in admins)

        def decide(key: str, token: Token | None) -> Change | str:
            if key in self._ours:
                return ""
            if token and is_doubtful:
                return (
                    f"the {token.role} token {token.id} may have been issued by a token that is now revoked"
                )
            return Change(key, theirs[key])

        for key, token in tokens.items():
            if key not in self._ours and not (token and token.issued < self._theirs.since_s):
                yield await self._once((key, bool(token)), functools.partial(decide, key, token))

    async def _sets(self, register: Register[Row], fixes: Fixes[Row]) -> AsyncIterator[str]:
        """Only a set that was made in a history has its author's setting there. A recovery copies others."""
        theirs = self._theirs.settings
        sets = await asyncio.to_thread(register.history, theirs)
        for new, old in reversed(list(zip(sets, [*sets[1:], None], strict=True))):
            key, is_late = f"{register.author_prefix}{new.version}", (new.time or 0.0) > self._theirs.since_s
            if key in theirs and theirs[key] != self._ours.get(key) and is_late:
                yield await self._edit(register, fixes, old, new)

    async def _edit(
        self, register: Register[Row], fixes: Fixes[Row], old: KeptSet[Row] | None, new: KeptSet[Row]
    ) -> str:
        """Make one change, but for the arrays whose ties the site has changed otherwise."""
        identity, theirs, problem = (register.key, new.version, new.time), self._theirs.settings, ""
        what = f"{new.by}'s change of the {register.noun} at {format_time(new.time or 0.0)}"

        def edited(rows: list[Row]) -> list[Row]:
            nonlocal problem
            if _outcome_key(identity) in self._ours:
                return rows
            added, removed = register.difference(theirs, old, new)
            touched = set(map(_subject, (*added, *removed)))
            before, after, present = (
                _by_subject(each, touched)
                for each in (
                    register.rows(theirs, old.pieces if old else ()),
                    register.rows(theirs, new.pieces),
                    rows,
                )
            )
            free = {each for each in touched if present[each] == before[each]}
            names = sorted(str(each) for each in touched - free if present[each] != after[each])
            more = f" and {len(names) - _NAMES_SHOWN} more" * bool(names[_NAMES_SHOWN:])
            problem = f"{what} conflicts for {', '.join(names[:_NAMES_SHOWN])}{more}" * bool(names)
            added, removed = ([row for row in each if _subject(row) in free] for each in (added, removed))
            return without(rows, removed) + added

        if _outcome_key(identity) not in self._ours:
            try:
                await fixes.repeat(edited, new, await asyncio.to_thread(self._undone, register, old, new))
            except InputError as error:
                problem = f"{what} is refused: {error}"
        return await self._once(identity, lambda: problem)

    def _undone(self, register: Register[Row], old: KeptSet[Row] | None, new: KeptSet[Row]) -> int | None:
        """If their change was an undo, return the site's version of the change that it took back."""
        version = old.first_version if old and new.made_as is not None else new.undoes
        if version is None or (undone := register.kept(self._theirs.settings, version)) is None:
            return None
        same = (each for each in register.history(dict(self._ours)) if each.origin == undone.origin)
        return next((each.first_version for each in same), None)

    async def _marks(self) -> AsyncIterator[str]:
        for name in marked_incidents(self._theirs.settings):
            known = self._theirs.incidents.get(name)
            found: StoredIncident | None = None
            for mark in _lacking_marks(self._theirs.settings, self._ours, name):
                if mark.time < self._theirs.since_s:
                    continue
                if _outcome_key(identity := (name, *_identity(mark))) not in self._ours:
                    found = found or await asyncio.to_thread(self._find, name, known)
                    if found is None:
                        yield f"{_describe(mark)} is of a sound that the site has not located"
                        continue
                    await self._once(identity, functools.partial(self._add_mark, mark, known, found))
                yield self._outcome(identity)

    def _find(self, name: str, known: KnownIncident | None) -> StoredIncident | None:
        with contextlib.closing(Archive(self._archive, CLIENT_PATIENCE_S)) as archive:
            return find_incident(archive, name, known)

    def _add_mark(self, mark: Mark, known: KnownIncident | None, found: StoredIncident) -> Change | str:
        """It keeps its time, by which a later mark may take it back."""
        marks = marks_of(self._ours, found.incident)
        their_times_s = [each.time for each in marks_of(self._theirs.settings, mark.incident)]
        rival = Choice(0.0, their_times_s).rival(marks) if mark.decides and mark.ends is None else None
        if rival and rival.verdict != mark.verdict:
            return f"{_describe(mark)} conflicts with {rival.by}'s {rival.verdict} of {found.incident}"
        if len(marks) >= MAX_MARKS:
            return f"{_describe(mark)} does not fit, as {found.incident} has {MAX_MARKS} marks"
        # That history's cursors lie below all that the site has given since, so they cover no such sound.
        if known and not mark.is_note and mark.covers(known.incident) and _is_within(found, known.incident):
            mark = replace(mark, cursor=found.cursor)
        return Change(
            next_mark_key(self._ours, found.incident), _encode(replace(mark, incident=found.incident))
        )

    async def _retention(self) -> AsyncIterator[str]:
        """Only a longer limit is made, since a deletion cannot be undone."""
        theirs = self._theirs.settings.get(DAYS_KEY, Setting(DAYS_KEY))

        # Counts of writes mean nothing between two logs, but a release up to 0.8.0 recorded nothing else.
        when = self._theirs.settings.get(key := f"{SET_PREFIX}{theirs.version}")
        set_s = msgspec.msgpack.decode(when.value) if when and when.value else 0.0
        is_new = when != self._ours.get(key) and set_s > self._theirs.since_s

        def decide() -> Change | str:
            ours, days = self._ours.get(DAYS_KEY, Setting(DAYS_KEY)), days_of(self._theirs.settings)
            if theirs.value == ours.value or (theirs.version < ours.version and not is_new):
                return ""
            if (days or math.inf) > (days_of(self._ours) or math.inf) and theirs.version > ours.version:
                return Change(DAYS_KEY, theirs.value)
            return f"reports were to be kept {f'for {days} days' if days else 'for ever'}"

        if theirs.version:
            yield await self._once(theirs, decide)

    async def _cancellations(self) -> AsyncIterator[str]:
        """None is made, since an admin here may want that withdrawal, and repeating it leaves no trace."""
        for each in read_all(self._theirs.settings, WITHDRAWAL_PREFIX, Withdrawal):
            if each.cancelled and self._service.is_in_force(each):
                yield f"a withdrawal was cancelled, as by `soundfix withdraw --cancel {each.id}`"


def _outcome_key(identity: object) -> str:
    return _OUTCOME_PREFIX + hashlib.sha256(_encode(identity)).hexdigest()[:_DIGEST_DIGITS]


def _subject(row: object) -> object:
    """Changes of two test sounds never conflict, but those of one array's ties do."""
    return row.array if isinstance(row, Tie) else row


def _by_subject(rows: list[Row], subjects: set[object]) -> dict[object, Counter[Row]]:
    found: dict[object, Counter[Row]] = {subject: Counter() for subject in subjects}
    for row in rows:
        if (subject := _subject(row)) in found:
            found[subject][row] += 1
    return found


def _identity(mark: Mark) -> tuple[object, ...]:
    return mark.by, mark.time, mark.verdict, mark.note


def _lacking_marks(theirs: Settings, ours: Settings, incident: str) -> list[Mark]:
    present = set(map(_identity, marks_of(ours, incident)))
    return [mark for mark in marks_of(theirs, incident) if _identity(mark) not in present]


def _describe(mark: Mark) -> str:
    return f"{mark.by}'s {'note' if mark.is_note else mark.verdict} at {format_time(mark.time)}"


def _is_within(found: StoredIncident, known: StoredIncident) -> bool:
    """Return whether the site's incident has no sound beyond those that the ranger was shown."""
    first_s, last_s = (known.first_time or 0.0) - _SAME_SOUND_S, (known.last_time or 0.0) + _SAME_SOUND_S
    return (
        found.events <= known.events
        and first_s <= (found.first_time or 0.0) <= (found.last_time or 0.0) <= last_s
    )

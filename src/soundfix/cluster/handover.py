"""Reads a history that is not the site's own as the `Parcel`s which `giving_back` takes, and sends them.

This is the one order in which a history is given back, whichever node does it, and for whatever cause.
"""

import asyncio
import contextlib
import functools
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path

from soundfix.cluster.backup.stopped import History, read_survivors
from soundfix.cluster.backup.told_records import told_since
from soundfix.cluster.files.last_requests import last_requests_files, read_last_requests
from soundfix.cluster.given_tokens import settings_of_tokens
from soundfix.cluster.giving_back import Parcel, Settings
from soundfix.cluster.replaced_changes import own_settings, read_changes
from soundfix.cluster.serving.intake import MAX_REQUEST_REPORTS
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.export import StoredReport
from soundfix.store.recovery.archive_files import ledger_after
from soundfix.store.recovery.lacking import (
    deliveries_since,
    ids_copied_since,
    stored_deliveries,
    unshared_ids,
)
from soundfix.store.schema.blocks import ArchiveDamaged

_PAGES = 64  # A parcel has so many pages of the tools' records.

Step = Parcel | Callable[[], Sequence["Step"]]
"""A parcel, or a blocking read that gives the steps which take its place."""


class Handover:
    """One history on its way to the site."""

    def __init__(self, steps: Iterable[Step]) -> None:
        self._left = deque(steps)
        self.count = 0
        """The sum of what `send` has returned."""
        self.damage: ArchiveDamaged | None = None
        """What kept a step from being read. It does not hold the others back."""

    async def finish(self, send: Callable[[Parcel], Awaitable[int]]) -> None:
        """Send all that is left. After any error, it can be called again."""
        while self._left:
            step, further = self._left[0], list[Step]()
            if isinstance(step, Parcel):
                self.count += await send(step)
            else:
                try:
                    further += await asyncio.to_thread(step)
                except ArchiveDamaged as error:
                    self.damage = error
            self._left.popleft()
            self._left.extendleft(reversed(further))


def precautions_of(history: History, site_archive: Path) -> list[Step]:
    """Return the first steps, which are owed even by a history that a restore has given up."""
    site = history.state.cursor_base

    def told() -> list[Step]:
        pages = told_since(history, site_archive)
        return [Parcel(site=site, told=pages[at : at + _PAGES]) for at in range(0, len(pages), _PAGES)]

    return [Parcel(site=site, restrictions=list(own_settings(history).values())), told]


def replaced_steps(
    history: History, site_archive: Path, since_s: float, held: Sequence[StoredReport] = ()
) -> list[Step]:
    """Return those of a history that a later log has replaced, and of the uplinks that its node `held`."""
    return [
        *precautions_of(history, site_archive),
        *_report_steps(history.path, site_archive, history.settings, [history]),
        *_parcels(held, None),
        lambda: [Parcel(changes=read_changes(history, site_archive, since_s))],
    ]


def differing_steps(path: Path, site_archive: Path, site_settings: Settings) -> list[Step]:
    """Return those of an archive that followed the site's own log, and so has nothing to give but reports."""
    return [lambda: _report_steps(path, site_archive, site_settings, read_survivors([path.parent]))]


def _report_steps(path: Path, site_archive: Path, settings: Settings, logs: Sequence[History]) -> list[Step]:
    def stored(find_ids: Callable[[Path, Path, int], list[range]]) -> list[Step]:
        return [functools.partial(read, ids) for ids in find_ids(path, site_archive, MAX_REQUEST_REPORTS)]

    def read(ids: range) -> list[Step]:
        return _parcels(stored_deliveries(path, ids), settings)

    def logged(history: History) -> list[Step]:
        with contextlib.closing(Archive(path, 0)) as archive:
            ledger, first_id = ledger_after(archive, history.rest), archive.state().next_report_id
            return _parcels(deliveries_since(archive, ledger, first_id), settings)

    def requested(file: Path) -> list[Step]:
        return _parcels(read_last_requests(file).reports, None)

    return [
        functools.partial(stored, unshared_ids),
        functools.partial(stored, ids_copied_since),
        *(functools.partial(logged, each) for each in logs),
        lambda: [functools.partial(requested, each) for each in last_requests_files(path.parent)],
    ]


def _parcels(reports: Sequence[StoredReport], settings: Settings | None) -> list[Step]:
    """The settings are those of the history that acknowledged the reports, if one is known to have."""
    tokens = None if settings is None else settings_of_tokens(settings, {each.token for each in reports})
    starts = range(0, len(reports), MAX_REQUEST_REPORTS)
    return [Parcel(reports=list(reports[at : at + MAX_REQUEST_REPORTS]), tokens=tokens) for at in starts]

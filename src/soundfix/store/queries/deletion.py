"""Works out from an archive what retention deletes next, and what it must spare. Nothing is changed here."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.ids import make_id, number_of
from soundfix.model.report import REPORT
from soundfix.site.backfill.past_calibration import LATER_S
from soundfix.site.epochs.restating import EpochPlacements, Passage
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.atlas import atlas_of
from soundfix.store.queries.event_index import incidents_near, newest, rows_of_incidents
from soundfix.store.queries.events import as_revisions
from soundfix.store.queries.succession import holders
from soundfix.store.queries.surveys import Surveys
from soundfix.store.schema.blocks import join
from soundfix.store.schema.retention import Horizon
from soundfix.store.segments.directory import DAY_S, Column, Series
from soundfix.store.segments.epochs import key_frame_of
from soundfix.store.segments.reports import CHUNK_REPORTS

# A longer silence cannot be told from a clock that has jumped ahead, so it counts as one day.
_MOST_SILENT_DAYS = 7
# An incident whose last line is this much older than the last deletion needs nothing that is left. Its
# sounds go by the epochs of a day later, and may have passed to an incident that was made later still.
_SETTLED_S = 7 * DAY_S
_MOST_RUNS = 128  # Of epochs, each from a key frame, in one deletion. That is more than a busy day has.
_NAMED_WITHIN_S = 600.0  # An epoch names versions that are seconds old, or later ones.


class Deletion(NamedTuple):
    """One step of retention."""

    horizon: Horizon
    epochs: list[tuple[int, int]]
    """The first and the stop of each span that goes."""
    versions: list[tuple[int, int]]
    """The same for the blocks of the districts' versions."""
    kept: Table
    """The reports of marked incidents, among those that go."""


def plan_deletion(archive: Archive, days: int, marked: Sequence[str]) -> Deletion | None:
    """Return the next deletion under a limit of so many days, if one is due."""
    with archive.snapshot():
        old, state = archive.horizon(), archive.state()
        time_s = max(old.time_s, _due_s(archive, days, state.received_s))
        report_id = archive.first_id_since(time_s, state.next_report_id)
        sql = "SELECT epoch FROM epochs WHERE key_frame AND epoch BETWEEN ? AND ? ORDER BY epoch LIMIT ?"
        rows = archive.select(sql, old.epoch, archive.epoch_at(time_s), _MOST_RUNS + 1)
        key_frames = [epoch for (epoch,) in rows]
        if report_id == old.report_id and len(key_frames) < 2:
            return None
        (since_s,) = archive.select("SELECT min(published_s) FROM epochs WHERE epoch = ?", old.epoch)[0]
        ids, epochs = _evidence(archive, marked, min(old.time_s, since_s or 0.0) - _SETTLED_S)
        kept = reports_at(archive, sorted(filter(range(old.report_id, report_id).__contains__, ids)))
        needed = {key_frame_of(archive, epoch) for epoch in (*epochs, state.districts.seed_epoch)}
        versions = list(_needless_versions(archive, spans := list(_needless(archive, key_frames, needed))))
        began_s = old.began_s or float(archive.reports_by_id(0, 1)["received_s"][0])
    epoch, block = max([old.epoch, *key_frames]), max([old.version_block, *(stop for _, stop in versions)])
    return Deletion(Horizon(time_s, report_id, epoch, began_s, block), spans, versions, kept)


def _due_s(archive: Archive, days: int, last_receipt_s: float) -> float:
    """Return the midnight that is so many whole days before the day of the last report."""
    active = np.unique(archive.receipts_s() // DAY_S)
    day = last_receipt_s // DAY_S
    for earlier in active[active < day][::-1].tolist():
        if (step := 1 if day - earlier > _MOST_SILENT_DAYS else day - earlier) > days:
            break
        day, days = earlier, days - step
    return (day - days) * DAY_S


def _evidence(archive: Archive, marked: Sequence[str], since_s: float) -> tuple[set[int], set[int]]:
    """Return the reports and the epochs that marked incidents rest on, by their lines from a time on."""
    incidents = set(incidents_near(archive, map(number_of, marked), Column.STORED_S, since_s, np.inf))
    # A mark follows its incident's sounds to wherever they have gone.
    for event, incident, is_retracted in newest(rows_of_incidents(archive, incidents))[
        ["event", "incident", "retracted"]
    ].tolist():
        incidents.update(
            map(number_of, holders(archive, make_id("e", event))) if is_retracted else [incident]
        )
    rows, ids, epochs, times_s = rows_of_incidents(archive, incidents - {0}), set(), set(), set()
    for revision in as_revisions(archive.lines(rows["cursor"][rows["published_s"] >= since_s])):
        line = revision.location
        ids.update(revision.report_ids)
        epochs.add(line.solved_epoch or line.epoch)
        times_s.add(line.time or 0.0)
    return ids, epochs | {archive.epoch_at(time_s + later_s) for time_s in times_s for later_s in LATER_S}


def reports_at(archive: Archive, ids: list[int]) -> Table:
    """Return the reports with some rising ids."""
    runs = np.split(np.array(ids, np.int64), np.flatnonzero(np.diff(np.array(ids) // CHUNK_REPORTS)) + 1)
    return join(
        [archive.reports_by_id(int(run[0]), int(run[-1]) + 1)[run - run[0]] for run in runs if len(run)],
        REPORT,
    )


def _needless(archive: Archive, key_frames: list[int], needed: set[int]) -> Iterator[tuple[int, int]]:
    """Yield the runs of epochs throughout which the map was as in the last epoch that is kept.

    An event that was solved in one of them is then restated from that epoch, and comes out the same.
    """
    surveys, kept = atlas_of(archive).surveys, max([1, *key_frames[:1]]) - 1
    for first, stop in itertools.pairwise(key_frames):
        sql = "SELECT epoch FROM epochs WHERE epoch >= ? AND epoch < ? ORDER BY epoch DESC"
        epochs = [epoch for (epoch,) in archive.select(sql, first, stop)]
        if first in needed or _has_other_map(surveys, kept, epochs):
            kept = epochs[0]
        else:
            yield first, stop


def _has_other_map(surveys: Surveys, kept: int, newest_first: list[int]) -> bool:
    if surveys.is_cut(newest_first[0]):
        return surveys.maps(newest_first[0]) != surveys.maps(kept)
    old = surveys.around(kept, None)
    return any(_differ(old, surveys.around(epoch, None)) for epoch in reversed(newest_first))


def _needless_versions(archive: Archive, epochs: list[tuple[int, int]]) -> Iterator[tuple[int, int]]:
    """Yield the segments of versions that only these spans of epochs need, or ones already deleted."""
    reader, catalogue = archive.districts, archive.blocks.directory(Series.VERSIONS, sealed=True)
    nameable = [each.block for chain in archive.state().districts.chains.values() for each in chain]
    in_use = set(reader.blocks_behind(nameable if epochs else ()))
    for first, stop in np.setxor1d(*np.array(epochs, np.int64).reshape(-1, 2).T).reshape(-1, 2).tolist():
        if (before := reader.cut(reader.kept(first - 1))) and (after := reader.cut(stop)):
            needed = np.array(
                sorted(in_use.union(reader.blocks_behind([after.plan_block, *after.blocks.values()])))
            )
            # A version that had only just been stored may be named by a later epoch, and not by this one.
            since_s = archive.publication(stop)[0] - _NAMED_WITHIN_S
            stays = catalogue.holding(needed) | catalogue.meeting(Column.STORED_S, [since_s], [np.inf])
            stays |= catalogue.between(0, max([before.plan_block, *before.blocks.values()]) + 1)
            yield from ((unit.first, unit.stop) for unit in catalogue.chosen(~stays))


def _differ(old: EpochPlacements, new: EpochPlacements) -> bool:
    frames = [[(frame.name, frame.origin_lat_lon) for frame in each.frames] for each in (old, new)]
    if set(frames[0]) != set(frames[1]) or len(np.setdiff1d(new.keys, old.keys)):
        return True
    return any(Passage(old, name, new).moves_sounds() for name, _ in frames[0])

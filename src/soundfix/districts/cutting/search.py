"""A search: one share of a screen, which any machine that has the site's reports can answer.

It names some arrays and a span of reports, and its answer is a few numbers for each likely pair. So little
travels between machines, and the planner keeps no reports.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from soundfix.calibrate.link.bind import LIKELY_NATS
from soundfix.districts.cutting.partners import Partners
from soundfix.districts.cutting.recent import RecentReports
from soundfix.model.arrays import Floats, Ints, Table

PAIRING = np.dtype([("first", "i4"), ("second", "i4"), ("evidence", "f4")])
"""Two arrays, and the nats by which a fit says that they share sounds. NaN is for two of one group, which
are only alike, and were not fitted."""
DECOY = -1
"""In place of `first`: a real array shifted in time, so that all its partners are false."""

_IDS_AT_ONCE = 1_000_000  # This bounds the memory of reading, to 90 MB.
_GROUP_PARTNERS = 3  # Among the few arrays of a group, so many of the most alike are nearly all neighbours.


def _no_arrays() -> Ints:
    return np.zeros(0, np.int64)


@dataclass(frozen=True, slots=True, eq=False)
class Search:
    """Arrays go by the site's roster."""

    first_id: int
    stop_id: int
    sought: Ints
    since_ids: Ints
    """For each that is sought: its earlier reports may be from another place."""
    among: Ints
    """The arrays among which they are sought."""
    num_partners: int
    """So many are fitted for each."""
    num_sides: int = 1
    """With 2, they may hang upside down."""
    num_decoys: int = 0
    """So many of the first that are sought also make decoys."""
    groups: Ints = field(default_factory=_no_arrays)
    """Empty, or a group for each of `among`, which then includes the sought."""
    near: Ints = field(default_factory=_no_arrays)
    """Pairs of groups, end to end. An array of the first is sought only in those that it is paired with."""


RunSearches = Callable[[Sequence[Search]], Iterable[Table]]
"""Gives the `find_edges` of some searches in any order. One that was lost may be left out."""
ReportsOf = Callable[[Ints, int, int], Table]
"""Gives the `REPORT` rows of some rising arrays, from one id until another."""


def find_edges(search: Search, reports_of: ReportsOf) -> Table:
    """Return a `PAIRING` for each likely pair, and for each fit of a decoy."""
    arrays, partners, sought = _prepare(search, reports_of)
    if partners is None:
        return np.zeros(0, PAIRING)
    names = np.append(arrays, np.full(len(partners.decoys), DECOY))

    def paired(found: Table, evidence: Floats | float) -> Table:
        rows = np.zeros(len(found), PAIRING)
        rows["first"], rows["second"] = names[found["node"] // 2], names[found["stream"]]
        rows["evidence"] = evidence
        return np.asarray(rows[~(rows["evidence"] < LIKELY_NATS) | (rows["first"] == DECOY)])

    if not len(search.groups):
        among = np.flatnonzero(np.isin(arrays, search.among))
        rows = np.append(sought, partners.decoys)
        return paired(*partners.fit(partners.likeliest(rows, among, search.num_partners, search.num_sides)))
    order = np.argsort(search.among)
    group = search.groups[order[np.searchsorted(search.among, arrays, sorter=order)]]
    (ours, theirs), inside, across = search.near.reshape(-1, 2).T, [], []
    for each in np.unique(group[sought]).tolist():
        rows, others = sought[group[sought] == each], np.flatnonzero(np.isin(group, theirs[ours == each]))
        inside.append(partners.likeliest(rows, np.flatnonzero(group == each), _GROUP_PARTNERS, 1))
        across.append(partners.likeliest(rows, others, search.num_partners, search.num_sides))
    return np.concatenate(
        [paired(np.concatenate(inside), np.nan), paired(*partners.fit(np.concatenate(across)))]
    )


def _prepare(search: Search, reports_of: ReportsOf) -> tuple[Ints, Partners | None, Ints]:
    """Return the arrays that have enough reports for a stream, those streams, and which are sought."""
    arrays = np.union1d(search.sought, search.among)
    recent, (local, since_id) = RecentReports(len(arrays)), np.zeros((2, arrays[-1] + 1), np.int64)
    local[arrays], since_id[search.sought] = np.arange(len(arrays)), search.since_ids
    for first_id in range(search.first_id, search.stop_id, _IDS_AT_ONCE):
        reports = reports_of(arrays, first_id, min(first_id + _IDS_AT_ONCE, search.stop_id))
        reports = reports.compress(
            (reports["reliability"] > 0) & (reports["id"] >= since_id[reports["array"]])
        )
        recent.add(local[reports["array"]], reports)
    members, picks = recent.picks()
    sought = np.searchsorted(arrays[members], search.sought[np.isin(search.sought, arrays[members])])
    return arrays[members], Partners(picks, sought, search.num_decoys) if len(sought) else None, sought

"""Fitting many links at once, in jobs that each carry the picks that they need."""

import math
from dataclasses import dataclass

import numpy as np

from soundfix.calibrate.link.guess import DRAWS, search
from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.link.link import HEADING, LAG, LINK, PAIR, RangeAndNoise, ends_of, gather, half_turns
from soundfix.calibrate.link.streams import Picks
from soundfix.calibrate.link.weigh import refine
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# Two picks that are likely to be one sound. They index the runs of the link's two nodes.
MATCH = np.dtype([("link", "i4"), ("first", "i4"), ("second", "i4")])
_MATCH_ODDS = 3.0

# In ranges: how far a match may lie from the screen's lag, and from the time that a guess predicts.
_SEARCH_REACH = 1.3
_REFINE_REACH = 0.2
# Two full streams at peak traffic have under a thousand. Beyond this many, the later ones are left out.
_MAX_PAIRS = 8192
# About a twentieth of a second of work.
_LINKS_A_JOB = 1000


@dataclass(frozen=True, slots=True, eq=False)
class _Job:
    picks: Picks
    runs: Ints
    links: Table
    association: RangeAndNoise
    searching: bool


def fit_links(picks: Picks, candidates: Table, association: RangeAndNoise, map_jobs: MapJobs) -> Table:
    """Return the `LINK` that a search finds for each `CANDIDATE`. One that fails has no evidence."""
    links = np.zeros(len(candidates), LINK)
    links["first"], links["second"] = candidates["first"], candidates["second"]
    links["value"][:, HEADING], links["value"][:, LAG] = candidates["heading_rad"], candidates["lag_s"]
    return _run(picks, links, association, map_jobs, searching=True)[0]


def refit_links(
    picks: Picks, links: Table, association: RangeAndNoise, map_jobs: MapJobs
) -> tuple[Table, Table]:
    """Refine links from their values, with no search. Return them and their `MATCH` rows."""
    return _run(picks, links, association, map_jobs, searching=False)


def _run(
    picks: Picks, links: Table, association: RangeAndNoise, map_jobs: MapJobs, *, searching: bool
) -> tuple[Table, Table]:
    def job(some: Table) -> _Job:
        nodes, runs = np.unique(ends_of(some), return_inverse=True)
        return _Job(picks.of_nodes(nodes), runs, some, association, searching)

    starts = range(0, len(links), _LINKS_A_JOB)
    jobs = (job(links[start : start + _LINKS_A_JOB]) for start in starts)
    fitted, matches = [links[:0]], [np.zeros(0, MATCH)]
    for start, (some, found) in zip(starts, run_jobs(map_jobs, _fit_job, jobs), strict=True):
        found["link"] += start
        fitted.append(some)
        matches.append(found)
    return np.concatenate(fitted), np.concatenate(matches)


def _fit_job(job: _Job) -> tuple[Table, Table]:
    picks, links = job.picks, job.links.copy()
    draws = DRAWS if job.searching else DRAWS[:0]
    matches = np.zeros(0 if job.searching else np.diff(picks.starts)[job.runs].sum(), MATCH)
    count = _fit_all(
        picks.rows, half_turns(picks.rows), picks.starts, job.runs, links, job.association, draws, matches
    )
    return links, matches[:count].copy()


@compiled
def _fit_all(
    picks: Table,
    turns: Table,
    starts: Ints,
    runs: Ints,
    links: Table,
    association: RangeAndNoise,
    draws: Floats,
    matches: Table,
) -> int:
    """Fit the links in place, searching first if there are draws. Return the number of matches written."""
    room, count = np.empty(_MAX_PAIRS, PAIR), 0
    for k in range(len(links)):
        link, value = links[k], links[k]["value"]
        one = slice(starts[runs[k, 0]], starts[runs[k, 0] + 1])
        two = slice(starts[runs[k, 1]], starts[runs[k, 1] + 1])
        first, second, halves = picks[one], picks[two], (turns[one], turns[two])
        if len(draws):
            pairs = gather(first, second, halves, value, _SEARCH_REACH * association.range_s, room)
            if not search(pairs, association, draws, value):
                continue
        pairs = gather(first, second, halves, value, _REFINE_REACH * association.range_s, room)
        refine(
            pairs, math.sqrt(_weight_within(first, second) * _weight_within(second, first)), association, link
        )
        for pair in pairs:
            if pair["odds"] > _MATCH_ODDS and count < len(matches):
                match = matches[count]
                match["link"], match["first"], match["second"] = k, pair["first"], pair["second"]
                count += 1
    return count


@compiled
def _weight_within(picks: Table, others: Table) -> float:
    """Return the weight of the lone sounds among the picks that fall in the others' time."""
    total = 1.0
    for pick in picks:
        if others[0]["time_s"] <= pick["time_s"] <= others[-1]["time_s"]:
            total += pick["weight"] * pick["lone"]
    return total

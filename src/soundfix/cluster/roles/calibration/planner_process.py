"""The child process that proposes how a large site is cut into districts. It reads the node's archive."""

import functools
import math
from dataclasses import replace
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.calibration.child import run_host
from soundfix.cluster.roles.calibration.rounds import fixes_named, read_roster, read_slices
from soundfix.cluster.roles.calibration.searching import search_through
from soundfix.cluster.roles.messages import Calibrate, Calibrated, Prepare
from soundfix.districts.cutting.places import site_map
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.search import RunSearches
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import Plan, Planner
from soundfix.model.report import HEARTBEAT_KIND, Roster
from soundfix.site.feed.withdrawals import without_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.fix_sets import TIES
from soundfix.store.schema.district_epochs import Chain

_PAUSE_S = 2.0  # The planner itself decides how seldom it really looks.
_REREAD_AN_ARRAY = 100  # A planner that starts is given about so many reports of each, enough for a screen.
# The site's map and gateways are read again after the first of these, and the second for each of its arrays.
_MAP_AGE_S = 4.0
_MAP_AGE_AN_ARRAY_S = 4e-5
# A quiet site is looked at for the first of these after anything has changed, and otherwise after the second.
_AWAKE_S = 120.0
_QUIET_LOOK_S = 900.0
_STIRRING_SHARE = 0.1  # So many detections for each array count as a change.


class PlannerHost:
    """A block that it returns is a plan, which the stitcher must take or refuse before the next round."""

    def __init__(self, prepare: Prepare, run_searches: RunSearches) -> None:
        self._archive, self._prepare, self._roster = Archive(Path(prepare.archive)), prepare, Roster()
        read_roster(self._roster, self._archive)
        self._planner: Planner = SitePlanner(self._roster, run_searches, prepare.districts)
        num_reread = _REREAD_AN_ARRAY * len(self._roster.arrays) * prepare.reread
        self._next_id = max(self._archive.state().next_report_id - num_reread, 0)
        self._ties: bytes | None = None
        self._map, self._map_s = SiteMap(), -math.inf
        self._seen: object = None
        self._num_detections, self._stirred_s = 0, -math.inf

    def run(self, request: Calibrate) -> Calibrated:
        """Read the news, and look at the plan in force."""
        self._read_news(request)
        state, now_s, num_arrays = self._archive.state(), request.now_s, len(self._roster.arrays)
        absent = np.flatnonzero((request.exclude or self._prepare.exclude).absent_mask()[:num_arrays])
        if self._is_quiet(now_s, (state.districts.plan, num_arrays, len(absent), request.ties)):
            return Calibrated(None, False, _PAUSE_S)
        if now_s >= self._map_s + _MAP_AGE_S + _MAP_AGE_AN_ARRAY_S * num_arrays:
            self._map, self._map_s = site_map(self._archive.districts.overview(state.stored_epoch)), now_s
            read_roster(self._roster, self._archive)
        plan = self._planner.replan(
            now_s, self._archive.districts.plan(), replace(self._map, absent=absent)
        ).plan
        return Calibrated(Chain(Plan).pack(plan) if plan else None, False, _PAUSE_S)

    def _read_news(self, request: Calibrate) -> None:
        withdrawals = (request.exclude or self._prepare.exclude).withdrawals
        for reports, stop_id in read_slices(self._archive, self._roster, None, self._next_id):
            self._planner.observe(without_withdrawn(reports, withdrawals))
            self._num_detections += int(np.count_nonzero(reports["kind"] != HEARTBEAT_KIND))
            self._next_id = stop_id
        if request.ties != self._ties:
            self._ties = request.ties
            self._planner.set_ties(fixes_named(self._archive, TIES, request.ties))

    def _is_quiet(self, now_s: float, seen: object) -> bool:
        """Return whether a look is not worth its cost. `seen` is whatever calls for one when it changes."""
        is_stirred = self._num_detections >= _STIRRING_SHARE * len(self._roster.arrays) or seen != self._seen
        if is_stirred or now_s >= self._stirred_s + _QUIET_LOOK_S:
            self._seen, self._num_detections, self._stirred_s = seen, 0, now_s
        return now_s > self._stirred_s + _AWAKE_S


if __name__ == "__main__":
    run_host(lambda prepare, parent: PlannerHost(prepare, functools.partial(search_through, parent)))

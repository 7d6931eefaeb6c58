"""Uneven parks made in memory, and what the truth says of a plan for one."""

import bisect
from dataclasses import dataclass, replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.cutting.search import find_edges
from soundfix.districts.plan import NO_DISTRICT
from soundfix.model.report import REPORT, Roster
from soundfix.simulator.districts import Districts
from soundfix.simulator.laws import KINDS
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.stage import draw_stage

NEAR_M = 400.0  # Arrays this near to a district share many sounds with it, so its margin should have them.


@dataclass
class Park:
    names: list
    gateways: np.ndarray
    xy_m: np.ndarray
    reports: np.ndarray

    def roster(self, hints):
        roster = Roster()
        for name in self.names:
            roster.arrays.add(name)
        roster.gateways.update(
            {array: f"g{each}" for array, each in enumerate(self.gateways)} if hints else {}
        )
        return roster

    def reports_of(self, arrays, first_id, stop_id):
        first, stop = (bisect.bisect_left(self.reports["id"], each) for each in (first_id, stop_id))
        return self.reports[first:stop].compress(np.isin(self.reports["array"][first:stop], arrays))

    def run_searches(self, searches):
        return [find_edges(search, self.reports_of) for search in searches]

    def between(self, from_s, until_s):
        first, stop = (bisect.bisect(self.reports["received_s"], time_s) for time_s in (from_s, until_s))
        return self.reports[first:stop]


def uneven_park(num_arrays, duration_s, seed):
    scenario = replace(SCENARIOS["province"], num_arrays=num_arrays, duration_s=duration_s)
    stage, tables = draw_stage(scenario, seed), []
    districts = Districts(stage)
    kinds = np.array([Roster().add_kind(kind) for kind in KINDS])
    for delivered in districts.merged(range(districts.count)):
        table = np.zeros(len(delivered), REPORT)
        for name in ("array", "doa", "reliability", "level_db", "temperature_c"):
            table[name] = delivered["detection"][name]
        for name in ("boot", "seq", "array_time_s", "received_s"):
            table[name] = delivered[name]
        table["kind"], table["duration_s"] = kinds[delivered["detection"]["kind"]], np.nan
        table["doa"] = np.nan_to_num(table["doa"])
        tables.append(table)
    reports = np.concatenate(tables)
    del tables
    reports = reports.take(np.sort(np.unique(reports["seq"] * num_arrays + reports["array"], True)[1]))
    reports["id"] = np.arange(len(reports))
    fleet = stage.fleet
    return Park(fleet.names, fleet.devices["gateway"], fleet.placements["position_m"][:, :2], reports)


def judged(plan, xy_m):
    """Return a plan's figures. An array is stranded if none of its eight nearest shares its home."""
    home = plan.homes(len(xy_m))
    housed = home != NO_DISTRICT
    nearest = KDTree(xy_m).query(xy_m, 9)[1][:, 1:]
    near = covered = full = 0
    for district, margin in plan.margins.items():
        away_m = KDTree(xy_m[home == district]).query(xy_m, distance_upper_bound=1400.0)[0]
        near += np.sum((away_m < NEAR_M) & (home != district))
        covered += np.sum(away_m[margin] < NEAR_M)
        full += np.sum(np.isfinite(away_m))
    return {
        "districts": len(plan.margins),
        "largest": np.bincount(home[housed]).max(initial=0),
        "homeless": np.mean(~housed),
        "stranded": np.mean(housed & (home[nearest] != home[:, None]).all(axis=1)),
        "read_over_own": 1 + sum(map(len, plan.margins.values())) / max(housed.sum(), 1),
        "with_full_margins": full / max(housed.sum(), 1),
        "border_covered": covered / max(near, 1),
    }

"""The locator alone, given the true geometry and clocks, with noise laws that it has learned itself.

    python -m bench.locator WORLD...                     the table of right answers, waits and speed
    python -m bench.locator WORLD... --set publish_odds=1,3,6    the same for each value of an option

A WORLD is a folder written by `soundfix simulate` or `bench.second_world`.
"""

import argparse
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.tracking.learn_noise import learn_noise
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import SIGMAS_95
from soundfix.model.noise import Noise
from soundfix.simulator.oracle import oracle_fixes
from soundfix.simulator.scoring.waits import third_report_s
from soundfix.simulator.truth import World, load_world, true_calibration
from soundfix.simulator.world import NO_EVENT

EPOCH_S = 10.0
# The air is the truth's mean over this much of the past, as a calibrator might know it.
AIR_S = 60.0
LEARNING_ROUNDS = 4
MOST_REPORTS_PER_ROUND = 40_000


def learned_calibration(world: World, reports: Table | None = None) -> Calibration:
    """Return the true geometry and clocks, with noise laws learned from the defaults on the first reports."""
    calibration = true_calibration(world)
    calibration.placements["clutter_hz"] = 0
    calibration = replace(calibration, noise=Noise())
    reports = world.reports if reports is None else reports
    first_day = reports[reports["received_s"] < world.header.start + 6 * 3600]
    for window in np.array_split(first_day[: LEARNING_ROUNDS * MOST_REPORTS_PER_ROUND], LEARNING_ROUNDS):
        calibration = with_air(world, calibration, window["received_s"][0], window["received_s"][-1])
        calibration = learn_noise(window, associate(window, calibration), calibration)
    return calibration


def with_air(world: World, calibration: Calibration, from_s: float, until_s: float) -> Calibration:
    """Return the calibration with the true air of the sounds between two times, where there were any."""
    events = world.events[(from_s <= world.events["time_s"]) & (world.events["time_s"] < until_s)]
    regions, placements = calibration.regions.copy(), calibration.placements
    region_of = placements["region"][KDTree(placements["position_m"]).query(events["position_m"])[1]]
    for index in np.unique(region_of):
        own, region = events[region_of == index], regions[index]
        region["speed_mps"], region["speed_sigma_mps"] = own["speed_mps"].mean(), own["speed_mps"].std()
        region["wind_mps"], region["wind_sigma_mps"] = (
            own["wind_mps"].mean(axis=0),
            own["wind_mps"].std(axis=0).mean(),
        )
        region["air_time_s"] = own["time_s"].mean()
    return replace(calibration, regions=regions)


def stream(world: World, calibration: Calibration, options: LocatorOptions) -> tuple[list[Proposal], Floats]:
    """Return every proposal, and each report's share of the locator's CPU seconds, taken second by second."""
    locator, proposals, cpu_s = Locator(calibration, options), [], np.zeros(len(world.reports))
    locator.step(world.reports[:0], -np.inf)
    seconds = np.floor(world.reports["received_s"])
    epoch_s = -np.inf
    for reports in np.split(world.reports, np.flatnonzero(np.diff(seconds)) + 1):
        now_s = reports["received_s"][0]
        if now_s >= epoch_s + EPOCH_S:
            epoch_s, calibration = now_s, with_air(world, calibration, now_s - AIR_S, now_s)
            locator.recalibrate(calibration)
            down = world.cut_off(np.arange(len(world.roster.arrays)), np.array(now_s))
            locator.set_reachable(~down, np.zeros(0, bool))
        began_s = time.process_time()
        proposals += locator.step(reports, reports["received_s"][-1])
        cpu_s[reports["id"]] = (time.process_time() - began_s) / len(reports)
    return proposals + locator.step(world.reports[:0], now_s + 30), cpu_s


@dataclass(frozen=True)
class Judged:
    """The proposals that have a fix, set against the truth."""

    proposals: list[Proposal]
    track: Ints
    event: Ints
    first: Mask
    final: Mask
    error_m: Floats
    covariance_m2: Floats
    missed: Mask
    wait_s: Floats
    """By event, from its third direct report; NaN if it has none that the locator could have used."""


def judge(world: World, proposals: list[Proposal]) -> Judged:
    newest = {proposal.track: proposal for proposal in proposals}
    located = [proposal for proposal in proposals if proposal.fix]
    fixes = [proposal.fix for proposal in located if proposal.fix]
    track = np.array([proposal.track for proposal in located])
    event_of = world.origins["event"].tolist()
    event = np.array([majority([event_of[i] for i in proposal.report_ids]) for proposal in located])
    offset_m = np.array([(fix.x_m, fix.y_m) for fix in fixes]) - world.events["position_m"][event, :2]
    covariance_m2 = np.array([fix.covariance_m2 for fix in fixes])[:, [[0, 1], [1, 2]]]
    sigmas2 = np.vecdot(offset_m, np.linalg.solve(covariance_m2, offset_m[:, :, None])[:, :, 0])
    real = event != NO_EVENT
    located_s = np.full(len(world.events), np.inf)
    np.minimum.at(located_s, event[real], np.array([proposal.decided_s for proposal in located])[real])
    third_s = third_report_s(world)
    third_s[third_s - world.events["time_s"] > Locator.HORIZON_S] = np.nan
    return Judged(
        proposals=located,
        track=track,
        event=event,
        first=np.isin(np.arange(len(track)), np.unique(track, return_index=True)[1]),
        final=np.array([newest[proposal.track] is proposal for proposal in located]),
        error_m=np.where(real, np.hypot(*offset_m.T), np.inf),
        covariance_m2=covariance_m2,
        missed=~real | (sigmas2 > SIGMAS_95**2),
        wait_s=located_s - third_s,
    )


def majority(events: list[int]) -> int:
    middle = sorted(events)[len(events) // 2]
    return middle if 2 * events.count(middle) > len(events) else NO_EVENT


def figures(world: World, judged: Judged) -> dict[str, float]:
    """Shares are in per cent, waits in milliseconds and lengths in metres."""
    event, track, first, final, missed = judged.event, judged.track, judged.first, judged.final, judged.missed
    real, heard = event != NO_EVENT, ~np.isnan(judged.wait_s)
    recalled = np.isin(np.arange(len(world.events)), event[final])
    kind = world.events["kind"][event]
    oracle, scored = oracle_fixes(world), final & real & heard[event]
    wait_ms = 1000 * np.quantile(judged.wait_s[heard], [0.5, 0.95, 0.99], method="higher")
    area = np.sqrt(np.linalg.det(judged.covariance_m2[scored]))

    received_s = world.reports["received_s"]
    held_s = np.array([each.decided_s - received_s[each.report_ids[-1]] for each in judged.proposals])

    def twins(lines: Mask) -> float:
        pairs = np.unique(event[lines & real] + 1j * track[lines & real])
        return 100 * float(np.mean(np.unique(pairs.real, return_counts=True)[1] > 1))

    return {
        "miss": 100 * missed.mean(),
        "first": 100 * missed[first].mean(),
        "final": 100 * missed[final].mean(),
        "kind": 100 * max(missed[real & (kind == each)].mean() for each in np.unique(kind[real])),
        "ghost": 100 * len(np.unique(track[~real])) / first.sum(),
        "g.left": 100 * np.mean(~real[final]),
        "twin": twins(real),
        "t.left": twins(final),
        "recall4": 100 * recalled[heard & (world.num_direct() >= 4)].mean(),
        "recall3": 100 * recalled[heard].mean(),
        "wait50": wait_ms[0],
        "wait95": wait_ms[1],
        "wait99": wait_ms[2],
        "1st.p95": np.quantile(judged.error_m[first], 0.95, method="higher"),
        "1st.maj": SIGMAS_95 * np.median(np.linalg.eigvalsh(judged.covariance_m2[first])[:, 1]) ** 0.5,
        "err/orc": np.median(judged.error_m[scored]) / np.median(np.hypot(*oracle.offset_m[event[scored]].T)),
        "area/orc": np.median(area) / np.median(np.sqrt(np.linalg.det(oracle.covariance_m2[event[scored]]))),
        "held": 100 * np.mean(held_s > 0.03),
        "revs": len(track) / first.sum(),
    }


def variants(setting: str | None) -> Iterator[tuple[str, LocatorOptions]]:
    if setting is None:
        yield "", LocatorOptions()
        return
    names, values = setting.split("=")
    for value in values.split(","):
        yield (
            f" {value}",
            LocatorOptions(**dict(zip(names.split("/"), map(float, value.split("/")), strict=True))),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", type=Path)
    parser.add_argument("--set", help="NAME=A,B,C or NAME/NAME=A/A,B/B: values of LocatorOptions to compare")
    arguments = parser.parse_args()
    headed = False
    for folder in arguments.worlds:
        world = load_world(folder)
        calibration = learned_calibration(world)
        for label, options in variants(arguments.set):
            proposals, cpu_s = stream(world, calibration, options)
            row = figures(world, judge(world, proposals)) | {"krep/s": 1 / cpu_s.mean() / 1000}
            if not headed:
                headed = True
                print(f"{'world':26}" + "".join(f"{name:>9}" for name in row))
            print(
                f"{folder.name + label:26}" + "".join(f"{value:9.2f}" for value in row.values()), flush=True
            )


if __name__ == "__main__":
    main()

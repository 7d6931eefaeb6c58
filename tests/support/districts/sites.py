"""Small worlds that are cut into many small districts, by a script in place of a planner."""

import tempfile
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.cli.result_folder import ResultFolder
from soundfix.districts.plan import Plan, Planned
from soundfix.model.tie import Tie
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.targets import failures
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.world import load_world
from soundfix.site.recording import Recording
from soundfix.site.replay import Inline, replay
from soundfix.site.replaying.calibration_run import CalibrationRun

BORDER_M = 300.0  # A sound is on a border if it is this near to an array of a second district.


def altered_world(scenario, seed, alter, **changes):
    """Return a world whose stage a function has changed, before any sound was heard in it."""
    with tempfile.TemporaryDirectory() as folder:
        write_world(alter(draw_stage(replace(SCENARIOS[scenario], **changes), seed)), Path(folder))
        return load_world(folder)


def true_places_m(world, time_s=None):
    """Return (arrays, 2): where each array first stood, or where it stands at a time."""
    placements = world.placements
    xy_m = placements["position_m"][np.unique(placements["array"], return_index=True)[1], :2]
    if time_s is not None:
        standing = placements[(placements["from_s"] <= time_s) & (time_s < placements["until_s"])]
        xy_m[standing["array"]] = standing["position_m"][:, :2]
    return xy_m


def bisected(xy_m, count, first=0):
    """Return a home for each point, by cutting the longer side in two until there are so many."""
    home = np.full(len(xy_m), first)
    if count > 1:
        order = np.argsort(xy_m[:, np.ptp(xy_m, axis=0).argmax()])
        low, high = np.split(order, [len(order) * (count // 2) // count])
        home[low] = bisected(xy_m[low], count // 2, first)
        home[high] = bisected(xy_m[high], count - count // 2, first + count // 2)
    return home


def with_margins(home, xy_m, margin_m=700.0):
    near = {each: KDTree(xy_m[home == each]).query(xy_m)[0] < margin_m for each in set(home.tolist()) - {-1}}
    return Plan(home, {each: np.flatnonzero(rows & (home != each)) for each, rows in near.items()})


def cut(world, count, margin_m=700.0, first=1):
    xy_m = true_places_m(world)
    return with_margins(bisected(xy_m, count, first), xy_m, margin_m)


def phone_fixes(world, count, seed=0, accuracy_m=7.0):
    """Return honest ties of so many arrays."""
    rng, xy_m = np.random.default_rng(seed), true_places_m(world)
    arrays = rng.choice(len(xy_m), count, replace=False)
    x_m, y_m = (xy_m[arrays] + rng.normal(0, accuracy_m / 1.51, (count, 2))).T
    lons, lats = world.header.origin.projection()(x_m, y_m, inverse=True)
    fixes = zip(arrays.tolist(), lats.tolist(), lons.tolist(), strict=True)
    return [Tie(world.roster.arrays.names[array], lat, lon, accuracy_m) for array, lat, lon in fixes]


class Script:
    """A planner that gives each of some plans at its time, in seconds from the world's start."""

    def __init__(self, world, plans):
        self._plans = [(world.header.start + at_s, plan) for at_s, plan in plans.items()]

    def observe(self, reports):
        pass

    def set_ties(self, ties):
        pass

    def replan(self, now_s, plan, calibration):
        return Planned(self._plans.pop(0)[1] if self._plans and self._plans[0][0] <= now_s else None)


def recording_of(world):
    return Recording(world.reports, world.roster, [], 0)


def start(world, plans, ties=(), hosting=None, **options):
    """Return a run that follows a script of plans, or else the planner that a function makes."""
    make_planner = plans if callable(plans) else lambda *_: Script(world, plans)
    run = CalibrationRun(
        recording_of(world), CalibratorOptions(**options), InProcess(), make_planner, (), hosting
    )
    run.set_ties(ties)
    return run


@dataclass
class Outcome:
    world: object
    score: object = None
    epochs: list = field(default_factory=list)
    """Each is its time from the world's start, and its calibration."""
    failed: list = field(default_factory=list)

    @property
    def figures(self):
        return self.score.figures

    def failures(self, tied):
        """The figures that break a Must of the table of right answers."""
        return failures(self.figures, self.world.header.scenario, tied)

    def at(self, time_s):
        """Return the calibration in force so long after the world's start."""
        return [calibration for at_s, calibration in self.epochs if at_s <= time_s][-1]

    def noting(self, rounds):
        for adopted in rounds:
            self.failed += [adopted.failure] if adopted.failure else []
            if adopted.round.calibration:
                self.epochs.append((adopted.published_s - self.world.header.start, adopted.round.calibration))
            yield adopted


def calibrated(world, rounds):
    """Return the epochs of some rounds, with nothing located."""
    outcome = Outcome(world)
    list(outcome.noting(rounds))
    return outcome


def replayed(world, rounds, folder, ties=()):
    """Locate the world's sounds by some rounds of calibration, and score the result."""
    outcome, recording = Outcome(world), recording_of(world)
    result = ResultFolder(folder, recording)
    for output in replay(recording, outcome.noting(rounds), Inline(), InProcess(), ties=ties):
        result.write(output)
    result.close()
    outcome.score = score_result(world, folder)
    return outcome


def by_ground(world, score, plan, since_s):
    """Return the figures of the later sounds that four arrays reported: those on borders, then the others."""
    xy_m, events, feed = true_places_m(world), world.events, score.feed
    away_m = [
        KDTree(xy_m[plan.home == each]).query(events["position_m"][:, :2])[0] for each in plan.districts
    ]
    on_border = np.sort(away_m, axis=0)[1] < BORDER_M
    due = (world.num_direct() >= 4) & (events["time_s"] > world.header.start + since_s)
    names = np.bincount(feed.true_event[feed.first & (feed.true_event >= 0)], minlength=len(events))

    def figures(chosen):
        lines = feed.located & np.append(chosen, False)[feed.true_event]
        errors_m = np.hypot(*score.offset_m[lines & feed.final].T)
        return {
            "sounds": int(chosen.sum()),
            "recall": np.mean(names[chosen] > 0),
            "twins": np.mean(names[chosen] > 1),
            "misses": score.verdicts.missed[lines].mean(),
            "error_m": np.nanmedian(errors_m),
            "p95_m": np.nanquantile(errors_m, 0.95),
            "semi_major_m": np.median(feed.lines["ellipse"][lines & feed.final, 0]),
        }

    return figures(due & on_border), figures(due & ~on_border)

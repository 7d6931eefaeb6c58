"""Corrupts the calibration in the middle of a replay with ties, and times the harm on the feed.

    python -m bench.corrupted_feed "shift 40 m" "stretch 8%" --seeds 1 2

The corruptions are those of `bench.corruptions`. The calibrator resumes from each with no earlier reports.
A line is bad if its ellipse misses, or it is the first of a sound's second event. `bad_%` is their share in
the first 15 s, and `harm_s` is when they fell under 5% for good.
"""

import argparse
import contextlib
import io
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from unittest import mock

import numpy as np

from bench.corruptions import CORRUPTIONS, corrupted
from soundfix.calibrate.calibrator import Round
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.simulator.truth import make_world
from tests.support.simulator.trial import replay_and_score

ALLOWED_SHARE, FIRST_S = 0.05, 15.0


class Corrupting:
    """A calibrator that publishes `corrupt` of its calibration at a given time, and goes on from that."""

    def __init__(self, corrupt, at_s, roster, previous, *rest):
        self._corrupt, self._at_s, self._newest, self._ties = corrupt, at_s, previous, ()
        self._resume = lambda found: SiteCalibrator(roster, found, *rest)
        self._calibrator = self._resume(previous)

    def set_ties(self, ties):
        self._ties = ties
        self._calibrator.set_ties(ties)

    def __getattr__(self, name):
        return getattr(self._calibrator, name)

    def run(self, now_s):
        if now_s < self._at_s:
            done = self._calibrator.run(now_s)
            self._newest = done.calibration or self._newest
            return done
        self._at_s, wrong = np.inf, self._corrupt(self._newest)
        self._calibrator = self._resume(wrong)
        self._calibrator.set_ties(self._ties)
        return Round(wrong, delay_s=0.0, pause_s=0.1)


def run(case, args):
    name, seed = case
    sizes = {"num_arrays": args.arrays, "duration_s": args.start + args.span, "silence_s": 0.0}
    with tempfile.TemporaryDirectory() as scratch, contextlib.redirect_stdout(io.StringIO()):
        at_s = make_world(args.scenario, seed, Path(scratch), **sizes).header.start + args.start
        corrupting = partial(Corrupting, lambda found: corrupted(found, name, seed)[0], at_s)
        corrupting.memory_s = SiteCalibrator.memory_s
        with mock.patch("soundfix.districts.district.SiteCalibrator", corrupting):
            trial = replay_and_score(Path(scratch), tied=True)
    feed = trial.score.feed
    firsts = np.flatnonzero(feed.first & (feed.true_event >= 0))
    bad = trial.score.verdicts.missed.copy()
    bad[np.delete(firsts, np.unique(feed.true_event[firsts], return_index=True)[1])] = True
    since_s = feed.lines["published_s"] - at_s
    bad, since_s = (each[feed.located & (since_s > 0)] for each in (bad, since_s))
    harm_s = np.append(0.0, since_s)[np.append(0.0, np.cumsum(bad - ALLOWED_SHARE)).argmax()]
    first = bad[since_s < FIRST_S].sum() / max(np.sum(since_s < FIRST_S), 1)
    shares = (trial.figures[each] for each in ("misses.all", "twins.left", "recall.four"))
    return f"{name:18}{seed:6}{100 * first:6.0f}{harm_s:7.0f}" + "".join(
        f"{100 * each:9.1f}" for each in shares
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(CORRUPTIONS))
    parser.add_argument("--scenario", default="fernmoor")
    parser.add_argument("--arrays", type=int, default=150)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--start", type=float, default=150.0, help="when the calibration is corrupted")
    parser.add_argument("--span", type=float, default=130.0, help="for how long the replay then goes on")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    print(f"{'corruption':20}seed bad_% harm_s misses_%   left_% recall_%")
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(partial(run, args=args), product(args.names, args.seeds)):
            print(line, flush=True)


if __name__ == "__main__":
    main()

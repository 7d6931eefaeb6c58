"""Runs a site over a world, with its true calibration."""

from collections import Counter

import numpy as np
import pytest

from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from tests.support.site.feed_rules import check_order

STEP_S = 0.1


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 11, num_arrays=120, duration_s=240)


class Run:
    """Cores that share one history. Times are seconds from the world's start."""

    def __init__(self, world, delay_s=0.0):
        """Each report is received `delay_s` later than in the world, or never if that is infinite."""
        received_s = world.reports["received_s"] + delay_s
        order = np.argsort(received_s, kind="stable")[: np.isfinite(received_s).sum()]
        reports = world.reports[order]
        reports["received_s"], reports["id"] = received_s[order], np.arange(len(order))
        self.world, self.calibration = world, true_calibration(world)
        self.true_events = world.origins["event"][order]
        self.history = MemoryHistory(reports)
        self.now_s, self.sites, self.feed, self.states = world.header.start, [], [], []

    def start(self, calibrated=True, lead=True):
        site = Site(self.world.roster, self.history, Inline())
        if calibrated:
            site.adopt(1, self.calibration)
        if lead:
            site.lead()
        self.sites.append(site)
        return site

    def until(self, time_s):
        while self.now_s < self.world.header.start + time_s:
            self.now_s += STEP_S
            reports = self.history.receive_until(self.now_s)
            for site in self.sites:
                site.receive(reports)
                if batch := site.decide(self.now_s):
                    self.history.commit(batch)
                    self.feed += batch.revisions
                    self.states += [
                        (self.now_s - self.world.header.start, s.state) for s in batch.regions or ()
                    ]

    def located(self):
        """Return the newest line of each true event, having checked that next to none is there twice."""
        found = {}
        for revision in check_order(self.feed).values():
            if revision.location.status == "located":
                (event, count), *_ = Counter(self.true_events[revision.report_ids].tolist()).most_common()
                if event >= 0 and 2 * count > len(revision.report_ids):
                    found.setdefault(event, []).append(revision.location)
        assert sum(len(lines) > 1 for lines in found.values()) <= 0.005 * len(found)
        return {event: lines[0] for event, lines in found.items()}

    def heard(self, since_s=0.0, until_s=np.inf):
        """Return the true events of this span that four or more arrays reported directly."""
        time_s = self.world.events["time_s"] - self.world.header.start
        return set(
            np.flatnonzero((self.world.num_direct() >= 4) & (time_s >= since_s) & (time_s < until_s)).tolist()
        )

    def recall(self, *span_s):
        return len(self.heard(*span_s) & self.located().keys()) / len(self.heard(*span_s))

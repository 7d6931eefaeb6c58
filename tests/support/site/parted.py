"""Many small parts on one history, whose plans and faults a test scripts."""

from collections import Counter, defaultdict

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.assignment import share_of
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.feed.history import merged_regions
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from tests.support.site.feed_rules import check_order
from tests.support.site.site import STEP_S, Run


def places_m(calibration):
    return calibration.placements["position_m"][calibration.arrays["placement"], :2]


def tiles(calibration, columns, rows):
    """A home for each array, by a grid that takes no notice of regions."""
    column, row = (each.argsort().argsort() / len(each) for each in places_m(calibration).T)
    return (column * columns).astype(int) * rows + (row * rows).astype(int)


def plan_of(calibration, homes, coming=None, half_ranges=2):
    """Each part also reads the arrays that are `coming` to it."""
    xy_m, margins = places_m(calibration), {}
    coming, margin_m = homes if coming is None else coming, half_ranges * calibration.noise.half_range_m.max()
    for part in sorted({0, *homes.tolist(), *coming.tolist()} - {NO_DISTRICT}):
        apart_m = KDTree(xy_m[(homes == part) | (coming == part)]).query(xy_m)[0]
        margins[part] = np.flatnonzero((apart_m < margin_m) & (homes != part))
    return Plan(homes, margins)


class Parted(Run):
    """Each part of the plan has a leader, unless a test has stopped it."""

    def __init__(self, world, delay_s=0.0):
        super().__init__(world, delay_s)
        self.leaders, self.standbys, self.paused = {}, {}, set()
        self.plan, self.number, self.epoch = WHOLE_SITE, 0, (0, None)
        self.regions = []

    def adopt(self, calibration):
        self.epoch = self.epoch[0] + 1, calibration
        self.history.store(*self.epoch, self.now_s)
        for site in self._cores():
            site.adopt(*self.epoch)

    def follow(self, homes, coming=None, untold=(), half_ranges=2):
        """Put a new plan in force. The parts that are `untold` never hear of it."""
        self.plan, self.number = plan_of(self.calibration, homes, coming, half_ranges), self.number + 1
        self.history.note_plan(self.number, self.plan.districts)
        for cores in (self.leaders, self.standbys):
            for part in cores.keys() - self.plan.margins.keys():
                del cores[part]
            for part in cores.keys() - set(untold):
                cores[part].assign(share_of(self.plan, self.number, part))
        for part in sorted(self.plan.margins.keys() - self.leaders.keys() - set(untold)):
            self.lead(part)

    def stand_by(self, part):
        site = Site(self.world.roster, self.history, Inline(), share_of(self.plan, self.number, part))
        if self.epoch[0]:
            site.adopt(*self.epoch)
        self.standbys[part] = site

    def lead(self, part):
        if part not in self.standbys:
            self.stand_by(part)
        self.leaders[part] = self.standbys.pop(part)
        self.leaders[part].lead()

    def until(self, time_s):
        while self.now_s < self.world.header.start + time_s:
            self.now_s += STEP_S if self.now_s < self.world.header.end else 5 * STEP_S
            reports = self.history.receive_until(self.now_s)
            for site in self._cores():
                self.hand_over(site, reports)
                if site not in self.paused:
                    self._step(site)

    def hand_over(self, site, reports):
        site.receive(reports)

    def _cores(self):
        return [*self.leaders.values(), *self.standbys.values()]

    def _step(self, site):
        if batch := site.decide(self.now_s):
            self.history.commit(batch)
            self.feed += batch.revisions
            if batch.regions is not None or batch.checkpoint:
                states = merged_regions(self.history.head().regions)
                self.regions.append({state.region: state for state in states})
        if site.needs_epoch and self.epoch[0]:
            site.adopt(*self.epoch)


def begun(world, homes=None, delay_s=0.0, calibration=None):
    """A run with these parts, or else with one."""
    run = Parted(world, delay_s)
    run.adopt(calibration or run.calibration)
    run.lead(0) if homes is None else run.follow(homes)
    return run


def sounds_of_lines(run):
    for line in run.feed:
        for sound, count in Counter(run.true_events[line.report_ids].tolist()).most_common(1):
            if sound >= 0 and 2 * count > len(line.report_ids):
                yield sound, line.location


def count_doubled(run):
    """Return how many true sounds have ever been published under two ids."""
    events = defaultdict(set)
    for sound, line in sounds_of_lines(run):
        events[sound].add(line.event)
    return sum(len(ids) > 1 for ids in events.values())


def events_by_sound(run):
    found = Counter()
    for line in check_order(run.feed).values():
        if line.location.status == "located":
            (sound, count), *_ = Counter(run.true_events[line.report_ids].tolist()).most_common()
            if sound >= 0 and 2 * count > len(line.report_ids):
                found[sound] += 1
    return found


def count_twins(run):
    return sum(count > 1 for count in events_by_sound(run).values())


def share_held_up(run, whole, by_s):
    """Return the share of sounds that came this much later than from one part."""
    ours, theirs = (
        {sound: line.published for sound, line in [*sounds_of_lines(each)][::-1]} for each in (run, whole)
    )
    return np.mean([ours.get(sound, np.inf) > at_s + by_s for sound, at_s in theirs.items()])


class TooManyDoubled(AssertionError):
    """A test that expects this failure still fails on any other."""


def assert_as_good(parted, whole, more_lines=0):
    found, wanted = parted.located().keys(), whole.located().keys()
    assert len(wanted) > 1000
    assert len(found ^ wanted) <= 0.002 * len(wanted)
    parted_ids, whole_ids = ({line.location.event for line in run.feed} for run in (parted, whole))
    assert len(parted_ids) <= 1.002 * len(whole_ids)
    assert len(parted.feed) <= 1.005 * len(whole.feed) + more_lines
    if count_doubled(parted) > count_doubled(whole) + 0.001 * len(wanted):
        raise TooManyDoubled(f"{count_doubled(parted)} against {count_doubled(whole)}")

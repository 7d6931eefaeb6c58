"""Several cells' real cores on one world, with the logs, margins, notes and cuts between them simulated.

Every commit, pull and cut takes a random time. A takeover loses the batches that were not yet committed.
Times in arguments are seconds from the world's start.
"""

import heapq
import itertools
from collections import Counter, defaultdict, deque
from dataclasses import dataclass

import msgspec
import numpy as np
from scipy.spatial import KDTree

from soundfix.model.report import REPORT
from soundfix.simulator.truth import true_calibration
from soundfix.site.history import Note, Revision
from soundfix.site.memory import MemoryHistory
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from tests.site.feed_rules import check_order

BASE = 1 << 52
MARGIN_HALF_RANGES = 2.0


@dataclass
class Delays:
    """Means, in seconds. Each is half fixed and half exponential."""

    commit_s: float = 0.012
    pull_s: float = 0.003
    cut_s: float = 0.015


class Cell:
    """One cell's log, leader and standby."""

    def __init__(self, cells, number):
        self.cells, self.number = cells, number
        self.reports = np.zeros(len(cells.world.reports), REPORT)
        self.reports["received_s"] = np.inf
        self.world_ids = []
        self.history = MemoryHistory(self.reports)
        self.history._head = msgspec.structs.replace(self.history.head(), cursor=number * BASE)
        self.epoch, self.calibration = 1, cells.calibration
        self.own = self.read = np.zeros(len(cells.world.roster.arrays), bool)
        self.inbox, self.num_shown, self.states = [], 0, []
        self.cut_cursor = number * BASE
        self.uncut, self.unsent = [], defaultdict(deque)
        self.term, self.down_until_s = 0, 0.0
        self.leader = self.standby = None

    def new_core(self):
        site = Site(self.cells.world.roster, self.history, Inline())
        if self.calibration:
            site.adopt(self.epoch, self.calibration)
        self.tell_ground(site)
        return site

    def tell_ground(self, *sites):
        for site in filter(None, sites if self.cells.divided else ()):
            site.exclude((), ~self.read)
            site.set_ground(self.number, self.own)

    def lead(self):
        self.leader, self.standby = self.standby or self.new_core(), None
        self.leader.lead()
        self.num_shown = self.history.head().notes_read

    def commit(self, action, *arguments):
        """Do something once it has been through this cell's log."""
        cells = self.cells
        cells.after(("log", self.number), cells.delays.commit_s, self.down_until_s, action, *arguments)

    def store(self, world_id, home=0, home_id=0):
        row, report_id = self.cells.world.reports[world_id].copy(), len(self.world_ids)
        row["id"], row["received_s"], row["home"], row["home_id"] = report_id, self.cells.now_s, home, home_id
        self.reports[report_id] = row
        self.world_ids.append(world_id)
        for other in () if home else self.cells.cells:
            if other is not self and other.read[row["array"]]:
                self.cells.carry(self, other, other.store, world_id, self.number + 1, report_id)

    def apply(self, term, batch):
        if term != self.term:
            return
        self.history.commit(batch)
        self.uncut += batch.revisions
        self.states = self.history.head().regions
        self.cells.num_notes += len(batch.notes)
        for note in batch.notes:
            self.unsent[note.cell].append(note)
        self.send_notes()

    def send_notes(self):
        for number, notes in self.unsent.items():
            other = self.cells.cells[number]
            while notes and notes[0].after_cursor <= self.cut_cursor:
                self.cells.carry(self, other, other.inbox.append, Note(self.number, notes.popleft().body))

    def step(self):
        now_s = self.cells.now_s
        reports = self.history.receive_until(now_s)
        for site in filter(None, (self.standby, self.leader)):
            site.receive(reports)
            if site is self.leader:
                site.receive_notes(self.inbox[self.num_shown :])
                self.num_shown = len(self.inbox)
            if batch := site.decide(now_s):
                self.commit(self.apply, self.term, batch)


class Cells:
    """A site whose arrays' homes are `grounds`. With None for that, it is one undivided cell."""

    def __init__(self, world, grounds, seed=0, delays=None, step_s=0.01, calibrated=True, late_s=0.0):
        """Each report reaches its home `late_s` later than in the world."""
        self.world, self.rng, self.delays = world, np.random.default_rng(seed), delays or Delays()
        self.calibration = true_calibration(world)
        self.divided, self.step_s, self.now_s = grounds is not None, step_s, world.header.start
        self.grounds = grounds.copy() if self.divided else np.zeros(len(world.roster.arrays), int)
        self.cells = []
        self.feed, self.num_notes = [], 0
        self._timers, self._serials, self._queues = [], itertools.count(), defaultdict(float)
        self._arrivals_s = world.reports["received_s"] + late_s
        self._arrivals = deque(np.argsort(self._arrivals_s, kind="stable").tolist())
        self._cut_s = self.now_s
        self._calibrated = calibrated
        self._extend(self.grounds, keeping=False)

    def regroup(self, grounds, overlap_s):
        """Hand arrays over. A cell gains ground and margin at once, and loses them after `overlap_s`."""
        self.divided = True
        self._extend(grounds, keeping=True)
        self.until(self.now_s - self.world.header.start + overlap_s)
        self.grounds = grounds
        self._extend(grounds, keeping=False)

    def _extend(self, grounds, keeping):
        position_m = array_positions_m(self.world)
        margin_m = MARGIN_HALF_RANGES * self.calibration.noise.half_range_m.max()
        new = [Cell(self, number) for number in range(len(self.cells), grounds.max() + 1)]
        self.cells += new
        for cell in self.cells:
            own = grounds == cell.number
            read = KDTree(position_m[own]).query(position_m)[0] < margin_m
            cell.own, cell.read = own | cell.own & keeping, read | cell.read & keeping
            cell.tell_ground(cell.leader, cell.standby)
        for cell in new:
            cell.calibration = self.calibration if self._calibrated else None
            cell.lead()

    def calibrate(self, number, calibration=None, epoch=1):
        cell = self.cells[number]
        cell.epoch, cell.calibration = epoch, calibration or self.calibration
        for site in filter(None, (cell.leader, cell.standby)):
            site.adopt(epoch, cell.calibration)

    def take_over(self, number, stall_s, log_down=False):
        """End a cell's leader now. The next begins after a stall, in which the log may be down as well."""
        cell = self.cells[number]
        cell.leader, cell.term = None, cell.term + 1
        if log_down:
            cell.down_until_s = self.now_s + stall_s
        self._at(self.now_s + stall_s, lambda term=cell.term: term == cell.term and cell.lead())

    def after(self, queue, mean_s, earliest_s, action, *arguments):
        """Do something after a random delay, and after all that was put in this queue before."""
        due_s = max(self.now_s, earliest_s) + mean_s * (1 + self.rng.exponential()) / 2
        # What is put in a queue together travels together.
        if self._queues[queue, "put"] == self.now_s:
            due_s = 0.0
        self._queues[queue, "put"], self._queues[queue] = self.now_s, max(due_s, self._queues[queue])
        self._at(self._queues[queue], action, *arguments)

    def carry(self, source, reader, action, *arguments):
        link = (source.number, reader.number)
        self.after(link, self.delays.pull_s, source.down_until_s, reader.commit, action, *arguments)

    def until(self, time_s):
        while self.now_s < self.world.header.start + time_s - 1e-6:
            end_s = self.now_s + self.step_s
            while self._arrivals and self._arrivals_s[self._arrivals[0]] <= self.now_s:
                world_id = self._arrivals.popleft()
                home = self.cells[self.grounds[self.world.reports["array"][world_id]]]
                home.commit(home.store, world_id)
            while self._timers and self._timers[0][0] <= end_s:
                self.now_s, _, action, arguments = heapq.heappop(self._timers)
                action(*arguments)
            self.now_s = end_s
            for cell in self.cells:
                cell.step()
            if self.now_s >= self._cut_s:
                self._cut()
        return self

    def _at(self, time_s, action, *arguments):
        heapq.heappush(self._timers, (time_s, next(self._serials), action, arguments))

    def _cut(self):
        """Each cut leaves out some cells' lines, so that the feed's order is not that of their commits."""
        self._cut_s = self.now_s + self.rng.exponential(self.delays.cut_s)
        for cell in self.cells:
            if cell.uncut and self.rng.random() < 0.8 and self.now_s >= cell.down_until_s:
                for revision in cell.uncut:
                    cursor, cell.cut_cursor = str(len(self.feed) + 1), int(revision.location.cursor)
                    line = msgspec.structs.replace(
                        revision.location, cursor=cursor, published=self.now_s, epoch=9
                    )
                    self.feed.append(Revision(line, [cell.world_ids[each] for each in revision.report_ids]))
                cell.uncut = []
                cell.send_notes()


def array_positions_m(world):
    position_m = np.zeros((len(world.roster.arrays), 2))
    position_m[world.placements["array"]] = world.placements["position_m"][:, :2]
    return position_m


def cut_up(world, count, share=0.5):
    """Return each array's ground, of two to four from cell 1 on. `share` of the arrays are to the west."""
    x_m, y_m = array_positions_m(world).T
    east, north = x_m > np.quantile(x_m, share), y_m > np.median(y_m)
    return 1 + east + (count > 2) * north * ((count > 3) * 2 + (count == 3) * (2 - east))


@dataclass
class Score:
    """Of some true sounds that four or more arrays reported directly."""

    sounds: int
    recall: float
    twins: float
    """The share that were ever published under two ids."""
    twins_left: float
    first_error_m: float
    final_error_m: float
    final_semi_major_m: float
    misses: float
    wait_s: tuple[float, float]
    """From the third report to the first line: the median and the 99th percentile."""


def true_sound(world, revision):
    """Return the sound that gave more than half of a line's reports, or -1."""
    ((sound, count),) = Counter(world.origins["event"][revision.report_ids].tolist()).most_common(1)
    return sound if 2 * count > len(revision.report_ids) else -1


def score(run, chosen=True):
    """Check the order rules over the merged feed, and score the `chosen` true sounds."""
    world, newest, lines, seen = run.world, check_order(run.feed), defaultdict(list), set()
    for revision in run.feed:
        line = revision.location
        assert line.merged_into is None or line.merged_into in seen
        seen.add(line.event)
        if line.status == "located":
            lines[true_sound(world, revision)].append(line)
    live = defaultdict(list)
    for revision in newest.values():
        if revision.location.status == "located":
            live[true_sound(world, revision)].append(revision.location)
    sounds = np.flatnonzero((world.num_direct() >= 4) & chosen).tolist()
    found = [sound for sound in sounds if sound in live]
    order = np.argsort(world.origins["event"], kind="stable")
    thirds = order[np.searchsorted(world.origins["event"][order], found) + 2]

    def error_m(sound, line):
        return np.array([line.x, line.y]) - world.events["position_m"][sound, :2]

    def misses(sound, line):
        (xx, xy, yy), apart_m = line.ellipse.covariance(), error_m(sound, line)
        return apart_m @ np.linalg.solve([[xx, xy], [xy, yy]], apart_m) > 5.991

    waits_s = [lines[sound][0].published for sound in found] - world.reports["received_s"][thirds]
    return Score(
        len(sounds),
        len(found) / len(sounds),
        np.mean([len({line.event for line in lines[sound]}) > 1 for sound in found]),
        np.mean([len(live[sound]) > 1 for sound in found]),
        np.median([np.hypot(*error_m(sound, lines[sound][0])) for sound in found]),
        np.median([np.hypot(*error_m(sound, live[sound][0])) for sound in found]),
        np.median([live[sound][0].ellipse.semi_major_m for sound in found]),
        np.mean([misses(sound, line) for sound in found for line in lines[sound]]),
        tuple(np.quantile(waits_s, [0.5, 0.99]).tolist()),
    )


def count_ghosts(run):
    """Return how many events have had a line that belongs to no sound."""
    located = (each for each in run.feed if each.location.status == "located")
    return len({each.location.event for each in located if true_sound(run.world, each) < 0})


def on_border(world, grounds):
    """Return, by true sound, whether arrays of more than one ground reported it."""
    sounds, cells = world.origins["event"], grounds[world.reports["array"]]
    pairs = np.unique(np.column_stack([sounds, cells])[sounds >= 0], axis=0)
    return np.bincount(pairs[:, 0], minlength=len(world.events)) > 1

"""Many small parts write one feed in virtual time, with the real cores, ledger, followers and archive.

A seed draws a world, a backlog, steps of clocks, withdrawals, epochs, plans and faults. `trial` plays that to
several parts, and again to one part that nothing disturbs. Times are seconds from the world's start.
"""

import contextlib
import heapq
import itertools
import math
import tempfile
from collections import Counter, deque
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.assignment import share_of
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.feed.history import LAST_CURSOR
from soundfix.model.calibration import CHANGE, ClockIndex, Reason
from soundfix.model.ids import make_id
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.feed import transactor
from soundfix.site.feed.withdrawals import DONE, Withdrawn, is_withdrawn
from soundfix.site.parts.checkpoint import withdrawals_progress
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from soundfix.store.feed.following import Follower, Inbox
from soundfix.store.feed.ground import GroundLines
from soundfix.store.feed.steps import encode_steps
from soundfix.store.queries.events import as_revisions
from soundfix.store.schema.records import LEADER, PARTS_PLAN_KEY, Feed, part_seat
from soundfix.store.schema.state import Setting
from tests.support.site.feed_rules import check_order
from tests.support.store.ledgers import Store

SOUND_S = 60.0
CALM_S = 110.0
"""After the last sound and the last fault, the parts get this long to finish their work."""
WITHDRAWN_AT_S = 45.0
RENAMED_AT_S = 30.0
STEPPED_AT_S = 12.0
"""In every other seed, a third of the clocks step then. Epochs show it from the next time on."""
STEP_KNOWN_AT_S = 19.0


class Script:
    """What happens to a site, however it is shared out."""

    def __init__(self, seed, num_arrays):
        draw, self.seed = np.random.default_rng([seed, 0]), seed
        self.scenario = ("fernmoor", "camps", "saws")[seed % 3]
        world = self.world = make_world(self.scenario, seed, num_arrays=num_arrays, duration_s=SOUND_S)
        self.start_s, self.calibration = world.header.start, true_calibration(world)
        self.xy_m = self.calibration.placements["position_m"][self.calibration.arrays["placement"], :2]
        # A gateway is down for 15 s, and then delivers its backlog.
        received_s, away_m = (
            world.reports["received_s"].copy(),
            np.hypot(*(self.xy_m - draw.choice(self.xy_m)).T),
        )
        down_s, is_cut = self.start_s + draw.uniform(5, 30), away_m < np.quantile(away_m, 0.25)
        held = is_cut[world.reports["array"]] & (down_s < received_s) & (received_s < down_s + 15)
        received_s[held] = down_s + 15 + (received_s[held] - down_s) / 10
        order = np.argsort(received_s, kind="stable")[: np.sum(received_s < self.start_s + SOUND_S + 20)]
        self.reports, self.true_events = world.reports[order], world.origins["event"][order]
        self.reports["received_s"], self.reports["id"] = received_s[order], np.arange(len(order))
        arrays = draw.choice(len(self.xy_m), 3, replace=False).tolist()
        self.withdrawals = [Withdrawn(f"w{each}", "array", each, 0.0, math.inf, 0) for each in arrays]
        self.is_withdrawn = is_withdrawn(self.reports, self.withdrawals)
        is_stepped = (draw.random(len(self.xy_m)) < 1 / 3) & (seed % 2 == 0)
        self.mended = self._step_clocks(np.flatnonzero(is_stepped), draw.uniform(0.8, 1.5))

    def _step_clocks(self, arrays, step_s):
        """Return the calibration that shows the step."""
        reports, before = self.reports, self.calibration.clocks.copy()
        rows, times_s = ClockIndex(before).read(reports)
        is_after = np.isin(reports["array"], arrays) & (times_s >= self.start_s + STEPPED_AT_S)
        reports["array_time_s"][is_after] += step_s
        rows, firsts = np.unique(rows[is_after], return_index=True)
        after, changes = before[rows], np.zeros(len(rows), CHANGE)
        shown_s = self.start_s + STEPPED_AT_S + before["offset_s"][rows] + step_s / 2
        before["until_array_time_s"][rows] = after["from_array_time_s"] = shown_s
        after["offset_s"] += step_s
        after["first_id"] = changes["first_id"] = reports["id"][is_after][firsts]
        changes["number"], changes["array"] = np.arange(len(rows)) + 1, after["array"]
        changes[["what", "time_s", "step_s"]] = Reason.CLOCK_STEPPED, self.start_s + STEPPED_AT_S, step_s
        return replace(self.calibration, clocks=joined(before, after), changes=changes)

    def calibration_at(self, time_s):
        calibration = self.calibration if time_s < STEP_KNOWN_AT_S else self.mended
        frames = tuple(replace(each, name=f"{each.name}0") for each in calibration.frames)
        return calibration if time_s < RENAMED_AT_S else replace(calibration, frames=frames)

    def plan_of(self, centres_m, earlier=None):
        """Each part has the arrays nearest to its centre. With an `earlier` plan, it only reads them."""
        home, margins = KDTree(centres_m).query(self.xy_m)[1], {}
        reach_m = 2 * max(self.calibration.noise.half_range_m)
        homes = [home] if earlier is None else [home, earlier.home]
        for part in np.unique(homes).tolist():
            away_m, _ = KDTree(self.xy_m[np.equal(homes, part).any(axis=0)]).query(self.xy_m)
            margins[part] = np.flatnonzero((away_m < reach_m) & (homes[-1] != part))
        return Plan(homes[-1], margins)


class NodeHistory(MemoryHistory):
    """Its lines come as on a node: lately by an inbox, and otherwise from an archive that lags."""

    def __init__(self, run):
        self.shown = run.script.reports.copy()
        super().__init__(self.shown)
        self.run, self.inbox = run, Inbox()
        self.archived = GroundLines(run.store.archive, self.inbox.own)

    def head(self):
        return msgspec.structs.replace(self.run.stored.head(), next_report_id=self._next_report_id)

    def events_between(self, since_s, until_s, cursor=LAST_CURSOR, arrays=None):
        return self.archived.events_between(since_s, until_s, cursor, arrays)

    def lasting_between(self, since_s, until_s, cursor, arrays):
        return self.archived.events_between(since_s, until_s, cursor, arrays, lasting=True)

    def read_back(self, since_s):
        return self.archived.read_back(since_s)

    def page_before(self, cursor, arrays=None):
        return self.archived.page_before(cursor, arrays)

    def news(self, after, sent):
        return self.inbox.news(after, sent)


class Core:
    """A part's core. What its node sends reaches it in order, and often late."""

    def __init__(self, run, part):
        self.run, self.part, self.origin = run, part, next(run.origins)
        self.history, self.follower = NodeHistory(run), Follower(run.store.ledger.feed)
        self.mail, self.paused_until_s, self.term, self.sequence, self.epoch = deque(), 0.0, None, 0, 0
        self.history.receive_until(run.script.start_s + run.now_s)
        assignment = self._follow_plan()
        self.history.inbox.add(self.follower.take(run.stored))
        self.site = Site(run.script.world.roster, self.history, Inline(), assignment, names_reports=False)
        self.enter(len(run.epochs))
        self.exclude(run.withdrawals)

    def send(self, *call):
        self.mail.append(partial(*call))

    def send_news(self):
        self.send(self._hear, self.run.now_s, self.follower.take(self.run.stored))

    def send_plan(self):
        assignment = self._follow_plan()
        self.send(self._assign, assignment, self.follower.take(self.run.stored))

    def enter(self, epoch):
        for number in range(self.epoch + 1, epoch + 1):
            self.history.store(number, *self.run.epochs[number - 1])
        if epoch > self.epoch or self.site.needs_epoch:
            self.epoch = max(self.epoch, epoch)
            self.site.adopt(self.epoch, self.run.epochs[self.epoch - 1][0])

    def exclude(self, withdrawals):
        shown, hidden = self.history.shown, self.run.script.is_withdrawn & bool(withdrawals)
        shown["kind"][hidden], shown["array_time_s"][hidden] = HEARTBEAT_KIND, np.nan
        self.site.exclude(withdrawals, np.zeros(0, bool))

    def lead(self, term):
        self.site.stand_by()
        self.term, self.sequence = term, 0
        if term is not None:
            self.site.lead()

    def step(self):
        while self.mail:
            self.mail.popleft()()
        if batch := self.site.decide(self.run.script.start_s + self.run.now_s):
            steps = list(encode_steps(batch, self.run.script.world.roster))
            self.run.append(self, Feed(self.term, self.sequence, steps, seat=part_seat(self.part)))
            self.sequence += 1
            self.run.counts["pipelined"] += batch.is_pipelined

    def _follow_plan(self):
        run, num_arrays = self.run, len(self.run.script.xy_m)
        assignment = share_of(run.plan, run.plan_number, self.part)
        is_read = np.bincount(assignment.read(num_arrays), minlength=num_arrays + 1) > 0
        self.follower.follow(None if run.plan is WHOLE_SITE else is_read)
        return assignment

    def _hear(self, time_s, news):
        if news:
            self.history.inbox.add(news)
        self.site.receive(self.history.receive_until(self.run.script.start_s + time_s))

    def _assign(self, assignment, news):
        self.history.inbox.add(news)
        self.site.assign(assignment)
        self.enter(self.epoch)


class Run:
    """One playing of a script. With one part there are no faults."""

    def __init__(self, script, store, num_parts):
        self.script, self.store, self.num_parts = script, store, num_parts
        self.draw, self.origins, self.order = (
            np.random.default_rng([script.seed, 1]),
            itertools.count(2),
            itertools.count(),
        )
        self.now_s, self.agenda, self.feed, self.counts = 0.0, [], [], Counter()
        self.cores, self.epochs, self.withdrawals, self.landing_s = [], [], [], {}
        self.plan, self.plan_number = WHOLE_SITE, 0
        self._new_epoch()
        if num_parts > 1:
            self.centres_m = self.draw.choice(script.xy_m, num_parts, replace=False)
            self._replan(script.plan_of(self.centres_m))
            for time_s in (10, 30, 48):
                self.after(time_s + self.draw.uniform(0, 4), self._move_borders)
            for time_s in self.draw.uniform(3, SOUND_S + 15, 14):
                self.after(time_s, self._fail)
        self.after(WITHDRAWN_AT_S, self._withdraw)
        self._staff()

    def play(self):
        for tick in itertools.takewhile(lambda _: self.now_s <= SOUND_S + CALM_S, itertools.count()):
            self.now_s += 0.05 if self.now_s < SOUND_S + 40 else 0.25
            while self.agenda and self.agenda[0][0] <= self.now_s:
                heapq.heappop(self.agenda)[-1]()
            if tick % 12 == 0:
                self._archive()
            for core in self.cores:
                if core.term is not None or core.mail or tick % 5 == 0:
                    core.send_news()
                    if self.now_s >= core.paused_until_s:
                        core.step()

    def after(self, wait_s, *call):
        heapq.heappush(self.agenda, (self.now_s + wait_s, next(self.order), partial(*call)))

    def append(self, core, record):
        """A term's records land in order. One may be slow or doubled, or be lost, which ends the term."""
        chance = self.draw.random() if self.num_parts > 1 and self.now_s < SOUND_S + 15 else 1.0
        wait_s = self.draw.uniform(0.2, 1.5) if chance < 0.04 else self.draw.uniform(0.02, 0.08)
        wait_s = max(wait_s, self.landing_s.get(core, 0.0) - self.now_s + 1e-6)
        self.landing_s[core] = self.now_s + wait_s
        if chance < 0.002:
            self.counts["lost"] += 1
            self.after(wait_s, self._elect, core.part)
        else:
            for later_s in [0.0, self.draw.uniform(0, 2)][: 1 + (0.9 < chance < 0.95)]:
                self.after(wait_s + later_s, self._apply, core, record)

    def _apply(self, core, record):
        state = self.store.state
        if self.num_parts > 1 and self.draw.random() < 0.05:
            # True races are rare. This voids every batch that has missed a line, whatever wrote it.
            state.moments = ((state.cursor, state.published_s),)
        outcome = self.store.apply(record, core.origin)
        core.follower.hear(outcome.verdicts)
        self.feed += as_revisions(outcome.lines)
        for verdict in outcome.verdicts:
            self.counts["outdated" if verdict.least_epoch else "void"] += verdict.cursors.count(0)
            self.counts["marked"] += len(verdict.marked)

    def _archive(self):
        self.store.flush()
        next_id = int(
            self.script.reports["received_s"].searchsorted(self.script.start_s + self.now_s, "right")
        )
        self.stored = msgspec.structs.replace(self.store.archive.state(), next_report_id=next_id)
        self.store.ledger.feed.lines.forget(self.stored.cursor)

    def _new_epoch(self):
        self.epochs.append((self.script.calibration_at(self.now_s), self.script.start_s + self.now_s))
        self.store.calibrate(self.epochs[-1][0])
        self._archive()
        for core in self.cores:
            is_stuck = core.part == 1 and RENAMED_AT_S <= self.now_s < RENAMED_AT_S + 8
            self.after(self.draw.uniform(0, 2) + 8 * is_stuck, core.send, core.enter, len(self.epochs))
        if self.now_s < SOUND_S:
            self.after(4.0, self._new_epoch)

    def _withdraw(self):
        self.withdrawals = self.script.withdrawals
        for core in self.cores:
            core.send_news()
            core.send(core.exclude, self.withdrawals)

    def _move_borders(self):
        """A part may come or go too. Mostly, but not always, the parts read their future arrays first."""
        count = int(np.clip(len(self.centres_m) + self.draw.integers(-1, 2), 2, self.num_parts + 1))
        centres_m = np.vstack([self.centres_m, self.draw.choice(self.script.xy_m)])[:count]
        nearest = KDTree(self.script.xy_m).query(centres_m + self.draw.normal(0, 600, centres_m.shape))[1]
        self.centres_m, wait_s = self.script.xy_m[list(dict.fromkeys(nearest))], self.draw.choice([0, 8, 8])
        if wait_s:
            self._replan(self.script.plan_of(self.centres_m, self.plan))
        self.after(wait_s, self._replan, self.script.plan_of(self.centres_m))

    def _replan(self, plan):
        self.plan, self.plan_number = plan, self.plan_number + 1
        self.store.ledger.settings[PARTS_PLAN_KEY] = Setting(PARTS_PLAN_KEY, self.plan_number)
        self.store.state.set_seats(LEADER, plan.districts)
        self.cores = [core for core in self.cores if core.part in plan.districts]
        for core in self.cores:
            core.send_plan()
        self._staff()

    def _staff(self):
        """Every other part has a standby. The rest are taken over by a new core."""
        for part in set(self.plan.districts).difference(core.part for core in self.cores):
            self.cores += [Core(self, part) for _ in range(1 + part % 2)]
            self._elect(part)

    def _elect(self, part):
        if not (cores := [core for core in self.cores if core.part == part]):
            return
        heir = min(cores, key=lambda core: core.term or 0)
        self.store.claim(part_seat(part), heir.origin)
        self._archive()
        for core in cores:
            core.send_news()
            core.send(core.lead, self.store.state.seats[part_seat(part)].term if core is heir else None)

    def _fail(self):
        core = self.cores[self.draw.integers(len(self.cores))]
        if self.draw.random() < 0.5:
            core.paused_until_s = self.now_s + self.draw.uniform(0.3, 5)
        else:
            self.counts["crashes"] += 1
            self.cores[self.cores.index(core)] = Core(self, core.part)
            self.after(self.draw.uniform(0.1, 0.8), self._elect, core.part)

    def check(self):
        """Assert every promise that holds however the site is shared out."""
        newest, incidents, known = check_order(self.feed), set(), {}
        for at in (line.location for line in self.feed):
            old, own_incident = known.get(at.event), make_id("i", int(at.cursor))
            incidents |= {own_incident} & {at.incident}
            assert at.incident in incidents or at.incident is None, "an incident has no first line"
            assert old or at.event == make_id("e", int(at.cursor)), "an id is not its first line's cursor"
            assert at.revision == (old.revision + 1 if old else 1), "a revision is skipped"
            assert at.merged_into is None or known[at.merged_into].status != "retracted"
            if at.status != "retracted":
                assert at.frame in {frame.name for frame in self.epochs[at.epoch - 1][0].frames}
            if at.status == "located" and not at.delayed:
                is_first = not old or old.status != "located"
                assert at.published - at.time <= 1.9601 if is_first else not old.delayed, (
                    "a late line is unmarked"
                )
            known[at.event] = at
        assert not any(self.script.is_withdrawn[line.report_ids].any() for line in newest.values())
        assert all(at.status != "delayed" or at.region == "unplaced" for at in known.values())
        assert set(self.store.state.checkpoints) == set(self.plan.districts)
        for progress in withdrawals_progress(self.store.state.checkpoints):
            assert all(progress[each.name] == DONE for each in self.withdrawals)

    def figures(self):
        """Count, as the feed ends, the sounds that four arrays reported and that lack an event, and so on."""
        script, sounds = self.script, Counter()
        live = [line for line in check_order(self.feed).values() if line.location.status == "located"]
        for line in (each for each in live if not each.location.sort):
            sound, count = Counter(script.true_events[line.report_ids].tolist()).most_common(1)[0]
            sounds[sound if 2 * count > len(line.report_ids) else -1] += 1
        ghosts, spoiled = sounds.pop(-1, 0), script.true_events[script.is_withdrawn]
        heard = np.setdiff1d(np.flatnonzero(script.world.num_direct() >= 4), spoiled)
        return Counter(
            self.counts,
            lines=len(self.feed),
            sounds=len(heard),
            missed=len(np.setdiff1d(heard, list(sounds))),
            twins=sounds.total() - len(sounds),
            ghosts=ghosts,
            incidents=len({line.location.incident for line in live}),
            runs=len({line.location.incident for line in live if line.location.sort}),
        )


def play(script, num_parts):
    """Return the figures of a run, having checked it."""
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Store(Path(folder, "archive"))) as store:
        run = Run(script, store, num_parts)
        # In one seed of four, every part takes itself for the only writer at the first chance.
        with mock.patch.object(
            transactor, "_ALONE_DRAFTS", 1 if script.seed % 4 == 1 else transactor._ALONE_DRAFTS
        ):
            run.play()
        run.check()
        return run.figures()


def trial(seed, num_arrays=400, num_parts=5):
    """Return the figures of one part, and those of several."""
    script = Script(seed, num_arrays)
    return play(script, 1), play(script, num_parts)

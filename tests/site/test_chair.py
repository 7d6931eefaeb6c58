"""Parts on other nodes must give the feed that one locator gives, and promptly, whichever node fails."""

import random
from collections import Counter, deque
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.locate.proposal import Proposal
from soundfix.model.calibration import Frame
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site import crews
from soundfix.site.chair import Chair
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.parts.parts import Parts
from soundfix.site.speaker import Progress, Speaker
from tests.site.test_parts import assert_as_good
from tests.site.test_site import Run

DURATION_S = 60
STEP_S = 0.05


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 13, num_arrays=1000, duration_s=DURATION_S)


@pytest.fixture(scope="module")
def whole(world):
    run = Run(world)
    run.start()
    run.until(DURATION_S + 40)
    return run


class Nodes(Run):
    """Named cores, whose letters take a step. `loss` is the chance that one is lost."""

    def __init__(self, world, names, loss=0.0):
        super().__init__(world)
        self.cores, self.parts, self.paused = {}, {}, set()
        self.cut = set()
        """The nodes that have no link with the first."""
        self.muted = set()
        """The nodes that can open no link, though others can open theirs to them."""
        self._loss, self._random, self._terms = loss, random.Random(1), iter(range(1, 100))
        for name in names:
            self.join(name)
        self.lead(names[0])

    def join(self, name):
        self.parts[name] = Parts(4, part_load_hz=250.0, name=name)
        self.cores[name] = self.start(lead=False, parts=self.parts[name])

    def lead(self, name):
        self.cores[name].lead(next(self._terms))

    def held(self):
        return {name: len(self.parts[name].whole_from_s) for name in self.cores}

    def until(self, time_s):
        while self.now_s < self.world.header.start + time_s:
            self.now_s += STEP_S
            reports = self.history.receive_until(self.now_s)
            for name, site in self.cores.items():
                self.parts[name].peers = [other for other in self.cores if other != name]
                self.parts[name].unreached = [other for other in self.cores if self._is_cut(name, other)]
                site.receive(reports)
                if name not in self.paused:
                    self._step(site)

    def _is_cut(self, *ends):
        return "a" in ends and not self.cut.isdisjoint(ends)

    def _step(self, site):
        if batch := site.decide(self.now_s):
            self.history.commit(batch)
            self.feed += batch.revisions
        name = next(name for name, core in self.cores.items() if core is site)
        for node, message in [] if name in self.muted else site.outbox:
            if node in self.cores and not self._is_cut(name, node) and self._random.random() >= self._loss:
                self.cores[node].take(message, self.now_s)
        site.outbox.clear()


def first_published_s(run):
    firsts = {}
    for line in run.feed:
        for sound, count in Counter(run.true_events[line.report_ids].tolist()).most_common(1):
            if sound >= 0 and 2 * count > len(line.report_ids):
                firsts.setdefault(sound, line.location.published)
    return firsts


def share_held_up(run, whole, by_s):
    """Return the share of sounds that came this much later than from one locator."""
    ours, theirs = first_published_s(run), first_published_s(whole)
    return np.mean([ours.get(sound, np.inf) > at_s + by_s for sound, at_s in theirs.items()])


def test_a_dead_or_paused_nodes_parts_are_covered_within_a_second_and_a_new_node_takes_its_share(
    world, whole
):
    run = Nodes(world, "abcd")
    run.until(15)
    assert run.held()["a"] == 0 and sum(run.held().values()) == 8
    run.paused.add("b")
    run.until(16.5)
    run.paused.clear()
    run.until(20)
    del run.cores["c"]
    run.until(30)
    run.join("e")
    run.join("f")
    run.until(DURATION_S)
    assert run.held() == {"a": 0, "b": 2, "d": 2, "e": 2, "f": 2}
    run.until(DURATION_S + 40)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.6) <= 0.005


def test_a_new_leader_carries_on_with_the_crews_though_letters_are_lost(world, whole):
    run = Nodes(world, "abcde", loss=0.02)
    run.until(20)
    del run.cores["a"]
    run.until(20.4)
    run.lead("b")
    run.until(DURATION_S)
    assert run.held()["b"] == 0
    run.until(DURATION_S + 40)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.8) <= 0.005


def test_a_leader_that_is_behind_does_not_change_speakers(world):
    run = Nodes(world, "abcd")
    run.until(15)
    turns = {name: run.cores[name].call.turn for name in "bcd"}
    leader, letters = run.cores["a"], deque()
    take, leader.take = leader.take, lambda message, _: letters.append(message)
    for step in range(60):
        run.until(15 + STEP_S * step)
        if step % 6 == 0:
            for _ in range(min(len(letters), 5)):
                take(letters.popleft(), run.now_s)
    assert len(letters) > 50
    assert {name: run.cores[name].call.turn for name in "bcd"} == turns


def test_a_new_frame_reaches_the_speakers_late_and_no_line_is_in_the_old_one(world, whole):
    run = Nodes(world, "abcd")
    run.until(20)
    tied, first = replace(run.calibration, frames=(Frame("tied"),)), len(run.feed)
    for site in run.cores.values():
        site.adopt(2, tied)
        run.until(run.now_s - world.header.start + 0.2)
    run.until(DURATION_S + 40)
    assert {line.location.frame for line in run.feed[first:] if line.report_ids} == {"tied"}
    assert_as_good(run, whole)


def test_a_withdrawal_reaches_the_leader_though_its_region_has_gone(world):
    calibration, opened, peers = true_calibration(world), [], ["b", "c"]
    merged = replace(calibration, regions=calibration.regions[:1])
    epochs = {1: Epoch(1, calibration), 2: Epoch(2, merged), 3: Epoch(3, merged)}
    leader = SimpleNamespace(open_turn=opened.extend, publish=lambda *_: None)
    parts = Parts(2, part_load_hz=250.0, name="a")
    parts.enter(epochs[1], parts.prepare(epochs[1]))
    parts.peers, parts.crews = peers, [peers] * len(parts)
    chair, speaker = Chair("a", 1, parts, leader, epochs), Speaker("b")

    def progress(epoch):
        return Progress(9, 0.0, epoch, 0, 1.0, {0: -np.inf})

    sound = Proposal(1, 0.0, [1, 2, 3], 0, 0.0, len(calibration.regions) - 1, None)
    speaker.answer([sound], progress(1), 0.0)
    speaker.answer([Proposal(1, 0.0, [], 0, 0.0, 0, None)], progress(2), 0.0)
    for _ in range(2):
        speaker.hear(dict(chair.calls(progress(3), 0.0))["b"], 0.0)
        chair.hear(speaker.answer([], progress(3), 0.0), 0.0)
        chair.follow(progress(3))
    assert sound.region and [(track.proposal, track.withdrawn) for track, _ in opened] == [(sound, True)]


def test_nodes_that_never_answer_are_given_no_part(world, whole):
    run = Nodes(world, "abc", loss=1.0)
    run.until(25)
    assert run.held()["a"] == len(run.parts["a"]) > 1
    run.until(DURATION_S + 40)
    assert share_held_up(run, whole, 0.1) <= 0.005


def test_what_a_part_with_no_crew_misses_is_backfilled(world, whole):
    run = Nodes(world, "abcde")
    run.until(20)
    for name in run.parts["a"].crews[0]:
        del run.cores[name]
    run.until(DURATION_S + 40)
    found, wanted = run.located().keys(), whole.located().keys()
    assert share_held_up(run, whole, 2.0) > 0.005
    assert len(wanted - found) <= 0.002 * len(wanted)


def test_a_crew_that_only_the_leader_cannot_reach_is_replaced_within_seconds(world, whole):
    run = Nodes(world, "abcde")
    run.until(15)
    run.cut.update(run.parts["a"].crews[0])
    run.until(20)
    assert run.cut.isdisjoint(node for crew in run.parts["a"].crews for node in crew)
    run.until(35)
    run.cut.clear()
    run.until(DURATION_S)
    assert run.held() == {"a": 0, "b": 2, "c": 2, "d": 2, "e": 2}
    run.until(DURATION_S + 40)
    assert_as_good(run, whole)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/r54-crew-cut-off-from-the-leader.md"
)
def test_a_crew_whose_answers_alone_are_blocked_is_replaced_within_seconds(world):
    run = Nodes(world, "abcde")
    run.until(15)
    run.muted.update(run.parts["a"].crews[0])
    run.until(20)
    assert run.muted.isdisjoint(node for crew in run.parts["a"].crews for node in crew)


def test_a_crew_whose_cores_are_only_slow_keeps_its_part(world):
    run = Nodes(world, "abcde")
    run.until(15)
    run.paused.update(run.parts["a"].crews[0])
    run.until(25)
    assert run.paused == set(run.parts["a"].crews[0])


def test_the_leader_takes_the_parts_back_when_too_few_nodes_are_left(world, whole):
    run = Nodes(world, "abc")
    run.until(20)
    del run.cores["b"]
    run.until(40)
    del run.cores["c"]
    run.until(DURATION_S)
    assert run.held() == {"a": 4}
    run.until(DURATION_S + 40)
    assert_as_good(run, whole)
    assert share_held_up(run, whole, 0.6) <= 0.005


@pytest.mark.parametrize("num_parts", [2, 5, 8])
@pytest.mark.parametrize("num_others", [2, 3, 7])
def test_crews_settle_on_an_even_share_and_each_always_has_a_node_that_is_ready(num_parts, num_others):
    others = dict.fromkeys("bcdefgh"[:num_others], 2.0)
    present = [["a", "b"]] * num_parts
    for _ in range(30):
        ready = {(node, part) for part, crew in enumerate(present) for node in crew}
        present = crews.revise(present, "a", others, lambda *pair, ready=ready: pair in ready)
        assert all(any((node, part) in ready for node in crew) for part, crew in enumerate(present))
    loads = [sum(node in crew for crew in present) for node in others]
    assert sum(loads) == sum(map(len, present)) == 2 * num_parts and max(loads) - min(loads) <= 1


def test_a_node_with_fewer_cores_to_spare_gives_up_parts():
    present = [["b", "c"], ["b", "d"], ["c", "d"]] * 2
    for _ in range(10):
        present = crews.revise(present, "a", {"b": 1.0, "c": 2.5, "d": 2.5}, lambda *_: True)
    assert Counter(node for crew in present for node in crew) == {"b": 2, "c": 5, "d": 5}

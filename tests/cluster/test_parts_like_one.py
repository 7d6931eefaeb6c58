"""Parts on several nodes must give the feed that one core gives, and promptly, whichever nodes fail."""

import os
from dataclasses import replace

import pytest

from soundfix.feed.history import Revision
from soundfix.feed.packed.packing import decode_location
from soundfix.model.calibration import Frame
from soundfix.simulator.truth import make_world
from tests.support.cluster.seats import HOLDERS, cut_into_parts, holders, terms
from tests.support.cluster.simulated_faults import (
    Radio,
    as_reports,
    begin_fault,
    enrol,
    identity,
    new_cluster,
    read_everything,
)
from tests.support.cluster.simulation import CalibratorWorker
from tests.support.site.parted import assert_as_good, share_held_up
from tests.support.site.site import Run

DURATION_S = 50
# When each begins, for how long, and on which nodes. The last node takes the reports, and never fails.
FAULTS = [
    (8, 1.5, "pause", [1]),
    (14, 4.0, "kill", [0]),
    (24, 3.0, "cut", [1, 2]),  # A part loses its holder and its standby.
    (36, 0.0, "core", [2]),
    (42, 4.0, "wipe", [1]),
]
NEW_FRAME_S = 31
# A standby takes its reports in larger steps than the holder, so its last proposal of a track may have a few
# more of them. When it takes over, it revises those events. A part has about 100 recent tracks here.
REVISIONS_A_TAKEOVER = 5
LEAD_S = 15  # The site is cut into parts before the world begins.
SEEDS = sorted({2, *range(int(os.environ.get("SOUNDFIX_SEEDS", 1)))})


def play(cluster, world, faults):
    """Return the feed, as a `Run` has it."""
    radio, last = Radio(cluster, world, cluster.nodes[-1:]), cluster.nodes[-1]

    def play_until(time_s):
        while cluster.wall_s < world.header.start + time_s:
            radio.step()
            cluster.step()

    for at_s, for_s, fault, numbers in faults:
        play_until(at_s)
        endings = [begin_fault(cluster, cluster.nodes[number], fault) for number in numbers]
        play_until(at_s + for_s)
        for end_fault in endings:
            end_fault()
    play_until(DURATION_S + 40)
    ids = {identity(report)[:3]: number for number, report in enumerate(as_reports(world))}
    locations = [decode_location(line.json) for line in cluster.call(last, read_everything(last.service))[1]]
    run = Run(world)
    run.feed = [Revision(each, [ids[label] for label in each.reports or ()]) for each in locations]
    return run


@pytest.mark.parametrize("seed", SEEDS)
def test_no_sound_is_lost_doubled_or_held_up_by_the_loss_of_a_part_s_nodes(monkeypatch, tmp_path, seed):
    world = make_world("fernmoor", 13 + seed, num_arrays=1000, duration_s=DURATION_S)
    receive = CalibratorWorker.receive

    def receive_tied_later(worker, timeout_s):
        if worker._now_s > world.header.start + NEW_FRAME_S:
            worker._calibration = replace(worker._calibration, frames=(Frame("tied"),))
        return receive(worker, timeout_s)

    monkeypatch.setattr(CalibratorWorker, "receive", receive_tied_later)
    with new_cluster(monkeypatch, tmp_path / "whole", world, seed, num_nodes=1) as cluster:
        cluster.start_s -= LEAD_S
        cluster.start()
        enrol(cluster, world)
        whole = play(cluster, world, [])
    with new_cluster(monkeypatch, tmp_path / "parted", world, seed, num_nodes=5) as cluster:
        cluster.start_s -= LEAD_S
        cut_into_parts(cluster, world)
        before, parted = sum(terms(cluster).values()), play(cluster, world, FAULTS)
        num_takeovers = sum(terms(cluster).values()) - before
        assert holders(cluster) == HOLDERS
    assert share_held_up(parted, whole, 0.6) <= 0.005
    frames = [line.location.frame for line in parted.feed if line.report_ids]
    assert set(frames[frames.index("tied") :]) == {"tied"}
    assert_as_good(parted, whole, REVISIONS_A_TAKEOVER * num_takeovers)

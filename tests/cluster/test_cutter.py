"""What a cut may take, on the pure logic."""

import random

import msgspec
import pytest

from soundfix.cluster.cells.cutter import LAG_S, Cutter, Progress
from soundfix.store.cuts import START, divide, take_cut
from soundfix.store.records import Cut, Run

NODES = ("a", "b", "c")
CELL = 1
DIVIDED = msgspec.structs.replace(divide(100, 4, 0.0), num_cuts=1)


def progress(epochs, num_applied, cut):
    """`epochs` has the epoch of each of the cell's lines, whose cursors count from 1."""
    lasts = {epoch: cursor for cursor, epoch in enumerate(epochs[:num_applied], 1) if cursor > cut[0]}
    runs = [Run(CELL, max(epochs.index(epoch), cut[0]), last, epoch) for epoch, last in lasts.items()]
    return Progress((num_applied, epochs[num_applied - 1]) if num_applied else START, runs, {}, 0, None)


def new_cutter(now_s=0.0):
    cutter = Cutter()
    cutter.set_replicas({CELL: NODES}, now_s)
    return cutter


def test_a_slow_replica_is_waited_for_only_briefly_and_one_alone_is_never_enough():
    cutter = new_cutter()
    for node, num_applied in zip(NODES, (9, 7, 3), strict=True):
        cutter.hear(CELL, node, progress([1] * 9, num_applied, START))
    assert cutter.propose(DIVIDED, {}, 0.0)[0] == [Run(CELL, 0, 3, 1)]
    assert cutter.propose(DIVIDED, {}, LAG_S)[0] == [Run(CELL, 0, 7, 1)]
    for node in NODES[1:]:
        cutter.lose(CELL, node)
    assert cutter.propose(DIVIDED, {}, 1.0)[0] == []


@pytest.mark.parametrize("runs", [[Run(0, 99, 105, 4)], [Run(0, 100, 105, 3)], [Run(0, 100, 101, 4)] * 2])
def test_a_cut_that_would_repeat_a_line_or_lower_an_epoch_is_void(runs):
    assert take_cut(DIVIDED, Cut(2, 0.0, runs, [])) is None


@pytest.mark.parametrize("seed", range(100))
def test_each_line_is_cut_once_under_its_own_epoch_when_a_majority_has_it(seed):
    """Replicas lag and fail, two leaders cut at once and are replaced, and cuts land late or twice."""
    draw = random.Random(seed)
    epochs = sorted(draw.choices(range(1, 30), k=200))
    head, applied, leaders = DIVIDED, dict.fromkeys(NODES, 0), [new_cutter(), new_cutter()]
    sent, taken = [], []
    for step in range(2000):
        now_s, calm = step / 100, step > 1500
        node, leader = draw.choice(NODES), draw.randrange(2)
        applied[node] = min(applied[node] + (draw.random() < (0.5 if node == "a" or calm else 0.3)), 200)
        applied[node] = 200 if calm else applied[node]
        if not calm and draw.random() < 0.01:
            leaders[leader] = new_cutter(now_s)
        elif not calm and draw.random() < 0.2:
            leaders[leader].lose(CELL, node)
        else:
            leaders[leader].hear(CELL, node, progress(epochs, applied[node], head.cells.get(CELL, START)))
        if runs := leaders[leader].propose(head, {}, now_s)[0]:
            assert sorted(applied.values())[1] >= runs[0].last
            sent.append(Cut(head.num_cuts + 1, now_s + draw.uniform(-1, 1), runs, []))
        if sent and (after := take_cut(head, draw.choice(sent[-4:]))):
            assert after[0].published_s >= head.published_s
            head, (segment,), _ = after
            assert segment.site_after == DIVIDED.cursor + len(taken)
            taken += [(cursor, head.cells[CELL][1]) for cursor in range(segment.after + 1, segment.last + 1)]
    assert taken == list(enumerate(epochs, 1))
    assert head.epoch == DIVIDED.epoch + len(set(epochs))

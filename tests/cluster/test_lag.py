"""Nobody waits for a node that is much slower than the others, and nobody moves when all are slow."""

import itertools

import pytest

from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.serving.lag import Lag
from soundfix.model.calibration import Calibration
from soundfix.store.schema.records import Beat
from tests.support.cluster.simulated_faults import delay_log
from tests.support.cluster.simulation import Cluster
from tests.support.store.ledgers import START_S

PROMPT_S = 0.05


class Nodes:
    """Each has one beat on its way at a time. Some beat more often than others, as holders do."""

    def __init__(self, count):
        self.now_s, self.lags = 0.0, {f"n{number}": Lag() for number in range(count)}
        self.behind_s = {}
        """By node: how late it applies the log."""
        self.delaying = set()
        """Those that have ever told wide streams to leave."""
        self._heard, self._sent = {}, {name: (0.0, 0.0, self._beat(name)) for name in self.lags}

    def _beat(self, name):
        fields = "round_trip_s", "lags", "pause_s", "sheds_gateways"
        said = {field: getattr(self.lags[name], field) for field in fields}
        return Beat(name, 0, 0, [], {}, 0, **said)

    def run(self, duration_s, round_trip_s):
        """Return each change of the nodes that lag, with its time from now."""
        began_s, changes, lagging = self.now_s, [], self.lagging()
        while self.now_s < began_s + duration_s:
            name = min(self._sent, key=lambda name: self._sent[name][0])
            self.now_s, took_s, self._heard[name] = self._sent[name]
            self.lags[name].note_round_trip(took_s)
            for each, lag in self.lags.items():
                if each == name or lag.hear(name, took_s + self.behind_s.get(each, 0.0), self.now_s):
                    others = [beat for beat in self._heard.values() if beat.node != each]
                    lag.compare(each, others, True, self.now_s)
                self.delaying |= {each} if lag.delays_lines(self.now_s) else set()
            gap_s, next_s = max((0.25 if name < "n2" else 0.1) - took_s, 0), round_trip_s(name)
            self._sent[name] = self.now_s + gap_s + next_s, next_s, self._beat(name)
            self.lags[name].note_beat_sent(self.now_s + gap_s)
            if lagging != (lagging := self.lagging()):
                changes.append((self.now_s - began_s, lagging))
        return changes

    def lagging(self):
        return [name for name, lag in self.lags.items() if lag.lags]

    def shedding(self):
        return [name for name, lag in self.lags.items() if lag.sheds_gateways]


@pytest.fixture
def nodes():
    (nodes := Nodes(6)).run(5, lambda _: PROMPT_S)
    return nodes


def test_a_slow_node_lags_within_seconds_and_is_tried_again_after_it_has_been_prompt(nodes):
    ((began_s, lagging),) = nodes.run(60, lambda name: 0.4 if name == "n3" else PROMPT_S)
    assert began_s < 4 and lagging == ["n3"] and nodes.lags["n3"].sheds_clients(nodes.now_s)
    assert nodes.shedding() == ["n3"]
    assert nodes.run(10, lambda _: PROMPT_S) == [] and not nodes.lags["n3"].sheds_clients(nodes.now_s)
    ((ended_s, lagging),) = nodes.run(60, lambda _: PROMPT_S)
    assert 50 < ended_s < 56 and not lagging


def test_a_node_that_is_prompt_only_while_it_is_relieved_is_tried_ever_more_seldom(nodes):
    changes = nodes.run(3000, lambda name: 0.4 if name == "n0" and not nodes.lagging() else PROMPT_S)
    tried_s = [time_s for time_s, lagging in changes if not lagging]
    assert len(tried_s) <= 6 and tried_s[-1] - tried_s[-2] > 900


@pytest.mark.parametrize("slow_s", [0.25, 0.6, 3.0])
def test_nobody_lags_when_the_whole_log_becomes_slow_or_quick_again(nodes, slow_s):
    for duration_s in (0.3, 1, 2, 5, 30):
        assert nodes.run(duration_s, lambda _: slow_s) == nodes.run(10, lambda _: PROMPT_S) == []


def test_one_pause_is_no_lag(nodes):
    times_s = itertools.chain([2.5], itertools.repeat(PROMPT_S))
    assert nodes.run(10, lambda name: next(times_s) if name == "n3" else PROMPT_S) == []


def test_nobody_lags_while_two_nodes_are_late(nodes):
    assert nodes.run(60, lambda name: 0.5 if name >= "n4" else PROMPT_S) == []
    assert nodes.lags["n4"].is_strained(nodes.now_s)


def test_nobody_lags_while_the_others_have_no_time_to_spare(nodes):
    for lag in nodes.lags.values():
        lag.pause_s = 0.02
    assert nodes.run(60, lambda name: 0.5 if name == "n3" else PROMPT_S) == []


def test_nothing_more_moves_when_the_nodes_that_took_the_work_are_late_in_turn(nodes):
    nodes.run(5, lambda name: 0.4 if name == "n3" else PROMPT_S)
    assert nodes.run(20, lambda name: 0.9 if name in ("n1", "n3") else PROMPT_S) == []
    assert not any(lag.sheds_clients(nodes.now_s) for lag in nodes.lags.values())
    for late in ("n1", "n2 n4", "n0 n1 n2 n4 n5"):
        assert nodes.run(15, lambda name, late=late: 0.9 if name in late else PROMPT_S) == []


def busy(count):
    for lag in (nodes := Nodes(count)).lags.values():
        lag.pause_s = 0.02
    nodes.run(5, lambda _: PROMPT_S)
    return nodes


@pytest.mark.parametrize(
    ("count", "num_late", "num_shedding"), [(3, 1, 1), (6, 2, 1), (11, 4, 2), (20, 6, 4)]
)
def test_a_few_late_nodes_send_their_gateways_to_busy_ones_and_nothing_else(count, num_late, num_shedding):
    nodes = busy(count)
    late = list(nodes.lags)[-num_late:]
    assert nodes.run(5, lambda name: 0.6 if name in late else PROMPT_S) == []
    assert len(first := nodes.shedding()) == num_shedding and set(first) <= set(late) == nodes.delaying
    for _ in range(50):  # They are relieved, and the others are late in turn.
        assert nodes.run(1, lambda name: PROMPT_S if name in first else 0.6 if name in late else 0.1) == []
        assert nodes.shedding() == first


@pytest.mark.parametrize("count", [3, 6, 12])
@pytest.mark.parametrize("slow_s", [0.25, 0.6, 3.0])
def test_nothing_leaves_a_busy_node_when_all_are_slow_or_the_log_stalls(count, slow_s):
    nodes = busy(count)
    for duration_s in (0.3, 1, 2, 5, 30):
        nodes.run(duration_s, lambda _: slow_s)
        nodes.run(10, lambda _: PROMPT_S)
        assert not nodes.shedding() and not nodes.delaying


def test_gateways_stay_if_only_one_other_node_could_take_them():
    (nodes := busy(2)).run(30, lambda name: 1.0 if name == "n1" else PROMPT_S)
    assert not nodes.shedding()


def test_a_node_does_not_wait_for_its_beat_to_learn_that_it_is_late():
    nodes = busy(12)
    nodes.behind_s = {"n3": 2.0}
    nodes.run(1.5, lambda name: 5.0 if name == "n3" else PROMPT_S)
    assert nodes.delaying == {"n3"}
    nodes.run(1.5, lambda _: PROMPT_S)
    assert nodes.shedding() == ["n3"]


def test_a_beat_that_is_only_lost_moves_nothing():
    nodes, times_s = busy(12), itertools.chain([5.0], itertools.repeat(PROMPT_S))
    nodes.run(10, lambda name: next(times_s) if name == "n3" else PROMPT_S)
    assert not nodes.shedding() and not nodes.delaying


def test_a_machine_that_is_much_slower_than_most_is_shunned_for_a_minute():
    nodes = busy(12)
    own, slow = nodes.lags["n0"], nodes.lags["n3"]
    assert own.slow_others(nodes.now_s) == []
    slow.pause_s = 0.05
    nodes.run(1, lambda _: PROMPT_S)
    slow.pause_s = 0.02
    for duration_s, shunned in ((50, ["n3"]), (15, [])):
        nodes.run(duration_s, lambda _: PROMPT_S)
        assert own.slow_others(nodes.now_s) == shunned


def test_a_sole_part_leaves_a_leader_that_lags_but_is_never_silent(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(3)
        delay_log(cluster, slow := cluster.leader(), 0.18)
        cluster.until(lambda: cluster.leader() not in (slow, None), limit_s=6)
        assert [node.name for node in cluster.leader().service.health() if node.lagging] == [slow.name]


def test_the_first_node_back_from_an_outage_is_not_judged_by_the_others_earlier_round_trips():
    lag, others = Lag(), [Beat(name, 0, 0, [], {}, 0, round_trip_s=PROMPT_S) for name in ("n2", "n3")]
    lag.compare("n1", others, True, 0.0)
    for now_s in range(18, 50):
        lag.note_round_trip(1.0)
        lag.compare("n1", others, True, now_s)
        assert now_s > 30 or not lag.lags
    assert lag.lags


@pytest.mark.parametrize(
    ("own_s", "others_s", "lags"),
    [(1.5, 0.01, True), (0.3, 0.01, False), (1.5, 0.6, False), (1.5, 0.0, False)],
)
def test_a_node_lags_if_it_alone_is_slow_to_write_its_archive(own_s, others_s, lags):
    lag, others = Lag(), [Beat(name, 0, 0, [], {}, 0, archive_s=others_s) for name in ("n2", "n3")]
    lag.archive_s = own_s
    for now_s in range(10):
        lag.compare("n1", others, True, now_s)
    assert lag.lags == lags


def test_the_lead_leaves_a_node_whose_archive_is_slow(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, Calibration(), START_S) as cluster:
        cluster.start()
        cluster.run(3)
        slow = cluster.leader()
        own = slow.service._replica.archiver
        monkeypatch.setattr(Archiver, "write_s", property(lambda each: 1.5 if each is own else 0.01))
        cluster.until(lambda: cluster.leader() not in (slow, None), limit_s=6)
        assert [node.name for node in cluster.leader().service.health() if node.lagging] == [slow.name]

"""No step of a busy part's holder may read or do so much that its node takes it for lost."""

from collections import Counter

import numpy as np
import pytest

from soundfix.simulator.truth import make_world
from soundfix.site.bursts.search import Burst, Role
from soundfix.site.feed.published import Published
from soundfix.site.health.deafness import Deafness
from soundfix.site.health.reachability import Reachability
from soundfix.site.leader import Leader
from soundfix.site.parts import duty
from tests.support.site.parted import begun

END_S = 60


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 31, num_arrays=800, duration_s=END_S)


def counting(run, monkeypatch, name, size):
    """Returns, by step, the sizes of what a method of the run's history has answered."""
    counts, read = Counter(), getattr(type(run.history), name)

    def counted(*given):
        counts[run.now_s] += size(answer := read(*given))
        return answer

    monkeypatch.setattr(type(run.history), name, counted)
    return counts


def test_a_backlog_s_search_reads_a_busy_past_in_small_steps(world, monkeypatch):
    run = begun(world)
    run.until(END_S + 150)
    counts, backlog = counting(run, monkeypatch, "events_between", len), run.leaders[0]._bursts.backlog
    late = world.reports[world.reports["kind"] > 0][::40]
    backlog.add(late, late["received_s"])
    run.until(END_S + 200)
    assert counts.total() >= 0.9 * len(run.located()) > 1000 and max(counts.values()) < 1000
    assert not run.leaders[0]._leader.repairs.unplaced.pending


def test_a_search_whose_steps_are_slow_takes_few_at_once_and_goes_on_between_chores(world):
    run, steps = begun(world), Counter()
    run.until(END_S + 150)
    site = run.leaders[0]

    def slow_search():
        for _ in range(40):
            steps[run.now_s] += 1
            yield True

    site.timer, site._leader.repairs.unplaced._late = lambda: 0.02 * steps.total(), slow_search()
    run.until(END_S + 156)
    assert max(steps.values()) <= 4 and len(steps) >= 2 * 6


def test_a_burst_with_no_place_is_not_compared_with_every_event_of_its_moment(world, monkeypatch):
    run = begun(world)
    run.until(END_S + 40)
    site, free = run.leaders[0], world.reports[world.reports["received_s"] > world.header.start + 30][:6]
    burst = Burst(
        free["id"].tolist(), [], free["array"], free["kind"][0], free["received_s"][0], role=Role.REST
    )
    counts = counting(run, monkeypatch, "reports_with_ids", lambda _: 1)
    site._places.update(site._epoch)
    site._places.xyz_m[burst.hearers] = np.nan
    account = site._leader.repairs.unplaced._last_account
    assert len(account.events_near(burst, free, site._places, site._epoch)) > 200
    account.judge(burst, free, burst.heard_s, site._places, site._epoch)
    assert counts.total() <= 1


def test_a_heavy_part_does_one_chore_a_step_and_each_every_second(world, monkeypatch):
    monkeypatch.setattr(duty, "HEAVY_HZ", -1.0)
    run, done = begun(world), []
    chores = (Reachability, "judge"), (Deafness, "mark"), (Leader, "tell_unplaced"), (Leader, "do_chores")
    run.until(5)
    for owner, name in chores:

        def noted(*given, name=name, chore=getattr(owner, name)):  # noqa: B008
            done.append((run.now_s, name))
            return chore(*given)

        monkeypatch.setattr(owner, name, noted)
    run.until(15)
    times_s, names = zip(*done, strict=True)
    assert np.diff(times_s).min() > 0
    assert len(Counter(names)) == len(chores) and min(Counter(names).values()) >= 9


def test_a_new_standby_reads_no_events_until_it_has_been_told_whose_lines_it_follows(world, monkeypatch):
    run = begun(world)
    run.until(20)
    run.leaders.clear()
    monkeypatch.setattr(run.history, "news", lambda *_: None)
    counts = counting(run, monkeypatch, "events_between", lambda _: 1)
    run.stand_by(0)
    run.until(23)
    assert run.standbys[0]._tracks.recent and not counts


def test_a_new_core_reads_the_events_around_a_sound_in_one_pass(world, monkeypatch):
    """A large site's index for those seconds outgrows its cache, so each further read would unpack it all."""
    run = begun(world)
    run.until(40)
    monkeypatch.setattr(Published, "_recall_incidents", lambda *_: iter(()))
    view, time_s = Published(run.history), world.header.start + 20
    counts = counting(run, monkeypatch, "events_between", lambda _: 1)
    view.recall(time_s)
    assert len(view.between(time_s - 5, time_s + 5)) > 100 and counts.total() == 1


def test_the_chores_of_a_round_agree_on_the_arrays_though_new_ones_come_at_every_step(monkeypatch):
    monkeypatch.setattr(duty, "HEAVY_HZ", -1.0)
    run, sizes, tell = begun(make_world("grove", 31, duration_s=20)), [], Leader.tell_unplaced

    def noted(leader, bursts, *rest):
        sizes.append((len(bursts._background.present_hz), len(run.world.roster.arrays)))
        tell(leader, bursts, *rest)

    run.until(5)
    monkeypatch.setattr(Leader, "tell_unplaced", noted)
    for step in range(100):
        run.world.roster.arrays.add(f"new{step}")
        run.until(5 + step / 10)
    assert len(sizes) >= 8 and all(known == named for known, named in sizes)

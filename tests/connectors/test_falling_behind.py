"""A tool that is too slow for the site gets gunshots first, and the operator is told."""

import threading

import pytest

from soundfix.cluster.serving.epochs_api import EpochsApi
from soundfix.connectors import arrivals, courier
from soundfix.connectors.agenda import Agenda, Rank
from tests.support.connectors.alerts import site, until_corrected, until_placed, until_served
from tests.support.connectors.outbox import Run
from tests.support.connectors.waking_the_right_ranger import phone
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import wait_for

__all__ = ["phone", "site"]


def taken_ranks(waiting, limit):
    agenda, ranks = Agenda(), {f"i{number + 1}": rank for number, rank in enumerate(waiting * 20)}
    for name, rank in ranks.items():
        agenda.add(name, 0.0, rank)
    return [ranks[name] for _ in range(16 // limit) for name in agenda.take(0.0, limit)]


@pytest.mark.parametrize("limit", [1, 8])
def test_a_gunshot_goes_before_every_routine_update(limit):
    assert taken_ranks([Rank.UPDATE, Rank.OLD, Rank.SHOT], limit) == [Rank.SHOT] * 16


@pytest.mark.parametrize("limit", [1, 8])
@pytest.mark.parametrize("rank", [Rank.RETRACTION, Rank.CORRECTION])
def test_corrections_keep_half_of_the_calls_even_if_they_come_free_one_at_a_time(rank, limit):
    assert sorted(taken_ranks([Rank.UPDATE, rank, Rank.SHOT], limit)) == [Rank.SHOT] * 8 + [rank] * 8


def test_an_alert_s_wait_outlasts_newer_ones_and_a_failover():
    run = Run()
    run.publish()
    run.wait(40, limit=0)
    run.publish()
    run.wait(1, limit=1)
    assert (len(run.sent), run.outbox.oldest_wait_s(run.now_s)) == (1, 41)
    run.restart()
    run.wait(1, limit=0)
    assert run.outbox.oldest_wait_s(run.now_s) == 42
    run.wait(1)
    assert run.outbox.oldest_wait_s(run.now_s) == 0


def test_the_gap_between_a_saw_s_updates_is_no_wait():
    run = Run()
    first = run.publish(kind="chainsaw")
    for _ in range(400):
        run.publish(kind="chainsaw", incident=first.incident)
        run.wait(1)
        assert run.outbox.oldest_wait_s(run.now_s) <= 1


def test_a_slow_webhook_is_sent_many_gunshots_at_once_and_is_a_problem_until_it_has_all(site, monkeypatch):
    monkeypatch.setattr(courier, "BEHIND_S", 0.2)
    real_answer, calls, released = site.first.answer, [], threading.Event()

    def answer(request, body):
        calls.append(body)
        released.wait()
        return real_answer(request, body)

    def problems():
        return node.ask("GET", "/v1/problems").body

    site.first.answer = answer
    with site.node() as node:
        try:
            until_placed(node)
            assert node.sample("soundfix_alerts_total", {"name": "first", "outcome": "opened"}) == 0
            node.publish(*(node.line() for _ in range(50)))
            wait_for(lambda: len(set(calls)) >= 40)
            wait_for(lambda: b"Alerts are late for first" in problems())
            assert node.sample("soundfix_alerts_oldest_owed_seconds", {"name": "first"}) >= 0.2
        finally:
            released.set()
        until_served(node)
        wait_for(lambda: b"Alerts" not in problems())
        assert node.sample("soundfix_alerts_oldest_owed_seconds", {"name": "first"}) == 0
    assert len(site.first.by_id) == 50


@pytest.mark.parametrize("is_restarted", [False, True])
def test_new_ties_bring_a_tool_every_sound_that_is_now_in_its_section(site, phone, monkeypatch, is_restarted):
    monkeypatch.setattr(EpochsApi, "is_cut", True)
    monkeypatch.setattr(arrivals, "MAX_PAGE", 3)
    site.edit('name = "first",', 'name = "first", sections = ["Río Sur"],')
    with site.node() as node, monkeypatch.context() as stalled:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=20_000))
        # The first is months old.
        lines = node.publish(
            *(shot(node, wrong, time=node.service.now_s() - 1e7 / n**9) for n in range(1, 9))
        )
        until_served(node)
        assert not site.first.by_id
        if is_restarted:
            stalled.setattr(arrivals.Arrivals, "take", lambda *_: [])
        adopt(node, Axes("f2"))
        until_corrected(node)
        if not is_restarted:
            wait_for(lambda: len(site.first.by_id) == len(lines))
    with site.node():
        wait_for(lambda: {name for _, name in site.first.news} == {line.incident for line in lines})

"""In which order a node reads requests of reports, and what it spends on those that it cannot take."""

import asyncio
from types import SimpleNamespace

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.serving.lanes import Upload
from soundfix.store.ledger.senders import Sender
from soundfix.web import admission, ingest
from soundfix.web.admission import Admission, RefusalPace
from tests.support.web.lean_path import BY_AIOHTTP, Link, line, request
from tests.support.web.scripted import DEADLINE_S, wait_for


def order_of_reading(uploads):
    """Queue (name, bytes, is_backlog, is_abandoned) while there is no room, and return the names as read."""
    read, intake = [], SimpleNamespace(has_room=lambda _: False)

    def steps(upload):
        yield True
        read.append(upload.sender.name)

    async def main():
        queues = Admission(intake, steps)
        for name, size, is_backlog, is_abandoned in uploads:
            queues.take(Upload(Sender(name), bytes(size), print, is_abandoned.__bool__, is_backlog))
        intake.has_room = lambda _: True
        while any(queues._queues):
            await asyncio.sleep(0.001)

    asyncio.run(asyncio.wait_for(main(), DEADLINE_S))
    return read


def test_small_requests_go_first_backlogs_last_and_abandoned_ones_never():
    uploads = [("backlog", 200, True, False), ("huge", 10**6, False, False), ("busy", 10**5, False, False)]
    uploads += [("usual", 10**4, False, False), ("hedge", 200, False, True), ("shot", 200, False, False)]
    *live, one, other = order_of_reading(uploads)
    assert (live, {one, other}) == (["shot", "usual", "busy"], {"backlog", "huge"})


def test_a_standing_queue_gives_its_newest_request_first(monkeypatch):
    uploads = [(name, 200, False, False) for name in "abc"]
    monkeypatch.setattr(admission, "_STANDING_S", DEADLINE_S)
    assert order_of_reading(uploads) == list("abc")
    monkeypatch.setattr(admission, "_STANDING_S", 0.0)
    assert order_of_reading(uploads) == list("cba")


def test_a_request_that_finds_no_room_in_time_is_refused_unread(node, monkeypatch):
    monkeypatch.setattr(admission, "_LONGEST_WAIT_S", 0.05)
    monkeypatch.setattr(node.service.intake, "has_room", lambda _: False)
    monkeypatch.setattr(ingest, "_as_lines", None)
    with Link(node) as link:
        short, long = link.ask(request(line(1))), link.ask(request(line(1), headers=BY_AIOHTTP))
    assert short == long and (short[0], short[1]["Retry-After"]) == (429, "1")


def test_a_low_priority_makes_a_backlog_of_any_request(node):
    lane, waiting = node.service.intake._backlog, []
    put, lane.put = lane.put, lambda *given: waiting.append(given[1][0].seq) or put(*given)
    with Link(node) as link:
        for seq, headers in enumerate(["Priority: u=3", "Priority: u=7", BY_AIOHTTP + "priority: i, u=5"]):
            assert link.ask(request(line(seq), headers=headers + "\r\n"))[0] == 200
    assert waiting == [1, 2]


def test_refusals_are_prompt_until_they_are_many(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(admission, "time", clock)
    pace = RefusalPace()
    delays_s = [pace.delay_s(0) for _ in range(1000)]
    assert set(delays_s[:200]) == {0.0} and set(delays_s[202:]) == {1.0}
    assert pace.delay_s(400_000) == 9.0
    clock.monotonic = lambda: 1.0
    assert pace.delay_s(0) == 0.0


def test_both_ways_hold_a_refusal_back(node, monkeypatch):
    held = []
    monkeypatch.setattr(RefusalPace, "delay_s", lambda _, size: held.append(size) or 0.01)
    monkeypatch.setattr(node.service, "expecting", lambda *_: (_ for _ in ()).throw(Overloaded()))
    with Link(node) as link:
        assert [link.ask(request(line(1), headers=each))[0] for each in ("", BY_AIOHTTP)] == [429, 429]
    wait_for(lambda: held == [len(line(1))] * 2)

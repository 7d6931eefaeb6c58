"""When a tool is told what, in virtual time."""

import random

import msgspec
import pytest

from soundfix.cluster.serving.settings_desk import MAX_VALUE_BYTES
from soundfix.connectors.outbox import GIVE_UP_S, Outbox, Place
from soundfix.site.incidents import ALERT_KINDS, summarise
from soundfix.store.queries import Line
from tests.web.scripted import Author


class Run(Author):
    def __init__(self, cursor=0):
        super().__init__(cursor)
        self.now_s, self.feed, self.newest, self.sent = 0.0, [], {}, []
        self.stored = Place(cursor)
        self.take_over()

    def take_over(self):
        self.outbox = Outbox(self.stored, self.cursor, ALERT_KINDS)

    def publish(self, *arguments, **fields):
        line = self.line(*arguments, published=self.now_s, **fields)
        earlier = (self.newest[line.event],) if line.event in self.newest else ()
        self.feed.append(Line(self.cursor, b"", line, earlier))
        self.newest[line.event] = line
        return line

    def incident(self, name):
        return summarise([line for line in self.newest.values() if line.incident == name])

    def wait(self, seconds, arrives=True, acknowledged=True, limit=100):
        outbox = self.outbox
        for _ in range(seconds):
            outbox.read(
                [line for line in self.feed if line.cursor > outbox.cursor][: outbox.room], self.now_s
            )
            for name in outbox.due(self.now_s, limit):
                if alert := outbox.draft(self.incident(name), self.cursor, self.now_s):
                    self.sent += [alert] * arrives
                    (outbox.delivered if arrives and acknowledged else outbox.failed)(alert, self.now_s)
            self.now_s += 1


def test_an_hour_of_sawing_is_a_few_dozen_messages_and_the_last_is_whole():
    run = Run()
    for _ in range(1200):
        run.publish(kind="chainsaw", incident="i1")
        run.wait(3)
    run.wait(120)
    assert [alert.news for alert in run.sent] == ["opened"] + ["updated"] * 33
    assert run.sent[-1].incident.events == 1200


def test_a_trifling_revision_is_not_sent():
    run = Run()
    shot = run.publish()
    run.wait(1)
    run.publish(501, 500, revises=shot)
    run.wait(10)
    assert len(run.sent) == 1 and not run.outbox


def test_a_retraction_does_not_wait_for_the_next_update():
    run = Run()
    shot = run.publish()
    for x in (600, 700, 800):
        shot = run.publish(x, revises=shot)
        run.wait(30)
    run.publish(revises=shot, status="retracted")
    run.wait(2)
    assert run.sent[-1].news == "retracted"


def test_a_ghost_that_was_never_sent_is_not_retracted_and_opens_if_it_revives():
    run = Run()
    run.publish(revises=run.publish(), status="retracted")
    run.wait(5)
    assert run.sent == []
    run.publish(incident="i1")
    run.wait(1)
    assert [alert.news for alert in run.sent] == ["opened"]


def test_the_newest_goes_first_and_one_that_always_fails_is_given_up():
    run = Run()
    *_, newest = [run.publish() for _ in range(3)]
    run.wait(1, limit=1)
    assert run.sent[0].incident.incident == newest.incident
    run.now_s += GIVE_UP_S
    run.wait(1, arrives=False)
    assert not run.outbox


def test_a_full_outbox_fits_one_stored_value():
    run = Run(cursor=36**12 - 10_000)
    for _ in range(5000):
        run.publish()
    run.wait(20, limit=0)
    assert run.outbox.room == 0 and run.outbox.cursor < run.cursor
    assert len(msgspec.msgpack.encode(run.outbox.place())) < MAX_VALUE_BYTES


@pytest.mark.parametrize("seed", range(40))
def test_through_any_failures_a_tool_ends_with_the_truth(seed):
    run, draw = Run(), random.Random(seed)
    for _ in range(150):
        live = [line for line in run.newest.values() if line.status == "located"]
        x, luck = 100 * run.cursor, draw.random()
        if luck < 0.2 or not live:
            run.publish(x)
        elif luck < 0.3:
            run.publish(x, incident=draw.choice(run.feed).location.incident)
        elif luck < 0.55:
            run.publish(x, revises=draw.choice(live), status=draw.choice(["located", "retracted"]))
        elif luck < 0.65:
            run.stored = run.outbox.place()
        elif luck < 0.72:
            run.take_over()
        else:
            run.wait(1, draw.random() < 0.8, draw.random() < 0.8)
    run.wait(200)
    shown, opened = {}, set()
    for alert in run.sent:
        name = alert.incident.incident
        if not (alert.news == "opened" and name in opened):
            shown[name] = alert.incident
        opened |= {name} if alert.news == "opened" else set()
    truth = [run.incident(name) for name in {line.incident for line in run.newest.values()}]
    assert {(each.incident, each.events) for each in shown.values() if each.status == "located"} == {
        (each.incident, each.events) for each in truth if each.status == "located"
    }


def test_an_incident_that_began_with_another_kind_is_opened_when_it_proves_a_saw():
    run = Run()
    run.publish(kind="other", incident="i1")
    run.wait(2)
    run.publish(kind="chainsaw", incident="i1")
    run.wait(2)
    assert [(alert.news, alert.incident.kind) for alert in run.sent] == [("opened", "chainsaw")]

"""A tool ends right whichever tables and leaders write to it, and however the tables are changed."""

import asyncio
import contextlib
import json
import threading
import time
from types import SimpleNamespace

import pytest

from soundfix.connectors import outbox
from soundfix.connectors.courier import Shelf
from soundfix.connectors.tables import find_moves
from soundfix.connectors.told import Place, Records, Told
from soundfix.store.schema.records import LEADER
from tests.support.connectors.alerts import count, places, site, until_corrected, until_placed, until_served  # noqa: F401
from tests.support.connectors.outbox import DAY_S
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.scripted import Author, Node, wait_for


def add_table_for_other_sounds(site):  # noqa: F811
    site.edit(
        f'tool = "webhook", url = "{site.first.url}/hush", secret_file = "hook.key"',
        f'tool = "earthranger", url = "{site.ranger.url}", token_file = "er.token", kinds = ["other"]',
    )


def watch(ranger, after):
    """Call `after` with each request that has had its effect. It may give a status to answer with instead."""
    real_answer = ranger.answer

    def answer(request, body):
        status, data = real_answer(request, body)
        data = data and dict(data)
        return after(request.command, json.loads(body or "{}")) or status, data

    ranger.answer = answer


@pytest.mark.parametrize("answer", [None, 504])
def test_two_tables_that_edit_one_event_leave_it_new(site, monkeypatch, answer):  # noqa: F811
    monkeypatch.setattr(outbox, "_REPEAT_AFTER_S", ())
    add_table_for_other_sounds(site)
    edits, put_back = [], threading.Event()
    first_edit, second_look = threading.Event(), threading.Event()

    def after(method, body):
        if "event_details" in body and not edits:
            edits.append(body)
            first_edit.set()
            if not answer:
                second_look.wait(3)  # It never comes if the tables take turns.
            return answer
        if method == "GET" and edits and not second_look.is_set():
            second_look.set()
            if not answer:
                put_back.wait(0.5)
        elif body == {"state": "new"}:
            put_back.set()
        return None

    with site.node() as node:
        until_placed(node)
        (saw,) = node.publish(node.line(kind="chainsaw", sort="lasting"))
        until_served(node)
        watch(site.ranger, after)
        node.publish(node.line(kind="chainsaw", sort="lasting", incident=saw.incident))
        wait_for(first_edit.is_set)
        node.publish(node.line(kind="other", sort="lasting", incident=saw.incident))
        until_served(node)
    assert (site.event["state"], site.event["event_details"]["events"]) == ("new", 3)


def test_a_leader_that_has_been_replaced_unawares_puts_no_state_back(site):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (fired,) = node.publish(node.line())
        until_served(node)
        seat, calls = node.service._replica.ledger.state.seats[LEADER], []

        def after(method, body):
            calls.append(body.get("state", method))
            if calls == ["GET", "PATCH", "GET"]:
                seat.term += 1
                site.event["state"] = "resolved"

        watch(site.ranger, after)
        node.publish(node.line(600, revises=fired))
        wait_for(lambda: calls[3:] or count(node, "er", "failed"))
    assert site.event["state"] == "resolved"


@pytest.mark.parametrize(("held_up", "state"), [(1, "active"), (3, "resolved")])
def test_an_answer_that_was_held_up_does_not_undo_what_a_ranger_did_meanwhile(site, held_up, state):  # noqa: F811
    author, calls = Author(), []
    send(site, "er", alert_of("opened", first := author.line()))

    def after(method, _):
        calls.append(method)
        if len(calls) == held_up:
            site.event["state"] = state
            time.sleep(3)

    watch(site.ranger, after)
    send(site, "er", alert_of("updated", moved := author.line(600, revises=first)))
    assert (site.event["state"], site.event["location"]["longitude"]) == (state, moved.lon)


@contextlib.contextmanager
def restarted(site, before):  # noqa: F811
    with site.node() as node:
        node.epoch = before.epoch
        yield node


@pytest.mark.parametrize("age_s", [0, 3 * DAY_S])
def test_an_added_kind_is_corrected_only_from_when_it_was_added(site, age_s):  # noqa: F811
    site.edit('tool = "', 'kinds = ["chainsaw"], tool = "')
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=800))
        node.publish(shot(node, wrong, time=time.time() - age_s))
        (saw,) = node.publish(shot(node, wrong, time=time.time() - age_s, kind="chainsaw"))
        until_served(node)
    site.edit('["chainsaw"]', '["chainsaw", "Gunshot"]')
    with restarted(site, node) as node:
        wait_for(lambda: all("gunshot" in place.since for place in places(node).values()))
        (fired,) = node.publish(shot(node, wrong, time=time.time() - age_s))
        until_served(node)
    with restarted(site, node) as node:
        adopt(node, right := Axes("f2"))
        until_corrected(node)
    latest = {each["data"]["incident"]: each["data"]["lat"] for each in site.first.all}
    assert latest == dict.fromkeys((saw.incident, fired.incident), right.degrees(400 + 600j)[0])
    assert site.counts()[2:] == (2, 4)


@pytest.mark.parametrize("change", ["renamed", "kind moved"])
def test_what_one_table_sent_is_corrected_and_retracted_by_its_successor(site, change):  # noqa: F811
    heirs = f"""
      {{name = "er2", tool = "earthranger", url = "{site.ranger.url}", token_file = "er.token", KINDS}},
      {{name = "tak2", tool = "cot", host = "127.0.0.1", port = {site.tak.port}, tls = false, KINDS}}]"""
    path = site.folder / "soundfix.toml"
    settings = path.read_text()
    if change == "kind moved":
        path.write_text(settings[:-1] + heirs.replace("KINDS", 'kinds = ["other"]'))
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=800))
        ghost, _, _ = node.publish(*(shot(node, wrong, time=time.time() - s) for s in (0, 0, 3 * DAY_S)))
        until_served(node)
    path.write_text(settings.partition('{name = "er"')[0] + heirs.replace("KINDS", 'kinds = ["gunshot"]'))
    with restarted(site, node) as node:
        until_placed(node)
        node.publish(node.line(revises=ghost, status="retracted"))
        adopt(node, right := Axes("f2"))
        until_corrected(node)
    lat = right.degrees(400 + 600j)[0]
    assert sorted(each["state"] for each in site.ranger.all) == ["new", "new", "resolved"]
    assert [each["location"]["latitude"] for each in site.ranger.all if each["state"] == "new"] == [lat] * 2
    drawn = [float(each.find("point").get("lat")) for each in site.tak.items.values()]
    assert drawn == pytest.approx([lat] * 4, abs=1e-6)


@pytest.mark.parametrize("change", ["name", "url"])
def test_a_changed_table_keeps_the_alerts_that_were_waiting(site, change):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        (ghost,) = node.publish(node.line())
        until_served(node)
        site.ranger.status = 503
        waiting, _ = node.publish(node.line(), node.line(revises=ghost, status="retracted"))
        wait_for(lambda: count(node, "er", "failed"))
    with Node(site.folder) as node:
        (missed,) = node.publish(node.line())
    moved = site.ranger.url.replace("127.0.0.1", "localhost")
    site.edit(*(('name = "er"', 'name = "er2"') if change == "name" else (f"{site.ranger.url}/", moved)))
    site.ranger.status = None
    with site.node() as node:
        until_served(node)
    states = {each["event_details"]["incident"]: each["state"] for each in site.ranger.all}
    assert states == {ghost.incident: "resolved", waiting.incident: "new", missed.incident: "new"}


@pytest.mark.parametrize("way", ["joins another", "leaves another"])
def test_a_table_takes_its_waiting_alerts_to_its_new_address(site, way):  # noqa: F811
    def set_addresses(**by_kind):
        tables = (
            f'{{name = "{kind}", kinds = ["{kind}"], url = "{each.url}", '
            'tool = "webhook", secret_file = "hook.key"}'
            for kind, each in by_kind.items()
        )
        text = f'nodes = [{{name = "n1", dir = "n1"}}]\nalerts = [{", ".join(tables)}]'
        (site.folder / "soundfix.toml").write_text(text)

    dead, live = site.first, site.second
    dead.status, other = 503, live if way == "joins another" else dead
    set_addresses(gunshot=dead, other=other)
    with site.node() as node:
        until_placed(node)
        waiting, _ = node.publish(node.line(), node.line(kind="other"))
        wait_for(lambda: count(node, "gunshot", "failed"))
        wait_for(lambda: all(place.cursor == node.service.cursor for place in places(node).values()))
    with Node(site.folder) as node:
        (missed,) = node.publish(node.line())
    set_addresses(gunshot=live, other=other)
    with site.node() as node:
        wait_for(lambda: any(len(each.names) == 1 + (other is live) for each in places(node).values()))
        until_served(node, but=["other"] * (other is dead))
    told = {each["data"]["incident"] for each in live.by_id.values() if each["data"]["kind"] == "gunshot"}
    assert told == {waiting.incident, missed.incident}
    assert any(each["data"]["kind"] == "other" for each in live.by_id.values()) == (other is live)


def formers_of(phones, before=("ada", "bob")):
    """Return the phones from which each takes alerts, once these have replaced Ada's and Bob's in a file."""
    names = ["sms", "sms.2", "sms.3"]
    before = {
        key: Place(tool="apprise", address=key, names=[name], cursor=1, epoch=1)
        for key, name in zip(before, names, strict=False)
    }
    after = [
        SimpleNamespace(
            tables=[SimpleNamespace(settings=SimpleNamespace(name=name))],
            names=[name],
            tool_kind="apprise",
            address=phone,
        )
        for name, phone in zip(names, phones, strict=False)
    ]
    moves = find_moves(after, [key if key in before else None for key in phones], before)
    return [[former for former, _ in came] for came in moves]


@pytest.mark.parametrize("phones", [["bob"], ["new", "ada", "bob"], ["bob", "ada"]])
def test_a_phone_that_only_changes_its_line_takes_no_other_phones_alerts(phones):
    assert not any(formers_of(phones))


def test_each_phone_of_a_list_that_moves_takes_its_own_alerts_along():
    assert formers_of(["ada's new", "bob's new"]) == [["ada"], ["bob"]]


@pytest.mark.parametrize("phones", [["new", "ada's new", "bob's new"], ["bob's new"]])
def test_a_corrected_phone_whose_line_has_changed_too_takes_all_that_may_be_its_own(phones):
    assert "bob" in formers_of(phones)[-1]


def test_so_does_one_that_moves_up_as_one_ranger_leaves_and_another_joins():
    assert "cy" in formers_of(["ada", "cy's new", "di"], before=["ada", "bob", "cy"])[1]


def test_a_phone_that_takes_another_s_waiting_alert_is_still_known_to_have_had_it():
    class Former:
        async def load(self):
            return place, {"i1": Told("gunshot", 1.0)}

    async def read(*_):
        pass

    place, records = Place(tool="apprise", address="old", names=["sms"], cursor=1, epoch=1), Records()
    records["i1"] = Told("gunshot", 1.0, owed=False, sent=True, opened=True)
    phone = SimpleNamespace(address="new", traits=SimpleNamespace(wakes_people=True))
    table = SimpleNamespace(tool=phone, takes=lambda _: True)
    asyncio.run(Shelf.take_waiting(SimpleNamespace(read=read), place, records, Former(), table))
    assert (records["i1"].owed, records["i1"].sent) == (True, True)


@pytest.mark.parametrize("removed", ["table", "kind"])
def test_what_is_put_back_after_days_is_sent_no_history_but_has_its_ghosts_retracted(site, removed):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        beat(node)
        adopt(node, wrong := Axes("f1", shift_m=800))
        (ghost,) = node.publish(shot(node, wrong))
        until_served(node)
    site.edit('tool = "', 'kinds = ["owl"], tool = "')
    epoch, then = node.epoch, {"published": time.time() - 2 * DAY_S}
    with Node(site.folder) if removed == "table" else site.node() as node:
        node.epoch = epoch
        old, _ = node.publish(shot(node, wrong, **then), node.line(revises=ghost, status="retracted", **then))
        wait_for(lambda: not places(node)) if removed == "table" else until_served(node)
    site.edit('["owl"]', '["gunshot"]')
    with restarted(site, node) as node:
        until_placed(node)
        node.publish(node.line(600, revises=old))
        adopt(node, Axes("f2"))
        until_corrected(node)
    assert site.first.news == [(f"incident.{news}", ghost.incident) for news in ("opened", "retracted")]
    assert (site.event["state"], site.tak.items) == ("resolved", {})

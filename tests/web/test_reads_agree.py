"""A read gives all of its answer, and the same on every node. Marks stay with their sounds."""

import contextlib
import cProfile
import json
import pstats
import random
import socket
import time
from dataclasses import replace

import pytest

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.roles.messages import Decided
from soundfix.feed.history import Batch, Revision
from soundfix.model.ids import make_id
from soundfix.site.feed.incidents import summarise
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.steps import encode_steps
from soundfix.store.queries.search import find_incidents
from soundfix.store.queries.types import Query
from soundfix.web import downloads
from tests.support.web.feed_stream import BULK
from tests.support.web.maps import Axes, adopt, beat, shot
from tests.support.web.marks_ties_and_kinds import exported, incident, mark
from tests.support.web.scripted import ARCHIVE_FILE, Author, Node, region, wait_for


def moved_on(node, line, **fields):
    """Return a revision that begins an incident of its own."""
    return node.line(revises=line, incident=make_id("i", node.cursor + 1), **fields)


def publish_with_reports(node, *pairs):
    batch = Batch(node.epoch, time.time(), [Revision(line, ids) for line, ids in pairs], None)
    node.on_loop(node._core.outbox.put_nowait, Decided(node._core.term, list(encode_steps(batch)), 0.0))
    wait_for(lambda: node.service.cursor == node.cursor)


def test_an_incident_whose_only_event_changes_kind_stays_and_its_marks_follow_the_sound(node):
    (first,) = node.publish(node.line())
    mark(node, first, "confirmed", "blue van")
    (second,) = node.publish(moved_on(node, first, kind="other"))
    former, heir = incident(node, first), incident(node, second)
    assert (former["status"], former["kind"], former["cursor"]) == ("retracted", "gunshot", second.cursor)
    assert (
        [each["note"] for each in former["marks"]] == [each["note"] for each in heir["marks"]] == ["blue van"]
    )
    assert [(row["verdict"], row["note"]) for row in exported(node)] == [("confirmed", "blue van")]
    assert node.ask("GET", "/v1/incidents/izz").status == 404


def test_a_merged_twins_marks_are_shown_but_its_false_verdict_hides_nothing(node):
    real, twin = node.publish(node.line(), node.line())
    mark(node, twin, "false", "a double")
    node.publish(node.line(revises=twin, status="retracted", merged_into=real.event))
    found = incident(node, real)
    assert [each["incident"] for each in found["marks"]] == [twin.incident] and "mark" not in found
    assert [(row["verdict"], row["note"]) for row in exported(node)] == [("", "a double")]


def test_marks_follow_a_sound_that_is_retracted_and_located_anew(node):
    first, other = node.line(), node.line()
    publish_with_reports(node, (first, [1, 2, 3]), (other, [4, 5, 6]))
    mark(node, first, "confirmed", "carcass")
    gone, again = node.line(revises=first, status="retracted"), node.line(time=first.time + 0.01)
    publish_with_reports(node, (gone, []), (again, [2, 3, 7]))
    assert [len(incident(node, line)["marks"]) for line in (first, again, other)] == [1, 1, 0]


@pytest.mark.parametrize(
    "was", [{"kind": "other"}, {"status": "delayed"}], ids=["relabelled", "located late"]
)
def test_a_mark_does_not_cover_an_earlier_sound_that_joins_later(node, was):
    hidden, seen = node.publish(node.line(**was), node.line())
    mark(node, seen, "false")
    node.publish(node.line(510, 500, revises=seen))
    assert incident(node, seen)["mark"]["verdict"] == "false"
    node.publish(node.line(revises=hidden, kind="gunshot", incident=seen.incident))
    assert "mark" not in incident(node, seen)


def test_an_export_keeps_the_verdict_and_note_of_a_saw_that_goes_on(node):
    (saw,) = node.publish(node.line(kind="chainsaw"))
    mark(node, saw, "confirmed", "two men")
    mark(node, saw, "confirmed")
    node.publish(node.line(kind="chainsaw", incident=saw.incident))
    assert [(row["verdict"], row["note"]) for row in exported(node)] == [("confirmed", "two men")]
    mark(node, saw, "seen", "gone north", cursor="0")
    (row,) = exported(node)
    assert (row["verdict"], row["note"]) == ("confirmed", "gone north") and "| note" in row["marks"]


@pytest.mark.parametrize("box", ["", "&bbox=0,0,1000,1000&frame=f1"], ids=["anywhere", "box"])
@pytest.mark.parametrize("order", ["oldest", "newest"])
@pytest.mark.parametrize("what", ["events", "incidents"])
def test_pages_give_once_whatever_stands_throughout_however_it_changes(node, what, order, box):
    draw, live = random.Random(3), {}

    def publish(line):
        node.publish(line)
        live[line.event] = line
        if line.status == "retracted":
            del live[line.event]

    def join():
        return {"incident": draw.choice(list(live.values())).incident, "time": draw.uniform(0, 1000)}

    def names():
        return {getattr(line, what[:-1]) for line in live.values()}

    for number in range(40):
        publish(node.line(**join()) if number > 14 else node.line(time=draw.uniform(0, 1000)))
    standing, listed, page = names(), [], ""
    while page is not None:
        answer = node.ask("GET", f"/v1/{what}?limit=2&order={order}{box}" + (page and f"&page={page}")).json
        assert {each[what[:-1]] for each in answer[what]} <= names()
        if what == "events":
            assert all(each["cursor"] == live[each["event"]].cursor for each in answer[what])
        listed, page = listed + [each[what[:-1]] for each in answer[what]], answer["next"]
        publish(node.line(**join()))
        publish(node.line(revises=draw.choice(list(live.values())), **join()))
        publish(node.line(revises=draw.choice(list(live.values())), status="retracted"))
        standing &= names()
    assert len(listed) == len(set(listed)) and standing <= set(listed) and len(standing) > 8


def test_a_page_still_works_after_many_more_lines(node):
    _, second = node.publish(node.line(), node.line())
    page = node.ask("GET", "/v1/events?limit=1").json["next"]
    node.publish(*(node.line() for _ in range(2001)))
    answer = node.ask("GET", f"/v1/events?limit=1&page={page}").json
    assert ([each["event"] for each in answer["events"]], answer["next"]) == ([second.event], None)


def test_a_restarted_node_filters_a_delayed_line_as_it_did_before(tmp_path):
    query = "bbox=5000,5000,6000,6000&frame=f1&keepalive=0.2&after=0"
    with Node(tmp_path) as node:
        node.publish(regions=[region(state="degraded")])
        (far,) = node.publish(node.line(status="delayed", region_bbox_m=region().bbox_m))
        node.publish(regions=[region(published=time.time())])
        assert node.follow(query).until(far) == []
    with Node(tmp_path) as node:
        assert node.follow(query).until(far) == []


def test_a_client_that_is_catching_up_hears_of_each_change_of_a_region(node):
    lines = node.publish(*(node.line(reports=BULK) for _ in range(2500)), regions=[region()])
    listener, states = node.follow("after=0", token="admin"), []
    for state in ("degraded", "healthy"):
        node.publish(regions=[region(state=state)])
    while (fields := listener.event()).get("id") != lines[-1].cursor:
        if fields.get("event") == "region":
            states.append(json.loads(fields["data"])["state"])
    assert states == ["healthy", "degraded", "healthy"]


def test_a_revoked_stream_gets_no_later_line(node):
    issued = node.ask("POST", "/v1/tokens", '{"role":"viewer"}').json
    listener = node.follow(token=issued["token"])
    listener.event()
    node.ask("DELETE", f"/v1/tokens/{issued['id']}")
    node.publish(node.line())
    assert not any("id" in fields for fields in iter(listener.event, None))


def test_history_is_exported_as_gpx_once_no_region_is_left(node):
    beat(node)
    adopt(node, Axes("f1"))
    (line,) = node.publish(shot(node, Axes("f1")), regions=[])
    assert line.incident in node.ask("GET", "/v1/incidents?format=gpx").body.decode()


def test_a_source_that_moves_on_in_small_steps_is_shown_where_it_was_last_heard():
    author = Author()
    eastings_m = [0] * 30 + list(range(15, 195, 15))
    summary = summarise([author.line(x, 0, time=k, incident="i1") for k, x in enumerate(eastings_m)])
    assert (
        abs(summary.x - eastings_m[-1]) < summary.ellipse.semi_minor_m and summary.ellipse.semi_major_m < 40
    )


def test_a_saw_stays_a_saw_when_its_last_event_is_labelled_otherwise():
    author = Author()
    lines = [author.line(kind=kind, sort="lasting", incident="i1") for kind in ("chainsaw", "vehicle")]
    assert summarise(lines).kind == "chainsaw"


def test_an_incident_does_not_take_its_kind_from_a_sound_that_was_retracted():
    author = Author()
    saw, other = (author.line(kind=kind, incident="i1") for kind in ("chainsaw", "other"))
    assert summarise([other, author.line(revises=saw, status="retracted")]).kind == "other"


@pytest.mark.parametrize("is_cut", [False, True])
def test_an_export_that_is_cut_off_does_not_pass_for_whole_by_http_1_0(node, monkeypatch, is_cut):
    async def reports(*_):
        yield b"first\n"
        if is_cut:
            raise Unavailable("no majority")
        yield b"last\n"

    monkeypatch.setattr(node.service, "reports", reports)
    with socket.create_connection(("127.0.0.1", node.port)) as link:
        link.sendall(b"GET /v1/reports HTTP/1.0\r\nAuthorization: Bearer admin\r\n\r\n")
        with pytest.raises(ConnectionResetError) if is_cut else contextlib.nullcontext():
            assert link.makefile("rb").read().endswith(b"first\nlast\n")


def test_an_export_by_http_1_0_stays_cut_off_until_the_kernel_has_all_of_it(node, monkeypatch):
    async def reports(*_):
        for _ in range(200):
            yield bytes(1000)

    def reset_on_close(request, reset):
        request.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        request.transport.set_write_buffer_limits(1 << 20)
        unsent.append(request.transport.get_write_buffer_size())

    unsent = []
    monkeypatch.setattr(node.service, "reports", reports)
    monkeypatch.setattr(downloads, "_reset_on_close", reset_on_close)
    with socket.create_connection(("127.0.0.1", node.port)) as link:
        link.sendall(b"GET /v1/reports HTTP/1.0\r\nAuthorization: Bearer admin\r\n\r\n")
        while link.recv(16):
            pass
    assert unsent == [0, 0]


def test_a_tie_may_give_an_eui_in_capitals(node):
    beat(node, ["70b3d57ed0000001"])
    stored = node.ask("PUT", "/v1/ties", "array,lat,lon,accuracy_m\n70B3D57ED0000001,54,-2,8").json
    assert (stored["ties"][0]["array"], stored["unheard"]) == ("70b3d57ed0000001", [])


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("a1,54.1,-2.0,8\narray,lat,lon,accuracy_m\nb1,54.2,-2.0,8", "line 1: a tie is above the header"),
        ('<?xml version="1.0"?>\n<gpx><wpt lat="54.1" lon="-2.0"/></gpx>', "waypoint 1: `name` is empty"),
    ],
)
def test_a_sorted_file_or_a_nameless_waypoint_is_refused_with_the_cause(node, text, cause):
    assert cause in node.ask("PUT", "/v1/ties", text).json["error"]


def test_marks_follow_a_sound_that_was_not_the_incident_s_first(node):
    first = node.line()
    _, second = node.publish(first, node.line(incident=first.incident))
    mark(node, first, "confirmed", "carcass")
    _, moved = node.publish(
        node.line(revises=first, status="retracted"), moved_on(node, second, kind="other")
    )
    assert [each["note"] for each in incident(node, moved)["marks"]] == ["carcass"]


def test_marks_follow_a_sound_that_left_and_was_then_merged_into_another(node):
    first = node.line()
    _, second, other = node.publish(first, node.line(incident=first.incident), node.line(900, 900))
    mark(node, first, "confirmed", "carcass")
    moved = moved_on(node, second, kind="other")
    ends = [(moved, {"merged_into": other.event}), (first, {})]
    node.publish(moved, *(node.line(revises=line, status="retracted", **more) for line, more in ends))
    assert [each["note"] for each in incident(node, other)["marks"]] == ["carcass"]


def test_marks_follow_a_sound_that_is_located_anew_from_other_reports(node):
    publish_with_reports(node, (first := node.line(), [1, 2, 3]))
    mark(node, first, "confirmed", "carcass")
    gone = node.line(revises=first, status="retracted")
    again, apart = node.line(510, time=first.time + 0.1), node.line(700, time=first.time)
    publish_with_reports(node, (gone, []), (again, [4, 5, 6]), (apart, [7, 8, 9]))
    assert [len(incident(node, line)["marks"]) for line in (again, apart)] == [1, 0]


@pytest.mark.parametrize("at_once", [False, True])
def test_an_incident_s_cursor_is_that_of_the_line_by_which_a_sound_left(node, at_once):
    first = node.line()
    lines = [first, second := node.line(incident=first.incident)]
    if not at_once:
        node.publish(*lines)
        incident(node, first)
    left = moved_on(node, second, kind="other")
    node.publish(*lines[: 2 * at_once], left, node.line(revises=left))
    assert incident(node, first)["cursor"] == left.cursor


def test_an_incident_s_cursor_does_not_fall_when_its_newest_sound_leaves(node):
    first = node.line()
    _, second = node.publish(first, node.line(incident=first.incident))
    node.publish(moved_on(node, second, kind="other"))
    assert int(incident(node, first)["cursor"]) >= int(second.cursor)


@pytest.mark.parametrize("bbox", [None, (-180, -90, 180, 90)])
def test_the_work_of_a_next_page_grows_only_in_step_with_the_revisions_since_the_first(node, tmp_path, bbox):
    def work_after(count):
        lines = node.publish(*(node.line() for _ in range(count)))
        node.ask("GET", "/v1/incidents?limit=1")
        query = Query(since_s=lines[0].time, bbox=bbox, limit=1)
        page = find_incidents(archive, query, []).next
        node.publish(*(node.line(revises=line) for line in lines))
        node.ask("GET", "/v1/incidents?limit=1")
        with cProfile.Profile() as calls:
            assert len(find_incidents(archive, replace(query, page=page, limit=1000), []).items) == count - 1
        return pstats.Stats(calls).total_calls

    with contextlib.closing(Archive(tmp_path / ARCHIVE_FILE)) as archive:
        assert work_after(100) * 6 > work_after(400)

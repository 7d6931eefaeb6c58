"""No tap loses a note or changes a verdict unseen, and the page reckons a verdict as the service does."""

import random
import re

import msgspec
import pytest
from playwright.sync_api import expect

from soundfix.formats.exports import mark_words
from soundfix.store.ledger.marks import Mark, verdict_of
from soundfix.store.queries.types import StoredIncident
from tests.support.web.map_page import PHONE, browser, cut_off, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_touch import POLLS, exported, opened
from tests.support.web.map_page_truth import until, words
from tests.support.web.map_page_verdicts import hold_two_verdicts
from tests.support.web.marks_ties_and_kinds import incident, mark
from tests.support.web.scripted import region

# ruff: noqa: F811
RECKON = """async (histories) => {
    const { Store } = await import("/static/store.js");
    const { wordsOf } = await import("/static/verdicts.js");
    return histories.map((steps) => {
        const store = new Store();
        for (const [method, argument] of steps) store[method](argument);
        return [store.rulingMark("i1")?.verdict ?? null, wordsOf(store.marksOf("i1"))];
    });
}"""


def random_history(rng):
    """Return what a page is told of an incident, and what the service makes of the same."""
    marks, steps, joined = [], [], rng.choice([1, 1, 1, None])
    place = {"x": 0.0, "y": 0.0, "ellipse": {"semi_major_m": 9.0, "semi_minor_m": 9.0, "azimuth_deg": 0.0}}
    num_steps = rng.randint(2, 12)
    loaded_at = rng.randint(2, num_steps)
    for now in range(2, num_steps + 1):
        if rng.random() < 0.3:
            joined = now
            line = {"event": f"e{now:x}", "incident": "i1", "status": "located", "revision": 1}
            steps.append(("addLine", line | place | {"time": now, "cursor": str(now)}))
        else:
            verdict = rng.choice(["seen", "seen", "confirmed", "false"])
            cursor = rng.choice([None, "0", str(rng.randint(1, now)), str(now), str(now)])
            keeps = verdict == "seen" and cursor is not None and rng.random() < 0.6
            made_on = rng.choice(["i1", "i1", "i0"]) if now <= loaded_at else "i1"
            is_new_take_back = verdict == "seen" and cursor not in (None, "0") and not keeps
            ends = rng.choice([None, rng.randrange(now), now - 1]) if is_new_take_back else None
            by, token = rng.choice(["Ada", "Ben", ""]), rng.choice([None, "t1", "t2"])
            marks.append(Mark(made_on, verdict, "", by, now, cursor, keeps, ends, token))
            # Marks are polled, so they come in any order among the lines.
            steps.insert(rng.randint(0, len(steps)), ("addMark", msgspec.to_builtins(marks[-1])))
        state = {
            "incident": "i1",
            "events": 1,
            "published": 0,
            "cursor": str(joined or 1),
            "last_time": joined or 1,
        }
        state |= (
            place | {"status": "located", "joined_cursor": str(joined)} if joined else {"status": "delayed"}
        )
        if now == loaded_at:
            summary, steps = state | {"marks": msgspec.to_builtins(marks)}, []
    verdict = verdict_of(marks, msgspec.convert(state, StoredIncident))
    return [("addSummary", summary), *steps], [verdict, mark_words(msgspec.to_builtins(marks))]


def double_tap(page, button):
    """Tap twice at one spot, with the page drawn anew between.

    Timers of half a second to a second are held meanwhile, so it is a double tap however slow the machine is.
    """
    button.tap(trial=True)
    expect(page.locator(".tap-cover")).to_have_count(0)
    box = button.bounding_box()
    page.evaluate("""() => {
        const [start, held] = [setTimeout.bind(window), []];
        window.setTimeout = (act, ms) => (500 < ms && ms < 1000 ? held.push(act) : start(act, ms));
        window.letGo = () => ((window.setTimeout = start), held.forEach((act) => act()));
    }""")
    for _ in range(2):
        page.touchscreen.tap(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
        expect(page.locator("button:active")).to_have_count(0)
        page.evaluate("document.title = ''")
        expect(page).to_have_title("soundfix")
    page.evaluate("letGo()")


def test_the_page_and_the_service_agree_on_random_histories(node, visit):
    rng = random.Random(1)
    histories, expected = zip(*(random_history(rng) for _ in range(5000)), strict=True)
    text = msgspec.json.encode(histories).decode()
    found = visit(node.url).evaluate(f"(text) => ({RECKON})(JSON.parse(text))", text)
    assert {verdict for verdict, _ in expected} == {None, "seen", "confirmed", "false"}
    for history, on_page, in_service in zip(histories, found, expected, strict=True):
        assert on_page == in_service, history


def test_a_confirmed_saw_stays_confirmed_through_new_sounds_and_seen(node, visit):
    (saw,) = node.publish(node.line(kind="chainsaw"), regions=[region()])
    mark(node, saw, "confirmed", token="admin")
    page = visit(node.url, **PHONE)
    rows(page).tap()
    node.publish(node.line(kind="chainsaw", incident=saw.incident))
    expect(page.locator("#marks")).to_contain_text("new sounds since")
    page.tap("#verdicts [value=seen]")
    expect(page.locator("#marks li")).to_have_count(2)
    expect(page.locator("#verdicts [aria-pressed=true]")).to_have_text("Confirmed")
    expect(page.locator("#take-back")).to_have_text("Take back Confirmed")
    page.tap("#back")
    expect(page.locator("#list .tag")).to_have_text(["confirmed"])


def test_a_verdict_that_an_incident_has_taken_over_is_not_overruled_unseen(node, visit):
    former, heir = node.publish(node.line(), node.line(), regions=[region()])
    page = visit(node.url, **PHONE)
    page.tap(f"#list [data-id={heir.incident}]")
    expect(page.locator("#link")).to_have_text("Live")
    other = visit(node.url)
    expect(rows(other)).to_have_count(2)
    cut_off(page, POLLS)
    mark(node, former, "confirmed", token="admin")
    node.publish(node.line(revises=former, incident=heir.incident))
    expect(other.locator(f"#list [data-id={heir.incident}] .tag")).to_have_text(["confirmed"])
    expect(page.locator("#facts")).to_contain_text("Sounds")
    page.tap("#verdicts [value=false]")
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")


@pytest.mark.parametrize(("choice", "first"), [("Send", "false"), ("Discard", "confirmed")])
def test_a_double_tap_acts_on_only_the_first_of_two_marks_that_wait(node, visit, choice, first):
    lines = node.publish(node.line(100), node.line(900), regions=[region()])
    page = visit(node.url, **PHONE)
    hold_two_verdicts(node, page, lines)
    double_tap(page, page.locator(f"#unsent button:text('{choice}')").first)
    expect(page.locator("#unsent li")).to_have_count(1)
    expect(page.locator("#unsent .choices")).to_have_count(1)
    assert [incident(node, line)["verdict"] for line in lines] == [first, "confirmed"]


def test_a_double_tap_on_a_verdict_with_a_note_stores_one_mark(node, visit):
    line, page = opened(node, visit)
    page.fill("#note", "two men")
    double_tap(page, page.locator("#verdicts [value=confirmed]"))
    page.tap("#verdicts [value=seen]")
    until(page, lambda: ("seen", "") in words(node, line))
    assert words(node, line) == [("confirmed", "two men"), ("seen", "")]


@pytest.mark.parametrize("status", ["located", "delayed"])
def test_no_verdict_can_be_tapped_until_the_incident_is_shown(node, visit, status):
    (line,) = node.publish(node.line(status=status, incident="i1"), regions=[region()])
    node.publish(node.line(revises=line, status=status))
    page, calls = visit(node.url, f"incident={line.incident}", **PHONE), re.compile("/v1/incidents")
    page.route(calls, lambda route: route.abort())
    page.fill("#token", "viewer")
    page.press("#token", "Enter")
    expect(page.locator("#detail-title")).to_have_text("Loading…")
    expect(page.locator("#verdicts :disabled")).to_have_count(3)
    page.unroute(calls)
    page.tap("#verdicts [value=false]")
    expect(page.locator("#take-back")).to_have_text("Take back False")
    assert incident(node, line)["verdict"] == "false"


def test_an_id_that_never_existed_is_not_called_withdrawn_and_takes_no_verdict(node, visit):
    page = visit(node.url, "token=viewer&incident=izzz", **PHONE)
    expect(page.locator("#detail-title")).to_have_text("Not found")
    expect(page.locator("#verdicts :disabled")).to_have_count(3)


def test_the_lists_and_the_export_say_that_a_verdict_was_taken_back(node, visit):
    _, page = opened(node, visit)
    page.tap("#verdicts [value=confirmed]")
    page.tap("#take-back")
    expect(page.locator("#marks b")).to_have_text(["Confirmed taken back", "Confirmed"])
    page.tap("#back")
    expect(rows(page)).to_contain_text(["confirmed taken back"])
    assert "| confirmed taken back" in exported(page)[0]["marks"]

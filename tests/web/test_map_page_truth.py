"""A ranger's mark is kept or plainly said not to be, and the page shows what the service knows."""

import re
import time

import msgspec
import pytest
from playwright.sync_api import expect

from soundfix.cluster.errors import Unavailable
from soundfix.model.calibration import State
from tests.support.web.map_page import PHONE, browser, cut_off, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_edges import OPERATOR, notes
from tests.support.web.map_page_truth import MARK, TIES, enter_tie, lose_answer, until, words
from tests.support.web.maps import Axes, beat, calibration
from tests.support.web.marks_ties_and_kinds import incident, mark, tied
from tests.support.web.scripted import region, wait_for

# ruff: noqa: F811


def opened(node, visit, **device):
    (line,) = node.publish(node.line(), regions=[region()])
    page = visit(node.url, **device)
    rows(page).click()
    return line, page


@pytest.mark.parametrize(
    "fault",
    [lambda route: None, lambda route: route.abort(), lose_answer],
    ids=["hung", "down", "unanswered"],
)
def test_a_mark_that_is_not_confirmed_says_so_and_is_saved_once_by_the_next_page(node, visit, fault):
    line, page = opened(node, visit)
    page.route(MARK, fault)
    page.fill("#note", "two men")
    page.click("#verdicts [value=confirmed]")
    expect(page.locator("#unsent")).to_contain_text(re.compile("Not saved yet.*Confirmed.*two men"))
    page.reload()
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    mark(node, line, "seen", token="admin")
    page.unroute(MARK)
    expect(page.locator("#unsent li")).to_have_count(0)
    assert sorted(words(node, line)) == [("confirmed", "two men"), ("seen", "")]


def test_signing_out_saves_a_typed_note(node, visit):
    line, page = opened(node, visit)
    page.fill("#note", "tracks")
    page.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()
    assert notes(node, line) == ["tracks"]


def test_a_mark_that_was_unsent_at_signing_out_is_not_filed_under_the_next_token_unasked(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lambda route: route.abort())
    page.click("#verdicts [value=false]")
    page.click("#sign-out")
    expect(page.locator("#sign-in-error")).to_contain_text("Not saved: 1 mark")
    page.unroute(MARK)
    page.fill("#token", "admin")
    page.press("#token", "Enter")
    expect(page.locator("#unsent")).to_contain_text("another token")
    assert words(node, line) == []
    page.click("#unsent button:text('Send')")
    wait_for(lambda: words(node, line) == [("false", "")])


def test_a_note_leaves_the_verdict_that_another_ranger_has_just_corrected(node, visit):
    line, page = opened(node, visit)
    mark(node, line, "false", token="admin")
    expect(page.locator("#facts")).to_contain_text("False")
    cut_off(page, re.compile(r"/v1/(marks\?|incidents/\w+$)"))
    mark(node, line, "confirmed", token="admin")
    page.fill("#note", "tracks")
    page.press("#note", "Enter")
    until(page, lambda: notes(node, line) == ["tracks"])
    assert incident(node, line)["mark"]["verdict"] == "confirmed"


@pytest.mark.parametrize("device", [{}, PHONE], ids=["desktop", "phone"])
def test_a_note_goes_with_the_verdict_that_is_tapped_next(node, visit, device):
    line, page = opened(node, visit, **device)
    tap = page.tap if device else page.click
    tap("#verdicts [value=false]")
    page.fill("#note", "it was real")
    tap("#verdicts [value=confirmed]")
    wait_for(lambda: len(words(node, line)) > 1)
    assert words(node, line) == [("false", ""), ("confirmed", "it was real")]


def test_an_earlier_mark_that_the_page_hears_of_late_does_not_override_its_own(node, visit):
    line, page = opened(node, visit)
    polls = re.compile(r"/v1/(marks\?|incidents/\w+$)")
    cut_off(page, polls)
    mark(node, line, "false", token="admin")
    page.click("#verdicts [value=confirmed]")
    page.click("#unsent button:text('Send')")
    expect(page.locator("#facts")).to_contain_text("Confirmed")
    page.click("#back")
    page.unroute(polls)
    for _ in range(2):
        with page.expect_response(re.compile(r"/v1/marks\?")):
            pass
    assert "confirmed" in page.text_content("#list")


def test_a_false_mark_does_not_hide_an_earlier_sound_that_joins_later(node, visit):
    hidden, seen = node.publish(node.line(kind="other"), node.line(), regions=[region()])
    mark(node, seen, "false")
    page = visit(node.url)
    expect(page.locator("#link")).to_have_text("Live")
    node.publish(node.line(revises=hidden, kind="gunshot", incident=seen.incident))
    expect(rows(page)).to_contain_text([re.compile("2.*new since false")])


def test_retractions_of_loaded_incidents_need_no_further_call(node, visit):
    lines = node.publish(*(node.line() for _ in range(45)), regions=[region()])
    page = visit(node.url)
    expect(rows(page)).to_have_count(45)
    page.route(re.compile(r"/v1/incidents"), lambda route: route.abort())
    node.publish(*(node.line(revises=line, status="retracted") for line in lines))
    expect(rows(page)).to_have_count(0)


@pytest.mark.parametrize("num_sounds", [1, 2])
def test_a_vaguer_revision_replaces_the_one_that_was_loaded(node, visit, num_sounds):
    first = node.line()
    lines = node.publish(first, *(node.line(incident=first.incident) for _ in range(num_sounds - 1)))
    page = visit(node.url)
    expect(page.locator("#link")).to_have_text("Live")
    wide = type(first.ellipse)(60.0, 30.0, 0.0)
    node.publish(*(node.line(505, 500, revises=each, ellipse=wide, time=each.time + 1) for each in lines))
    expect(rows(page)).to_contain_text([re.compile("within 6[01] m")])
    assert page.text_content("#list b") == ["Gunshot", "Gunshot \N{MULTIPLICATION SIGN}2"][num_sounds - 1]


def test_a_shot_that_has_moved_on_is_shown_where_it_was_last_heard(node, visit):
    (first,) = node.publish(node.line(100, 100), regions=[region()])
    page = visit(node.url)
    expect(rows(page)).to_contain_text(["54.00100"])
    node.publish(node.line(100, 200, incident=first.incident))
    expect(rows(page)).to_contain_text(["54.00200"])


def test_a_page_that_is_being_sent_old_lines_does_not_say_live(node, visit):
    page = visit(node.url)
    expect(page.locator("#link")).to_have_text("Live")

    def is_catching_up():
        node.publish(node.line(published=time.time() - 20))
        return "catching up" in page.text_content("#lost") and page.text_content("#link") == "Not live"

    wait_for(is_catching_up)
    expect(page.locator("#link")).to_have_text("Live")


def test_a_page_that_opens_with_no_majority_says_so(node, visit, monkeypatch):
    async def cut_off():
        raise Unavailable("no majority")

    monkeypatch.setattr(node.service._replica, "barrier", cut_off)
    expect(visit(node.url).locator("#lost")).to_contain_text("no majority")


def test_times_that_run_backward_are_refused(node, visit):
    node.publish(node.line(), regions=[region()])
    page = visit(node.url)
    expect(rows(page)).to_have_count(1)
    page.select_option("#span", "custom")
    page.fill("#until", "2020-01-01T00:00")
    expect(page.locator("#span-error")).to_have_text("From must be before Until.")
    expect(page.locator("#list")).to_be_hidden()
    expect(page.locator("#export")).to_be_disabled()


def test_a_pasted_token_may_have_quotes_and_an_old_link_wipes_no_good_token(node, visit):
    page = visit(node.url, "")
    page.fill(
        "#token", "\N{LEFT DOUBLE QUOTATION MARK}ad\N{ZERO WIDTH SPACE}min\N{RIGHT DOUBLE QUOTATION MARK}"
    )
    page.press("#token", "Enter")
    expect(page.locator("#tabs")).to_be_visible()
    page.goto(f"{node.url}/#token=revoked")
    expect(page.locator("#notice")).to_contain_text("unknown")
    expect(page.locator("#tabs")).to_be_visible()


def test_arrays_are_listed_before_the_first_epoch_and_when_none_reports(node, visit):
    beat(node)
    page = visit(node.url, OPERATOR)
    expect(page.locator("#trouble li").filter(has_text="calibrating")).to_have_count(25)
    node.service._replica.ledger.last_heard["received_s"] -= 300
    expect(page.locator("#trouble li")).to_have_count(25)
    expect(page.locator("#trouble")).to_contain_text("No array is reporting")


def test_a_retired_array_leaves_the_list(node, visit):
    beat(node)
    silent = calibration(Axes("f1"))
    silent.arrays["state"][3] = State.SILENT
    node.calibrate(silent)
    page = visit(node.url, OPERATOR)
    expect(page.locator("#trouble li")).to_contain_text(["a3"])
    assert node.ask("POST", "/v1/retired", '{"arrays":["a3"]}').status < 300
    expect(page.locator("#trouble-count")).to_have_text("none")


def test_a_tie_whose_answer_is_lost_is_not_called_unsaved_nor_stored_twice(node, visit):
    page = visit(node.url, OPERATOR)
    page.route(TIES, lose_answer, times=1)
    enter_tie(page)
    expect(page.locator("#tie-error")).to_contain_text("Not sure")
    page.click("#tie-add")
    expect(page.locator("#tie-array")).to_have_value("")
    assert tied(node) == ["a1"]


def test_the_next_tie_may_be_typed_while_one_is_saved(node, visit):
    page, held = visit(node.url, OPERATOR), []
    page.route(TIES, lambda route: held.append(route))
    enter_tie(page)
    until(page, lambda: held)
    page.fill("#tie-array", "a2")
    held[0].continue_()
    expect(page.locator("#ties li")).to_have_count(1)
    expect(page.locator("#tie-add")).to_be_enabled()
    assert page.input_value("#tie-array") == "a2"


def test_the_cause_of_a_refused_tie_is_in_view_and_cites_no_line(node, visit):
    beat(node)
    node.ask(
        "PUT", "/v1/ties", "array,lat,lon,accuracy_m\n" + "".join(f"a{n},54.0{n}037,-2,8\n" for n in range(9))
    )
    page = visit(node.url, OPERATOR, **PHONE)
    expect(page.locator("#ties li")).to_have_count(9)
    enter_tie(page, lat="north")
    expect(page.locator("#tie-error")).to_contain_text("Not saved: `lat`")
    expect(page.locator("#tie-error")).to_be_in_viewport()


def test_a_verdict_that_waited_does_not_overrule_one_that_another_has_since_seen(node, visit):
    line, page = opened(node, visit)
    calls = re.compile(r"/v1/incidents/")
    page.route(calls, lambda route: route.abort())
    page.click("#verdicts [value=false]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    for verdict in ("confirmed", "seen"):
        mark(node, line, verdict, token="admin")
    page.unroute(calls)
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")
    assert words(node, line) == [("confirmed", ""), ("seen", "")]


def test_an_open_incident_goes_though_its_retraction_was_never_on_the_page_s_feed(node, visit):
    page = visit(node.url)
    left = page.evaluate(
        """async (line) => {
          const main = document.querySelector("script[src*=main]").src;
          const { Store } = await import(new URL("store.js", main));
          const [earlier, store] = [new Store(), new Store()];
          earlier.addLine(line);
          store.carryOver(line.incident, earlier);
          const carried = store.incidents.size;
          store.addSummary({ incident: line.incident, status: "retracted" }, true);
          return [carried, store.incidents.size];
        }""",
        msgspec.to_builtins(node.line()),
    )
    assert left == [1, 0]


def test_a_verdict_that_waited_does_not_overrule_a_later_one_unasked(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lambda route: route.abort())
    page.click("#verdicts [value=false]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    mark(node, line, "confirmed", token="admin")
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")
    page.unroute(MARK)
    assert words(node, line) == [("confirmed", "")]
    page.click("#unsent button:text('Send')")
    wait_for(lambda: words(node, line) == [("confirmed", ""), ("false", "")])


def test_a_ranger_s_own_verdicts_that_waited_are_all_sent(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lambda route: route.abort())
    page.click("#verdicts [value=false]")
    page.click("#verdicts [value=confirmed]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    page.unroute(MARK)
    wait_for(lambda: words(node, line) == [("false", ""), ("confirmed", "")])


def test_an_incident_whose_newest_sound_leaves_is_shown_without_it(node, visit):
    first = node.line()
    _, second = node.publish(first, node.line(incident=first.incident), regions=[region()])
    page = visit(node.url)
    expect(rows(page)).to_contain_text("\N{MULTIPLICATION SIGN}2")
    node.publish(node.line(revises=second, kind="other", incident="iz"))
    expect(rows(page)).not_to_contain_text("\N{MULTIPLICATION SIGN}2")


def test_a_summary_that_was_on_its_way_does_not_bring_back_a_retracted_shot(node, visit):
    (line,) = node.publish(node.line(), regions=[region()])
    page, held = visit(node.url), []
    summary = re.compile(r"/v1/incidents/\w+$")
    page.route(summary, lambda route: route.fallback() if held else held.append((route, route.fetch())))
    rows(page).click()
    until(page, lambda: held)
    node.publish(node.line(revises=line, status="retracted"))
    expect(page.get_by_role("heading", name="Withdrawn")).to_be_visible()
    page.get_by_role("button", name="All incidents").click()
    with page.expect_response(re.compile(r"/v1/marks\?")):
        held[0][0].fulfill(response=held[0][1])
    node.publish(node.line(100, 100, kind="chainsaw"))
    expect(rows(page).first).to_contain_text("Chainsaw")
    expect(rows(page)).to_have_count(1)


def test_an_older_page_that_was_on_its_way_does_not_bring_back_a_retracted_shot(node, visit):
    lines = [node.line(time=time.time() - 300 + number) for number in range(202)]
    oldest, _, *_, newest = node.publish(*lines, regions=[region()])
    page, held = visit(node.url), []
    expect(page.locator("#link")).to_have_text("Live")
    page.route(re.compile(r"/v1/incidents\?.*page="), lambda route: held.append((route, route.fetch())))
    for _ in range(4):
        page.click("#more")
    until(page, lambda: held)
    node.publish(*(node.line(revises=line, status="retracted") for line in (oldest, newest)))
    expect(page.locator("#count")).to_have_text("The newest 199 incidents")
    held[0][0].fulfill(response=held[0][1])
    expect(page.locator("#count")).to_have_text("200 incidents")


def test_a_discarded_verdict_whose_first_try_lands_late_overrules_nobody(node, visit):
    line, page = opened(node, visit)
    tries = []
    page.route(MARK, lambda route: (tries.append(route.request), route.abort()))
    page.click("#verdicts [value=false]")
    until(page, lambda: tries)
    mark(node, line, "confirmed", token="admin")
    page.click("#unsent button:text('Discard')")
    path = f"/v1/incidents/{line.incident}/mark"
    late = node.ask("PUT", path, tries[0].post_data, token=None, headers=tries[0].headers)
    assert (late.status, words(node, line)) == (409, [("confirmed", "")])


def test_a_late_try_does_not_overrule_a_verdict_from_before_the_tap_that_the_page_had_not_shown(node, visit):
    line, page = opened(node, visit)
    tries = []
    cut_off(page, re.compile(r"/v1/(marks|incidents)"))
    page.route(MARK, lambda route: (tries.append(route.request), route.abort()))
    mark(node, line, "confirmed", token="admin")
    page.click("#verdicts [value=false]")
    until(page, lambda: tries)
    path = f"/v1/incidents/{line.incident}/mark"
    late = node.ask("PUT", path, tries[0].post_data, token=None, headers=tries[0].headers)
    assert (late.status, words(node, line)) == (409, [("confirmed", "")])


def test_a_ranger_s_own_verdict_that_waited_hides_no_rival_from_his_next(node, visit):
    line, page = opened(node, visit)
    calls = re.compile(r"/v1/incidents/")
    page.route(calls, lambda route: route.abort())
    page.click("#verdicts [value=confirmed]")
    page.click("#verdicts [value=false]")
    expect(page.locator("#unsent")).to_contain_text("Not saved yet")
    tapped_s = node.service.now_s()
    mark(node, line, "confirmed", token="admin")
    until(page, lambda: node.service.now_s() > tapped_s + 3)
    page.unroute(calls)
    expect(page.locator("#unsent")).to_contain_text("marked it confirmed meanwhile")
    assert words(node, line) == [("confirmed", "")] * 2


def test_send_puts_a_verdict_in_force_though_its_first_try_had_landed(node, visit):
    line, page = opened(node, visit)
    page.route(MARK, lose_answer)
    page.click("#verdicts [value=confirmed]")
    until(page, lambda: words(node, line))
    mark(node, line, "false", token="admin")
    expect(page.locator("#unsent")).to_contain_text("marked it false meanwhile")
    page.unroute(MARK)
    page.click("#unsent button:text('Send')")
    wait_for(lambda: [verdict for verdict, _ in words(node, line)] == ["confirmed", "false", "confirmed"])


def test_a_ranger_s_own_seen_does_not_show_that_he_knew_of_the_verdict_before_it(node, visit):
    line, page = opened(node, visit)
    tries = []
    cut_off(page, re.compile(r"/v1/(marks|incidents)(?!.*/mark$)"))
    mark(node, line, "confirmed", token="admin")
    page.click("#verdicts [value=seen]")
    expect(page.locator("#marks")).to_contain_text("Seen")
    page.route(MARK, lambda route: (tries.append(route.request), route.abort()))
    page.click("#verdicts [value=false]")
    until(page, lambda: tries)
    path = f"/v1/incidents/{line.incident}/mark"
    late = node.ask("PUT", path, tries[0].post_data, token=None, headers=tries[0].headers)
    assert (late.status, words(node, line)) == (409, [("confirmed", ""), ("seen", "")])


def test_a_verdict_on_a_withdrawn_incident_does_not_cover_the_shot_that_revives_it(node, visit):
    line, page = opened(node, visit)
    node.publish(node.line(revises=line, status="retracted"))
    expect(page.locator("#detail-title")).to_have_text("Withdrawn")
    held = []
    page.route(MARK, lambda route: held.append(route))
    page.click("#verdicts [value=false]")
    until(page, lambda: held)
    node.publish(node.line(incident=line.incident))
    held[0].continue_()
    expect(page.locator("#marks")).to_contain_text("False")
    expect(rows(visit(node.url))).to_contain_text(["new since false"])


def test_a_verdict_does_not_cover_a_shot_that_has_come_but_is_not_drawn_yet(node, visit):
    first, page = opened(node, visit)
    expect(page.locator("#link")).to_have_text("Live")
    page.evaluate("""() => {
        for (let timer = setTimeout(() => {}); timer > 0; timer--) clearInterval(timer);
        const parse = JSON.parse;
        window.read = [];
        JSON.parse = (text) => (read.push(text), parse(text));
    }""")
    (second,) = node.publish(node.line(incident=first.incident))
    page.wait_for_function(
        "(event) => read.some((text) => text.includes(JSON.stringify(event)))", arg=second.event
    )
    page.click("#verdicts [value=false]")
    wait_for(lambda: words(node, first))
    expect(rows(visit(node.url))).to_contain_text(["new since false"])


def test_an_incident_shows_the_confidence_and_the_level_of_its_surest_sound(node, visit):
    (line,) = node.publish(node.line(confidence=0.62, source_db=104), regions=[region()])
    page = visit(node.url)
    rows(page).click()
    expect(page.locator("#facts")).to_contain_text(re.compile("62% that it is of this kind.*104 dB at 1 m"))
    node.publish(node.line(incident=line.incident, confidence=0.97, source_db=133))
    expect(page.locator("#facts")).to_contain_text(re.compile("97% that it is of this kind.*133 dB at 1 m"))

"""Two verdicts that the page has not yet sent."""

from playwright.sync_api import expect

from tests.support.web.map_page import cut_off
from tests.support.web.map_page_touch import POLLS
from tests.support.web.marks_ties_and_kinds import mark


def hold_two_verdicts(node, page, lines):
    expect(page.locator("#link")).to_have_text("Live")
    cut_off(page, POLLS)
    for number, line in enumerate(lines, 1):
        mark(node, line, "confirmed", token="admin")
        page.tap(f"#list [data-id={line.incident}]")
        page.tap("#verdicts [value=false]")
        expect(page.locator("#unsent .choices")).to_have_count(number)
        page.tap("#back")

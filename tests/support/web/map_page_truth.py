"""The page's words, and calls whose answers are lost."""

import re

from tests.support.web.marks_ties_and_kinds import incident
from tests.support.web.scripted import wait_for

MARK, TIES = re.compile(r"/mark$"), re.compile(r"/v1/ties\?.*moved")


def words(node, line):
    return [(each["verdict"], each["note"]) for each in incident(node, line)["marks"]]


def lose_answer(route):
    route.fetch()
    route.abort()


def until(page, condition):
    """Playwright serves routes only while it is called."""
    wait_for(lambda: page.evaluate("true") and condition())


def enter_tie(page, array="a1", lat="54.01"):
    for field, value in {"array": array, "lat": lat, "lon": "-2", "accuracy": "8"}.items():
        page.fill(f"#tie-{field}", value)
    page.click("#tie-add")

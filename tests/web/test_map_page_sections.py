"""The alarm follows the section that the ranger has chosen."""

import json
import re

from playwright.sync_api import expect

from soundfix.cluster.files.settings import SiteSettings
from tests.support.web.map_page import PHONE, browser, pytestmark, rows, visit  # noqa: F401
from tests.support.web.map_page_alarm import arm, live, rung
from tests.support.web.scripted import Node, region
from tests.support.web.summary import feature

# ruff: noqa: F811
STATUS = re.compile("/v1/status")


def test_a_shot_in_a_section_that_could_not_yet_be_loaded_rings_once_it_is(tmp_path, visit):
    features = [feature("North", 2000, 4000), feature("South", 0, 2000)]
    (tmp_path / "beats.json").write_text(json.dumps({"features": features}))
    with Node(tmp_path, site=SiteSettings(sections=tmp_path / "beats.json")) as node:
        first, _ = node.publish(
            node.line(500, 500), node.line(500, 2500), regions=[region(box_m=(0, 0, 4000, 4000))]
        )
        page = live(visit(node.url, service_workers="block", **PHONE))
        expect(rows(page)).to_have_count(2)
        page.select_option("#section", "South")
        expect(rows(page)).to_have_count(1)
        arm(page)
        page.route(STATUS, lambda route: route.abort())
        page.select_option("#section", "")
        # The second line moves the South's feed past the first.
        node.publish(node.line(500, 3500), node.line(500, 500, revises=first, status="retracted"))
        expect(rows(page)).to_have_count(0)
        page.unroute(STATUS)
        rung(page)

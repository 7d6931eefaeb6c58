"""What a ranger has changed on a TAK marker outlasts soundfix's updates, and its retraction."""

import copy
from xml.etree.ElementTree import SubElement

import pytest

from tests.support.connectors.alerts import site
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.web.scripted import Author

__all__ = ["site"]


@pytest.fixture
def first(site):
    site.edit('tool = "cot",', f'tool = "cot", api_url = "{site.tak.api.url}",')
    site.author = Author()
    send(site, "tak", alert_of("opened", line := site.author.line()))
    return line


def marker(site):
    (found,) = (each for each in site.tak.items.values() if each.get("type").startswith("a-"))
    return found


def shown(site):
    found = marker(site)
    callsign, remarks = found.find("detail/contact").get("callsign"), found.findtext("detail/remarks")
    return callsign, float(found.find("point").get("lon")), remarks


def share_edit(site, *, callsign=None, lon=None, note="", drops_unknown=False):
    """Do as a phone does, whose clock is an hour slow, and which rounds a position."""
    edited = copy.deepcopy(marker(site))
    edited.set("time", "2020-01-01T00:00:00Z")
    point, detail = edited.find("point"), edited.find("detail")
    point.set("lon", f"{lon or float(point.get('lon')):.6f}")
    detail.find("contact").set("callsign", callsign or shown(site)[0])
    detail.find("remarks").text += note
    SubElement(detail, "color", argb="-1")
    if drops_unknown:
        detail.remove(detail.find("soundfix"))
    site.tak._take(edited)


@pytest.mark.parametrize("drops_unknown", [False, True])
@pytest.mark.parametrize(
    "edit", [{}, {"callsign": "Ada is here"}, {"lon": 1.5}, {"note": " Two cartridges."}]
)
def test_updates_leave_what_a_ranger_changed_and_change_the_rest(site, first, edit, drops_unknown):
    share_edit(site, **edit, drops_unknown=drops_unknown)
    line = first
    for x in (600, 700):
        send(site, "tak", alert := alert_of("updated", line := site.author.line(x, revises=line)))
    callsign, lon, remarks = shown(site)
    assert callsign == edit.get("callsign", f"{alert.title} [{line.incident}]")
    assert lon == pytest.approx(edit.get("lon", line.lon), abs=1e-7)
    assert (remarks.count("First heard"), remarks.count("cartridges")) == (1, "note" in edit)


@pytest.mark.parametrize("edit", [{}, {"callsign": "Snare", "note": " Two cartridges."}])
def test_a_retraction_deletes_a_marker_unless_it_has_a_ranger_s_work(site, first, edit):
    share_edit(site, **edit)
    for _ in range(2):
        send(site, "tak", alert_of("retracted", site.author.line(revises=first, status="retracted")))
    assert len(site.tak.items) == bool(edit)
    if edit:
        assert shown(site)[::2] == ("RETRACTED: Snare", "Two cartridges.")


def test_an_api_that_is_down_holds_up_no_update_and_the_next_puts_the_edit_back(site, first):
    share_edit(site, callsign="Snare")
    site.tak.api.status = 503
    send(site, "tak", alert_of("updated", second := site.author.line(600, revises=first)))
    assert shown(site)[1] == pytest.approx(second.lon, abs=1e-7)
    site.tak.api.status = None
    send(site, "tak", alert_of("updated", site.author.line(700, revises=second)))
    assert shown(site)[0] == "Snare"

"""A ranger changes a TAK marker, and then puts it back as it was."""

import copy
from datetime import datetime, timedelta

import pytest

from tests.support.connectors.alerts import site
from tests.support.connectors.tools_end_right import alert_of, send
from tests.support.open_bugs import open_bug
from tests.support.web.scripted import Author

__all__ = ["site"]


def marker(site):
    (found,) = (each for each in site.tak.items.values() if each.get("type").startswith("a-"))
    return found


def shown(version):
    lat = pytest.approx(float(version.find("point").get("lat")), abs=1e-6)
    return version.get("type"), lat, "Armed men" in version.findtext("detail/remarks")


def on_a_phone(version, later_ms):
    saved = datetime.fromisoformat(version.get("time")) + timedelta(milliseconds=later_ms)
    own = copy.deepcopy(version)
    own.attrib.update(how="h-e", time=saved.isoformat(timespec="milliseconds").replace("+00:00", "Z"))
    return own


@open_bug("edits are only ever added, so a later version that has soundfix's own values is passed over")
def test_an_update_does_not_bring_back_an_edit_that_the_ranger_has_undone(site):
    site.edit('tool = "cot",', f'tool = "cot", api_url = "{site.tak.api.url}",')
    author = Author()
    send(site, "tak", alert_of("opened", line := author.line()))
    mistaken, undone = on_a_phone(marker(site), 1), on_a_phone(marker(site), 2)
    mistaken.set("type", "a-h-G")
    mistaken.find("point").set("lat", str(line.lat + 0.01))
    mistaken.find("detail/remarks").text += "\nArmed men."
    site.tak._take(mistaken)
    site.tak._take(undone)
    send(site, "tak", alert_of("updated", author.line(revises=line)))
    assert shown(marker(site)) == shown(undone)

"""Every warning on a position travels with it: to the evidence page, `verify` and every export."""

import msgspec
import pytest

from soundfix.connectors.alert import Alert
from soundfix.evidence import document
from soundfix.formats.exports import EVENT_COLUMNS, FORMATS, INCIDENT_COLUMNS, flatten
from soundfix.model.cautions import CAUTIONS, cautions_of
from soundfix.model.location import Location, MayBe
from soundfix.site.feed.incidents import Incident, summarise
from tests.support.web.evidence import OTHER_SECRET, file, site, verify  # noqa: F401
from tests.support.web.scripted import Author

# ruff: noqa: F811


def test_no_flag_is_left_out_of_the_list():
    fields = (*msgspec.structs.fields(Location), *msgspec.structs.fields(Incident))
    flags = {field.name for field in fields if field.type in (bool, bool | None)}
    # These two say nothing against a line's position, kind or count.
    assert flags - {name for each in CAUTIONS for name in each.fields} == {"delayed", "steady_link_assumed"}
    assert set(MayBe) == {each.value for each in CAUTIONS if each.value}


@pytest.mark.parametrize("caution", [each for each in CAUTIONS if each.value])
def test_an_alert_has_a_doubt_until_some_sound_of_its_incident_has_none(caution):
    author = Author()
    doubted = author.line(may_be=caution.value)
    sure = author.line(incident=doubted.incident)
    assert cautions_of(doubted) == [caution]
    assert caution.brief in Alert("opened", summarise([doubted]), 1, 0.0).title
    assert summarise([doubted, sure]).may_be is None


@pytest.mark.parametrize("caution", CAUTIONS)
def test_every_export_has_it(caution):
    lines = [Author().line(**{caution.fields[0]: caution.value or True})] * 2
    for sound, columns in ((lines[0], EVENT_COLUMNS), (summarise(lines), INCIDENT_COLUMNS)):
        assert set(caution.fields) & set(columns)
        assert caution.brief in FORMATS["gpx"].item(flatten(sound, columns))


@pytest.mark.parametrize("caution", CAUTIONS)
def test_the_evidence_page_and_its_check_have_it(file, caution):
    evidence, _ = document.read(file.read_bytes())
    assert caution.meaning not in file.read_text() + verify(file).stdout
    name = caution.fields[-1]
    value = 1 if name == "possible_repeats" else caution.value or True
    incident = msgspec.structs.replace(evidence.incident, **{name: value})
    file.write_bytes(document.write(msgspec.structs.replace(evidence, incident=incident), OTHER_SECRET))
    assert caution.meaning in file.read_text() and caution.meaning in verify(file).stdout

"""SMS, mail and push; sections for alerts and tokens; hours, ellipses and floods."""

import io
import json
import time
import zipfile
from datetime import UTC, datetime

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from soundfix.cli.main import main
from soundfix.cluster.files.settings import load_settings
from soundfix.connectors import floods
from soundfix.connectors.assembly import open_tables
from soundfix.connectors.locale import Locale
from soundfix.connectors.sections import read_sections
from soundfix.model.errors import InputError
from soundfix.model.location import Ellipse
from tests.support.connectors.alerts import count, site, until_placed, until_served  # noqa: F401
from tests.support.connectors.tools import Mailbox
from tests.support.connectors.waking_the_right_ranger import PAGE, RINGS, ask_for, geojson, phone  # noqa: F401
from tests.support.web.scripted import wait_for


def kml(name="<name> {} </name>", point="{},{},0"):
    marks = "".join(
        f"<Placemark>{name.format(label)}<MultiGeometry><Polygon><outerBoundaryIs><LinearRing><coordinates>\n"
        f"{' '.join(point.format(*each) for each in points)}\n"
        "</coordinates></LinearRing></outerBoundaryIs></Polygon></MultiGeometry></Placemark>"
        for label, points in RINGS.items()
    )
    return f'<kml xmlns="http://www.opengis.net/kml/2.2"><Document><Folder>{marks}</Folder></Document></kml>'


def zipped(name, text):
    with zipfile.ZipFile(file := io.BytesIO(), "w") as archive:
        archive.writestr(name, text)
    return file.getvalue()


@pytest.mark.parametrize(
    "data",
    [
        geojson("NAME").encode("utf-8-sig"),
        geojson().encode("utf-16"),
        geojson(
            rings={name: [[*point, 900] for point in each[::-1]] for name, each in RINGS.items()}
        ).encode(),
        kml().replace("Río Sur", "Ri\u0301o\xa0Sur").encode(),
        kml(point="{}, {}").encode("utf-16"),
        kml('<ExtendedData><SimpleData name="Section">{}</SimpleData></ExtendedData>').encode(),
        zipped("doc.kml", kml()),
    ],
    ids=range(7),
)
def test_a_file_of_sections_as_map_tools_save_it_gives_the_clean_result(data):
    clean, found = read_sections(geojson().encode()), read_sections(data)
    assert list(found) == list(RINGS) and all(
        found[name].outline.equals(clean[name].outline) for name in RINGS
    )


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (geojson("id").encode(), "polygon 1 has no `name`"),
        (geojson(rings={"UTM": [[5e5, 6e6], [5e5, 7e6], [6e5, 6e6]]}).encode(), "WGS 84"),
        (geojson(rings={}).encode(), "no polygon"),
        (zipped("beats.shp", ""), "shapefile"),
        *(
            (data, "not GeoJSON")
            for data in (b"", b"[1]", b"\xff\x00\x01", kml().encode()[:200], b"name,lat")
        ),
    ],
    ids=range(9),
)
def test_a_bad_file_of_sections_is_refused_with_the_cause(data, cause):
    with pytest.raises(InputError, match=cause):
        read_sections(data)


def test_a_ranger_is_told_of_a_shot_once_and_again_only_if_he_would_go_wrong(site, phone):  # noqa: F811
    night_s = datetime(2027, 1, 5, 21, 53, 19, tzinfo=UTC).timestamp()
    with site.node() as node:
        until_placed(node)
        (line,) = node.publish(node.line(time=night_s))
        until_served(node)
        link = f"{PAGE}/#incident={line.incident}"
        assert phone.messages[0]["message"] == f"05 Jan 23:53:19 SAST, in Río Sur\n54.00500, -1.99500\n{link}"
        assert site.first.all[0]["data"]["link"] == site.event["event_details"]["link"] == link
        for x, status in ((510, "located"), (800, "located"), (800, "retracted")):
            (line,) = node.publish(node.line(x, revises=line, status=status))
            until_served(node)
    assert phone.titles == ["Gunshot, within 21 m", "UPDATE: Gunshot, within 21 m", "RETRACTED: Gunshot"]


def test_a_phone_that_cannot_be_reached_holds_up_no_mail_and_repeats_none(site, phone, caplog):  # noqa: F811
    mailbox, phone.status = Mailbox(), 503
    mail = f"mailto://127.0.0.1:{mailbox.port}?from=soundfix@example.org&to=ada@example.org"
    (site.folder / "phones.urls").write_text(f"{phone.apprise_url}\r\n{mail}\r\n")
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        wait_for(lambda: mailbox.mails and (count(node, "second", "failed") or 0) >= 2)
        phone.status = None
        until_served(node)
    tried = site.try_alert("second")
    mailbox.close()
    assert [str(each["Subject"]) for each in mailbox.mails] == phone.titles
    assert [title[:7] for title in phone.titles] == ["Gunshot", "TEST, n"] and tried.exit_code == 0
    assert "hush" not in caplog.text


def test_a_table_gets_its_own_section_and_what_may_be_in_it(site, phone):  # noqa: F811
    ask_for(site, 'sections = ["north"], max_ellipse_m = 100')
    with site.node() as node:
        until_placed(node)
        places = [(500, 1500), (500, 990), (500, 900)]
        inside, near, _, untied, vague = node.publish(
            *(node.line(*each) for each in places),
            node.line(tied=False),
            node.line(500, 1500, ellipse=Ellipse(3958.0, 900.0, 0.0)),
        )
        until_served(node)
        told = {each["message"].rpartition("=")[2] for each in phone.messages}
        assert told == {inside.incident, near.incident, untied.incident} and len(site.first.all) == 5
        node.publish(node.line(500, 1500, revises=vague), node.line(500, 100, revises=inside))
        until_served(node)
    assert sorted(phone.titles[3:]) == ["Gunshot, within 21 m", "UPDATE: Gunshot, within 21 m"]


def test_a_table_gets_an_incident_once_it_is_confident_enough(site, phone):  # noqa: F811
    ask_for(site, "min_confidence = 0.8")
    with site.node() as node:
        until_placed(node)
        sure, unrated, unsure = node.publish(
            *(node.line(500 * n, 500, confidence=each) for n, each in enumerate((0.8, None, 0.79)))
        )
        until_served(node)
        told = {each["message"].rpartition("=")[2] for each in phone.messages}
        assert told == {sure.incident, unrated.incident} and len(site.first.all) == 3
        node.publish(node.line(1000, 500, revises=unsure, confidence=0.95))
        until_served(node)
    assert phone.messages[2]["message"].endswith(unsure.incident)


@pytest.mark.parametrize(
    ("hours", "on_duty_utc"),
    [("18:00-06:00", [16, 23, 3]), ("6:00 - 18:00", [4, 15]), ("00:00-24:00", [16, 23, 3, 4, 15])],
)
def test_hours_are_the_site_s_and_may_span_midnight(site, phone, hours, on_duty_utc):  # noqa: F811
    ask_for(site, f'hours = "{hours}"')
    settings = load_settings(site.folder / "soundfix.toml")
    (table,) = open_tables(settings.alerts[1], Locale.read(settings.site))
    assert [hour for hour in (16, 23, 3, 4, 15) if table.is_on_duty(3600.0 * hour)] == on_duty_utc


def test_a_ranger_who_is_off_duty_is_not_woken(site, phone):  # noqa: F811
    hour = datetime.now(UTC).hour + 2
    ask_for(site, f'hours = "{(hour + 3) % 24}:00-{(hour + 6) % 24}:00"')
    with site.node() as node:
        until_placed(node)
        node.publish(node.line())
        until_served(node)
    assert (phone.messages, len(site.first.all)) == ([], 1)


def test_a_flood_is_folded_into_one_message_also_through_a_restart(site, phone, monkeypatch):  # noqa: F811
    monkeypatch.setattr(floods, "_GATHER_S", 3600)
    for name in ("first", "er", "tak"):
        site.edit(f'name = "{name}",', f'name = "{name}", limit = 1,')
    with site.node() as node:
        until_placed(node)
        old = {"time": time.time() - 3600}  # A gunshot that has just been fired is never folded.
        lines = node.publish(
            *(node.line(kind="chainsaw" if n < 15 else "gunshot", **old) for n in range(200))
        )
        until_served(node)
    with site.node() as node:
        wait_for(lambda: len(phone.messages) == 21 and site.counts() == (3, 0, 3, 6))
        node.publish(node.line(900, revises=lines[0]), node.line(**old))
        until_served(node)
    assert phone.titles[20:] == ["Too many or too old to send one by one: 175 gunshot, 5 chainsaw"]


def test_a_shot_with_no_position_yet_says_so_and_is_followed_by_its_position(site, phone):  # noqa: F811
    box, now_s = (-2.01, 54.0, -1.99, 54.02), time.time()
    with site.node() as node:
        until_placed(node)
        unplaced = node.line(
            status="delayed", region_bbox=box, time_earliest=now_s - 600, time_latest=now_s + 1
        )
        name = f"i{unplaced.event[1:]}"
        (unplaced,) = node.publish(replace(unplaced, incident=name))
        until_served(node)
        title = "Gunshot, place not yet known (within about 1.3 km of here) (time uncertain)"
        assert (
            phone.titles == [site.event["title"]] == [title]
            and "time may be from" in phone.messages[0]["message"]
        )
        assert site.event["location"] == {"latitude": 54.01, "longitude": -2.0}
        marker = site.tak.items[f"soundfix-{name}"]
        assert "rough area" in marker.findtext("detail/remarks") and title in marker[1][0].get("callsign")
        cleared = dict.fromkeys(("region_bbox", "time_earliest", "time_latest"))
        (line,) = node.publish(node.line(revises=unplaced, **cleared))
        until_served(node)
    assert phone.titles[1:] == ["UPDATE: Gunshot, within 21 m"]
    assert (site.event["location"]["latitude"], site.event["state"]) == (line.lat, "new")


def test_an_alert_says_when_its_place_rests_on_unchecked_ties(site, phone):  # noqa: F811
    with site.node() as node:
        until_placed(node)
        node.publish(node.line(unconfirmed=True))
        until_served(node)
    assert phone.titles == ["Gunshot, within 21 m (map not yet checked)"]


def test_a_viewer_of_one_section_is_shown_nothing_of_another(site, phone):  # noqa: F811
    with site.node() as node:
        words = ["token", "issue", "viewer", "--url", node.url, "--token", "admin", "--section"]
        assert "only North, Río Sur" in CliRunner().invoke(main, [*words, "East"]).output
        token = CliRunner().invoke(main, [*words, "north"]).stdout.strip()
        live = node.follow(token=token)
        own, other = node.publish(node.line(500, 1500), node.line(500, 500))
        for line in (own, other):
            node.ask("PUT", f"/v1/incidents/{line.incident}/mark", '{"verdict":"seen"}')

        def get(path, token=token):
            return node.ask("GET", f"/v1/{path}", token=token)

        for path in ("events", "incidents", "marks", "incidents?format=csv", "events?format=geojson"):
            assert own.incident.encode() in get(path).body and other.incident.encode() not in get(path).body
        paths = [f"events/{other.event}", f"incidents/{other.incident}", "events?section=R%C3%ADo+Sur"]
        assert [get(path).status for path in paths] == [404, 404, 403]
        assert [each["event"] for each in get(paths[2], "viewer").json["events"]] == [other.event]
        sections = [each["properties"] for each in json.loads(get("sections").body)["features"]]
        assert sections == [{"name": "North", "own": True}, {"name": "Río Sur", "own": False}]
        _, gone = node.publish(*(node.line(revises=each, status="retracted") for each in (other, own)))
        for feed in (live, node.follow("after=0", token=token)):
            assert feed.cursors_until(gone) == [own.cursor, gone.cursor]
    site.edit('sections = "beats.geojson", ', "")
    with site.node() as node:
        assert "section that is gone" in node.ask("GET", "/v1/events", token=token).json["error"]


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ('"phones.urls"', '"phones.urls", sections = ["East"]', "no section 'East', only North"),
        ('"phones.urls"', '"phones.urls", hours = "night"', "alerts[1].hours"),
        ('"phones.urls"', '"hook.key"', "line 1 of `alerts.urls_file`"),
        ('"phones.urls"', '"phones.urls", kinds = [], notices = []', "nothing would be sent"),
        ("Africa/Johannesburg", "SAST", "`site.time_zone` must be a name"),
        ("beats.geojson", "er.token", "cannot use `site.sections`"),
    ],
)
def test_a_mistake_in_the_settings_is_named(site, phone, old, new, cause):  # noqa: F811
    site.edit(old, new)
    result = site.try_alert("second")
    assert result.exit_code == 1 and cause in result.output and "whsec" not in result.output

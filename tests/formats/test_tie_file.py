import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from soundfix.formats import fix_files
from soundfix.formats.known_sounds import parse_known_sounds
from soundfix.formats.ties import parse_ties
from soundfix.model.errors import InputError
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie

HEADER = "array,lat,lon,accuracy_m\n"
NOTED = "array,lat,lon,accuracy_m,note\n"
PLAIN = HEADER + "a0417,54.31204,-2.47133,8\nmaß 7,54.3,-2.45,12.5\n"
TIES = [Tie("a0417", 54.31204, -2.47133, 8), Tie("maß 7", 54.3, -2.45, 12.5)]
AS_SAVED = {
    "plain": PLAIN.encode(),
    "byte-order mark": PLAIN.encode("utf-8-sig"),
    "Excel's Unicode text": PLAIN.replace(",", "\t").encode("utf-16"),
    "CRLF": PLAIN.replace("\n", "\r\n").encode(),
    "CR": PLAIN.replace("\n", "\r").encode(),
    "decimal commas": PLAIN.replace(",", ";").replace(".", ",").encode(),
    "units as a phone shows them": PLAIN.replace("04,", "04°,").replace(",8", ",±8 m").encode(),
    "blank rows": ("\n" + PLAIN.replace("\n", "\n,,,\n \n")).encode(),
    "a title": ("Ties, north ridge\nsep=,\n" + PLAIN).encode(),
    "a comma in a heading": (
        'array,"Site, as marked",lat,lon,accuracy_m,altitude\n'
        "a0417,ridge,54.31204,-2.47133,8,212\nmaß 7,ford,54.3,-2.45,12.5,148"
    ).encode(),
    "cells of two lines": (
        'array,lat,lon,"Accuracy\n(m)",note\n'
        'a0417,54.31204,-2.47133,8,"oak,\n12 m up, by the ford"\nmaß 7,54.3,-2.45,12.5,6" nail'
    ).encode(),
    "other headings and order": (
        'Note, Longitude,"Latitude",ARRAY,Accuracy (m)\n"oak, tall",-2.47133,"54,31204",a0417,8\n'
        ",-2.45,54.3,maß 7,12.5"
    ).encode(),
}


@pytest.mark.parametrize("form", AS_SAVED)
def test_a_file_reads_the_same_however_it_was_saved(form):
    assert parse_ties(AS_SAVED[form]) == TIES


def test_time_is_unix_seconds_or_iso_8601_or_absent():
    rows = [f"a,1,1,8,{time}" for time in ("1799150000.5", "2027-01-05T12:53:20.5+01:00", "")]
    ties = parse_ties("\n".join(["array,lat,lon,accuracy_m,time", *rows]).encode())
    assert [tie.time for tie in ties] == [1799150000.5, 1799150000.5, None]


def test_a_tie_that_is_merely_far_off_is_left_to_the_calibration():
    assert len(parse_ties((PLAIN + "b,45.3,-2.45,8").encode())) == 3


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "header"),
        ("array,lat,accuracy_m\na,1,1", "lon cannot be found"),
        ("array,lat,lon,Accuracy (ft)\na,1,1,30", "`accuracy_ft`.*in metres"),
        ("array,lat,lat,lon,accuracy_m", "twice"),
        (HEADER + "a,151.2,-33.8,8", "line 2: .*swapped"),
        (PLAIN + "\nb,-2.46,54.31,8", "line 5: .*swapped"),
        (HEADER + "a,-2.46,54.31,8\nb,54.3,-2.45,8", "either a on line 2 or b on line 3"),
        (HEADER + "a,-2.46,54.31,8\nb,54.3,-2.45,8\nc,54.3,-2.44,8", "^line 2: .*swapped"),
        (NOTED + 'a,54,-2,8,oak\nb,54,-2,8,"\nc,54,-2,8,ash\n', 'line 3: .*stray "'),
        (NOTED + 'a,54,-2,8,oak\nb,54,-2,8,"\nc,54,-2,8,"\nd,54,-2,8,elm', 'line 3: .*stray "'),
        ("array,lat,lon,accuracy_m,time\na,54,-2,8,46392.4375", "line 2: .*looks like a date"),
        ("array,lat,lon,accuracy_m,time\na,54,-2,8,20270105", "line 2: .*looks like a date"),
        ('array,lat,lon,accuracy_m,alt_m\na,54.3,-2,8,"1,148"', "`alt_m`.*thousands"),
        ("array;lat;lon;accuracy_m;alt_m\na;54,3;-2;8;1.148", "`alt_m`.*thousands"),
        ("array,lat,lon,accuracy_m,heading_deg\na,54.3,-2,8,400", "`heading_deg` is 400"),
        (HEADER + "a,54,31,-2,47,8", "line 2: more cells"),
        (HEADER + "a,54°18'N north,-2,8", "line 2: `lat`.*not a decimal number"),
        (HEADER + "a,54°61'N,-2,8", "line 2: `lat`.*below 60"),
        (HEADER + "a,54.5°18'N,-2,8", "only the last part has a fraction"),
        (HEADER + "a,-54.3 N,-2,8", "both hemispheres"),
        (HEADER + "a,2.4 W,54.3 N,8", "line 2: .*swapped"),
        ("a,2°9'S,34°40'E,8\n" + HEADER, "line 1: a tie is above the header"),
        ("array,lat,lon,moved\na,54,-2,yes", "needs its `time`"),
        ("array,lat,lon,moved\na,54,-2,perhaps", "yes or no"),
        ('<gpx><wpt lat="1" lon="2"/></gpx>', "waypoint 1: `name` is empty"),
        ('<gpx><trk><trkseg><trkpt lat="1" lon="2"/></trkseg></trk></gpx>', "no waypoints"),
        ('<gpx><wpt lat="1" lon="2"><name>a</name></wpt>', "cut short"),
        ("<kml></kml>", "kml and not GPX"),
        (HEADER + "a,nan,-2,8", "not a decimal number"),
        (HEADER + "a,54", "`lon` is empty"),
        (HEADER + "a,54,-2,0", "above 0"),
        (HEADER + "a,5431204,-247133,8", "decimal degrees"),
        ("array,lat,lon,accuracy_m,time\na,54,-2,8,2027-01-05 10:00", "no time zone"),
        ("array,lat,lon,accuracy_m,time\na,54,-2,8,01/02/2027", "ISO 8601"),
    ],
)
def test_a_refusal_names_the_cause(text, cause):
    with pytest.raises(InputError, match=cause):
        parse_ties(text.encode())


def test_too_many_ties_are_refused(monkeypatch):
    monkeypatch.setattr(fix_files, "MAX_FIXES", 50)
    with pytest.raises(InputError, match="line 52: more than 50 ties"):
        parse_ties((HEADER + "a,54,-2,8\n" * 51).encode())


@pytest.mark.parametrize(
    "cells",
    [
        "-2.1505E+00,3.468E+01",
        "2.1505 S,34.68 E",
        "s2.1505,e34.68",
        "2.1505°S,+34.68°",
        "-2.1505 S,34.68",
        "2°09.03'S,34°40.8'E",
        "S 2 09.03,E 034 40.8",
        "-2°9.03',34° 40.8",
        """"2°09'1.8""S","34°40'48""E\"""",
        """2°09'1.8"S,34°40'48''E""",
        "2º 9\N{PRIME} 1.8\N{DOUBLE PRIME} S,34º40\N{RIGHT SINGLE QUOTATION MARK}48",
        "-2:09:01.8,34:40:48",
        "2.1505,34.68,S,E",
    ],
)
def test_a_place_may_have_minutes_seconds_and_hemispheres(cells):
    (tie,) = parse_ties(f"array,lat,lon,N/S,E/W\na,{cells}".encode())
    assert (tie.lat, tie.lon) == pytest.approx((-2.1505, 34.68), abs=1e-12)


def test_minutes_keep_the_sign_of_a_place_within_a_degree_of_the_equator():
    assert parse_ties("array,lat,lon\na,-0°30',0°15'W".encode()) == [Tie("a", -0.5, -0.25, 10.0)]


def test_a_fix_with_no_accuracy_has_the_usual_one():
    for text in ("array,lat,lon\na,54,-2", HEADER + "a,54,-2,"):
        assert parse_ties(text.encode()) == [Tie("a", 54, -2, 10.0)]


@pytest.mark.parametrize(
    ("creator", "inside", "accuracy_m"),
    [
        ("OsmAnd 4", "<hdop>4</hdop>", 4),
        ("eTrex", "<hdop>0.9</hdop>", 10),
        ("eTrex", "<hdop>4</hdop>", 20),
        ("eTrex", "", 10),
        ("Logger", "<extensions><accuracy>6</accuracy><name>other</name></extensions>", 6),
    ],
)
def test_gpx_gives_its_waypoints(creator, inside, accuracy_m):
    text = f"""<?xml version="1.0" encoding="UTF-8"?>
        <gpx creator="{creator}" xmlns="http://www.topografix.com/GPX/1/1"><metadata><name>day</name></metadata>
        <wpt lat="-2.15" lon="34.68"><ele>9</ele><time>2027-01-05T11:53:20</time><name>a1</name>{inside}</wpt>
        <trk><name>walk</name><trkseg><trkpt lat="1" lon="2"/></trkseg></trk></gpx>"""
    assert parse_ties(text.encode()) == [Tie("a1", -2.15, 34.68, accuracy_m, 1799150000)]
    assert parse_known_sounds(text.encode()) == [KnownSound(-2.15, 34.68, accuracy_m, 1799150000)]


def test_a_test_sound_needs_a_time():
    text = "time;Latitude;Longitude;time_accuracy_s\n2027-01-05T11:53:20Z;2,15 S;34,68 E;5\n"
    assert parse_known_sounds(text.encode()) == [KnownSound(-2.15, 34.68, 10, 1799150000, 5)]
    with pytest.raises(InputError, match="line 3: `time` is empty"):
        parse_known_sounds((text + ";1;2;").encode())


def test_another_encoding_is_refused_and_not_guessed():
    with pytest.raises(InputError, match="UTF-8"):
        parse_ties(PLAIN.encode("cp1252"))


@settings(max_examples=500, deadline=None, derandomize=True)
@given(
    st.binary(max_size=20) | st.text('0159.,;-e"\r\n\0TZ:', max_size=20).map(str.encode), st.integers(0, 90)
)
def test_any_bytes_give_sane_ties_or_a_refusal(noise, place):
    data = b"array,lat,lon,accuracy_m,time\na,54.3,-2.4,8,2027-01-05T10:00Z\nb,54.2,-2.5,8,1799150000"
    with contextlib.suppress(InputError):
        for tie in parse_ties(data[:place] + noise + data[place:]):
            assert tie.array and abs(tie.lat) <= 90 and abs(tie.lon) <= 180 and tie.accuracy_m > 0


def test_ties_are_judged_swapped_by_the_whole_length_of_a_large_site():
    def along(lon, lats):
        return HEADER + "".join(
            f"a{row},{lat / 10 + 0.00037:.5f},{lon + 0.00037:.5f},8\n" for row, lat in enumerate(lats)
        )

    # Near the diagonal, the swapped reading of a far tie falls within the site, and shows nothing.
    assert len(parse_ties(along(9.6, range(75, 108)).encode())) == 33
    with pytest.raises(InputError, match="look swapped"):
        parse_ties((along(31.5, range(-255, -222)) + "far,31.5,-25.4,8\n").encode())


@pytest.mark.parametrize(
    "heading", ["Time (UTC\N{MINUS SIGN}3)", "Time (GMT\N{EN DASH}03:00)", "time_utc_3", "Time (UTC) -3"]
)
def test_local_times_under_a_heading_with_an_offset_are_not_taken_for_utc(heading):
    with pytest.raises(InputError, match="no time zone"):
        parse_ties(f"array,lat,lon,{heading}\na,54,-2,2027-01-05 10:00".encode())


def test_an_offset_from_utc_is_not_taken_for_a_time():
    with pytest.raises(InputError, match="an offset from UTC"):
        parse_ties(b"array,lat,lon,UTC\na,54,-2,+3")


@pytest.mark.parametrize(
    "text",
    [
        "array,lat,,lon,\na,3.1,°S,60,°W",
        "array,lat,,lon,\na,3.1,S.,60,W.",
        "array,lat,,lon,\na,3.1,Sur,60,Oeste",
        "array,lat,lon,S/N,E/W\na,3.1,60,S,W",
        "S/N,array,lat,lon\n1,a,-3.1,-60",
    ],
)
def test_a_column_that_may_hold_anything_counts_where_it_names_a_hemisphere(text):
    assert parse_ties(text.encode()) == [Tie("a", -3.1, -60.0, 10.0)]


def test_a_column_with_no_heading_is_named_if_it_holds_something_that_is_ignored():
    kind = fix_files.Columns("tie", ("array", "lat", "lon"), ())
    assert fix_files.ignored_columns(b"S/N,array,lat,,lon,,\n1,a,3.1,Kusini,60,W,", kind) == [
        "S/N",
        "column 4",
    ]

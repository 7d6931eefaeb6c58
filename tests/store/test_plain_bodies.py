"""The compiled reader of plain bodies gives exactly the rows that the full parser does, or gives up."""

import json
import random

import numpy as np
import pytest

from soundfix.model.name_table import NameTable
from soundfix.model.report import REPORT, Roster, parse_reports
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.last_heard import LastHeard
from soundfix.store.reports.plain import PlainReader
from soundfix.store.schema.records import DeviceHints

ARRAYS = ["a1", "a10", "Ørn 3", 'q"uote', *(f"{number:016x}" for number in range(300))]
LINE = b'{"array":"a1","boot":3,"seq":7,"time":1799150000.25,"doa":[0.6,-0.8,0],'
LINE += b'"reliability":0.5,"kind":"gunshot"}'


class Site:
    def __init__(self):
        self.roster = roster = Roster()
        roster.senders.add("gateway")
        self.heard = LastHeard(roster, None, [])
        self.reader = PlainReader(roster, NameTable(roster.arrays.names), self.heard)
        for name in ARRAYS:
            roster.arrays.add(name)
            self.reader.read([], [])
        roster.add_kind("Gun shot")  # An early release stored such a spelling as it came.
        hints = DeviceHints({0: "g1", 1: "17"}, {0: 50.0}, {0: 3.6})
        self.heard.note_hints(hints, np.arange(2))

    def check(self, bodies):
        """Return which bodies are plain, having compared each of those with the full parser's reading."""
        rows, counts = self.reader.read(bodies, ["gateway"] * len(bodies))
        assert len(rows) == counts.sum()
        for body, own in zip(bodies, np.split(rows, counts.cumsum()), strict=False):
            if len(own):
                reports, _, rejected = parse_reports(body.splitlines(), 1, lambda *_: pytest.fail("a fault"))
                draft = Draft(reports, ["gateway"] * len(reports), self.roster)
                assert not rejected and not self.heard.news_in(zip(draft.arrays, reports, strict=True), False)
                assert all(own[name].tobytes() == draft.rows[name].tobytes() for name in REPORT.names), body
        return (counts > 0).tolist()


@pytest.fixture(scope="module")
def site():
    return Site()


def drawn_line(draw):
    def number(value):
        return round(value, draw.choice([0, 1, 3, 6, 9, 30]))

    x, y, z = (direction := np.array([draw.gauss(0, 1) for _ in range(3)])) / np.linalg.norm(direction)
    fields = {
        "array": draw.choice([*ARRAYS[:3], *ARRAYS[4:]]),
        "boot": draw.randrange(10 ** draw.randrange(1, 18)),
        "seq": draw.randrange(1000),
        "time": number(draw.uniform(-1, 1) * draw.choice([1, 1e4, 2e9, 8e9])),
        "doa": [round(each, draw.choice([2, 6, 17])) for each in (x, y, z)],
        "reliability": draw.choice([0, 1, draw.random()]),
        "kind": draw.choice(["gunshot", "heartbeat", "chainsaw", "Gun shot"]),
    }
    for name in draw.sample(["level_db", "temperature_c", "duration_s", "age_s", "received"], 2):
        fields[name] = draw.choice([None, 0, 1e-7, number(draw.uniform(0, 100))])
    if fields["array"] == "a1":
        fields |= {"gateway": "g1", "battery_percent": 51, "battery_v": 3.61}
    items, separators = draw.sample(list(fields.items()), len(fields)), draw.choice([None, (",", ":")])
    return json.dumps(dict(items), separators=separators, ensure_ascii=False).encode()


def test_usual_bodies_are_plain(site):
    draw = random.Random(1)
    bodies = [
        draw.choice([b"\n", b"\r\n"]).join(drawn_line(draw) for _ in range(draw.randint(1, 5)))
        + draw.choice([b"", b"\n"])
        for _ in range(3000)
    ]
    assert all(site.check(bodies))


def test_every_time_is_the_nearest_float(site):
    draw = random.Random(2)
    times = [
        f"{draw.randrange(10 ** draw.randrange(10))}.{draw.randrange(10**8):08}" for _ in range(20_000)
    ] + [
        "1.7991500001234567e9",
        "17991500001234567E-7",
        "1e+9",
        "-0",
        "-0.0",
        "0e5",
        "0.00012345678901234567",
    ]
    assert all(site.check([LINE.replace(b"1799150000.25", time.encode()) for time in times]))


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"\n",
        LINE + LINE,
        LINE + b"\0",
        LINE + b"\n{",
        LINE[:-1],
        *(LINE.replace(b'"a1"', name) for name in (b'"a"', b'"a100"', b"1", b"null", b'"a\\u0031"')),
        *(LINE.replace(b":3,", count) for count in (b":-3,", b":03,", b":3.0,", b":" + b"9" * 19 + b",")),
        *(LINE.replace(b"0.5", value) for value in (b"1.5", b"-0.5", b".5", b"5.", b"null", b"1e", b"1e999")),
        *(LINE.replace(b"[0.6,-0.8,0]", doa) for doa in (b"[0,0,0]", b"[1,0]", b"[1,0,0,0]", b"null")),
        LINE.replace(b"1799150000.25", b"1799150000250"),
        LINE.replace(b"gunshot", b"bird"),
        *(
            LINE.replace(b"}", b",%b}" % field)
            for field in (
                b'"gateway":"g2"',
                b'"battery_percent":48',
                b'"battery_v":3.5',
                b'"x":1',
                b'"seq":8',
            )
        ),
        LINE.replace(b":3,", b":" + b" " * 5000 + b"3,"),
    ],
    ids=lambda body: str(len(body)),
)
def test_any_other_body_is_left_alone_and_harms_no_neighbour(site, body):
    assert site.check([LINE, body, LINE]) == [True, False, True]


def test_a_body_of_an_unknown_sender_is_left_alone(site):
    assert site.reader.read([LINE, LINE], ["stranger", "gateway"])[1].tolist() == [0, 1]


def test_a_gateway_may_be_a_number(site):
    assert site.check([LINE.replace(b'"a1"', b'"a10","gateway":17')]) == [True]


def test_no_damaged_body_is_read_otherwise_than_by_the_full_parser(site):
    draw, bodies = random.Random(3), []
    for _ in range(60_000):
        body = bytearray(drawn_line(draw) + b"\n" + LINE)
        at = draw.randrange(len(body))
        body[at : at + draw.randrange(3)] = draw.choices(
            b'0123456789-+.eE ",:{}[]\\\r\n\0\xff', k=draw.randrange(3)
        )
        bodies.append(bytes(body))
    assert 5000 < sum(site.check(bodies)) < 30_000

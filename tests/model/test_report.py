import json

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from soundfix.model.report import MAX_KINDS, OTHER_KIND, Roster, parse_reports, tabulate

GOOD = {
    "array": "a1",
    "boot": 3,
    "seq": 9,
    "time": 1799150000.123456,
    "doa": [0.61, -0.79, 0.02],
    "reliability": 0.8,
    "kind": "gunshot",
}


def line(**changes):
    return json.dumps({key: value for key, value in (GOOD | changes).items() if value is not ...}).encode()


@pytest.mark.parametrize(
    ("bad", "cause"),
    [
        (b"{not json", "malformed"),
        (b"[1, 2]", "object"),
        (b"x" * 5000, "longer"),
        (line(array=""), "array"),
        (line(array="a" * 65), "array"),
        (line(seq=-1), "seq"),
        (line(boot=2**63), "boot"),
        (line(time=1799150000123), "milliseconds"),
        (line(time=float("nan")), "time"),
        (line(doa=[0, 0, 0]), "unit vector"),
        (line(doa=[1, 0]), "doa"),
        (line(doa=...), "doa"),
        (line(reliability=1.5), "reliability"),
        (line(reliability=...), "reliability"),
        (line(kind=...), "kind"),
    ],
)
def test_a_bad_line_is_refused_alone_with_its_number_and_cause(bad, cause):
    reports, numbers, rejected = parse_reports([line(), b"", bad, line(seq=10)])
    assert ([report.seq for report in reports], numbers) == ([9, 10], [1, 4])
    assert [rejection.line for rejection in rejected] == [3]
    assert cause in rejected[0].error


def test_a_byte_order_mark_line_ends_and_unknown_fields_change_nothing():
    assert parse_reports([b"\xef\xbb\xbf" + line(colour="green") + b"\r\n"]) == parse_reports([line()])


def test_directions_are_normalised_and_absent_ones_have_no_reliability():
    lines = [line(), line(reliability=0, doa=...), line(kind="heartbeat", doa=..., reliability=...)]
    table = tabulate(parse_reports(lines)[0], Roster(), first_id=5)
    assert np.linalg.norm(table["doa"], axis=1) == pytest.approx([1, 0, 0])
    assert table["reliability"] == pytest.approx([0.8, 0, 0])
    assert table["id"].tolist() == [5, 6, 7]
    assert table["array_time_s"][0] == GOOD["time"]


def test_labels_past_the_limit_count_as_other():
    roster = Roster()
    table = tabulate(parse_reports([line(kind=f"k{n}") for n in range(300)] + [line()])[0], roster)
    assert len(roster.kinds) == MAX_KINDS
    assert table["kind"][-2] == OTHER_KIND
    assert roster.kinds.names[table["kind"][-1]] == "gunshot"


VALUES = st.recursive(
    st.none() | st.floats() | st.integers() | st.text(max_size=70),
    lambda inner: st.lists(inner, max_size=3),
    max_leaves=4,
)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.binary(max_size=40)
    | st.dictionaries(st.sampled_from([*GOOD, "level_db"]), VALUES, max_size=2).map(
        lambda changes: line(**changes)
    )
)
@example(b"\0")
@example(b"\x1a\n")
def test_whatever_is_accepted_is_sane(text):
    reports, _, rejected = parse_reports([text])
    content = text.removeprefix(b"\xef\xbb\xbf").rstrip(b" \t\r\n\0\x1a").strip()
    assert len(reports) + len(rejected) == bool(content)
    table = tabulate(reports, Roster())
    assert np.isfinite(table["doa"]).all() and np.isfinite(table["array_time_s"]).all()

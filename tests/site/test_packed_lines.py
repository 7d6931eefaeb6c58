"""Packed lines give back exactly the JSON that they were made from, now and in every later release."""

import json
import math
import random
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from soundfix.feed.history import Revision
from soundfix.feed.packed.layout import PIECED, PIECES, STATUS_BITS, STATUSES
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.packing import JsonLine, keep_json, pack
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location
from soundfix.store.segments.lines import unpack_lines

NAMES = ["a1", "70b3d57ed0051234", 'the "old" fig\\tree', "épicéa", *(f"b{number}" for number in range(3000))]
NUMBERS = {name: number for number, name in enumerate(NAMES)}
FIRST, EPOCH, NOW_S = 1_799_000_000_000_001, 412, 1_799_150_014.3328931
ODD_NUMBERS = [-0.0, 1e-7, 3e-5, 1 / 3, 1e13, 1e16, -2.5e300, 5e-324, 7]
ODD_WORDS = ["", "Gunshot, gunfire", 'a "b"', "back\\slash", "line\nend\x07", "電鋸", ',"reports":[]']


def usual_line(rng, cursor, now_s=NOW_S):
    """Return a line of any sort that the core writes, and the ids of its reports."""
    ids = sorted(rng.sample(range(9 * 10**9, 9 * 10**9 + 10**5), rng.randint(2, 30)))
    time_s = now_s - rng.choice([2, 2, 1e6]) * rng.random()
    line = Location(
        event=make_id("e", cursor - rng.choice([0, 3, 10**12])), revision=rng.choice([1, 2, 10**9]),
        epoch=EPOCH, status=rng.choice(STATUSES), kind=rng.choice(["gunshot", "chainsaw", "other", "owl"]),
        incident=rng.choice([None, make_id("i", cursor - rng.randrange(99))]), time=round(time_s, 4),
        published=now_s, frame=rng.choice([None, "f1", "f22"]), region="r7", cursor=str(cursor),
    )  # fmt: skip
    if line.status == "retracted":
        return replace(line, merged_into=rng.choice([None, make_id("e", cursor - 1)])), []
    line = replace(
        line, delayed=rng.random() < 0.5, time_earliest=round(time_s - 3, 2),
        time_latest=round(time_s + 1, 2), heard_by=len(ids),
        reports=[(rng.choice(NAMES), rng.randrange(9), rng.getrandbits(16)) for _ in ids],
    )  # fmt: skip
    if line.status == "delayed":
        return replace(
            line, region_bbox_m=(-500.0, 0.0, 1e3, 2e3), region_bbox=(31.1, -24.2, 31.2, -24.1)
        ), ids
    x, y, z, major, minor = (round(rng.uniform(-1, 1) * 10 ** rng.randint(0, 7), 2) + 0.0 for _ in range(5))
    return replace(
        line, solved_epoch=EPOCH - 1, sort=rng.choice([None, "lasting", "moving"]), x=x, y=y, z=z,
        z_unsure=rng.choice([None, True]), unconfirmed=rng.choice([None, True]),
        lat=round(rng.uniform(-90, 90), 7), lon=round(rng.uniform(-180, 180), 7),
        ellipse=Ellipse(abs(major), abs(minor), round(rng.uniform(0, 180), 1)),
    ), ids  # fmt: skip


def odd_line(rng, cursor, now_s=NOW_S):
    """Return such a line with one field that whole numbers and the roster may not hold."""
    line, ids = usual_line(rng, cursor, now_s)
    odd = rng.choice(
        [
            {rng.choice(["x", "z", "lat", "time", "time_latest", "published"]): rng.choice(ODD_NUMBERS)},
            {rng.choice(["kind", "frame", "region"]): rng.choice(ODD_WORDS)},
            {"ellipse": Ellipse(rng.choice(ODD_NUMBERS), 1.0, 0.1 + 0.2)},
            {"revision": 2**63 - 1, "epoch": 3, "heard_by": 77},
            {
                "reports": [(rng.choice(["a1", "not in the roster"]), 2**63 - 1, -(2**63))]
                * rng.choice([1, len(ids)])
            },
        ]
    )
    return replace(line, **odd), rng.sample(ids, len(ids))


def labelled(line, ids):
    """Return a line as a node's core writes it, or a replay's, if its reports can be given by number."""
    numbers = [(NUMBERS[name], *rest) for name, *rest in line.reports or () if name in NUMBERS]
    if not ids or len(numbers) != len(ids):
        return Revision(line, ids)
    return Revision(line if len(ids) % 2 else replace(line, reports=None), ids, np.array(numbers).tobytes())


def packed(lines, now_s=NOW_S):
    """Return lines as another node has them from the log."""
    written = pack([labelled(*each) for each in lines], NAMES, EPOCH, now_s)
    return PackedLines.decode(*written.encode(), FIRST, EPOCH, now_s)


@pytest.mark.parametrize("make", [usual_line, odd_line])
def test_a_line_comes_back_byte_for_byte_and_its_columns_are_exact(make):
    rng = random.Random(1)
    for _ in range(200):
        now_s = round(rng.uniform(1.5e9, 5e9), rng.randint(0, 12))
        made = [make(rng, FIRST + row, now_s) for row in range(25)]
        lines, locations = packed(made, now_s), [line for line, _ in made]
        assert lines.json(NAMES) == list(map(msgspec.json.encode, locations))
        assert lines.viewer_json() == [msgspec.json.encode(replace(line, reports=None)) for line in locations]
        assert lines.report_id_lists() == [ids for _, ids in made]
        rows, words = lines.outlines()
        for field in ("time", "published", "x", "y", "lat", "lon"):
            np.testing.assert_array_equal(
                rows[field], np.array([getattr(at, field) for at in locations], float)
            )
        for row, at in zip(rows, locations, strict=True):
            assert (words[row["kind"]], words[row["frame"]], STATUSES[row["status"]]) == (
                at.kind,
                at.frame,
                at.status,
            )
            assert (row["solved_epoch"], row["is_run"]) == (at.solved_epoch or 0, at.sort is not None)


def test_every_sort_of_line_that_the_core_writes_is_stored_as_numbers():
    rng = random.Random(2)
    lines = packed([usual_line(rng, FIRST + row) for row in range(1000)])
    assert set(lines.bodies[lines.heads["start"]] >> STATUS_BITS) == {PIECED}


def test_a_line_with_no_value_in_json_is_refused():
    line, ids = usual_line(random.Random(3), FIRST)
    with pytest.raises(msgspec.ValidationError):
        packed([(replace(line, ellipse=Ellipse(math.inf, 1.0, 1.0)), ids)])


def test_a_line_of_an_earlier_format_keeps_its_json_whatever_fields_it_has():
    text = b'{"event":"e5","revision":1,"epoch":2,"status":"located","gone":1.50,"published":1e9'
    text += b',"heard_by":1%b,"cursor":"5"}'
    lines = keep_json([JsonLine(whole := text % b',"reports":[["a]",1,2]]', [4])])
    assert (lines.json([]), lines.viewer_json(), lines.report_id_lists()) == ([whole], [text % b""], [[4]])


def test_the_mark_of_a_possible_repeat_is_packed_as_a_piece():
    line, ids = usual_line(random.Random(3), FIRST)
    lines = packed([(replace(line, may_repeat=True, may_be="echo"), ids)])
    assert (
        b'"may_repeat":true,"may_be":"echo"' in lines.json(NAMES)[0]
        and lines.bodies[0] >> STATUS_BITS == PIECED
    )


def test_blocks_that_were_stored_once_give_the_same_json_for_ever():
    """Never write that file anew. When a piece is added, add a block that has it."""
    golden, seen = json.loads(Path(__file__).with_name("golden_lines.json").read_text()), ""
    for block in golden:
        lines = unpack_lines(bytes.fromhex(block["hex"]))
        assert [text.decode() for text in lines.json(NAMES)] == block["json"]
        assert lines.report_id_lists() == block["report_ids"]
        seen += "".join(block["json"])
    assert [piece for piece in PIECES if piece.opening not in seen] == []

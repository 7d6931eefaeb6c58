"""A step's lines are worked out together, and come out as they would one at a time."""

from unittest import mock

import numpy as np
from hypothesis import example, given, settings
from hypothesis import strategies as st

from soundfix.locate.proposal import Fix, Proposal, Sort
from soundfix.model.location import Ellipse
from soundfix.site.epochs.epoch import geolocate
from soundfix.site.feed import feed_writer
from tests.support.site.arbiter import CHAINSAW, EPOCH, GUNSHOT, Desk, sound

OTHER = 1


def saw(track, first, x_m, kin_ids):
    more = {"variance_m2": 200.0, "kind": CHAINSAW, "sort": Sort.LASTING, "kin_ids": kin_ids}
    return sound(track, range(first, first + 5), x_m=x_m, **more)


@st.composite
def proposals(draw):
    """Few tracks and reports, so that many revise, contest or carry on the lines just before them."""
    first, count = draw(st.integers(0, 30)), draw(st.sampled_from([0, 2, 3, 3, 5, 8]))
    sort = draw(st.sampled_from([Sort.BANG, Sort.BANG, Sort.LASTING]))
    return sound(
        draw(st.integers(1, 6)),
        range(first, first + count),
        x_m=draw(st.sampled_from([0.0, 20.0, 500.0])),
        variance_m2=draw(st.sampled_from([25.0, 25.0, 900.0, 1e9])),
        kind=draw(st.sampled_from([GUNSHOT, CHAINSAW, OTHER])),
        located=count > 2,
        sort=sort,
        kin_ids=tuple(range(max(first - 3, 0), first)) if sort else (),
    )


@given(st.lists(proposals(), max_size=12))
@example([saw(1, 0, 0.0, ()), saw(2, 5, 70.0, (2, 3, 4))])  # Only its kin put the second in that incident.
@settings(max_examples=300, deadline=None)
def test_lines_that_are_written_together_are_those_of_one_at_a_time(script):
    together, singly = Desk(), Desk()
    together.run("follow", *script)
    for proposal in script:
        singly.run("follow", proposal)
    assert together.feed == singly.feed


def test_the_lines_of_separate_sounds_share_their_calls():
    desk, sounds = Desk(), [sound(track, range(4 * track, 4 * track + 3)) for track in range(10)]
    with mock.patch.object(feed_writer, "Drafts", wraps=feed_writer.Drafts) as drafts:
        desk.run("follow", *sounds)
        desk.run("follow", *(sound(track, range(4 * track, 4 * track + 4)) for track in range(10)))
    assert [len(call.args[0]) for call in drafts.mock_calls] == [10, 10]


def test_compiled_code_rounds_a_line_as_the_rest_of_the_service_would():
    draw, desk = np.random.default_rng(1), Desk()
    for _ in range(2000):
        (x_m, y_m), time_s = draw.uniform(-5e4, 5e4, 2).tolist(), 1.8e9 + draw.random()
        covariance_m2 = draw.uniform(30, 900), draw.uniform(-25, 25), draw.uniform(30, 900)
        line = desk.feed_writer.write(
            Proposal(1, time_s, [0, 1, 2], GUNSHOT, time_s, 0, Fix(x_m, y_m, 0.0, covariance_m2)),
            EPOCH,
            None,
        )
        desk.feed_writer._published.abandon_draft()
        lat, lon, north_deg = geolocate(EPOCH.region_frames[0], x_m, y_m)
        assert (line.time, line.x, line.lat, line.lon) == (round(time_s, 4), round(x_m, 2), lat, lon)
        assert line.ellipse == Ellipse.from_covariance(*covariance_m2, north_deg)

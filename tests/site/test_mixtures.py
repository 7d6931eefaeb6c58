"""A second look may not replace two right events by a vague mixture of them.

The figures are those of seed 7421 of `test_any_order.py`, which takes four minutes to play.
"""

import pytest

from soundfix.feed.history import Revision
from soundfix.locate.proposal import Fix, Proposal
from soundfix.model.location import SIGMAS_95, Ellipse, Location
from soundfix.site.backfill.mixtures import without_mixtures
from soundfix.site.epochs.epoch import Epoch
from tests.support.locate.forest import GUNSHOT
from tests.support.site.stage import GROVE

ARRAYS = dict(enumerate([5, 4, 13, 20, 19, 5, 27]))


def event(x_m, y_m, semi_major_m, report_ids):
    place = {"frame": GROVE.frames[0].name, "x": x_m, "y": y_m, "ellipse": Ellipse(semi_major_m, 10.0, 0.0)}
    line = Location(event="e1", revision=1, epoch=1, status="located", published=0.0, cursor="1", **place)
    return Revision(line, report_ids)


@pytest.mark.parametrize(
    ("y_m", "semi_major_m", "report_ids", "is_kept"),
    [
        pytest.param(840.0, 137.0, [0, 1, 3, 6, 7], False, id="the first mixture"),
        pytest.param(856.0, 63.0, [0, 1, 3, 4, 6, 7], False, id="the second"),
        pytest.param(856.0, 12.0, [0, 1, 3, 4, 6, 7], True, id="a sharper fix, as by mended clocks"),
        pytest.param(560.0, 63.0, [0, 1, 2, 3, 7], True, id="a fix at one of their places"),
    ],
)
def test_parts_of_two_events_make_no_vaguer_sound_at_a_third_place(y_m, semi_major_m, report_ids, is_kept):
    events = [event(-747.0, 544.0, 66.0, [0, 1, 2]), event(-520.0, 789.0, 19.0, [3, 4, 5, 6])]
    holders = {each: index for index, held in enumerate(events) for each in held.report_ids}
    variance_m2 = (semi_major_m / SIGMAS_95) ** 2
    fix = Fix(-745.0, y_m, 0.0, (variance_m2, 0.0, variance_m2), 20.0)
    sound = Proposal(0, 0.0, report_ids, GUNSHOT, 0.0, 0, fix)
    assert without_mixtures([sound], events, holders, ARRAYS, Epoch(1, GROVE)) == [sound] * is_kept

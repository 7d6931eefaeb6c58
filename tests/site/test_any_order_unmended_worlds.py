"""Worlds of `test_any_order.py` that still end wrong."""

import pytest

from tests.open_bugs import open_case
from tests.site import troubles
from tests.site.test_any_order import faults_of


@pytest.mark.parametrize(
    ("seed", "fault"),
    [
        open_case(7312, "doubled", reason="A second look after a withdrawal divides one shot's reports"),
        open_case(
            7332, "misdated", reason="The first shot after a slight step of all clocks fits the old ones"
        ),
    ],
)
def test_every_shot_ends_once_and_at_its_time(seed, fault):
    assert fault not in faults_of(troubles.draw(seed))

"""Names that came to nothing never reach the calibrator, and its calibrations still fit the site."""

import dataclasses

import numpy as np

from soundfix.districts.shortlist import Shortlist
from soundfix.model.calibration import Calibration
from soundfix.model.report import Roster, tabulate
from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.support.store.ledgers import report
from tests.support.web.locating import NAMES, calibration


def told(shortlist, site, names):
    reports = shortlist.take(tabulate([report(name) for name in names], site))
    return [shortlist.roster.arrays.names[array] for array in reports["array"]]


def test_a_name_is_listed_once_it_has_delivered_twice_or_has_a_tie():
    shortlist = Shortlist(site := Roster(), Calibration())
    shortlist.tied = ["surveyed", "unheard"]
    assert told(shortlist, site, ["junk", "busy", "slow", "surveyed", "busy"]) == ["busy", "surveyed", "busy"]
    assert told(shortlist, site, ["more junk", "slow"]) == ["slow"]
    assert shortlist.roster.arrays.names == ["busy", "surveyed", "slow"]


def test_a_calibration_says_the_same_of_each_name_in_either_numbering_and_after_a_restart():
    def lines(calibration, roster):
        return sorted(calibration_lines(1, 0.0, calibration, roster), key=lambda line: line.array)

    shortlist = Shortlist(site := Roster(), Calibration())
    told(shortlist, site, [name for real in NAMES[::-1] for name in (f"junk before {real}", real)])
    for name in NAMES:
        told(shortlist, site, [name])
    own = dataclasses.replace(calibration(), rejected_ties=((3, "it is far out"),))
    stored = shortlist.for_site(own)
    assert len(stored.arrays) == 2 * len(NAMES)
    assert lines(stored, site) == lines(own, shortlist.roster)
    again = Shortlist(site, stored)
    assert len(again.previous.arrays) == len(NAMES)
    assert lines(again.previous, again.roster) == lines(own, shortlist.roster)
    assert np.array_equal(again.for_site(again.previous).clocks, stored.clocks)

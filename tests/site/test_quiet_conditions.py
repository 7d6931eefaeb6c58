"""A seeded sample of `bench.quiet_conditions`: each trouble comes before a new site's first shot."""

import pytest

from bench.quiet_conditions.trial import Tally, run_trial
from tests.support.open_bugs import open_bug
from tests.support.site.doubts import ghost_doubts, lines_of

SAMPLE = {"fair": 1, "saw": 3, "drifting-storm": 1, "rifles": 1}


@pytest.fixture(scope="module")
def tallies(tmp_path_factory):
    return {
        name: run_trial(tmp_path_factory.mktemp(name), name, seed, 0, 0.4) for name, seed in SAMPLE.items()
    }


@pytest.mark.parametrize("name", SAMPLE)
def test_every_shot_gets_a_line_and_nothing_else_brings_an_alert(tallies, name):
    counts = tallies[name].counts
    assert counts["shots"] >= 3
    assert (counts["no_line"], counts["ghosts"], counts["false_alerts"], counts["warned"]) == (0, 0, 0, 0)


def test_the_sample_as_a_whole_keeps_every_limit(tallies):
    assert sum(tallies.values(), Tally()).failures == []


def test_the_shots_of_a_young_map_s_volleys_are_located_within_2_s_of_their_third_reports(tmp_path):
    counts = run_trial(tmp_path, "fair", 1, 0, 3).counts
    assert counts["prompt"] >= 0.95 * counts["shots"] > 20


def test_a_first_day_with_a_drifting_storm_keeps_every_limit(tmp_path):
    assert run_trial(tmp_path, "drifting-storm", 3002, 0, 1.5).failures == []


@open_bug("journal/bugs/chance-bangs-on-vague-clocks.md")
@pytest.mark.parametrize(("name", "seed", "days"), [("thin-chorus", 1001, 1), ("fair", 1001, 1)])
def test_a_hard_first_day_keeps_every_limit(tmp_path, name, seed, days):
    assert run_trial(tmp_path, name, seed, 0, days).failures == []


def test_a_new_site_s_first_drizzle_makes_no_ghosts(tmp_path):
    assert run_trial(tmp_path, "drizzle", 8013, 0, 0.3).counts["ghosts"] == 0


@pytest.fixture(scope="module")
def doubts_of_mixed_saws(tmp_path_factory):
    run_trial(folder := tmp_path_factory.mktemp("saws"), "saws", 8012, 0, 1)
    return ghost_doubts(folder)


def test_few_lines_mix_the_first_saws_of_a_new_site_and_most_of_those_say_so(doubts_of_mixed_saws):
    """Every new saw says `engine`, so only `several` warns of the place."""
    doubts = doubts_of_mixed_saws
    assert all(doubts) and len(doubts) <= 10 and doubts.count("several") >= len(doubts) / 2


def test_every_line_that_mixes_them_says_so(doubts_of_mixed_saws):
    assert set(doubts_of_mixed_saws) <= {"several"}


def test_a_storm_that_drifts_in_on_the_first_day_keeps_every_limit(tmp_path):
    assert run_trial(tmp_path, "drifting-storm", 1002, 0, 1).failures == []


def test_the_storm_of_a_new_site_gets_no_line(tmp_path):
    assert run_trial(tmp_path, "thunder", 24, 0, 0.02).counts["events"] == 0


def test_a_clap_that_does_get_one_may_be_thunder_from_its_first_line(tmp_path):
    assert run_trial(tmp_path, "drifting-storm", 29, 0, 0.02).counts["events"] <= 1
    assert all(
        line.get("may_be") == "thunder" for line in lines_of(tmp_path) if line["status"] != "retracted"
    )


def test_a_second_look_locates_the_saws_of_a_new_site_s_first_hour(tmp_path):
    run_trial(tmp_path, "saws", 9301, 0, 0.5)
    assert len({line["incident"] for line in lines_of(tmp_path) if line.get("sort")}) >= 4

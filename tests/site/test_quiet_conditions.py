"""A seeded sample of `bench.quiet_conditions`: each trouble comes before a new site's first shot."""

import pytest

from bench.quiet_conditions.trial import Tally, run_trial
from tests.support.open_bugs import open_bug, open_case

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


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="journal/bugs/chance-bangs-on-vague-clocks.md")
@pytest.mark.parametrize(
    ("name", "seed", "days"), [("drifting-storm", 3002, 1.5), ("thin-chorus", 1001, 1), ("fair", 1001, 1)]
)
def test_a_hard_first_day_keeps_every_limit(tmp_path, name, seed, days):
    assert run_trial(tmp_path, name, seed, 0, days).failures == []


@open_bug("journal/bugs/ghosts-in-drizzle-and-among-saws.md")
@pytest.mark.parametrize(("name", "seed", "days"), [("drizzle", 8013, 0.3), ("saws", 8012, 1)])
def test_a_new_site_s_first_noise_makes_no_ghosts(tmp_path, name, seed, days):
    assert run_trial(tmp_path, name, seed, 0, days).counts["ghosts"] == 0


def test_a_storm_that_drifts_in_on_the_first_day_keeps_every_limit(tmp_path):
    assert run_trial(tmp_path, "drifting-storm", 1002, 0, 1).failures == []


@pytest.mark.parametrize(
    ("name", "seed"),
    [("thunder", 24), open_case("drifting-storm", 29, reason="journal/bugs/thunder-on-a-tied-map.md")],
)
def test_the_storm_of_a_new_site_gets_no_line(tmp_path, name, seed):
    assert run_trial(tmp_path, name, seed, 0, 0.02).counts["events"] == 0

"""The rule for starting with no majority, against every small case."""

import itertools

import pytest
from msgspec.structs import replace

from soundfix.cluster.files.origin import Origin, Untried
from soundfix.cluster.quorum.etcd_wal import RaftEnd
from soundfix.cluster.quorum.rejoin import (
    Holding,
    Start,
    Wait,
    can_be_spared,
    choose_origin,
    decide,
    is_twin,
    majority,
    may_lose,
    needs_new_log,
    ordered_after,
    proved_outside,
    strangers,
    way_on,
)

EMPTY = Holding(Origin(), archived=0)
LEARNER = Holding(Origin(), archived=1, learner=True)
ENDS = [RaftEnd(2, 9), RaftEnd(3, 5), RaftEnd(3, 6)]


def kept(end, running=False):
    return Holding(Origin(), 1, has_member=True, end=end, running=running)


@pytest.mark.parametrize(
    ("lists", "outside"),
    [
        (["12", "12", "-"], "3"),
        (["1234", "1234", "1234", "1234", "-"], "5"),
        (["123", "123", "-"], ""),
        # One disk may be an old copy, from before the third was added again.
        (["12", "123", "-"], ""),
        (["12", None, "-"], ""),
        # The third may have moved to an address that these settings lack.
        (["129", "129", "-"], ""),
        # Two disks of five may be old, and those two could have added the others again.
        (["123", "123", "123", "-", "-"], ""),
    ],
)
def test_a_silent_replica_is_passed_over_only_on_proof_that_it_has_no_vote(lists, outside):
    holdings = {
        str(number): None if members == "-" else replace(kept(ENDS[0]), members=members and list(members))
        for number, members in enumerate(lists, 1)
    }
    assert proved_outside(holdings, {name: name for name in holdings}) == set(outside)


def settle(holdings, order):
    """Lets the nodes decide one at a time, each seeing what the earlier ones did. Returns who runs."""
    holdings = dict(holdings)
    for name in order:
        if isinstance(decide(name, holdings), Start):
            holdings[name] = replace(holdings[name], running=True)
    return {name for name, holding in holdings.items() if holding.running}


@pytest.mark.parametrize("count", [3, 5])
def test_a_majority_starts_and_never_one_that_is_all_behind(count):
    names = [f"n{number}" for number in range(count)]
    disks = [EMPTY, LEARNER, *map(kept, ENDS), *(kept(end, running=True) for end in ENDS)]
    for case in itertools.combinations_with_replacement(disks, count):
        holdings = dict(zip(names, case, strict=True))
        voters = [name for name in names if not holdings[name].learner]
        ends = {name: holdings[name].end or RaftEnd(0, 0) for name in voters}
        already = {name for name in voters if holdings[name].running}
        needed = majority(len(voters))
        if len(voters) < majority(count) or len(already) >= needed or case.count(EMPTY) == len(voters):
            continue
        at_once = already | {name for name in names if isinstance(decide(name, holdings), Start)}
        for running in (at_once, settle(holdings, names), settle(holdings, reversed(names))):
            # A record may be on no more disks than that.
            if case.count(EMPTY) >= needed:
                assert running == already, case
            else:
                assert len(running) >= needed, case
                assert sum(ends[name] < max(ends.values()) for name in running) < needed, case


def test_nobody_starts_until_all_have_answered():
    step = decide("n1", {"n1": kept(ENDS[2]), "n2": kept(ENDS[2]), "n3": None})
    assert isinstance(step, Wait)
    assert "--without n3" in step.reason


def test_a_cluster_is_founded_only_where_there_never_was_one():
    begun = Holding(Origin(), 0, has_member=True, end=RaftEnd(1, 3), running=True)
    assert decide("n1", {"n1": EMPTY, "n2": EMPTY, "n3": begun}) is Start.FOUND
    unreadable = Holding(Origin(), 0, has_member=True)
    only_an_archive = Holding(Origin(), archived=7)
    for survivor in (kept(ENDS[0]), unreadable, only_an_archive):
        assert isinstance(decide("n1", {"n1": EMPTY, "n2": EMPTY, "n3": survivor}), Wait)


def test_a_new_generation_overrules_the_disks_of_the_old():
    restored = Holding(Origin(5, 40), archived=40)
    assert decide("n1", {"n1": restored, "n2": kept(ENDS[2]), "n3": kept(ENDS[2])}) is Start.FOUND


LIVE, TRIAL = kept(ENDS[0]), Holding(Origin(7, 1), archived=50)
ORDERED, UNASKED = (
    Holding(Origin(7, 1), 1, untried=Untried(replaces, "monday")) for replaces in (True, False)
)


@pytest.mark.parametrize(
    ("disks", "chosen"),
    [
        ([ORDERED, LIVE, LIVE], ORDERED),
        ([UNASKED, EMPTY, EMPTY], UNASKED),
        ([UNASKED, LIVE, EMPTY], LIVE),
        ([TRIAL, LIVE, LIVE], LIVE),
        ([TRIAL, TRIAL, LIVE], TRIAL),
        ([TRIAL, LIVE, EMPTY], None),
        ([replace(TRIAL, archived=0), LIVE, LIVE], LIVE),
    ],
)
def test_a_history_gives_way_only_to_an_operators_word_or_to_a_majority(disks, chosen):
    origin = choose_origin(dict(zip("abc", disks, strict=True)))
    assert origin == chosen.origin if chosen else isinstance(origin, Wait)


def test_only_a_restore_of_the_same_backup_gives_way_to_a_later_one():
    later = replace(UNASKED, origin=Origin(8, 1))
    disks = {"a": UNASKED, "b": later, "c": replace(UNASKED, untried=Untried(False, "tuesday"))}
    assert [name for name, each in disks.items() if is_twin(each, disks, choose_origin(disks))] == ["a"]


@pytest.mark.parametrize(
    ("word", "served_s", "wall_s", "wins"),
    [
        (Untried(given_s=1000), 999, 1001, True),
        (Untried(given_s=1000), 1001, 2000, False),
        # The restoring machine's clock was ahead, or behind.
        (Untried(given_s=9000), 1001, 2000, False),
        (Untried(given_s=9000, heard_s=1001), 1001, 9500, False),
        (Untried(given_s=9000, known_s=1001), 1001, 2000, True),
        (Untried(given_s=10, known_s=1001), 1001, 2000, True),
    ],
)
def test_an_operators_word_covers_only_what_had_been_served_before_it(word, served_s, wall_s, wins):
    live = replace(LIVE, served_s=served_s, wall_s=wall_s)
    origin = choose_origin({"a": replace(ORDERED, untried=word), "b": live, "c": live})
    assert origin == ORDERED.origin if wins else isinstance(origin, Wait)
    assert ordered_after(live.origin, {"a": replace(ORDERED, untried=word), "b": live}) == (
        "a" if wins else None
    )


def test_an_operators_word_for_one_history_does_not_count_for_a_later_trial():
    trial = replace(TRIAL, origin=Origin(8, 1))
    assert isinstance(choose_origin({"a": ORDERED, "b": trial, "c": LIVE}), Wait)


@pytest.mark.parametrize(("sites", "found"), [("112", {"c"}), ("110", set()), ("120", None), ("123", None)])
def test_a_disk_is_another_sites_if_a_majority_says_so(sites, found):
    disks = {name: replace(LIVE, site=int(site)) for name, site in zip("abc", sites, strict=True)}
    answer = strangers(disks, Origin())
    assert isinstance(answer, Wait) if found is None else answer == found


def test_an_old_disk_that_counts_three_voters_of_five_never_resumes():
    """It and one other old disk would be a majority by its count."""
    logs = dict.fromkeys("123", (ENDS[2], "12345")) | {"4": (ENDS[1], "145"), "5": (ENDS[0], "12345")}
    holdings = {name: replace(kept(end), url=name, voters=tuple(urls)) for name, (end, urls) in logs.items()}
    assert [name for name in holdings if decide(name, holdings) is Start.RESUME] == list("1235")
    assert can_be_spared(4, 5, has_log=True) and not can_be_spared(3, 5, has_log=True)


@pytest.mark.parametrize(
    ("count", "num_left", "options"),
    [(3, 2, "--without n3"), (5, 3, "--without n4 --without n5"), (3, 1, "--from-archive n1")],
)
def test_a_waiting_replica_names_a_command_that_is_not_refused(count, num_left, options):
    holdings = {f"n{number + 1}": kept(ENDS[0]) if number < num_left else None for number in range(count)}
    assert f"`soundfix recover {options}`" in decide("n1", holdings).reason


@pytest.mark.parametrize("returning", [EMPTY, replace(kept(ENDS[0]), members=list("12345"))])
def test_the_word_on_a_lost_replica_holds_when_another_that_was_given_up_returns(returning):
    told = replace(kept(ENDS[2]), members=list("234"), given_up=["1", "5"])
    holdings = {"1": returning, **dict.fromkeys("234", told), "5": None}
    assert proved_outside(holdings, {name: name for name in holdings}) == {"5"}


def disk(url, voters, end=ENDS[2], **changes):
    return replace(kept(end), url=url, voters=tuple(voters), members=list(voters), **changes)


@pytest.mark.parametrize(
    ("disks", "is_new_log", "is_lossy"),
    [
        ([disk("1", "123"), disk("2", "123"), None], False, False),
        ([disk("1", "123"), replace(EMPTY, url="2"), None], True, True),
        ([disk("1", "123"), disk("2", "123", copied=True), None], False, True),
        # Each of two voters has every record.
        ([disk("1", "12"), replace(EMPTY, url="2"), None], False, False),
        ([disk("1", "12"), disk("2", "123", ENDS[0], copied=True), None], False, False),
        ([disk("1", "12"), None, disk("3", "123", ENDS[0])], True, False),
        ([disk("1", "12"), None, replace(EMPTY, url="3")], True, False),
        ([disk("1", "12", copied=True), None, disk("3", "123", ENDS[0])], True, True),
        ([disk("1", "12", archived=0), None, disk("3", "123", ENDS[0])], True, True),
        # A log that has moved on from its own archive needs a later one.
        ([disk("1", "12", has_gap=True), None, disk("3", "123", ENDS[0])], True, True),
        ([disk("1", "12", has_gap=True), None, disk("3", "123", ENDS[0], archived=2)], True, False),
        # The third may have been promoted, and have made a majority with the second.
        ([replace(disk("1", "12"), members=None), None, replace(EMPTY, url="3")], True, True),
        ([replace(disk("1", "12"), members=None), None, replace(LEARNER, url="3")], True, False),
        ([disk("1", "1234"), disk("2", "1234"), None, None, disk("5", "12345", ENDS[0])], True, False),
        ([disk("1", "1234"), replace(EMPTY, url="2"), None, None, disk("5", "12345", ENDS[0])], True, True),
    ],
)
def test_the_one_command_begins_a_log_only_if_it_must_and_asks_before_any_loss(disks, is_new_log, is_lossy):
    holdings = {str(number): each for number, each in enumerate(disks, 1)}
    assert (needs_new_log(holdings), may_lose(holdings)) == (is_new_log, is_lossy)
    assert "--without" in (advice := way_on(holdings)) and ("--accept-loss" in advice) == is_lossy


def test_a_stopped_site_is_not_sent_to_an_archive_that_its_log_has_moved_on_from():
    stale = disk("1", "12345", logged=9, has_gap=True)
    holdings = {"1": stale, "2": replace(LEARNER, archived=5), **dict.fromkeys("345")}
    assert stale.reach == 1 and "--from-archive 2`" in way_on(holdings)


def test_an_empty_disk_at_a_new_address_counts_as_the_lost_voter_that_it_replaces():
    holdings = {"1": disk("1", "123"), "2": replace(EMPTY, url="2"), "3": replace(EMPTY, url="9")}
    assert all(isinstance(decide(name, holdings), Wait) for name in holdings)


@pytest.mark.parametrize("knows", [False, True])
def test_a_replica_whose_log_ends_in_its_own_removal_leaves_its_turn_to_a_voter(knows):
    left = disk("1", "12", num_removed=1)
    removed = replace(left, url="3") if knows else replace(disk("3", "123"), members=None)
    holdings = {"3": removed, "2": replace(EMPTY, url="2"), "1": left}
    assert [decide(name, holdings) for name in "12"] == [Start.RESUME, Start.STAND_IN]
    assert isinstance(decide("3", holdings), Wait)

"""A radio server's own time of receipt gives each report its age, whatever that server's clock is out by."""

import json

import pytest

from soundfix.connectors.envelopes import read_uplink
from soundfix.connectors.server_clock import SERVER, ServerClock
from soundfix.formats.frames import encode_frames
from soundfix.model.report import Report
from tests.support.connectors.uplinks import chirpstack, frame, post, refuse, stored, things_stack
from tests.support.open_bugs import open_bug
from tests.support.web.scripted import Node, wait_for


def stamped(server, seq, stamp):
    time_s = 1.8e9 - 3600 * ("T11" in stamp)
    message = json.loads(
        {"chirpstack": chirpstack, "things-stack": things_stack}[server](frame(seq, time_s=time_s))
    )
    if server == "chirpstack":
        message["rxInfo"][0]["nsTime"] = stamp
    else:
        message["uplink_message"]["received_at"] = stamp
    return json.dumps(message)


@pytest.mark.parametrize("server", ["chirpstack", "things-stack"])
def test_an_uplink_that_waited_is_stored_with_its_age_and_a_bad_stamp_costs_only_that(tmp_path, server):
    stamps = ["2020-01-01T12:00:00.123456789Z", "2020-01-01T11:00:00+00:00", "noon", {"seconds": 5}]
    with Node(tmp_path) as node:
        for seq, stamp in enumerate(stamps):
            assert post(node, stamped(server, seq, stamp), server).json["accepted"] == 1
        hours = [round(each.get("age_s", 0) / 3600, 1) for each in stored(node)]
    assert hours == [0, 1, 0, 0]


@pytest.mark.parametrize("is_held", [False, True])
def test_an_uplink_that_waits_through_a_restart_keeps_its_age(tmp_path, monkeypatch, is_held):
    late = stamped("chirpstack", 1, "2020-01-01T11:00:00Z")
    with Node(tmp_path) as node:
        post(node, stamped("chirpstack", 0, "2020-01-01T12:00:00Z"))
        wait_for(lambda: stored(node))
        if is_held:
            monkeypatch.setattr(node.service, "submit", refuse)
            assert post(node, late).status == 202
    with Node(tmp_path) as node:
        if not is_held:
            post(node, late)
        wait_for(lambda: len(stored(node)) == 2)
        assert [round(each.get("age_s", 0) / 3600, 1) for each in stored(node)] == [0, 1]


def test_a_clock_that_was_set_while_the_node_was_down_is_soon_learned():
    clock = ServerClock({SERVER: -5000.0})
    assert [take(clock, now_s, error_s=-20) for now_s in range(0, 30, 5)][2:] == [0] * 4


@pytest.mark.parametrize(("waited_s", "error_s"), [(5, 0), (20, 0), (0, -20)])
def test_after_a_restart_the_arrays_still_tell_a_slow_link_from_a_clock_that_was_set(waited_s, error_s):
    leads_s = {}
    clock = ServerClock({}, lambda name, lead_s: leads_s.update({name: lead_s}))
    for now_s in range(40):
        take(clock, now_s, array=f"a{now_s}")
    clock = ServerClock({name: lead_s for name, lead_s in leads_s.items() if lead_s is not None})
    ages_s = [
        take(clock, 100 + 5 * step, waited_s=waited_s, error_s=error_s, array=f"a{39 - step % 40}")
        for step in range(80)
    ]
    assert ages_s[0 if waited_s else 40 :] == pytest.approx([waited_s] * (80 if waited_s else 40), abs=0.1)


def restarted(zero_s, before_s, since_s=0.0, error_s=0.0):
    """Return the clock of a node that heard 40 arrays from an uptime on, and then began again.

    The wall clock showed `before_s` at an uptime of 0, and `zero_s` gives what it shows for that now.
    It is now `error_s` ahead of the service's clock.
    """
    stored_s = {}
    clock = ServerClock({}, lambda name, lead_s: stored_s.update({name: lead_s}), lambda: before_s)
    for step in range(40):
        take(clock, since_s + step, array=f"a{step}")
    leads_s = {name: lead_s + before_s - zero_s() for name, lead_s in stored_s.items() if lead_s is not None}
    return ServerClock(leads_s, zero_s=lambda: zero_s() - error_s, wall_zero_s=zero_s())


def ages_after_a_reboot_s(clock, since_s=100, **given):
    """The machine booted at 60 s."""
    return [take(clock, since_s + 5 * n, array=f"a{39 - n % 40}", booted_s=60, **given) for n in range(80)]


@pytest.mark.parametrize(("waited_s", "error_s"), [(5, 0), (20, 0), (0, -20)])
def test_a_slow_link_stays_an_age_through_a_reboot_of_the_machine(waited_s, error_s):
    ages_s = ages_after_a_reboot_s(restarted(lambda: 5060.0, 5000.0), waited_s=waited_s, error_s=error_s)
    assert ages_s[0 if waited_s else 40 :] == pytest.approx([waited_s] * (80 if waited_s else 40), abs=0.1)


@pytest.mark.parametrize(("before_s", "after_s"), [(-20, 0), (0, -20), (0, 3600)])
def test_a_wall_clock_that_a_reboot_puts_right_or_far_out_gives_no_lasting_age(before_s, after_s):
    assert max(ages_after_a_reboot_s(restarted(lambda: 5060.0 + after_s, 5000.0 + before_s))[2:]) < 0.1


@pytest.mark.parametrize("waited_s", [0, 5])
def test_ages_follow_a_wall_clock_that_is_put_right_some_time_after_a_reboot(waited_s):
    zeros_s = [5080.0]
    clock = restarted(lambda: zeros_s[-1], 5000.0)
    assert ages_after_a_reboot_s(clock, waited_s=waited_s) == pytest.approx([20 + waited_s] * 80, abs=0.1)
    zeros_s.append(5060.0)
    assert ages_after_a_reboot_s(clock, 500, waited_s=waited_s) == pytest.approx([waited_s] * 80, abs=0.1)


@pytest.mark.parametrize(("waited_s", "error_s"), [(0, 30), (5, 30), (5, -30)])
def test_a_machine_whose_clock_the_others_outvote_states_only_true_waits(waited_s, error_s):
    clock = restarted(lambda: 5060.0 + error_s, 5000.0, error_s=error_s)
    assert ages_after_a_reboot_s(clock, waited_s=waited_s) == pytest.approx([waited_s] * 80, abs=0.1)


def test_a_restart_on_a_machine_that_has_been_up_for_months_keeps_the_ages():
    clock = restarted(lambda: 0.0, 0.0, since_s=1e7)
    assert take(clock, 1e7 + 100, waited_s=20, array="a39") == pytest.approx(20, abs=0.1)


def take(clock, now_s, *, waited_s=0.0, error_s=0.0, boot=1, array="a", booted_s=0.0):
    """Return the age of a heartbeat that comes now, from a server whose clock has this error."""
    made_s = now_s - waited_s
    beat = Report(array=array, boot=boot, seq=1, time=1.8e9 + 7 * boot + made_s, kind="heartbeat")
    return clock.waited_s(5000.0 + made_s + error_s, now_s - booted_s, array, *encode_frames([beat]))


def test_a_slower_link_is_an_age_for_as_long_as_it_lasts_and_a_clock_set_back_is_not():
    clock = ServerClock()
    assert take(clock, 0) == 0
    slow_s = [take(clock, now_s, waited_s=2.0) for now_s in range(10, 2000, 10)]
    assert 1.75 < min(slow_s) < max(slow_s) <= 2.0
    assert max(take(clock, now_s, error_s=-3600) for now_s in range(2000, 3000, 10)) < 0.1


@pytest.mark.parametrize("step_s", [5, 20, 3600])
@pytest.mark.parametrize(("gap_s", "reboots_at"), [(1, 20), (1, 22), (1, 40), (900, 21), (900, 40)])
def test_a_step_back_gives_no_report_an_age_though_arrays_reboot_and_a_later_queue_does(
    step_s, gap_s, reboots_at
):
    clock = ServerClock()
    for turn in range(80):
        given = {"error_s": -step_s * (turn >= 20), "boot": 1 + (turn >= reboots_at), "array": f"a{turn % 8}"}
        assert take(clock, turn * gap_s, **given) < 0.1
    assert take(clock, 80 * gap_s + 30, waited_s=30, **given) == pytest.approx(30, abs=0.2)


@pytest.mark.parametrize("errors_s", [(0, -6), (-6, 0), (0, -90)])
def test_two_servers_of_one_sender_give_ages_only_for_waits_whatever_their_clocks_say(errors_s):
    clock = ServerClock()
    for turn in range(60):
        side, waited_s = turn // 5 % 2, 20 * (turn >= 40)
        given = {"error_s": errors_s[side], "boot": 1 + (turn >= 20), "array": f"a{turn % 10}"}
        assert take(clock, 100 * turn, waited_s=waited_s, **given) == pytest.approx(waited_s, abs=0.5)


def test_one_stamp_that_was_ahead_gives_no_ages_after_a_restart():
    kept = {}
    clock = ServerClock(keep=kept.__setitem__)
    take(clock, 0, error_s=30, array="spare")
    for turn in range(1, 10):
        take(clock, 100 * turn, array=f"a{turn}")
    again = ServerClock({name: lead_s for name, lead_s in kept.items() if lead_s is not None})
    assert max(take(again, 1000 + 100 * turn, boot=2, array=f"a{turn}") for turn in range(1, 10)) < 0.5


def test_an_array_that_is_first_heard_behind_a_slow_link_gets_its_ages_once_another_bears_that_out():
    clock = ServerClock()
    take(clock, 0)
    ages_s = [take(clock, 30 * turn, waited_s=5, array=array) for turn, array in enumerate("babcb", 1)]
    assert ages_s[1:] == pytest.approx([5] * 4, abs=0.1)


@pytest.mark.parametrize("boot", [1, 2])
def test_a_backlog_that_drains_for_an_hour_keeps_its_ages(boot):
    clock = ServerClock()
    take(clock, 0)
    # Until it drains, only an array's own clock can tell it from a server's clock that was set back.
    assert take(clock, 3601, waited_s=3599, boot=boot) == pytest.approx(3599 * (boot == 1), abs=1)
    for now_s in range(3610, 7200, 10):
        assert take(clock, now_s, waited_s=7200 - now_s, boot=boot) == pytest.approx(7200 - now_s, abs=1)


def test_a_step_in_the_same_silence_as_a_reboot_of_every_array_gives_no_age():
    clock = ServerClock()
    take(clock, 0)
    assert take(clock, 900, error_s=-20, boot=2) < 0.1


def test_the_slower_of_two_servers_gives_no_age_if_a_restarted_node_hears_it_first():
    assert take(restarted(lambda: 0.0, 0.0), 100, error_s=-6, array="south") < 0.1


@pytest.mark.parametrize(("waited_s", "error_s"), [(20, 0), (0, -20)])
def test_no_age_is_told_where_a_slow_link_and_a_wrong_clock_look_the_same(waited_s, error_s):
    """The machine's clock and the server's had disagreed, so the arrays' kept clocks show nothing."""
    clock = restarted(lambda: 5040.0, 4980.0)
    assert max(ages_after_a_reboot_s(clock, waited_s=waited_s, error_s=error_s)) < 0.1


def with_rate(server, seq, factor, is_stated=False):
    message = json.loads({"chirpstack": chirpstack, "things-stack": things_stack}[server](frame(seq)))
    if server == "chirpstack":
        rate = {"bandwidth": 125000, "spreadingFactor": factor, "codeRate": "CR_4_5"}
        message["txInfo"] = {"frequency": 868100000, "modulation": {"lora": rate}}
    elif is_stated:
        message["uplink_message"]["consumed_airtime"] = "0.823296s"
    else:
        rate = {"bandwidth": 125000, "spreading_factor": factor, "coding_rate": "4/5"}
        message["uplink_message"]["settings"] = {"data_rate": {"lora": rate}}
    return json.dumps(message).encode()


@pytest.mark.parametrize("server", ["chirpstack", "things-stack"])
def test_an_uplink_s_airtime_follows_its_rate_and_is_part_of_its_age(tmp_path, server):
    factors = 7, 9, 10, 12, 99, "7", None
    airtimes_ms = [
        round(1000 * read_uplink(server, with_rate(server, 1, each)).airtime_s) for each in factors
    ]
    assert airtimes_ms == [62, 206, 371, 1483, 0, 0, 0]
    assert read_uplink("things-stack", with_rate("things-stack", 1, 7, True)).airtime_s == 0.823296
    with Node(tmp_path) as node:
        post(node, with_rate(server, 1, 12), server)
        wait_for(lambda: stored(node))
        assert stored(node)[0]["age_s"] >= 1.482


@open_bug("A wait that falls once passes for a backlog that drains, however long it then stays the same")
def test_a_step_beside_a_reboot_of_every_array_gives_no_lasting_age_though_the_next_uplink_is_held_up():
    clock = ServerClock()
    take(clock, 0)
    ages_s = [take(clock, 900 + 5 * n, waited_s=2 * (n == 0), error_s=-20, boot=2) for n in range(80)]
    assert ages_s[-1] < 0.1

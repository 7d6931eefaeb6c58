"""A backup carries the uplinks that a node confirmed while the log could not take them."""

import contextlib
import time

import msgspec
import pytest

from soundfix.formats.frames import decode_frame
from soundfix.store.ledger.senders import WITHDRAWAL_PREFIX, Withdrawal, read_all
from soundfix.store.recovery.lacking import stored_reports
from soundfix.store.schema.records import Put
from soundfix.store.uplink_file import HOLD_FILE, Uplink, UplinkFile
from tests.support.cluster.folders import RESTORE_REAL, history_of, soundfix, writing
from tests.support.cluster.lineage import backed_up
from tests.support.connectors.uplinks import frame

EARLIER, LATER = Uplink("mqtt/north", "oak", b"earlier"), Uplink("mqtt/north", "elm", b"later")


@pytest.mark.parametrize("is_new_folder", [True, False])
def test_a_restored_node_holds_the_uplinks_that_any_node_held_at_the_backup(tmp_path, ports, is_new_folder):
    site = backed_up(tmp_path, ports, 3)
    with contextlib.closing(UplinkFile(site.dir / "n2" / HOLD_FILE)) as file:
        file.change((), {EARLIER: None}, {})
        soundfix("backup", tmp_path / "held", "--dir", site.dir, "--incomplete")
    with contextlib.closing(UplinkFile(site.dir / "n1" / HOLD_FILE)) as file:
        file.change((), {LATER: 5.0}, {"mqtt/north": 2.0})
    target = tmp_path / "new" if is_new_folder else site.dir
    soundfix(*RESTORE_REAL, tmp_path / "held", "--dir", target, "--replace")
    with contextlib.closing(UplinkFile(target / "n1" / HOLD_FILE)) as file:
        found = list(file.read()), *file.read_times([LATER])
    assert found == (
        ([EARLIER], {}, {}) if is_new_folder else ([LATER, EARLIER], {LATER: 5}, {"mqtt/north": 2})
    )


def test_an_uplink_that_a_later_withdrawal_may_have_covered_does_not_return_under_its_token(tmp_path, ports):
    site = backed_up(tmp_path, ports, 1)
    with contextlib.closing(UplinkFile(site.n1 / HOLD_FILE)) as file:
        file.change((), {EARLIER: None, LATER: None}, {})
        soundfix("backup", tmp_path / "held", "--dir", site.dir)
        file.change([EARLIER, LATER], {}, {})
    now_s = time.time()
    made = Withdrawal(id="w", array="oak", since=0.0, until=now_s, time=now_s, by="Ada", first_report=0)
    with writing(site.n1) as store:
        store.apply(Put(WITHDRAWAL_PREFIX + made.id, 0, msgspec.msgpack.encode(made)))
    soundfix(*RESTORE_REAL, tmp_path / "held", "--dir", site.dir, "--replace")
    assert [each.sender for each in UplinkFile(site.n1 / HOLD_FILE).look()] == [
        "restored/mqtt/north",
        "mqtt/north",
    ]


def test_a_surviving_archive_shows_which_uplinks_a_later_withdrawal_covered(tmp_path, ports):
    site = backed_up(tmp_path, ports, 1)
    true, forged, unknown = (Uplink("mqtt/north", "oak", frame(seq)) for seq in range(3))
    with contextlib.closing(UplinkFile(site.n1 / HOLD_FILE)) as file:
        file.change((), dict.fromkeys([true, forged, unknown]), {})
        soundfix("backup", tmp_path / "held", "--dir", site.dir)
        file.change([true, forged, unknown], {}, {})
    now_s = time.time()
    made = Withdrawal(
        id="w", token="mqtt/north", since=now_s + 0.1, until=now_s + 0.3, time=now_s, by="Ada", first_report=0
    )
    with writing(site.n1) as store:
        wrapped = forged._replace(frame=frame(1, time_s=1.8e9 + 9000))  # A frame's count has only 8 bits.
        for each, received_s in (true, now_s), (forged, now_s + 0.2), (wrapped, now_s + 0.4):
            store.apply(store.record_of(decode_frame(each.array, each.frame), received_s, each.sender))
        store.apply(Put(WITHDRAWAL_PREFIX + made.id, 0, msgspec.msgpack.encode(made)))
    said = soundfix(*RESTORE_REAL, tmp_path / "held", "--dir", site.dir, "--replace")
    assert [each.sender for each in UplinkFile(site.n1 / HOLD_FILE).look()] == [
        "mqtt/north",
        "restored/mqtt/north",
        "mqtt/north",
    ]
    assert "covered 1 of the uplinks" in said
    assert "held/restored/mqtt/north" in said


@pytest.mark.parametrize("option", [("--withdraw-token", "mqtt/north"), ("--withdraw-array", "elm")])
def test_a_restore_can_withdraw_what_a_backup_has_only_as_held_uplinks(tmp_path, ports, option):
    site = backed_up(tmp_path, ports, 1)
    with contextlib.closing(UplinkFile(site.n1 / HOLD_FILE)) as file:
        file.change((), {LATER: None}, {})
        soundfix("backup", tmp_path / "held", "--dir", site.dir)
    withdrawing = (*option, "2020-01-01T00:00:00Z", "--places", "keep")
    soundfix(*RESTORE_REAL, tmp_path / "held", "--dir", tmp_path / "new", *withdrawing)
    (made,) = read_all(history_of(tmp_path / "new/n1").settings, WITHDRAWAL_PREFIX, Withdrawal)
    assert made.covers(LATER.sender, LATER.array, time.time())


def backed_up_before_an_endless_withdrawal(tmp_path, ports):
    """Return a site whose log took an uplink after the backup, and before the withdrawal of its sender."""
    site, true = backed_up(tmp_path, ports, 1), Uplink("mqtt/north", "oak", frame(1))
    with contextlib.closing(UplinkFile(site.n1 / HOLD_FILE)) as file:
        file.change((), {true: None}, {})
        soundfix("backup", tmp_path / "held", "--dir", site.dir)
        file.change([true], {}, {})
    now_s = time.time()
    made = Withdrawal(id="w", token=true.sender, since=now_s + 0.1, time=now_s, by="Ada", first_report=0)
    with writing(site.n1) as store:
        store.apply(store.record_of(decode_frame(true.array, true.frame), now_s, true.sender))
        store.apply(Put(WITHDRAWAL_PREFIX + made.id, 0, msgspec.msgpack.encode(made)))
    return site


def test_a_later_withdrawal_with_no_end_takes_no_uplink_that_came_before_it(tmp_path, ports):
    site = backed_up_before_an_endless_withdrawal(tmp_path, ports)
    assert "WITHDRAWN" not in soundfix(*RESTORE_REAL, tmp_path / "held", "--dir", site.dir, "--replace")
    restored = history_of(site.n1)
    (made,) = read_all(restored.settings, WITHDRAWAL_PREFIX, Withdrawal)
    last = stored_reports(restored.path, range(restored.state.next_report_id))[-1]
    assert (last.token, last.array, last.seq) == ("mqtt/north", "oak", 1)
    assert not made.covers(last.token, last.array, last.received)

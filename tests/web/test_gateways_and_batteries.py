"""Each array's gateway, battery and time in its state: from reports and radio servers to the operator."""

import contextlib
import csv
import io
import json
import time

import pytest

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.formats.recordings import read_recording
from soundfix.model.calibration import Calibration, State
from soundfix.site.epochs.state_times import with_state_times
from soundfix.site.replaying.cursor import Cursor
from soundfix.store.archive.reader import Archive
from soundfix.store.recovery.salvage import salvage_archive
from soundfix.store.reports import last_heard
from soundfix.store.schema.records import DeviceHints
from tests.support.connectors.uplinks import EUI, chirpstack, frame, post, things_stack
from tests.support.web.arrays import run
from tests.support.web.maps import Axes, beat, calibration
from tests.support.web.scripted import Node, wait_for


def heartbeat(seq, array="a1", **hints):
    fields = {"array": array, "boot": 1, "seq": seq, "time": time.time(), "kind": "heartbeat"}
    return json.dumps(fields | hints)


def send(node, *lines):
    assert node.ask("POST", "/v1/reports", "\n".join(lines)).json == {"accepted": len(lines), "rejected": []}


def hints_of(node, name="a1"):
    (line,) = node.ask("GET", f"/v1/arrays?search={name}").json["arrays"]
    return [line.get(hint) for hint in ("gateway", "battery_percent", "battery_v")]


def stored_hints(path):
    with contextlib.closing(Archive(path)) as archive:
        return archive.hints()


def test_the_log_carries_a_hint_only_when_it_changes(node, monkeypatch):
    carried, ledger = [], node.service._replica.ledger
    add = ledger._add_reports
    monkeypatch.setattr(ledger, "_add_reports", lambda record: carried.append(record.hints) or add(record))
    for seq, (gateway, percent) in enumerate([("g1", 80), ("g1", 79), ("g1", 78), (2, 78), (None, 0)]):
        send(node, heartbeat(seq, gateway=gateway, battery_percent=percent))
    assert carried == [
        DeviceHints({0: "g1"}, {0: 80}),
        None,
        DeviceHints({}, {0: 78}),
        DeviceHints({0: "2"}),
        DeviceHints({}, {0: 0}),
    ]
    assert hints_of(node) == ["2", 0, None]


def test_a_faulty_hint_costs_only_itself(node):
    send(node, heartbeat(1, gateway="g1", battery_percent=255, battery_v="3.71"))
    assert hints_of(node) == ["g1", None, 3.71]


def test_a_backlog_does_not_bring_an_old_battery_back(node):
    send(node, *(heartbeat(seq, battery_percent=40, time=time.time() - 9000 + seq) for seq in range(200)))
    send(node, heartbeat(999, battery_percent=20))
    send(node, *(heartbeat(seq, battery_percent=30, time=time.time() - 5000) for seq in range(200, 400)))
    assert hints_of(node) == [None, 20, None]


@pytest.mark.parametrize("most_blocks", [1, 1000])
def test_hints_outlast_a_restart_and_a_salvage(tmp_path, monkeypatch, most_blocks):
    monkeypatch.setattr(last_heard, "_MOST_BLOCKS", most_blocks)
    for seq, hints in enumerate(
        [{"gateway": "g1", "battery_v": 3.9}, {"battery_percent": 7}, {"gateway": "g2"}]
    ):
        with Node(tmp_path) as node:
            send(node, heartbeat(seq, "b1"), heartbeat(seq, **hints))
    with Node(tmp_path) as node:
        assert (hints_of(node), hints_of(node, "b1")) == (["g2", 7, 3.9], [None] * 3)
    salvage_archive(tmp_path / ARCHIVE_FILE, tmp_path / "copy")
    assert stored_hints(tmp_path / "copy") == stored_hints(tmp_path / ARCHIVE_FILE)
    assert len(stored_hints(tmp_path / "copy")) == min(most_blocks, 3)


def test_chirpstack_gives_a_steady_gateway_and_a_battery(node):
    def uplink(seq, **signals):
        receptions = [7, *({"gatewayId": name, "rssi": rssi} for name, rssi in signals.items())]
        assert (
            post(node, json.dumps(json.loads(chirpstack(frame(seq))) | {"rxInfo": receptions})).status < 300
        )
        wait_for(lambda: not node.radios.uplinks.hold.num_reports)
        return hints_of(node, EUI)

    assert uplink(1, far=-110, near=-70, odd="loud") == ["near", None, None]
    for status in ({"batteryLevel": 75.6}, {"batteryLevel": 0, "batteryLevelUnavailable": True}):
        post(node, json.dumps({"deviceInfo": {"devEui": EUI.lower()}, **status}))
    assert uplink(2, far=-80, near=-81) == ["near", 76, None]
    assert uplink(3, far=-80) == ["far", 76, None]


@pytest.mark.parametrize(
    ("battery", "shown"), [({"value": 52.4, "f_cnt": 9}, 52), ({"value": 900}, None), (3, None)]
)
def test_the_things_stack_gives_both_with_an_uplink(node, battery, shown):
    message = json.loads(things_stack(frame(1)))
    receptions = [{"gateway_ids": {"gateway_id": "mast"}, "rssi": -90}]
    message["uplink_message"] |= {"rx_metadata": receptions, "last_battery_percentage": battery}
    post(node, json.dumps(message), "things-stack")
    wait_for(lambda: not node.radios.uplinks.hold.num_reports)
    assert hints_of(node, EUI) == ["mast", shown, None]


def test_a_replay_has_the_gateways_of_the_arrays_that_have_reported():
    named = [("once", "g0"), ("a1", "g1"), ("a1", "g2"), ("later", "g3")]
    lines = [heartbeat(seq, name, gateway=gateway, received=seq) for seq, (name, gateway) in enumerate(named)]
    cursor = Cursor(read_recording(line.encode() for line in lines))
    cursor.receive_until(2.5)
    assert cursor.roster.gateways == {0: "g0", 1: "g1"}


def test_the_command_and_the_exports_give_all_three(node):
    beat(node)
    send(node, heartbeat(2, "a13", gateway="=mast", battery_percent=9, battery_v=3.3))
    first = with_state_times(calibration(Axes("f1")), Calibration(), 1_700_000_000)
    second = calibration(Axes("f1"))
    second.arrays["state"][13] = State.SUSPECT
    node.calibrate(with_state_times(second, first, 1_700_000_060))
    for shown in (run(node, "arrays", "a13").stdout, run(node, "arrays", "--gateway", "=mast").stdout):
        assert all(text in shown for text in ("=mast", "9%, 3.30 V", "2023-11-14T22:14:20Z"))
    table = run(node, "export", "arrays").stdout.removeprefix("\ufeff")
    rows = {row["array"]: row for row in csv.DictReader(io.StringIO(table))}
    assert (rows["a13"]["gateway"], rows["a12"]["state_since"]) == ("'=mast", "2023-11-14T22:13:20.000Z")
    assert run(node, "export", "arrays", "--format", "gpx", "--gateway", "=mast").stdout.count("<wpt") == 1

"""A calibrator that is killed again and again during a cold start, over a real archive."""

import contextlib
import io
import json

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.cluster.roles import calibrator_process
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Calibrate, Exclude, Prepare
from soundfix.model.calibration import State
from soundfix.model.report import parse_reports
from soundfix.simulator.truth import make_world
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import CALIBRATOR, CalibrationPart
from tests.support.store.ledgers import START_S, Store

END_S = 130


@pytest.fixture(scope="module")
def reports(tmp_path_factory):
    """By whole second of receipt, on the store's clock."""
    folder = tmp_path_factory.mktemp("world")
    shift_s = START_S - make_world("grove", 5, folder, duration_s=END_S).header.start
    seconds = [io.BytesIO() for _ in range(END_S)]
    for line in map(json.loads, (folder / "reports.jsonl").read_text().splitlines()):
        if (second := int(line.pop("received") + shift_s - START_S)) < END_S:
            seconds[second].write(json.dumps(line | {"time": line["time"] + shift_s}).encode() + b"\n")
    return [parse_reports(second.getvalue().splitlines())[0] for second in seconds]


def cold_start(folder, reports, *, killed=False, before_commit=False, damage=None, floor=0):
    """Return each epoch's bytes, and how many arrays the last has calibrated."""
    folder.mkdir()
    store, epochs, due_s = Store(folder / "archive.sqlite"), [], 0.0
    prepare = Prepare(str(store.path), CalibratorOptions(), 1, True, Exclude([], b""))
    store.state.revision_floor = floor
    store.flush()
    host = CalibratorHost(prepare)
    for second, batch in enumerate(reports, 1):
        if batch:
            store.submit(batch, START_S + second)
        store.flush()
        if due_s <= second:
            if damage and (file := folder / "calibrator.progress").exists():
                file.write_bytes(damage(file.read_bytes()))
                host, damage = CalibratorHost(prepare), None
            host = CalibratorHost(prepare) if killed else host
            done = host.run(Calibrate(START_S + second, None))
            due_s = second + done.pause_s
            if done.block and before_commit:
                done = CalibratorHost(prepare).run(Calibrate(START_S + second, None))
            if done.block:
                store.apply(CalibrationPart(*store._fence(CALIBRATOR), done.key_frame, True, done.block))
                store.flush()
                epochs.append(store.archive.calibration(store.state.stored_epoch))
    store.close()
    return [pack_calibration(each, None) for each in epochs], np.sum(
        epochs[-1].arrays["state"] == State.CALIBRATED
    )


@pytest.fixture(scope="module")
def steady(reports, tmp_path_factory):
    return cold_start(tmp_path_factory.mktemp("steady") / "node", reports)


@pytest.mark.parametrize("before_commit", [False, True])
def test_saved_progress_is_the_whole_state(reports, steady, tmp_path, monkeypatch, before_commit):
    monkeypatch.setattr(calibrator_process, "_WORTH_SAVING_S", 0.0)
    assert cold_start(tmp_path / "node", reports, killed=True, before_commit=before_commit) == steady


def test_a_calibrator_that_is_killed_after_every_round_still_makes_its_map(reports, steady, tmp_path):
    assert cold_start(tmp_path / "node", reports, killed=True)[1] >= steady[1] >= 54
    assert (tmp_path / "node/calibrator.progress").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    "damage",
    [lambda data: data[:-9], lambda data: data[:999] + bytes(64) + data[1063:]],
    ids=["cut", "zeroed"],
)
def test_damaged_progress_is_passed_over(reports, tmp_path, damage):
    assert cold_start(tmp_path / "node", reports, damage=damage)[1] >= 54


def test_frames_that_are_named_after_a_restore_pass_any_that_it_lost(reports, tmp_path):
    cold_start(tmp_path / "node", reports, floor=36_000)
    with contextlib.closing(Archive(tmp_path / "node/archive.sqlite")) as archive:
        frames = archive.calibration(archive.state().stored_epoch).frames
    assert min(int(frame.name[1:]) for frame in frames) > 36_000

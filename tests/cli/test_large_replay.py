import os

import numpy as np
from click.testing import CliRunner

from soundfix.calibrate.calibrator import Calibrator
from soundfix.cli.large_replay import is_worth_sharing
from soundfix.cli.main import main
from soundfix.model.calibration import State
from soundfix.model.report import REPORT, Roster
from soundfix.site.backfill import backfill
from soundfix.site.recording import Recording


def run(*arguments):
    result = CliRunner().invoke(main, [str(argument) for argument in arguments], catch_exceptions=False)
    assert result.exit_code == 0, result.output


def test_many_processes_write_what_one_does(tmp_path):
    run("simulate", "grove", "--seed", 3, "--duration", 150, "--out", tmp_path / "world")
    written = []
    for workers in (1, 2):
        out = tmp_path / f"result-{workers}"
        run("replay", tmp_path / "world/reports.jsonl", "--out", out, "--workers", workers)
        written.append({file.name: file.read_bytes() for file in out.iterdir()})
    assert written[0]["locations.jsonl"].count(b"\n") > 200
    assert written[0] == written[1]


def test_a_replay_says_when_a_look_at_earlier_reports_fails(tmp_path, monkeypatch, caplog):
    look_again, bad_luck = backfill.look_again, [FloatingPointError("unlucky")]

    def look_badly(*arguments):
        if bad_luck:
            raise bad_luck.pop()
        return look_again(*arguments)

    monkeypatch.setattr(backfill, "look_again", look_badly)
    run("simulate", "grove", "--seed", 3, "--duration", 150, "--out", tmp_path / "world")
    run("replay", tmp_path / "world/reports.jsonl", "--out", tmp_path / "result")
    assert "unlucky" in caplog.text


def test_a_long_recording_of_a_small_site_is_shared_unless_there_is_one_core(monkeypatch):
    long, short = (Recording(np.zeros(count, REPORT), Roster(), [], 0) for count in (400_000, 4000))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    assert is_worth_sharing(long) and not is_worth_sharing(short)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    assert not is_worth_sharing(long)


def test_a_replay_says_when_its_calibrator_fails_and_goes_on_from_the_last_epoch(
    tmp_path, monkeypatch, caplog
):
    run_round, epochs = Calibrator.run, []

    def run_badly(calibrator, now_s):
        if len(epochs) == 1:
            epochs.append(None)
            raise FloatingPointError("unlucky")
        done = run_round(calibrator, now_s)
        epochs.extend([done.calibration] if done.calibration else [])
        return done

    monkeypatch.setattr(Calibrator, "run", run_badly)
    run("simulate", "grove", "--seed", 3, "--duration", 240, "--out", tmp_path / "world")
    run("replay", tmp_path / "world/reports.jsonl", "--out", tmp_path / "result")
    assert "unlucky" in caplog.text
    first, _, *later = epochs
    assert later and all(each.frames[0].name == first.frames[0].name for each in later)
    assert (later[-1].arrays["state"] == State.CALIBRATED).sum() > 55

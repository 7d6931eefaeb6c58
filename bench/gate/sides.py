"""Runs the source of either side, each from a copy, so that the checkout can be edited meanwhile."""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np

from bench.gate.counts import Tally, is_gross, tally
from bench.real import pittsburgh
from bench.scenarios import ENVIRONMENT, REPOSITORY, SOUNDFIX
from soundfix.compiler.cache import writable_folder
from soundfix.simulator.world import load_world

COPIED = ("src", "bench", "tests")
ORDER_WORLDS = 3  # for each seed
ORDER_COUNTS = {
    "shots that five arrays reported": "shots",
    "lost, at the end": "silent",
    "doubled, at the end": "twins",
    "outside its bounds, on the way": "misdated",
}


def copy_side(revision, folder):
    """Copy a commit, or with None the files as they are. Compile it now, so that no replay pays for that."""
    folder.mkdir()
    if revision is None:
        for name in COPIED:
            shutil.copytree(REPOSITORY / name, folder / name, ignore=shutil.ignore_patterns("__pycache__"))
    else:
        archive = subprocess.check_output(["git", "archive", revision, *COPIED], cwd=REPOSITORY)
        subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    for command in ((sys.executable, "-m", "compileall", "-q", "src"), (*SOUNDFIX, "compile")):
        subprocess.run(command, cwd=folder, env=_environment(folder), check=True, stdout=subprocess.DEVNULL)
    return folder


def _environment(side):
    return ENVIRONMENT | {"PYTHONPATH": str(side / "src"), "NUMBA_CACHE_DIR": str(writable_folder())}


def _children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def _timed(measure, *arguments):
    began_s = _children_cpu_s()
    try:
        found = measure(*arguments)
    except subprocess.CalledProcessError as error:
        print(error, (error.stderr or b"").decode(), sep="\n", file=sys.stderr)
        found = Tally(Counter(crashes=1))
    return found + Tally(Counter({"CPU s": _children_cpu_s() - began_s}))


def run_trial(trial, seed, sides, keep):
    """Return the tally of each side."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(keep or scratch).resolve() / f"{trial.suite}-{trial.name}-{seed}"
        trial.write(seed, folder)
        world = load_world(folder)
        return [_timed(_replay, trial, world, folder, side) for side in sides]


def _replay(trial, world, folder, side):
    result, ties = folder / side.name, ("--ties", folder / "ties.csv") * trial.is_tied
    command = *SOUNDFIX, "replay", folder / "reports.jsonl", "--out", result, "--workers=1", *ties
    subprocess.run((*command, *trial.options), env=_environment(side), check=True, capture_output=True)
    return tally(world, result)


def run_firing_point(point, sides):
    pulses, shots = pittsburgh.load(point)
    return [_timed(_locate_real, pulses, shots, side) for side in sides]


def _locate_real(pulses, shots, side):
    rows, num_extra = pittsburgh.score(shots, pittsburgh.locate(pulses, _environment(side)))
    _, errors_m, majors_m, _, missed = rows[~np.isnan(rows[:, 1])].T
    counts = Counter(shots=len(shots), silent=len(shots) - len(missed), ellipses=len(missed))
    counts.update(missed=int(missed.sum()), gross=int(is_gross(errors_m, majors_m).sum()))
    counts.update(events=len(missed) + num_extra, ghosts=num_extra)
    return Tally(counts, majors_m.tolist())


def run_any_order(seed, sides):
    """These worlds drive the site in one process, so each side runs its own copy of that benchmark."""
    return [_timed(_play_any_order, seed, side) for side in sides]


def _play_any_order(seed, side):
    command = [sys.executable, "-m", "bench.any_order", "--jobs=1", f"--seeds={ORDER_WORLDS}"]
    command.append(f"--first-seed={seed * ORDER_WORLDS}")
    done = subprocess.run(command, cwd=side, env=_environment(side), stdout=subprocess.PIPE, text=True)
    # It also exits with 1 for a fault that it has counted, so only its last line shows that it finished.
    if "widths of last revisions" not in done.stdout:
        raise subprocess.CalledProcessError(done.returncode, command)
    rows = (line.split(maxsplit=1) for line in done.stdout.splitlines())
    return Tally(Counter({ORDER_COUNTS[name]: int(count) for count, name in rows if name in ORDER_COUNTS}))


def firing_points():
    return sorted(Path(folder).glob("FP*")) if (folder := os.environ.get("SOUNDFIX_PITTSBURGH")) else []

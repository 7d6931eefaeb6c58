"""Compiled code is reused exactly when nothing that went into it has changed."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import llvmlite.binding
import msgspec
import pytest

from soundfix.cluster import compiling
from soundfix.cluster.compiling import compile_locator
from soundfix.cluster.serving.warm import KERNELS
from soundfix.compiler.cache import is_cached
from soundfix.site.warm import ENTRY_POINTS
from tests.support.store.ledgers import report
from tests.support.web.scripted import Node

STEPS = """
from collections import namedtuple
from soundfix.locate.kernels.kernel import kernel
SCALE = 2
Given = Before = namedtuple("Before", "x")

@kernel
def inner(x):
    # A comment.
    return SCALE * x + 1
"""
ENTRY = """
from soundfix.model.jit import compiled
from steps import Given, inner

@compiled
def outer(given):
    return inner(given.x)

print(outer(Given(10)), "loaded" if outer.stats.cache_hits else "compiled")
"""


@pytest.mark.parametrize(
    ("old", "new", "then"),
    [
        ("A comment.", "Another.\n", "21 loaded"),
        ("+ 1", "+ 5", "25 compiled"),
        ("= 2", "= 3", "31 compiled"),
        ("Before", "After", "21 compiled"),
    ],
)
def test_a_change_in_a_kernel_a_constant_or_an_arguments_class_is_noticed_and_a_comment_is_not(
    tmp_path, old, new, then
):
    def run(steps):
        (tmp_path / "steps.py").write_text(steps)
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        return subprocess.check_output(
            [sys.executable, "-B", "entry.py"], cwd=tmp_path, env=environment, text=True
        )

    (tmp_path / "entry.py").write_text(ENTRY)
    assert run(STEPS) == "21 compiled\n"
    assert run(STEPS.replace(old, new)) == then + "\n"


def test_the_helpers_compile_all_that_the_locator_needs_and_only_once():
    compile_locator(print)
    assert all(map(is_cached, ENTRY_POINTS.values()))
    assert not compile_locator(pytest.fail)
    count = "from soundfix.site.warm import *; warm_up()"
    count += "; print(sum(len(e.stats.cache_misses) for e in ENTRY_POINTS.values()))"
    assert subprocess.check_output([sys.executable, "-c", count], text=True) == "0\n"


def test_a_node_compiles_nothing_for_its_first_reports_and_their_copies(tmp_path):
    compile_locator(print)
    assert all(map(is_cached, KERNELS))
    with Node(tmp_path) as node:
        loaded = [len(kernel.signatures) for kernel in KERNELS]
        for token, level_db in (("device", 60), ("admin", 60), ("admin", 61)):
            body = msgspec.json.encode(report(level_db=level_db, gateway="g1"))
            assert node.ask("POST", "/v1/reports", body, token=token).json["accepted"] == 1
    assert all(loaded) and loaded == [len(kernel.signatures) for kernel in KERNELS]


OVERRUN = """
import numpy as np
from soundfix.locate.kernels.kernel import kernel
from soundfix.model import jit

@kernel
def put(table, row):
    table[row] = 1.0

def write(table, own_row, kernels_row):
    table[own_row] = 1.0
    put(table, kernels_row)

for compile in (jit.compiled, jit.compiled_whole, jit.brief):
    for rows in ((5, 0), (0, 5)):
        try:
            compile(write)((memory := np.zeros(8))[:4], *rows)
        except IndexError:
            print("refused", end=" ")
        print(memory[5])
"""


def test_compiled_code_never_writes_past_a_table_even_where_unchecked_code_is_cached(tmp_path):
    def run(**more):
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache"), **more}
        return subprocess.check_output([sys.executable, "-B", script], env=environment, text=True)

    (script := tmp_path / "overrun.py").write_text(OVERRUN)
    assert run(NUMBA_BOUNDSCHECK="0") == "1.0\n" * 6
    assert run() == "refused 0.0\n" * 6


@pytest.mark.skipif(not llvmlite.binding.get_host_cpu_features().get("avx2"), reason="wheels need AVX2")
def test_code_that_a_wheel_carries_is_loaded_though_it_was_not_compiled_for_this_processor(tmp_path):
    def run(cache, **more):
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / cache), **more}
        command = [sys.executable, "-B", "entry.py"]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    ship = "from pathlib import Path\nfrom soundfix.compiler import cache\ncache.SHIPPED = Path('shipped')"
    (tmp_path / "entry.py").write_text(ship + ENTRY)
    (tmp_path / "steps.py").write_text(STEPS)
    assert run("shipped", NUMBA_CPU_NAME="x86-64-v3", NUMBA_CPU_FEATURES="") == "21 compiled\n"
    assert run("empty") == "21 loaded\n"
    (tmp_path / "steps.py").write_text(STEPS.replace("+ 1", "+ 5"))
    assert run("empty") == "25 compiled\n"


def test_commands_that_start_together_share_one_compile(tmp_path, monkeypatch):
    together, jobs, done = threading.Barrier(3), ["advance"], []

    def compile_jobs(waiting, _):
        done.extend(waiting)
        subprocess.run(["true"], check=True)  # This lets the other threads run.
        jobs.clear()

    monkeypatch.setattr(compiling, "lacking", jobs.copy)
    monkeypatch.setattr(compiling, "writable_folder", lambda: tmp_path)
    monkeypatch.setattr(compiling, "_compile_side_by_side", compile_jobs)
    monkeypatch.setattr(compiling, "ENTRY_POINTS", {})
    monkeypatch.setattr(compiling, "KERNELS", ())
    with ThreadPoolExecutor(3) as pool:
        assert all(pool.map(compile_locator, [lambda _: together.wait()] * 3))
    assert done == ["advance"]

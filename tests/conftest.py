"""Which tests are slow, and the order in which test files start. Both follow the times in `times.txt`.

`--record-times` writes the seconds of each file that it runs into that list. A file that is not listed counts
as quick. Times are by file, because the tests of a file share their costly fixtures.

It also keeps the run from passing by default: an expected failure must be strict and name its exception, and
under CI a program that some tests need must be there, though elsewhere those tests are skipped without it.
"""

import os
import shutil
from collections import Counter
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
TIMES = TESTS / "times.txt"
SLOW_S = 8
# Shorter files go by their number of tests, which mixes the folders, so that few sites run at once.
EARLY_S = 60
PROGRAMS = ("chromium", "etcd", "mosquitto", "strace", "weed")

pytest.register_assert_rewrite("tests.support")
recorded_s = {TESTS / name: int(seconds) for seconds, name in map(str.split, TIMES.read_text().splitlines())}
measured_s = Counter()


def is_slow(path):
    return recorded_s.get(path, 0) > SLOW_S


def pytest_addoption(parser):
    parser.addoption("--record-times", action="store_true", help="write each file's time to tests/times.txt")


def pytest_configure():
    if os.environ.get("CI") and (missing := [name for name in PROGRAMS if not shutil.which(name)]):
        raise pytest.UsageError(f"CI may skip no test for want of a program: install {', '.join(missing)}")


def pytest_runtest_setup(item):
    """The run is ended, since such a mark would excuse any failure of its test."""
    for mark in item.iter_markers("xfail"):
        if not (mark.kwargs.get("strict") and mark.kwargs.get("raises")):
            pytest.exit(f"{item.nodeid} has an expected failure that is not strict, or names no exception", 1)


def pytest_ignore_collect(collection_path, config):
    """Importing the slow files would take a good part of a quick run."""
    return True if config.option.markexpr == "not slow" and is_slow(collection_path) else None


def pytest_itemcollected(item):
    if is_slow(item.path):
        item.add_marker("slow")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Start the slowest files first, so that the workers end together. A file's tests keep their order."""
    counts = Counter(item.path for item in items)
    items.sort(key=lambda item: (-max(recorded_s.get(item.path, 0), EARLY_S), -counts[item.path], item.path))


def pytest_runtest_logreport(report):
    measured_s[TESTS.parent / report.nodeid.partition("::")[0]] += report.duration


def pytest_sessionfinish(session):
    if session.config.getoption("--record-times") and not hasattr(session.config, "workerinput"):
        times_s = {path: seconds for path, seconds in (recorded_s | measured_s).items() if path.exists()}
        TIMES.write_text(
            "".join(f"{times_s[path]:.0f} {path.relative_to(TESTS)}\n" for path in sorted(times_s))
        )

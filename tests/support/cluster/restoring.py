"""Restores that are killed at each step, and wrong clocks."""

import contextlib
import os
import shutil
import time

import pytest

DAY_S = 86_400


@contextlib.contextmanager
def before_each_step(act):
    """Calls `act` whenever a name on the disk is about to change, or a file to be synced."""
    acting = False

    def watched(call):
        def step(*arguments, **options):
            nonlocal acting
            if not acting:
                acting = True
                try:
                    act()
                finally:
                    acting = False
            return call(*arguments, **options)

        return step

    with pytest.MonkeyPatch.context() as patch:
        for name in ("rename", "replace", "mkdir", "rmdir", "unlink", "fsync"):
            patch.setattr(os, name, watched(getattr(os, name)))
        yield


def kills_during(work, folder, into):
    """Returns copies of the folder as a kill would leave it at each step."""
    copies = []
    with before_each_step(lambda: copies.append(shutil.copytree(folder, into / str(len(copies))))):
        work()
    return copies


def set_clock(monkeypatch, offset_s):
    now_s = time.time() + offset_s
    monkeypatch.setattr(time, "time", lambda: now_s)

"""A long wait shows on a terminal."""

import io

from soundfix.cli.waiting import waiting
from tests.support.web.scripted import wait_for


class Terminal(io.StringIO):
    def isatty(self):
        return True


def test_a_terminal_is_shown_the_wait_and_is_left_clean(monkeypatch):
    monkeypatch.setattr("sys.stderr", terminal := Terminal())
    with waiting(lambda: "Saving"):
        wait_for(lambda: "Saving (" in terminal.getvalue())
    assert terminal.getvalue().endswith("\r\x1b[K")

"""The bugs that show that the check can fail must keep up with the code that they break."""

import subprocess
import sys
from unittest import mock

import pytest

from bench.promises.broken import BREAKAGES
from tests.support.web.lean_path import Link, line, request
from tests.support.web.scripted import Node


@pytest.mark.parametrize("name", BREAKAGES)
def test_each_bug_can_be_put_in(name):
    subprocess.run([sys.executable, "-m", "bench.promises.broken", name, "--version"], check=True)


def test_an_early_acknowledgement_comes_before_its_report_is_stored(tmp_path):
    with Node(tmp_path) as node, Link(node) as link, mock.patch("bench.promises.broken._WRITE_BEHIND_S", 1e6):
        try:
            BREAKAGES["early-ack"]()
            assert link.ask(request(line(0)))[0] == 200
            assert not node.ask("GET", "/v1/reports").body
        finally:
            mock.patch.stopall()


def test_each_threshold_of_a_large_site_can_be_lowered():
    subprocess.run([sys.executable, "-m", "bench.promises.as_large", "--version"], check=True)

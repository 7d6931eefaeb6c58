"""Three real nodes with the default settings, whose links or disks become slow."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import pytest

from bench.promises.distant import distant_running
from bench.promises.faults import _SLOW_SYNC_MS
from tests.support.cluster.sites import ENVIRONMENT, Site, eventually

SATELLITE_S = 0.6


class SlowSite(Site):
    def __init__(self, site, machines):
        super().__init__(site.folder)
        self.nodes, self.tokens = [{"url": url} for url in site.urls.values()], site.tokens
        self.machines = list(machines.values())

    def members(self, machines):
        return [member.pid for machine in machines for member in machine._children("--election-timeout")]

    def election_timeouts_ms(self):
        commands = (Path(f"/proc/{pid}/cmdline").read_text() for pid in self.members(self.machines))
        return [
            int(each) for command in commands for each in re.findall(r"--election-timeout=(\d+)", command)
        ]

    def clock_error_s(self, node):
        return float(
            re.search(rb"\nsoundfix_clock_error_seconds (\S+)", self.call(node, "/metrics", "viewer"))[1]
        )

    def count_terms(self, node):
        return re.findall(
            rb'\nsoundfix_terms_total\{seat="leader"\} \S+', self.call(node, "/metrics", "viewer")
        )

    def assert_steady(self, nodes):
        """Once each node has taken reports and one leads, no node refuses a call, and the term goes on."""
        for node in 2 * nodes:
            self.report(node)
        eventually(
            lambda: any(b"\nsoundfix_leading 1" in self.call(each, "/metrics", "viewer") for each in nodes)
        )
        terms = list(map(self.count_terms, nodes))
        for node in 3 * nodes:
            self.call(node, "/v1/regions", "viewer")
            assert not self.why_not_ready(node)
        assert list(map(self.count_terms, nodes)) == terms


@contextlib.contextmanager
def slow_site(folder, monkeypatch, starts_far):
    monkeypatch.setenv("PATH", ENVIRONMENT["PATH"])
    with distant_running(folder / "site", 3, SATELLITE_S, starts_far) as running:
        yield SlowSite(*running)


def test_a_site_is_founded_by_satellite_and_its_timeouts_follow_the_links_both_ways(tmp_path, monkeypatch):
    with slow_site(tmp_path, monkeypatch, starts_far=True) as site:
        site.report(site.nodes[0])
        assert min(site.election_timeouts_ms()) > 2000
        assert all(abs(site.clock_error_s(node)) < SATELLITE_S / 4 for node in site.nodes)
        site.machines[0].restore_links()
        eventually(lambda: site.election_timeouts_ms() == [200] * 3)
        site.report(site.nodes[1])
        site.machines[0].delay_links()
        eventually(lambda: sum(each > 2000 for each in site.election_timeouts_ms()) == 3)
        site.assert_steady(site.nodes)
        site.assert_every_report_is_kept_once()


@pytest.mark.xfail(
    strict=True,
    raises=(AssertionError, OSError),  # A call in an election is refused, or times out.
    reason="etcd's members are restarted to lengthen their timeouts, and hold an election now and then",
)
@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("strace"), reason="it needs root and strace")
def test_a_site_runs_steadily_with_one_slow_disk_and_another_node_down(tmp_path, monkeypatch):
    with slow_site(tmp_path, monkeypatch, starts_far=False) as site:
        site.report(site.nodes[0])
        members = site.members(site.machines[:2])
        site.machines[1].slow_disk()
        site.machines[2].kill()
        del site.nodes[2], site.machines[2]
        site.assert_steady(site.nodes)
        site.assert_every_report_is_kept_once()
        eventually(lambda: sum(each > _SLOW_SYNC_MS for each in site.election_timeouts_ms()) == 2)
        assert site.members(site.machines) == members, "the site had no majority while a member restarted"

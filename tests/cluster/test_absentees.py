"""Names that lapse and return in a cold start: one node in virtual time, with a real calibrator."""

import itertools

import msgspec
import pytest

from soundfix.calibrate.mapping.initializer import Initializer
from soundfix.cluster.roles.calibrator_process import CalibratorHost
from soundfix.cluster.roles.messages import Prepare
from soundfix.cluster.serving import census
from soundfix.model.calibration import Calibration
from soundfix.store.ledger.senders import Sender
from tests.support.calibrate import plain as plains
from tests.support.cluster import simulation
from tests.support.cluster.unlearning import _as_sent, count_calibrated
from tests.support.store.ledgers import START_S, report

JUNK = [f"junk{number}" for number in range(60)]


class Site:
    def __init__(self, cluster, hosts):
        cluster.start()
        self.cluster, self.hosts, self._node, self._seqs = cluster, hosts, cluster.nodes[0], itertools.count()
        self.old, self.new = self.issue(), self.issue()

    def issue(self):
        return self.cluster.call(self._node, self._node.service.issue_token("device", "gateway"))[0].id

    def revoke(self, token):
        assert self.cluster.call(self._node, self._node.service.revoke_token(token))

    def send(self, reports, token):
        assert self.cluster.call(self._node, self._node.service.submit(reports, Sender(token))) == {}

    def chatter(self, names, times, token):
        seqs = itertools.islice(self._seqs, times)
        self.send([report(name, seq=seq, time=START_S + seq) for seq in seqs for name in names], token)

    @property
    def listed(self):
        return self.hosts[-1]._work.district.shortlist.roster.arrays.names


@pytest.fixture
def site(monkeypatch, tmp_path):
    hosts = []

    class Worker:
        def __init__(self, _):
            self._request = None

        def send(self, message):
            self._request = message
            if isinstance(message, Prepare):
                hosts.append(CalibratorHost(msgspec.structs.replace(message, processes=1)))

        async def receive(self, timeout_s):
            return hosts[-1].run(self._request)

    monkeypatch.setattr(simulation, "CalibratorWorker", Worker)
    with simulation.Cluster(monkeypatch, tmp_path, Calibration(), START_S + 100, num_nodes=1) as cluster:
        yield Site(cluster, hosts)


@pytest.mark.parametrize("cause", ["revocation", "silence"])
def test_a_cold_start_goes_on_from_all_that_arrays_said_before_they_lapsed(site, monkeypatch, cause):
    plain, cluster = plains.Plain(1), site.cluster
    plain.put(range(56), plain.grid(8, 7, spacing_m=200.0))
    plain.sounds(0, 95, 1.5)
    reports = [_as_sent(row) for row in plain.reports]
    # The last few sounds bring the arrays back, and are far too few for a map.
    first, last = reports[:-300], reports[-300:]
    with monkeypatch.context() as lapsing:
        lapsing.setattr(Initializer, "link", lambda *_: [])  # no map yet, so the names can lapse
        site.send(first, site.old)
        cluster.until(lambda: site.hosts and len(site.listed) == 56)
        if cause == "revocation":
            site.revoke(site.old)
        else:
            lapsing.setattr(census, "LAPSE_S", 0.0)
        cluster.until(lambda: not site.listed)
        cluster.run(1)
    site.send(last, site.new)
    cluster.until(lambda: count_calibrated(site.hosts[-1]._work.newest) >= 45, limit_s=60)


def test_junk_leaves_the_calibrator_and_a_stray_return_restarts_nothing(site):
    site.chatter(JUNK, 2, site.old)
    site.cluster.until(lambda: site.hosts and len(site.listed) == len(JUNK))
    site.revoke(site.old)
    site.cluster.until(lambda: not site.listed)
    site.chatter(JUNK, 1, site.new)
    site.cluster.run(40)
    assert len(site.hosts) == 2 and not site.listed


def test_names_that_never_reached_the_calibrator_do_not_restart_it(site):
    site.chatter(JUNK, 1, site.old)
    site.cluster.until(lambda: site.hosts)
    site.revoke(site.old)
    site.cluster.run(40)
    assert len(site.hosts) == 1


def test_names_that_return_one_by_one_are_all_read_after_few_restarts(site):
    site.chatter(JUNK, 5, site.old)
    site.cluster.until(lambda: site.hosts and len(site.listed) == len(JUNK))
    site.revoke(site.old)
    site.cluster.until(lambda: not site.listed)
    for name in JUNK:
        site.chatter([name], 1, site.new)
        site.cluster.run(3)
    site.cluster.until(lambda: len(site.listed) == len(JUNK), limit_s=180)
    num_started = len(site.hosts)
    assert num_started <= 7
    # A calibrator that starts for the same absent names as an earlier one must not take its progress.
    site.revoke(site.new)
    site.cluster.until(lambda: not site.listed)
    site.cluster.run(40)
    assert len(site.hosts) == num_started + 1

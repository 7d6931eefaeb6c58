"""Reports that cut-off replicas took are judged by what the site had done to their tokens by then."""

import msgspec
import pytest

from soundfix.cluster.backup.later_changes import LaterChanges
from soundfix.cluster.given_tokens import TokenJudge, settings_of_tokens
from soundfix.cluster.giving_back import Parcel, take_parcel
from soundfix.store.ledger.settings import (
    REVOKED_PREFIX,
    TOKEN_PREFIX,
    decode_token,
    hash_token,
    new_token,
    token_id_of,
)
from soundfix.store.queries.export import StoredReport
from soundfix.store.reports.first_receipts import FIRST_RECEIPTS_PREFIX
from soundfix.store.schema.state import Setting
from tests.support.cluster.retention import ask
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.open_bugs import open_bug
from tests.support.store.ledgers import START_S
from tests.support.web.locating import calibration

OAK, BOTH = frozenset(["oak"]), frozenset(["oak", "elm"])
GATEWAY, KEY = token_id_of(hash_token("gateway")), TOKEN_PREFIX + hash_token("gateway")


class CutOff:
    """The other history, which has the site's settings as they are now."""

    def __init__(self, cluster):
        self.cluster, self.settings, self.reports = cluster, dict(cluster.nodes[0].service.settings), []

    def take(self, array, token=GATEWAY):
        now_s = self._later_s()
        self.reports.append(
            StoredReport(
                array=array, boot=1, seq=1, time=now_s, kind="heartbeat", token=token, first_received=now_s
            )
        )

    def limit(self, **limits):
        self._put(KEY, decode_token(self.settings[KEY].value).limited(self._later_s(), **limits))

    def revoke(self, secret="gateway"):
        key = TOKEN_PREFIX + (digest := hash_token(secret))
        self.settings[key] = Setting(key, 2)
        self._put(REVOKED_PREFIX + token_id_of(digest), self._later_s())

    def issue(self, secret):
        token = new_token(digest := hash_token(secret), "device", secret, self._later_s())
        self._put(TOKEN_PREFIX + digest, token)
        return token.id

    def tokens(self):
        return settings_of_tokens(self.settings, {each.token for each in self.reports})

    def give_back(self):
        """Returns whether each report counts."""
        node, restrictions = self.cluster.nodes[0], list(self.settings.values())
        parcel = Parcel(
            site=node.service.site, restrictions=restrictions, reports=self.reports, tokens=self.tokens()
        )
        self.cluster.call(node, take_parcel(node.service, node.archive, parcel))
        counts = {each["time"]: not each.get("withdrawn") for each in stored_reports(self.cluster, node)}
        return [counts[each.time] for each in self.reports]

    def _later_s(self):
        self.cluster.run(2)
        return self.cluster.wall_s - 1

    def _put(self, key, value):
        self.settings[key] = Setting(key, 2, msgspec.msgpack.encode(value))


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        roles = {"gateway": "device", "office": "admin", "laptop": "admin"}
        cluster.first_tokens = {hash_token(secret): role for secret, role in roles.items()}
        cluster.start()
        yield cluster


def limit(cluster, **limits):
    ask(cluster, lambda service: service.limit_token(GATEWAY, **limits))


def revoke(cluster, secret="gateway"):
    assert ask(cluster, lambda service: service.revoke_token(token_id_of(hash_token(secret))))


LATER_CHANGES = {
    "a quota": lambda cluster, _: limit(cluster, max_unplaced=50),
    "other arrays": lambda cluster, _: limit(cluster, arrays=frozenset(["ash"])),
    "a revocation": lambda cluster, _: revoke(cluster),
    "their quota": lambda _, theirs: theirs.limit(max_unplaced=50),
    "their like limit": lambda _, theirs: theirs.limit(arrays=OAK),
    "their revocation": lambda _, theirs: theirs.revoke(),
}


@pytest.mark.parametrize("change", LATER_CHANGES)
def test_a_limit_bars_the_reports_after_it_whatever_became_of_the_token_later(cluster, change):
    theirs = CutOff(cluster)
    theirs.take("elm")
    limit(cluster, arrays=OAK)
    theirs.take("elm")
    theirs.take("oak")
    LATER_CHANGES[change](cluster, theirs)
    assert theirs.give_back() == [True, False, True]


def test_a_limit_that_the_other_history_had_lifted_bars_nothing(cluster):
    limit(cluster, arrays=OAK)
    theirs = CutOff(cluster)
    theirs.limit(arrays=BOTH)
    theirs.take("elm")
    revoke(cluster)
    theirs.take("elm")
    assert theirs.give_back() == [True, False]


def test_each_limit_of_a_token_is_the_one_that_was_set_last_in_either_history(cluster):
    theirs = CutOff(cluster)
    theirs.limit(arrays=BOTH)
    limit(cluster, arrays=OAK)
    theirs.limit(max_unplaced=50)
    limit(cluster, expires=START_S + 1000)
    theirs.give_back()
    token = decode_token(cluster.nodes[0].service.settings[KEY].value)
    assert (token.arrays, token.max_unplaced, token.expires) == (OAK, 50, START_S + 1000)


def test_a_token_that_a_revoked_admin_may_have_issued_brings_only_withdrawn_reports(cluster):
    theirs = CutOff(cluster)
    early = theirs.issue("early")
    revoke(cluster, "laptop")
    theirs.take("oak", early)
    theirs.take("elm", theirs.issue("late"))
    assert theirs.give_back() == [True, False]


@open_bug("A revoked token leaves no record of when it was issued, or by whom")
def test_a_revoked_admin_s_token_brings_only_withdrawn_reports_though_it_is_revoked_too(cluster):
    theirs = CutOff(cluster)
    revoke(cluster, "laptop")
    theirs.take("elm", theirs.issue("late"))
    theirs.revoke("late")
    assert theirs.give_back() == [False]


def test_a_restore_s_revocation_bars_later_reports_though_the_other_history_made_it_later(cluster):
    theirs = CutOff(cluster)
    ours = theirs.settings | {KEY: Setting(KEY, 2)}
    theirs.take("oak")
    LaterChanges(revoked=[GATEWAY]).apply(ours, cluster.wall_s)
    theirs.take("oak")
    theirs.revoke()
    assert list(map(TokenJudge(ours, theirs.tokens()).allows, theirs.reports)) == [True, False]


def test_the_reports_of_many_tokens_do_not_each_leave_a_setting(cluster):
    theirs = CutOff(cluster)
    for number in range(20):
        theirs.take("oak", f"mqtt/{number}")
    assert all(theirs.give_back())
    assert sum(key.startswith(FIRST_RECEIPTS_PREFIX) for key in cluster.nodes[0].service.settings) <= 2

"""What people changed in a history that a recovery replaced comes back, once, or is shown as a fault."""

import re
from pathlib import Path

import pytest

from soundfix.cluster.serving.writes import SERVICE_ITSELF
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.store.ledger.marks import Mark, verdict_of
from soundfix.store.ledger.settings import hash_token, token_id_of
from soundfix.store.queries.types import Query
from soundfix.store.recovery.archive_files import (
    export_archive,
)
from tests.support.cluster.giving_back import give_back, recover
from tests.support.cluster.retention import ask
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.withdrawals import HONEST, send
from tests.support.store.ledgers import START_S
from tests.support.web.locating import calibration, heartbeats, shot, spot

OAK, ELM, ASH = (
    Tie(name, -2.3, 34.8 + number / 100, 5.0) for number, name in enumerate(("oak", "elm", "ash"))
)
ADMIN = token_id_of(hash_token("admin"))


@pytest.fixture
def cluster(monkeypatch, tmp_path):
    """It has one incident and two ties. The site is recovered from an archive of that moment."""
    with Cluster(monkeypatch, tmp_path, calibration(), START_S) as cluster:
        cluster.first_tokens = {hash_token(secret): "admin" for secret in ("admin", "other")}
        cluster.start()
        send(cluster, heartbeats(), HONEST)
        cluster.until(lambda: cluster.nodes[0].service.epoch)
        fire(cluster, 0)
        set_ties(cluster, OAK, ELM)
        ask(cluster, lambda service: service.retention.limit(30, SERVICE_ITSELF))
        cluster.run(5)
        export_archive(cluster.nodes[0].archive, tmp_path / "fork")
        yield cluster


def incidents(cluster):
    found = ask(cluster, lambda service: service.incidents(Query())).items
    return sorted(found, key=lambda each: each.first_time)


def fire(cluster, east_m):
    count = len(incidents(cluster))
    send(cluster, shot(*spot(east_m), cluster.wall_s - 2), HONEST)
    cluster.run(5)
    assert len(incidents(cluster)) == count + 1


def set_ties(cluster, *ties):
    ask(cluster, lambda service: service.ties.replace(ties, "Ada"))


def ties(cluster):
    return set(ask(cluster, lambda service: service.ties.in_force()).rows)


def tokens(cluster):
    return {each.id for each in ask(cluster, lambda service: service.tokens())}


def mark(cluster, incident, verdict, by, note=""):
    made = Mark(incident.incident, verdict, note, by, round(cluster.wall_s, 3), incident.cursor)
    ask(cluster, lambda service: service.marks.add(made))


def verdicts(cluster):
    found = incidents(cluster)
    marks = ask(cluster, lambda service: service.marks.of(found))
    return [(verdict_of(own, each), len(own)) for own, each in zip(marks, found, strict=True)]


def test_every_kind_of_change_comes_back_once_beside_the_site_s_own(cluster):
    mark(cluster, incidents(cluster)[0], "confirmed", "Ada", "a snare")
    cluster.run(70)
    fire(cluster, 600)
    mark(cluster, incidents(cluster)[1], "false", "Bo")
    set_ties(cluster, OAK, ELM, ASH)
    set_ties(cluster, ELM, ASH)
    sound = KnownSound(-2.3, 34.8, 5.0, START_S)
    ask(cluster, lambda service: service.test_sounds.replace([sound], "Ada"))
    ask(cluster, lambda service: service.retention.limit(90, SERVICE_ITSELF))
    (new, secret), (gone, _) = (ask(cluster, lambda service: service.issue_token("admin", "")) for _ in "12")
    for name in (gone.id, ADMIN, token_id_of(hash_token("other"))):
        ask(cluster, lambda service, name=name: service.revoke_token(name))
    recover(cluster)
    set_ties(cluster, OAK, ELM, own := Tie("yew", -2.31, 34.8, 5.0))
    splits = give_back(cluster, 0, 1)
    cluster.until(lambda: not splits.fault, 120)
    assert verdicts(cluster) == [("confirmed", 1), ("false", 1)]
    assert ties(cluster) == {ELM, ASH, own} and tokens(cluster) == {new.id}
    assert ask(cluster, lambda service: service.authenticate(secret)) == new
    assert ask(cluster, lambda service: service.test_sounds.in_force()).rows == [sound]
    assert cluster.nodes[0].service.retention.days == 90

    set_ties(cluster, OAK, ELM)
    assert not give_back(cluster, 2).fault
    assert ties(cluster) == {OAK, ELM} and verdicts(cluster) == [("confirmed", 1), ("false", 1)]


def test_where_both_sides_changed_one_thing_the_site_s_change_stands_and_the_other_is_shown(cluster):
    mark(cluster, incidents(cluster)[0], "false", "Bo")
    set_ties(cluster, Tie("oak", -2.4, 34.8, 5.0), ELM, ASH)
    token, _ = ask(cluster, lambda service: service.issue_token("viewer", ""))
    recover(cluster)
    mark(cluster, incidents(cluster)[0], "confirmed", "Ada")
    set_ties(cluster, own := Tie("oak", -2.5, 34.8, 5.0), ELM)
    ask(cluster, lambda service: service.revoke_token(ADMIN))
    splits = give_back(cluster, 0)
    for words in (token.id, "conflicts for oak", "Bo's false", "Ada's confirmed"):
        assert words in splits.fault
    assert ties(cluster) == {own, ELM, ASH} and verdicts(cluster) == [("confirmed", 1)]
    assert token.id not in tokens(cluster)
    Path(re.search(r"remove (\S+)", splits.fault)[1]).unlink()
    assert not splits.fault


def test_a_shorter_limit_and_a_mark_with_no_sound_are_shown_and_not_made(cluster):
    ask(cluster, lambda service: service.retention.limit(7, SERVICE_ITSELF))
    ask(cluster, lambda service: service.marks.add(Mark("izzzzzz", "confirmed", "", "Bo", cluster.wall_s)))
    recover(cluster)
    fault = give_back(cluster, 0).fault
    assert "kept for 7 days" in fault and "Bo's confirmed" in fault
    assert cluster.nodes[0].service.retention.days == 30


def test_a_longer_limit_is_made_or_shown_though_the_site_has_changed_its_own_more_often(cluster):
    ask(cluster, lambda service: service.retention.limit(900, SERVICE_ITSELF))
    recover(cluster)
    for days in (40, 50):
        ask(cluster, lambda service, days=days: service.retention.limit(days, SERVICE_ITSELF))
    fault = give_back(cluster, 0).fault
    assert cluster.nodes[0].service.retention.days == 900 or "kept for 900 days" in (fault or "")


def test_a_limit_that_both_histories_had_is_no_change_though_the_site_has_since_set_another(cluster):
    recover(cluster)
    ask(cluster, lambda service: service.retention.limit(20, SERVICE_ITSELF))
    assert not give_back(cluster, 0).fault and cluster.nodes[0].service.retention.days == 20

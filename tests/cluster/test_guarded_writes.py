"""Revocations are final and repeats act once, whatever a node has missed. In virtual time."""

import json

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from soundfix.cluster.errors import Revoked, Unavailable
from soundfix.cluster.serving.writes import Caller
from soundfix.model.errors import InputError
from soundfix.store.ledger.marks import Mark
from soundfix.store.ledger.senders import NOT_ITS_ARRAY, REVOKED, Sender
from soundfix.store.schema.records import Beat, Put, decode_entry
from soundfix.web.app import CALLS
from soundfix.web.calls import SERVICE, Call, reply
from tests.support.cluster.guarded_writes import TIES, bystander, cluster, issue, together, unstarted  # noqa: F401
from tests.support.cluster.service import stored_reports
from tests.support.open_bugs import open_bug
from tests.support.store.ledgers import START_S, report

# ruff: noqa: F811

MARK = Mark("i1", "confirmed", "carcass found", "Ada", START_S, "5")


def held_up(cluster, node, coroutine, meanwhile):
    """Return the outcome of a call whose record is delayed on its way to the log."""
    append, held = node.log.append, []

    async def hold(entry):
        if not all(isinstance(record, Beat) for record in decode_entry(entry)):
            held.append(entry)
        else:
            await append(entry)

    node.log.append, node.relay.gatherer = hold, lambda: None
    task = node.loop.create_task(coroutine)
    cluster.until(lambda: held)
    meanwhile()
    node.log.append = append
    for entry in held:
        cluster.land(entry, 0.0)
    cluster.until(task.done)
    return task.exception() or task.result()


def serve(node, call, secret):
    app = web.Application()
    app[SERVICE] = node.service
    headers = {"Authorization": f"Bearer {secret}"}
    return call.serve(make_mocked_request(call.method, call.path, headers, app=app, loop=node.loop))


@pytest.mark.parametrize("path", ["/v1/ties", "/v1/nodes", "/v1/basemap", "/v1/feed"])
def test_a_node_that_has_missed_a_revocation_does_not_answer_its_token(cluster, monkeypatch, path):
    one, two, _ = cluster.nodes
    token, secret = issue(cluster, "admin")
    with monkeypatch.context() as lagging:
        lagging.setattr(two.log, "poll", lambda: None)
        cluster.call(one, one.service.revoke_token(token.id))
        call = next(call for call in CALLS if (call.method, call.path) == ("GET", path))
        task = two.loop.create_task(serve(two, call, secret))
        cluster.run(0.3)
    cluster.until(task.done)
    assert isinstance(task.exception(), Revoked)


def test_a_node_that_has_missed_a_renewal_does_not_call_the_token_expired(cluster, monkeypatch):
    node, other = bystander(cluster)
    token, secret = issue(cluster, "device", expires=other.service.now_s() + 0.4)
    with monkeypatch.context() as lagging:
        lagging.setattr(node.log, "poll", lambda: None)
        renewed = cluster.call(other, other.service.limit_token(token.id, expires=None))
        cluster.until(lambda: node.service.token_of(secret) is None)
        task = node.loop.create_task(node.service.authenticate(secret))
        cluster.run(0.2)
    cluster.until(task.done)
    assert renewed and task.result() == renewed


CHANGES = {
    "token": lambda service, caller: service.issue_token("admin", "second", caller),
    "mark": lambda service, caller: service.marks.add(MARK, caller),
    "ties": lambda service, caller: service.ties.replace(TIES, "Ada", None, caller),
    "withdrawal": lambda service, caller: service.withdraw(None, report().array, 0.0, None, "Ada", caller),
    "retirement": lambda service, caller: service.retire([report().array], caller),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_that_is_on_its_way_does_not_outlive_its_token(cluster, change):
    node, other = bystander(cluster)
    token, secret = issue(cluster, "admin")
    cluster.call(node, node.service.submit([report()]))
    before = {}

    def revoke():
        cluster.call(other, other.service.revoke_token(token.id))
        before.update(other.service._replica.ledger.settings)

    assert isinstance(held_up(cluster, node, CHANGES[change](node.service, Caller(secret)), revoke), Revoked)
    assert node.service._replica.ledger.settings == before


@pytest.mark.parametrize("cause", [REVOKED, NOT_ITS_ARRAY])
def test_reports_that_are_on_their_way_are_judged_by_their_token_as_it_then_stands(cluster, cause):
    node, other = bystander(cluster)
    token, _ = issue(cluster, "device")

    def change():
        if cause == REVOKED:
            cluster.call(other, other.service.revoke_token(token.id))
        else:
            cluster.call(other, other.service.limit_token(token.id, arrays=frozenset({"oak"})))

    reports = [report(array="elm", kind="forged"), report(array="oak")]
    refused = held_up(cluster, node, node.service.submit(reports, token.sender), change)
    kept = [] if cause == REVOKED else ["oak"]
    assert refused == dict.fromkeys(range(2 - len(kept)), cause)
    for each in cluster.nodes:
        assert [line["array"] for line in stored_reports(cluster, each)] == kept
        assert each.service.roster.arrays.names == kept and "forged" not in each.service.roster.kinds.index


@pytest.mark.parametrize(
    ("limit", "wider"),
    [({"arrays": frozenset({"oak"})}, {"arrays": None}), ({"max_unplaced": 0}, {"max_unplaced": 1})],
)
def test_a_node_that_has_missed_a_wider_limit_does_not_refuse_by_the_old_one(
    cluster, monkeypatch, limit, wider
):
    node, other = bystander(cluster)
    token, _ = issue(cluster, "device", **limit)
    with monkeypatch.context() as lagging:
        lagging.setattr(node.log, "poll", lambda: None)
        cluster.call(other, other.service.limit_token(token.id, **wider))
        task = node.loop.create_task(node.service.submit([report(array="elm")], token.sender))
        cluster.run(0.3)
    cluster.until(task.done)
    assert task.result() == {} and len(stored_reports(cluster, other)) == 1


@pytest.mark.parametrize("reports_first", [False, True])
@pytest.mark.parametrize("was_back", [False, True])
def test_a_retired_array_is_back_only_by_a_report_that_is_not_withdrawn(cluster, was_back, reports_first):
    node, array = cluster.nodes[0], report().array

    def do(coroutine):
        cluster.call(node, coroutine)
        cluster.run(1.0)

    do(node.service.submit([report()]))
    do(node.service.retire([array]))
    node.stop()
    node.start()
    cluster.until(lambda: node.service.ready)
    if was_back:
        do(node.service.submit([report(seq=97)]))
    stolen_s = node.service.now_s() - 0.01
    steps = [node.service.withdraw(None, array, stolen_s, None, "Ada"), node.service.submit([report(seq=98)])]
    for step in steps[:: -1 if reports_first else 1]:
        do(step)
    do(node.service.submit([report(seq=99)]))
    for each in cluster.nodes:
        assert cluster.call(each, each.service.retired()) == ([] if was_back else [array])


def test_a_burst_to_every_node_does_not_pass_a_quota(cluster):
    sender = Sender("gateway", max_unplaced=10)
    bursts = [
        (node, node.service.submit([report(array=f"{node.name}-{n}") for n in range(8)], sender))
        for node in cluster.nodes
    ]
    causes = [cause for refused in together(cluster, *bursts) for cause in refused.values()]
    assert len(causes) == 14 and all("max_unplaced" in cause for cause in causes)
    assert [len(stored_reports(cluster, node)) for node in cluster.nodes] == [10] * 3


@pytest.mark.parametrize("each_revokes", ["the other", "itself"])
def test_two_admins_who_revoke_at_once_leave_one(cluster, each_revokes):
    one, two, _ = cluster.nodes
    second, secret = issue(cluster, "admin")
    ids = [one.service.token_of("first").id, second.id][:: 1 if each_revokes == "itself" else -1]
    outcomes = together(
        cluster,
        (one, one.service.revoke_token(ids[0], Caller("first"))),
        (two, two.service.revoke_token(ids[1], Caller(secret))),
    )
    assert outcomes.count(True) == 1 and any(isinstance(each, Revoked | InputError) for each in outcomes)
    assert len(cluster.call(one, one.service.tokens())) == 1


@pytest.mark.parametrize("change", CHANGES)
def test_copies_of_a_request_that_reach_every_node_act_once(cluster, change):
    one = cluster.nodes[0]
    cluster.call(one, one.service.submit([report()]))
    caller, settings = Caller("first", b"one request"), one.service._replica.ledger.settings
    before = set(settings)
    outcomes = together(cluster, *((node, CHANGES[change](node.service, caller)) for node in cluster.nodes))
    assert outcomes == [outcomes[0]] * 3 and not isinstance(outcomes[0], Exception)
    assert sum(key.split("/")[0] == change for key in settings.keys() - before) == 1 + (change == "ties")


def test_a_set_of_ties_has_its_author_though_its_node_dies_at_once(cluster):
    node, other = bystander(cluster)
    node.loop.create_task(node.service.ties.replace(TIES, "Ada"))
    poll = node.log.poll

    def has_landed():
        records = (record for entry in cluster.records for record in decode_entry(entry))
        return any(isinstance(record, Put) and record.key == "ties" for record in records)

    node.log.poll = lambda: has_landed() or poll()
    cluster.until(has_landed)
    node.kill()
    cluster.call(other, other.service.ties.replace([], "Ben"))
    history = cluster.call(other, other.service.ties.history())
    assert [(each.by, each.undo) for each in history] == [("Ben", 1), ("Ada", 0), (None, None)]


def test_a_node_does_not_answer_by_its_own_wrong_clock_while_it_starts(cluster):
    node, times_s = cluster.nodes[1], []

    async def tell_time(request):
        return reply(node.service.now_s() - cluster.wall_s)

    node.stop()
    node.skew_s = 86_400.0
    node.start()
    while not times_s:
        try:
            answer = cluster.call(node, serve(node, Call("GET", "/time", "viewer", tell_time), "first"))
            times_s.append(json.loads(answer.body))
        except Unavailable:
            cluster.step()
    assert times_s == [pytest.approx(0, abs=1)]


def test_a_retired_name_that_returns_to_every_node_at_once_takes_one_place_in_a_quota(cluster):
    one, sender = cluster.nodes[0], Sender("gateway", max_unplaced=2)
    cluster.call(one, one.service.submit([report(array="oak")]))
    cluster.call(one, one.service.retire(["oak"]))
    cluster.run(0.1)
    returns = [(node, node.service.submit([report(array="oak", seq=99)], sender)) for node in cluster.nodes]
    assert together(cluster, *returns) == [{}] * 3
    assert one.service._replica.ledger.applier.regained("gateway").num_before == 1


def test_retired_names_that_return_to_every_node_at_once_do_not_pass_a_quota(cluster):
    names, one = [f"a{number}" for number in range(3)], cluster.nodes[0]
    cluster.call(one, one.service.submit([report(array=name) for name in names]))
    cluster.call(one, one.service.retire(names))
    cluster.run(0.1)
    sender = Sender("gateway", max_unplaced=1)
    returns = [
        (node, node.service.submit([report(array=name, seq=99)], sender))
        for node, name in zip(cluster.nodes, names, strict=True)
    ]
    assert together(cluster, *returns).count({}) == 1


def test_a_report_that_an_honest_token_brought_too_outlasts_the_other_s_withdrawal(cluster):
    node = cluster.nodes[0]
    for name in ("stolen", "honest"):
        cluster.call(node, node.service.submit([report()], Sender(name)))
    cluster.call(node, node.service.withdraw("stolen", None, 0.0, None, "Ada"))
    assert [each.get("withdrawn") for each in stored_reports(cluster, node)] == [None]


@open_bug("a node that is cut off answers `/v1/nodes` and `/metrics` by the tokens that it knows")
def test_a_node_that_cannot_learn_of_a_revocation_does_not_answer_its_token(cluster, monkeypatch):
    node, other = bystander(cluster)
    token, secret = issue(cluster, "viewer")
    monkeypatch.setattr(node.log, "poll", lambda: None)
    cluster.call(other, other.service.revoke_token(token.id))
    call = next(call for call in CALLS if (call.method, call.path) == ("GET", "/v1/nodes"))
    task = node.loop.create_task(serve(node, call, secret))
    cluster.until(task.done)
    assert task.exception() is not None

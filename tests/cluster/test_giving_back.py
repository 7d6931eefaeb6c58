"""A site that is given a replaced history back ends as one that had both histories from the start."""

import asyncio
import random
import shutil

import pytest

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.giving_back import Parcel, take_parcel
from soundfix.cluster.handover import Handover, differing_steps
from soundfix.cluster.late_histories import merge_set_aside
from soundfix.cluster.serving.writes import Caller
from soundfix.model.errors import InputError
from soundfix.model.tie import Tie
from soundfix.store.ledger.senders import Sender
from soundfix.store.ledger.settings import hash_token, token_id_of
from soundfix.store.queries.export import StoredReport
from soundfix.store.queries.types import Query
from soundfix.store.recovery.archive_files import export_archive
from soundfix.store.recovery.lacking import lacking_among
from soundfix.store.reports.drafts import Draft, pack_copies
from soundfix.store.schema.copies import copies_among
from soundfix.store.segments.directory import DAY_S
from tests.support.cluster.folders import writing
from tests.support.cluster.giving_back import give_back, recover
from tests.support.cluster.retention import ask
from tests.support.cluster.service import stored_reports
from tests.support.cluster.simulation import Cluster
from tests.support.cluster.withdrawals import HONEST, ROGUE, send
from tests.support.open_bugs import open_bug
from tests.support.store.ledgers import START_S, report
from tests.support.web.locating import calibration, heartbeats, shot, spot

ARRAYS = ["oak", "elm", "ash"]
GATEWAYS = ["first", "second", "third", "fourth"]
ADMINS = ["north", "south"]
PHASES = {"shared": 6, "replaced": 24, "recovered": 12, "afterwards": 10}
WEIGHTS = {"report": 6, "copy": 5, "withdraw": 2, "cancel": 1, "revoke": 0.7, "limit": 0.7, "retire": 1}
WEIGHTS |= {"tie": 2, "undo": 1.5}


def id_of(secret):
    return token_id_of(hash_token(secret))


def new_cluster(monkeypatch, folder):
    folder.mkdir()
    cluster = Cluster(monkeypatch, folder, calibration(), START_S)
    cluster.first_tokens = {hash_token(each): "device" for each in GATEWAYS}
    cluster.first_tokens |= {hash_token(each): "admin" for each in ADMINS}
    return cluster


class Story:
    """What gateways and admins do, drawn from a seed. It asks only for what each history would allow."""

    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.allowed = dict.fromkeys(GATEWAYS, ARRAYS)
        self.sent, self.withdrawn, self.times_s = [], [], []

    def play(self, phase):
        self.phase = phase
        for _ in range(PHASES[phase]):
            self.times_s.append(self.cluster.wall_s)
            self.cluster.run(0.1)
            getattr(self, *self.random.choices(list(WEIGHTS), list(WEIGHTS.values())))()
            self.cluster.run(0.1)

    def bring(self, gateway, array, seq, level_db=60.0):
        made = report(array, seq=seq, time=START_S + seq, level_db=level_db)
        assert ask(self.cluster, lambda service: service.submit([made], Sender(id_of(gateway)))) == {}

    def report(self):
        gateway = self.random.choice(sorted(self.allowed))
        self.sent.append((self.phase, array := self.random.choice(self.allowed[gateway]), len(self.times_s)))
        self.bring(gateway, array, len(self.times_s))

    def copy(self):
        """One report is never first brought to both histories, nor in other forms to each."""
        gateway = self.random.choice(sorted(self.allowed))
        known = [each for each in self.sent if (each[0], self.phase) != ("replaced", "recovered")]
        if known := [each for each in known if each[1] in self.allowed[gateway] and each[0] != "shared"]:
            _, array, seq = self.random.choice(known[-4:])
            self.bring(gateway, array, seq, 61.0 if gateway == "fourth" else 60.0)
        elif self.phase == "replaced" and "oak" in self.allowed[gateway]:
            self.bring(gateway, "oak", 1000)

    def withdraw(self):
        token, array = self.random.choice([(id_of(self.random.choice(GATEWAYS)), None)] * 2 + [(None, "elm")])
        since_s, until_s = sorted(self.random.choices(self.times_s, k=2))
        until_s = until_s if until_s > since_s and self.random.random() < 0.6 else None
        made = ask(
            self.cluster, lambda each: each.withdraw(token, array, since_s, until_s, "", places="keep")
        )
        self.withdrawn.append(made.id)

    def cancel(self):
        if self.phase == "afterwards" and self.withdrawn:
            name = self.random.choice(self.withdrawn)
            assert ask(self.cluster, lambda service: service.cancel_withdrawal(name))

    def revoke(self):
        if len(self.allowed) > 2:
            del self.allowed[gateway := self.random.choice(sorted(self.allowed))]
            assert ask(self.cluster, lambda service: service.revoke_token(id_of(gateway)))

    def limit(self):
        self.allowed[gateway := self.random.choice(sorted(self.allowed))] = ["oak"]
        ask(self.cluster, lambda service: service.limit_token(id_of(gateway), arrays=frozenset(["oak"])))

    def retire(self):
        ask(self.cluster, lambda service: service.retire(["ash"]))

    def tie(self):
        tie, caller = Tie(f"t{len(self.times_s)}", -2.3, 34.8, 5.0), Caller(self.random.choice(ADMINS))
        ask(self.cluster, lambda service: service.ties.edit(lambda rows: [*rows, tie], "crew", caller=caller))
        self.last_tie = self.phase, caller

    last_tie = None, None

    def undo(self):
        """While the histories are apart, an admin takes back only what the present one has."""
        phase, caller = self.last_tie
        self.last_tie = None, None
        if self.phase == "afterwards":
            self.undo_for(Caller(self.random.choice(ADMINS)))
        elif phase == self.phase:
            self.undo_for(caller)

    def undo_for(self, caller):
        try:
            ask(self.cluster, lambda service: service.ties.undo(None, "crew", caller))
        except InputError as error:
            assert "no earlier set" in str(error)

    def outcome(self):
        self.cluster.run(1)
        lines, *others = (stored_reports(self.cluster, node) for node in self.cluster.nodes)
        assert others == [lines, lines]
        fields = [(each["array"], each["seq"], each["level_db"], each["token"]) for each in lines]
        return {
            "reports": {
                key: (sorted(each.get("also", ())), each.get("withdrawn"))
                for key, each in zip(fields, lines, strict=True)
            },
            "count": len(lines),
            "withdrawals": len(ask(self.cluster, lambda service: service.withdrawals())),
            "tokens": {each.id: each.arrays for each in ask(self.cluster, lambda service: service.tokens())},
            "retired": ask(self.cluster, lambda service: service.retired()),
            "ties": {each.array for each in ask(self.cluster, lambda service: service.ties.in_force()).rows},
        }


def outcomes(cluster, seed, is_replaced):
    cluster.start()
    story, found = Story(cluster, seed), []
    for gateway in GATEWAYS[:3]:
        story.bring(gateway, "oak", 1000 + GATEWAYS.index(gateway))
    for array in ARRAYS:
        story.bring("fourth", array, 2000)
    story.play("shared")
    cluster.run(1)
    export_archive(cluster.nodes[0].archive, cluster.folder / "fork")
    story.play("replaced")
    if is_replaced:
        recover(cluster)
    story.play("recovered")
    if is_replaced:
        # This runs beside the rest in a node, and may well come first.
        cluster.call(
            cluster.nodes[2], merge_set_aside(cluster.nodes[2].archive.parent, cluster.nodes[2].service)
        )
        assert not give_back(cluster, 0, 1).fault
    found.append(story.outcome())
    cluster.nodes[1].stop()
    cluster.run(1)
    cluster.nodes[1].start()
    cluster.until(lambda: all(node.service.ready for node in cluster.nodes))
    story.play("afterwards")
    return [*found, story.outcome()]


@pytest.mark.parametrize("seed", range(4))
def test_the_result_is_that_of_a_site_which_had_both_histories_from_the_start(monkeypatch, tmp_path, seed):
    with new_cluster(monkeypatch, tmp_path / "whole") as cluster:
        wanted = outcomes(cluster, seed, is_replaced=False)
    with new_cluster(monkeypatch, tmp_path / "replaced") as cluster:
        assert outcomes(cluster, seed, is_replaced=True) == wanted


def test_only_the_shots_whose_reports_count_by_their_first_receipts_are_located(monkeypatch, tmp_path):
    def fire(east_m):
        send(cluster, shot(*spot(east_m), cluster.wall_s - 2), ROGUE)
        cluster.run(70)
        return cluster.wall_s - 72

    with new_cluster(monkeypatch, tmp_path / "site") as cluster:
        cluster.start()
        send(cluster, heartbeats(), HONEST)
        send(cluster, heartbeats()[:1], ROGUE)
        cluster.until(lambda: cluster.nodes[0].service.epoch)
        cluster.run(5)
        export_archive(cluster.nodes[0].archive, cluster.folder / "fork")
        forged_s, real_s = fire(0), fire(600)
        recover(cluster)
        for span_s in ((forged_s, real_s), (cluster.wall_s - 1, None)):
            ask(cluster, lambda service, span_s=span_s: service.withdraw(ROGUE.name, None, *span_s, "Ada"))
        give_back(cluster, 0)
        cluster.until(lambda: ask(cluster, lambda service: service.events(Query())).items, 120)
        cluster.run(30)
        (line,) = ask(cluster, lambda service: service.events(Query())).items
        assert line.location.time == pytest.approx(real_s, abs=1)
        last = stored_reports(cluster, cluster.nodes[0])[-1]
        assert last["first_received"] == pytest.approx(real_s + 2, abs=1)


@pytest.mark.parametrize("bar", ["revocation", "limit"])
def test_what_the_other_history_took_after_the_site_had_barred_its_token_is_withdrawn(
    monkeypatch, tmp_path, bar
):
    with new_cluster(monkeypatch, tmp_path / "site") as cluster:
        cluster.start()
        node, token, barred_s = cluster.nodes[0], id_of("first"), cluster.wall_s
        theirs = {key: each for key, each in node.service.settings.items() if hash_token("first") in key}
        if bar == "revocation":
            ask(cluster, lambda service: service.revoke_token(token))
        else:
            ask(cluster, lambda service: service.limit_token(token, arrays=frozenset(["oak"])))
        cluster.run(10)
        given = [
            StoredReport(
                array=name, boot=1, seq=1, time=at_s, kind="heartbeat", token=token, first_received=at_s
            )
            for name, at_s in (("before", barred_s - 1), ("after", barred_s + 5))
        ]
        for count in (2, 0):
            parcel = Parcel(reports=given, tokens=theirs)
            assert cluster.call(node, take_parcel(node.service, node.archive, parcel)) == count
        found = [
            (each["array"], each["token"], each.get("withdrawn")) for each in stored_reports(cluster, node)
        ]
        assert found == [("before", token, None), ("after", f"held/{token}", True)]


def test_a_second_token_s_copy_of_a_report_in_a_segment_that_both_histories_have_is_given(tmp_path):
    def draft_of(store, made, sender):
        return Draft([made], [sender], store.ledger.roster)

    async def gather(parcel):
        given.extend(lacking_among(parcel.reports, site, 0))
        return 0

    own, site, given = tmp_path / "own" / ARCHIVE_FILE, tmp_path / "site" / ARCHIVE_FILE, []
    with writing(own.parent) as store:
        for day in range(3):
            draft = draft_of(store, report(seq=day), "first")
            store.apply(draft.record(draft.rows, START_S + day * DAY_S, store.state.next_report_id))
            store.flush()
        store.writer.seal_all()
    shutil.copytree(own.parent, site.parent)
    with writing(own.parent) as store:
        draft = draft_of(store, report(seq=0), "second")
        record = draft.record(draft.rows[:0], START_S + 3 * DAY_S, store.state.next_report_id)
        _, copies = copies_among(draft.rows, store.archive.reports_by_id(0, 1))
        record.copies = pack_copies(draft.rows, copies, record.received_s)
        store.apply(record)
    asyncio.run(Handover(differing_steps(own, site, {})).finish(gather))
    assert [(each.seq, each.token, each.first_received) for each in given] == [
        (0, "second", START_S + 3 * DAY_S)
    ]


@open_bug("A report that the site has too keeps the site's time of receipt, though the other's is earlier")
def test_a_report_that_both_histories_received_goes_by_the_earlier_receipt(monkeypatch, tmp_path):
    with new_cluster(monkeypatch, tmp_path / "site") as cluster:
        cluster.start()
        story = Story(cluster, 0)
        cluster.run(1)
        export_archive(cluster.nodes[0].archive, cluster.folder / "fork")
        story.bring("first", "oak", 1)
        recover(cluster)
        since_s = cluster.wall_s - 0.1
        story.bring("first", "oak", 1)
        ask(cluster, lambda service: service.withdraw(None, "oak", since_s, None, "Ada", places="keep"))
        give_back(cluster, 0)
        assert [each.get("withdrawn") for each in stored_reports(cluster, cluster.nodes[0])] == [None]


def test_a_token_that_only_the_replaced_history_has_heard_from_can_be_withdrawn(monkeypatch, tmp_path):
    with new_cluster(monkeypatch, tmp_path / "site") as cluster:
        cluster.start()
        cluster.run(1)
        export_archive(cluster.nodes[0].archive, cluster.folder / "fork")
        Story(cluster, 0).bring("first", "oak", 1)
        recover(cluster)
        ask(cluster, lambda service: service.revoke_token(id_of("first")))
        ask(cluster, lambda service: service.withdraw(id_of("first"), None, START_S, None, "Ada"))
        give_back(cluster, 0)
        assert [each.get("withdrawn") for each in stored_reports(cluster, cluster.nodes[0])] == [True]

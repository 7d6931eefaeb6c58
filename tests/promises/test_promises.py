"""Three real nodes under kills, pauses and a wiped disk. Speed is not judged: only safety, and progress.

Then the check itself is checked: each rule must notice a breach that is planted in the real record.
"""

import copy
import shutil
import subprocess
import sys

import msgspec
import pytest

from bench.promises import keeping, safety
from bench.promises.check import find_breaches
from bench.promises.ending import epochs_made
from bench.promises.local import record_locally, site_running
from bench.promises.record import Edit, Edited, Record
from bench.promises.recorder import Load
from bench.promises.site import Site

PLAN = [(15, "pause:leader"), (27, "kill:leader"), (41, "alone:leader"), (53, "empty:etcd"), (69, "kill:all")]
LOAD = Load("grove", duration_s=85, num_clients=12, backlog_s=300)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    compile_calibration(tmp_path_factory.mktemp("warm"))
    folder = tmp_path_factory.mktemp("record")
    record_locally(folder, LOAD, PLAN, site_running(folder / "site"))
    return folder


def compile_calibration(folder):
    """Otherwise a fresh checkout would still be compiling when the faults come, and its feed be empty."""
    soundfix = [sys.executable, "-m", "soundfix"]
    subprocess.run([*soundfix, "simulate", "grove", "--duration=200", "--out", folder], check=True)
    subprocess.run([*soundfix, "replay", folder / "reports.jsonl", "--out", folder / "result"], check=True)


@pytest.fixture
def record(folder):
    return Record(folder)


def test_no_promise_is_broken_while_nodes_fail(record):
    breaches = find_breaches(record, Site.load(record.folder / "site"))
    assert {rule: found[:3] for rule, found in breaches.items() if found} == {}


def test_the_run_did_what_it_set_out_to(record):
    assert [fault.kind for fault in record.faults] == [fault.partition(":")[0] for _, fault in PLAN]
    assert all(len(follower.streams) > 1 for follower in record.followers)
    answered = {(lookup.call, lookup.node) for lookup in record.lookups if lookup.status == 200}
    assert {("calibration", node) for node in record.run.nodes} <= answered


def test_the_last_sounds_are_located_after_the_last_fault(record):
    located = [line for line in record.lines if line["status"] == "located"]
    assert max(line["time"] for line in located) > record.run.end_s - 15


def test_sounds_from_before_the_first_calibration_are_located_and_marked(record):
    located = [line for line in record.lines if line["status"] == "located"]
    early = [line for line in located if line["time"] < located[0]["published"] - safety.PROMPT_S]
    assert early
    assert all(line["delayed"] for line in early)


def located(record):
    return [line for line in record.lines if line["status"] == "located"]


def answered(record, call):
    return [lookup for lookup in record.lookups if lookup.call == call and lookup.status == 200]


def refuse_without_saying_when(record):
    record.sends[0].status = 503


def drop_an_ellipse(record):
    del located(record)[0]["ellipse"]


def lower_an_epoch(record):
    record.lines[-1]["epoch"] = 0


def repeat_a_revision(record):
    record.lines.append(record.lines[-1])


def share_a_report(record):
    record.lines.append(located(record)[-1] | {"event": "twin"})
    record.lines.append(located(record)[-1] | {"event": "triplet"})


def change_one_nodes_line(record):
    record.feeds["n2"] = [b"{}", *record.feeds["n2"][1:]]


def unmark_a_late_event(record):
    first = located(record)[0]
    first |= {"delayed": False, "time": first["published"] - 3}


def skip_a_line(record):
    follower = record.followers[0]
    follower.packed = bytearray(follower.deliveries[1:].tobytes())


def skip_a_filtered_line(record):
    follower = max((each for each in record.followers if each.query), key=lambda each: len(each.packed))
    follower.packed = bytearray(follower.deliveries[::2].tobytes())


def deliver_a_line_twice(record):
    follower = record.followers[0]
    follower.packed = bytearray(follower.deliveries[:1].tobytes()) + follower.packed


def deliver_another_line(record):
    record.followers[0].deliveries["crc"][0] ^= 1


def answer_with_an_old_epoch(record):
    answered(record, "calibration")[-1].answer["epoch"] = 0


def answer_with_an_old_revision(record):
    answered(record, "event")[-1].answer["revision"] = 0


def leave_events_out_of_history(record):
    for lookup in answered(record, "history"):
        lookup.answer["revisions"] = {}


def change_an_epoch(record):
    again = copy.deepcopy(answered(record, "calibration")[-1])
    again.answer["crc"] ^= 1
    record.lookups.append(again)


def keep_a_stream_open_in_a_minority(record):
    (fault,) = (fault for fault in record.faults if fault.minority)
    stream = record.followers[0].streams[0]
    stream.node, stream.opened_s, stream.ended_s = fault.minority[0], fault.start_s, fault.end_s


def let_a_device_read(record):
    next(each for each in record.access if each.role == "device" and not each.allowed).status = 200


def cite_a_report_that_nobody_sent(record):
    located(record)[0]["reports"].append(["stranger", 1, 1])


def merge_into_nothing(record):
    record.lines[-1]["merged_into"] = "nothing"


def leave_a_line_delayed(record):
    record.lines.append({"event": "left", "status": "delayed", "published": 0, "cursor": "0"})


def publish_by_a_wrong_clock(record):
    record.lines[-1]["published"] += 300


def forget_the_map(record):
    answered(record, "calibration")[-1].answer["placed"] = 0


def lose_an_old_epoch(record):
    record.old_epochs[0].crc = 0


def change_an_old_epoch(record):
    record.old_epochs[0].crc ^= 1


def lose_a_page_of_history(record):
    del record.histories[-1].revisions[:100]


def lose_a_mark(record):
    record.marks[-1].notes.remove(next(each.note for each in record.markings if each.status == 200))


def lose_a_tie(record):
    record.edits.append(Edit("ties", "stranger", "n1", 200))


def leave_a_withdrawn_report_in_its_event(record):
    array = located(record)[-1]["reports"][0][0]
    row = {"id": "w", "array": array, "since": 0, "until": record.run.end_s, "done": True}
    record.edited.append(Edited("withdrawals", "n1", [row]))


def restate_a_time(record):
    answer = next(each.answer for each in answered(record, "event") if "time" in each.answer)
    answer |= {"as_published": answer | answer.get("as_published", {}), "time": 0}


PLANTED = {
    refuse_without_saying_when: safety.answers_are_those_of_the_contract,
    drop_an_ellipse: safety.lines_have_their_fields,
    lower_an_epoch: safety.epoch_and_published_never_fall,
    repeat_a_revision: safety.revisions_start_at_one_and_rise,
    share_a_report: safety.a_report_is_in_one_live_event,
    change_one_nodes_line: safety.every_node_ends_with_the_same_feed,
    unmark_a_late_event: safety.late_events_are_marked_delayed,
    skip_a_line: safety.clients_see_no_gap_repeat_or_change,
    skip_a_filtered_line: safety.clients_see_no_gap_repeat_or_change,
    deliver_a_line_twice: safety.clients_see_no_gap_repeat_or_change,
    deliver_another_line: safety.clients_see_no_gap_repeat_or_change,
    answer_with_an_old_epoch: safety.no_read_is_older_than_an_earlier_answer,
    answer_with_an_old_revision: safety.no_read_is_older_than_an_earlier_answer,
    leave_events_out_of_history: safety.no_read_is_older_than_an_earlier_answer,
    change_an_epoch: safety.what_was_read_never_changes,
    keep_a_stream_open_in_a_minority: safety.a_minority_refuses_and_ends_its_streams,
    let_a_device_read: safety.tokens_do_only_what_their_role_may,
    cite_a_report_that_nobody_sent: keeping.lines_name_real_reports_and_events,
    merge_into_nothing: keeping.lines_name_real_reports_and_events,
    leave_a_line_delayed: keeping.a_delayed_line_is_located_or_retracted,
    publish_by_a_wrong_clock: keeping.a_wrong_clock_moves_no_line,
    forget_the_map: keeping.the_map_is_kept,
    lose_an_old_epoch: keeping.every_node_keeps_every_epoch,
    change_an_old_epoch: keeping.every_node_keeps_every_epoch,
    lose_a_page_of_history: keeping.history_is_the_feed_on_every_node,
    lose_a_mark: keeping.acknowledged_marks_are_kept_once,
    lose_a_tie: keeping.acknowledged_ties_and_withdrawals_are_kept,
    leave_a_withdrawn_report_in_its_event: keeping.no_event_rests_on_a_withdrawn_report,
    restate_a_time: safety.what_was_read_never_changes,
}


@pytest.mark.parametrize("plant", PLANTED, ids=lambda plant: plant.__name__)
def test_a_planted_breach_is_found(record, plant):
    plant(record)
    assert list(PLANTED[plant](record))


@pytest.mark.parametrize(("copies", "word"), [(0, "lost"), (2, "2 times")])
def test_a_report_that_is_lost_or_stored_twice_is_found(folder, tmp_path, copies, word):
    record = Record(shutil.copytree(folder, tmp_path / "record", ignore=shutil.ignore_patterns("site")))
    path = record.folder / "reports/n3.jsonl"
    first, *rest = path.read_bytes().splitlines(keepends=True)
    path.write_bytes(b"".join([first] * copies + rest))
    (breach,) = safety.acknowledged_reports_are_stored_once(record)
    assert word in breach
    assert msgspec.json.decode(first)["array"] in breach
    assert list(keeping.every_node_keeps_the_same_reports(record))


def test_a_secret_in_a_log_is_found(tmp_path):
    (tmp_path / "n1.log").write_text("refused the token hunter2")
    assert list(safety.secrets_in([tmp_path / "n1.log"], ["hunter2"])) == ["n1.log holds a secret"]


@pytest.mark.parametrize(("cursor", "epochs"), [(8, [1, 2, 3, 4, 5, 6, 7]), (9000, [1, 2, 3, 7])])
def test_epochs_are_asked_for_unless_a_new_log_has_jumped_over_them(cursor, epochs):
    assert epochs_made([{"cursor": "7", "epoch": 2}, {"cursor": str(cursor), "epoch": 7}], {3}) == epochs

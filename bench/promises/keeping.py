"""Rules of safety about what the nodes keep through faults: history, marks, epochs, the map and the time."""

import hashlib
import itertools
from collections import Counter

import msgspec
import numpy as np

from bench.promises.record import EXTRA_OFFERED, EXTRA_TAKEN, NO_ANSWER, Record
from bench.promises.safety import Breaches, first_seen_s, keys_in

_KEPT_SHARE = 0.9  # of the arrays ever placed; the calibrator may take a few back, but a cold start takes all
_AHEAD_S = 1.0  # the recorder's clock and the servers' agree far better than this
_BEHIND_S = 60.0  # longer than any outage that is caused, and shorter than any skew
_UNSETTLED_S = 120.0  # a `delayed` line this near the end may still get its answer


def lines_name_real_reports_and_events(record: Record) -> Breaches:
    files = ("world/reports.jsonl", EXTRA_TAKEN, EXTRA_OFFERED)
    sent = {(key.array, key.boot, key.seq) for name in files for key in keys_in(record.folder / name)}
    events = {line["event"] for line in record.lines}
    for line in record.lines:
        for report in line.get("reports", ()):
            if tuple(report) not in sent:
                yield f"line {line['cursor']} has {report}, which nobody sent"
        if line.get("merged_into", line["event"]) not in events:
            yield f"line {line['cursor']} is merged into {line['merged_into']}, which the feed lacks"


def a_delayed_line_is_located_or_retracted(record: Record) -> Breaches:
    for line in {line["event"]: line for line in record.lines}.values():
        if line["status"] == "delayed" and line["published"] < record.run.end_s - _UNSETTLED_S:
            yield f"{line['event']} was left delayed at {line['cursor']}"


def a_wrong_clock_moves_no_line(record: Record) -> Breaches:
    published_s = np.array([line["published"] for line in record.lines])
    age_s = first_seen_s(record) - published_s
    for place in np.flatnonzero((age_s < -_AHEAD_S) | (age_s > _BEHIND_S)):
        yield f"line {record.lines[place]['cursor']} was first seen {age_s[place]:.1f} s after `published`"


def the_map_is_kept(record: Record) -> Breaches:
    answers = [each.answer for each in record.lookups if each.call == "calibration" and each.status == 200]
    most = 0
    found = {(answer["epoch"], answer["placed"]) for answer in answers}
    for epoch, placed in sorted(found, key=lambda each: (each[0], -each[1])):
        if placed < _KEPT_SHARE * most:
            yield f"epoch {epoch} places {placed} arrays, after {most}"
        most = max(most, placed)


def every_node_keeps_every_epoch(record: Record) -> Breaches:
    answers = (each.answer for each in record.lookups if each.call == "calibration" and each.status == 200)
    crc_by_epoch = {answer["epoch"]: answer["crc"] for answer in answers}
    if not record.old_epochs:
        yield "no epoch was read back"
    for old in record.old_epochs:
        if not old.crc:
            yield f"{old.node} lacks epoch {old.epoch}"
        elif old.crc != crc_by_epoch.setdefault(old.epoch, old.crc):
            yield f"{old.node} has another epoch {old.epoch}"


def every_node_keeps_the_same_reports(record: Record) -> Breaches:
    paths = sorted(record.folder.glob("reports/*"))
    digests = [hashlib.sha256(path.read_bytes()).digest() for path in paths]
    for path, digest in zip(paths, digests, strict=True):
        if digest != digests[0]:
            yield f"the reports of {path.stem} and {paths[0].stem} differ"


def history_is_the_feed_on_every_node(record: Record) -> Breaches:
    newest = {line["event"]: line for line in record.lines}
    yield from (f"{node} gave no history" for node in record.survivors - {h.node for h in record.histories})
    for history in record.histories:
        # An event that was revised while the pages were read may be there in either form, or in both.
        moving = {event for event, line in newest.items() if int(line["cursor"]) > history.cursor}
        live = (
            line for event, line in newest.items() if line["status"] != "retracted" and event not in moving
        )
        wanted = Counter((line["event"], line["revision"]) for line in live)
        got = Counter(each for each in history.revisions if each[0] not in moving)
        yield from (f"the history of {history.node} lacks {each}" for each in wanted - got)
        yield from (f"the history of {history.node} has an extra {each}" for each in got - wanted)


def acknowledged_marks_are_kept_once(record: Record) -> Breaches:
    taken = {marking.note for marking in record.markings if marking.status == 200}
    if not taken:
        yield "no mark was taken"
    yield from (f"{node} gave no marks" for node in record.survivors - {m.node for m in record.marks})
    for held in record.marks:
        counts = Counter(held.notes)
        yield from (f"{held.node} lost {note}" for note in taken - counts.keys())
        yield from (f"{held.node} has {note} {count} times" for note, count in counts.items() if count > 1)


def acknowledged_ties_and_withdrawals_are_kept(record: Record) -> Breaches:
    yield from (str(edit) for edit in record.edits if edit.status not in (NO_ANSWER, 200, 429, 503))
    held = {(each.call, each.node): {row.get("array") for row in each.rows} for each in record.edited}
    for edit, node in itertools.product(record.edits, record.survivors):
        if edit.status == 200 and edit.array not in held.get((edit.call, node), ()):
            yield f"{node} lost {edit}"


def no_event_rests_on_a_withdrawn_report(record: Record) -> Breaches:
    held = next((each for each in record.edited if each.call == "withdrawals" and each.rows), None)
    if held is None:
        return
    yield from (f"withdrawal {row['id']} is not done" for row in held.rows if not row["done"])
    with (record.folder / f"reports/{held.node}.jsonl").open("rb") as file:
        withdrawn = {
            (report["array"], report["boot"], report["seq"])
            for report in map(msgspec.json.decode, file)
            for row in held.rows
            if report["array"] == row["array"] and row["since"] <= report["received"] < row["until"]
        }
    for line in {line["event"]: line for line in record.lines}.values():
        if line["status"] != "retracted" and not withdrawn.isdisjoint(map(tuple, line["reports"])):
            yield f"{line['event']} is left with a withdrawn report at {line['cursor']}"


RULES = (
    lines_name_real_reports_and_events,
    a_delayed_line_is_located_or_retracted,
    a_wrong_clock_moves_no_line,
    the_map_is_kept,
    every_node_keeps_every_epoch,
    every_node_keeps_the_same_reports,
    history_is_the_feed_on_every_node,
    acknowledged_marks_are_kept_once,
    acknowledged_ties_and_withdrawals_are_kept,
    no_event_rests_on_a_withdrawn_report,
)

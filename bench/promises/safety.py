"""The promises that must hold however slow the machines are. Each rule yields its breaches, in words."""

import bisect
import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from bench.promises.record import EXTRA_OFFERED, EXTRA_TAKEN, NO_ANSWER, Follower, Record

PROMPT_S = 2.0
_ROUNDING_S = 0.002  # a line's times are rounded to the millisecond
_WRAP_S = 60.0  # the same counters in events this far apart are different reports
_NOTICE_S = 3.0  # for a fault to take hold, and for a node to find that it is cut off
_BEHIND_S = 90.0  # a client of a node that is gone for good may lack so much, from the faults before
_ALWAYS = ("event", "revision", "epoch", "status", "published", "cursor")
_POSITION = ("x", "y", "z", "ellipse")
_LOCATED = ("solved_epoch", "reports", "delayed", "kind", "incident", "time", "frame", "region")
_RESTATED = (*_POSITION, "frame", "region", "lat", "lon", "z_unsure", "unconfirmed")

Breaches = Iterator[str]


class _Key(msgspec.Struct, frozen=True, gc=False):
    array: str
    boot: int
    seq: int
    time: float
    kind: str


def keys_in(path: Path) -> list[_Key]:
    return msgspec.json.Decoder(_Key).decode_lines(path.read_bytes()) if path.exists() else []


def acknowledged_reports_are_stored_once(record: Record) -> Breaches:
    sent = keys_in(record.folder / "world/reports.jsonl")
    taken = {(send.first, send.count) for send in record.sends if send.status == 200}
    acknowledged = {key for first, count in taken for key in sent[first : first + count]}
    yield from (f"{key} was never acknowledged" for key in set(sent) - acknowledged)
    acknowledged.update(keys_in(record.folder / EXTRA_TAKEN))
    offered = acknowledged.union(sent, keys_in(record.folder / EXTRA_OFFERED))
    for path in sorted(record.folder.glob("reports/*")):
        stored = Counter(keys_in(path))
        yield from (f"{path.stem} lost {key}" for key in acknowledged - stored.keys())
        yield from (f"{path.stem} has {key} {count} times" for key, count in stored.items() if count > 1)
        yield from (f"{path.stem} has {key}, which nobody sent" for key in stored.keys() - offered)


def answers_are_those_of_the_contract(record: Record) -> Breaches:
    for send in record.sends:
        whole = send.status == 200 and send.accepted == send.count
        if not (whole or send.status == NO_ANSWER or (send.status in (429, 503) and send.retry_after)):
            yield str(send)
    yield from (str(each) for each in record.lookups if each.status not in (NO_ANSWER, 200, 429, 503))
    for follower in record.followers:
        for stream in follower.streams:
            if stream.status not in (NO_ANSWER, 200, 429, 503) or not stream.regions_first:
                yield f"client {follower.number}: {stream}"


def lines_have_their_fields(record: Record) -> Breaches:
    for line in record.lines:
        located = line.get("status") == "located"
        needed = (*_ALWAYS, *_POSITION, *_LOCATED) if located else _ALWAYS
        if missing := [name for name in needed if line.get(name) is None]:
            yield f"line {line.get('cursor')} lacks {missing}"
        elif located and not 0 < line["solved_epoch"] <= line["epoch"]:
            yield f"line {line['cursor']} was solved in epoch {line['solved_epoch']} of {line['epoch']}"
        elif located and not 0 < line["ellipse"]["semi_minor_m"] <= line["ellipse"]["semi_major_m"]:
            yield f"line {line['cursor']} has the ellipse {line['ellipse']}"
        elif line.get("heard_by", 0) != len(line.get("reports", ())):
            yield f"line {line['cursor']} miscounts its reports"
        elif line["status"] not in ("located", "delayed", "retracted"):
            yield f"line {line['cursor']} has the status {line['status']}"
        elif line["status"] == "delayed" and line.keys() & {*_POSITION, "lat", "lon"}:
            yield f"line {line['cursor']} is delayed, but has a position"


def epoch_and_published_never_fall(record: Record) -> Breaches:
    for before, line in itertools.pairwise(record.lines):
        for name in ("epoch", "published"):
            if line[name] < before[name]:
                yield f"{name} falls from {before[name]} to {line[name]} at {line['cursor']}"


def revisions_start_at_one_and_rise(record: Record) -> Breaches:
    last: dict[str, int] = {}
    for line in record.lines:
        before = last.get(line["event"])
        if line["revision"] != 1 if before is None else line["revision"] <= before:
            yield f"{line['event']} goes from revision {before} to {line['revision']} at {line['cursor']}"
        last[line["event"]] = line["revision"]


def a_report_is_in_one_live_event(record: Record) -> Breaches:
    held: dict[str, list[tuple]] = {}
    holders: dict[tuple, dict[str, float]] = defaultdict(dict)
    for line in record.lines:
        event = line["event"]
        for report in held.pop(event, ()):
            holders[report].pop(event, None)
        if line["status"] == "retracted":
            continue
        held[event], time_s = (
            [tuple(report) for report in line["reports"]],
            line.get("time", line["published"]),
        )
        for report in held[event]:
            for other, other_s in holders[report].items():
                if abs(other_s - time_s) < _WRAP_S:
                    yield f"{event} takes {report} at {line['cursor']}, while {other} has it"
            holders[report][event] = time_s


def every_node_ends_with_the_same_feed(record: Record) -> Breaches:
    if not any(line["status"] == "located" for line in record.lines):
        yield "nothing was located"
    for node in sorted(record.survivors):
        if node not in record.feeds:
            yield f"{node} did not come back"
        elif record.feeds[node] != record.texts:
            yield f"{node} has other lines: {len(record.feeds[node])} against {len(record.texts)}"


def late_events_are_marked_delayed(record: Record) -> Breaches:
    located_s: dict[str, float] = {}
    for line in record.lines:
        if line["status"] == "located":
            wait_s = located_s.setdefault(line["event"], line["published"]) - line["time"]
            if wait_s > PROMPT_S + _ROUNDING_S and not line["delayed"]:
                yield f"{line['event']} was first located after {wait_s:.3f} s, unmarked"


def clients_see_no_gap_repeat_or_change(record: Record) -> Breaches:
    cursors = np.array([int(line["cursor"]) for line in record.lines], np.int64)
    texts_by_role = {"admin": record.texts, "viewer": map(_as_a_viewer_sees, record.texts)}
    crcs_by_role = {
        role: np.fromiter(map(zlib.crc32, texts), np.int64) for role, texts in texts_by_role.items()
    }
    wanted_by_query: dict[str, tuple[np.ndarray, np.ndarray]] = {}
    for follower in record.followers:
        got = follower.deliveries[follower.deliveries["cursor"] <= record.run.last_cursor]
        who, crcs = f"client {follower.number} {follower.query or ''}", crcs_by_role[follower.role]
        yield from (f"{who} went back to {c}" for c in got["cursor"][1:][np.diff(got["cursor"]) <= 0])
        known = np.isin(got["cursor"], cursors)
        yield from (f"{who} got {c}, which the feed lacks" for c in got["cursor"][~known])
        places = np.searchsorted(cursors, got["cursor"][known])
        yield from (f"{who} got another {c}" for c in cursors[places][crcs[places] != got["crc"][known]])
        if str(follower.query) not in wanted_by_query:
            wanted_by_query[str(follower.query)] = _wanted(record.lines, follower)
        must, may = wanted_by_query[str(follower.query)]
        seen = np.isin(cursors, got["cursor"])
        if not follower.moves and follower.home not in record.survivors:
            gone_s = max(fault.start_s for fault in record.faults if follower.home in fault.nodes)
            is_due = np.array([line["published"] < gone_s - _BEHIND_S for line in record.lines], bool)
            may = must = must & (is_due | (cursors <= got["cursor"].max(initial=0)))
        yield from (f"{who} missed {c}" for c in cursors[must & ~seen])
        yield from (f"{who} got {c}, which it did not ask for" for c in cursors[seen & ~may])
        yield from (f"{who} missed the revision {c}" for c in _dropped(record.lines, seen, may & ~must))


def _as_a_viewer_sees(text: bytes) -> bytes:
    """The same bytes, less the names of the reports."""
    fields = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
    return msgspec.json.encode({name: value for name, value in fields.items() if name != "reports"})


def _wanted(lines: list[dict], follower: Follower) -> tuple[np.ndarray, np.ndarray]:
    """The lines that must pass a filter, and those that may: a `delayed` one matches by its region."""
    kinds = follower.query["kind"].split(",") if "kind" in follower.query else None
    box = [float(edge) for edge in follower.query["bbox"].split(",")] if "bbox" in follower.query else None
    matched, perhaps, rows = set(), set(), []
    for line in lines:
        if kinds is None or line.get("kind") in kinds:
            lon, lat = line.get("lon", math.nan), line.get("lat", math.nan)
            if box is None or (box[0] <= lon <= box[2] and box[1] <= lat <= box[3]):
                matched.add(line["event"])
            elif line["status"] == "delayed":
                perhaps.add(line["event"])
        rows.append((line["event"] in matched, line["event"] in matched or line["event"] in perhaps))
    must, may = np.array(rows, bool).reshape(-1, 2).T
    return must, may


def _dropped(lines: list[dict], seen: np.ndarray, optional: np.ndarray) -> Iterator[str]:
    begun = set()
    for place in np.flatnonzero(optional):
        if seen[place]:
            begun.add(lines[place]["event"])
        elif lines[place]["event"] in begun:
            yield lines[place]["cursor"]


class _Floors:
    """For each subject, the highest version that any client had been told by a given time."""

    def __init__(self, told: list[tuple[float, str, float]]) -> None:
        self._steps: dict[str, list[tuple[float, float]]] = defaultdict(lambda: [(-math.inf, 0)])
        for time_s, subject, version in sorted(told):
            if version > self._steps[subject][-1][1]:
                self._steps[subject].append((time_s, version))

    def at(self, subject: str, time_s: float) -> float:
        steps = self._steps[subject]
        return steps[bisect.bisect_left(steps, (time_s,)) - 1][1]


def _versions(call: str, answer: dict) -> dict[str, float]:
    if call == "event":
        return {answer["event"]: answer["revision"]}
    if call == "history":
        return answer["revisions"]
    if call == "regions":
        return {f"region {each['region']}": each["published"] for each in answer["regions"]}
    return {name: int(answer[name]) for name in ("epoch", "cursor") if name in answer}


def first_seen_s(record: Record) -> np.ndarray:
    """By line: when any client first had it."""
    cursors = np.array([int(line["cursor"]) for line in record.lines], np.int64)
    seen_s = np.full(len(cursors), np.inf)
    for follower in record.followers:
        got = follower.deliveries[np.isin(follower.deliveries["cursor"], cursors)]
        np.minimum.at(seen_s, np.searchsorted(cursors, got["cursor"]), got["seen_s"])
    return seen_s


def no_read_is_older_than_an_earlier_answer(record: Record) -> Breaches:
    answered = [lookup for lookup in record.lookups if lookup.status == 200]
    told = [(a.end_s, *version) for a in answered for version in _versions(a.call, a.answer).items()]
    revisions = defaultdict(dict)
    for line, seen_s in zip(record.lines, first_seen_s(record).tolist(), strict=True):
        told += [(seen_s, line["event"], line["revision"]), (seen_s, "epoch", line["epoch"])]
        told.append((seen_s, "cursor", int(line["cursor"])))
        revisions[line["event"]][line["revision"]] = line
    floors, last_s = _Floors(told), record.lines[-1]["published"] if record.lines else 0
    for lookup in answered:
        who, answer = f"{lookup.node} at {lookup.start_s:.3f}, {lookup.call}", lookup.answer
        for subject, version in _versions(lookup.call, answer).items():
            if version < (floor := floors.at(subject, lookup.start_s)):
                yield f"{who}: {subject} is {version}, after {floor}"
        if lookup.call == "history" and lookup.subject not in answer["revisions"] and lookup.end_s < last_s:
            floor = floors.at(lookup.subject, lookup.start_s)
            later = [line for number, line in revisions[lookup.subject].items() if number >= floor]
            if all(
                e["status"] == "located" and answer["since"] <= e["time"] < answer["until"] for e in later
            ):
                yield f"{who}: {lookup.subject} is left out"


def _as_published(answer: dict) -> dict:
    """History gives a position by the newest ties, and must keep the feed's own beside it."""
    if "as_published" not in answer:
        return answer
    kept = {name: value for name, value in answer.items() if name not in ("as_published", *_RESTATED)}
    return kept | {name: value for name, value in answer["as_published"].items() if name in _RESTATED}


def what_was_read_never_changes(record: Record) -> Breaches:
    by_cursor, crc_by_epoch = {line["cursor"]: line for line in record.lines}, {}
    for lookup in (lookup for lookup in record.lookups if lookup.status == 200):
        answer = lookup.answer
        if lookup.call == "event" and int(answer["cursor"]) <= record.run.last_cursor:
            if _as_published(answer) != by_cursor.get(answer["cursor"]):
                yield f"{lookup.node} gave a line {answer['cursor']} that is not the feed's"
            elif "as_published" in answer and any(answer.get(name) is None for name in _POSITION):
                yield f"{lookup.node} restated line {answer['cursor']} without a position and an ellipse"
        elif lookup.call == "calibration" and answer["epoch"]:
            first_crc = crc_by_epoch.setdefault(answer["epoch"], answer["crc"])
            if answer["crc"] != first_crc:
                yield f"{lookup.node} gave another epoch {answer['epoch']} at {lookup.start_s:.3f}"


def a_minority_refuses_and_ends_its_streams(record: Record) -> Breaches:
    streams = [stream for follower in record.followers for stream in follower.streams if stream.opened_s]
    for fault in (fault for fault in record.faults if fault.minority):
        since_s, until_s = fault.start_s + _NOTICE_S, fault.end_s - 1
        calls = [
            call
            for call in (*record.sends, *record.lookups)
            if call.node in fault.minority and since_s < call.start_s and call.end_s < until_s
        ]
        yield from (f"in {fault.kind}: {str(call)[:200]}" for call in calls if call.status == 200)
        if not calls:
            yield f"no call was refused in {fault}"
        for stream in streams:
            if stream.node in fault.minority and stream.opened_s < until_s and stream.ended_s > since_s:
                yield f"in {fault.kind} from {fault.start_s:.3f}: {stream}"


def tokens_do_only_what_their_role_may(record: Record) -> Breaches:
    if not record.access:
        yield "the tokens were not tried"
    for access in record.access:
        if (access.status not in (401, 403)) != access.allowed:
            yield str(access)


def secrets_in(logs: list[Path], secrets: list[str]) -> Breaches:
    for path in logs:
        text = path.read_bytes()
        if any(secret.encode() in text for secret in (*secrets, "PRIVATE KEY")):
            yield f"{path.name} holds a secret"


RULES = (
    acknowledged_reports_are_stored_once,
    answers_are_those_of_the_contract,
    lines_have_their_fields,
    epoch_and_published_never_fall,
    revisions_start_at_one_and_rise,
    a_report_is_in_one_live_event,
    every_node_ends_with_the_same_feed,
    late_events_are_marked_delayed,
    clients_see_no_gap_repeat_or_change,
    no_read_is_older_than_an_earlier_answer,
    what_was_read_never_changes,
    a_minority_refuses_and_ends_its_streams,
    tokens_do_only_what_their_role_may,
)

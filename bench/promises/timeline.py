"""Tells what the clients saw round one fault, to show where its stall came from.

python -m bench.promises.timeline RECORD 133 223    the faults nearest these seconds from the start
"""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from bench.promises.record import Fault, Record
from bench.promises.safety import first_seen_s

_SILENCE_S = 0.25  # at peak, lines and acknowledgements come many times as often
_TOLD_S = 2.0  # of a long stall; the rest is the same refusals again
_BEFORE_S, _AFTER_S = 2.5, 12.0

Entries = Iterator[tuple[float, str]]


def _silences(times_s: np.ndarray, what: str) -> Entries:
    times_s = np.sort(times_s)
    for place in np.flatnonzero(np.diff(times_s) > _SILENCE_S):
        yield times_s[place], f"{what} for {times_s[place + 1] - times_s[place]:.2f} s"


def _service(record: Record) -> Entries:
    yield from _silences(np.array([line["published"] for line in record.lines]), "nothing is published")
    yield from _silences(first_seen_s(record), "no client gets a line")
    acknowledged_s = np.array([send.end_s for send in record.sends if send.status == 200])
    yield from _silences(acknowledged_s, "nothing is acknowledged")
    yield from (
        (each.time_s, f"{each.node} is {'not ' * (not each.ready)}ready") for each in record.readiness
    )
    for before, now in zip(record.holders, record.holders[1:], strict=False):
        if now.by_role != before.by_role:
            yield now.time_s, f"the roles are now {now.by_role}"


def _worst_client(record: Record, since_s: float, until_s: float) -> Entries:
    stalls = []
    for follower in (each for each in record.followers if each.moves and not each.query):
        seen_s = follower.deliveries["seen_s"]
        seen_s = seen_s[np.searchsorted(seen_s, since_s) : np.searchsorted(seen_s, until_s) + 1]
        place = np.diff(seen_s).argmax()
        stalls.append((seen_s[place + 1] - seen_s[place], seen_s[place], follower.number))
    stall_s, began_s, number = max(stalls)
    yield began_s, f"client {number}, the worst, gets no line for {stall_s:.2f} s"
    for stream in record.followers[number].streams:
        if began_s <= stream.ended_s <= began_s + min(stall_s, _TOLD_S):
            yield stream.ended_s, f"  it leaves {stream.node}, which answered {stream.status}"
        if began_s <= stream.opened_s <= began_s + stall_s:
            yield (
                stream.opened_s,
                f"  {stream.node} answers it, {stream.opened_s - stream.asked_s:.2f} s after it asked",
            )


def tell(record: Record, fault: Fault, entries: list[tuple[float, str]]) -> None:
    next_s = min((each.start_s for each in record.faults if each.start_s > fault.start_s), default=np.inf)
    since_s, until_s = fault.start_s - _BEFORE_S, min(fault.end_s + _AFTER_S, next_s - _BEFORE_S)
    clock = time.strftime("%T", time.gmtime(fault.start_s)) + f"{fault.start_s % 1:.2f}"[1:]
    print(f"{fault.kind} {' '.join(fault.nodes)}, from {clock} UTC, for {fault.end_s - fault.start_s:.0f} s")
    for time_s, text in sorted([*entries, *_worst_client(record, since_s, until_s)]):
        if since_s <= time_s <= until_s:
            print(f"{time_s - fault.start_s:7.2f}  {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("at_s", type=float, nargs="+")
    args = parser.parse_args()
    record = Record(args.record)
    entries = list(_service(record))
    for at_s in args.at_s:
        tell(record, min(record.faults, key=lambda f: abs(f.start_s - record.run.start_s - at_s)), entries)


if __name__ == "__main__":
    main()

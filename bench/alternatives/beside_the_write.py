"""Locating beside the durable write: the leader's core gets reports as they leave for the log.

The leader guesses the ids that the ledger will give them. Lines follow their reports at once, with a checksum
of the guess, and every ledger voids them unless it was right. So nothing that a client sees can be lost.
A wrong guess, as when another node appends by itself, leaves the core with false tracks: it is restarted,
and a standby takes over. Guessing is therefore off until the log has been calm for a while.
"""

import logging
import time
import zlib

import msgspec
import numpy as np

from soundfix.cluster.roles import core
from soundfix.cluster.roles.core import Core
from soundfix.cluster.roles.messages import Heard
from soundfix.cluster.serving.seats import Tenure
from soundfix.store.ledger.machine import Ledger, Outcome
from soundfix.store.reports.opening import open_record
from soundfix.store.reports.repeats import COPIED, REPEAT
from soundfix.store.schema.records import LEADER, Feed, PackedReports, Record

CALM_S = 2.0
decode_record = msgspec.msgpack.Decoder(Record).decode


def keys_of(rows):
    return rows[["id", "array", "boot", "seq", "array_time_s", "received_s"]].tolist()


def checksum(keys):
    return zlib.crc32(msgspec.msgpack.encode(keys))


class Guesser:
    def __init__(self, role):
        self.role, self.ledger = role, role._ledger
        self.flying = []  # each record on its way, with the rows that it should become
        self.wrong_s = time.monotonic()

    def leaving(self, data):
        if isinstance(record := decode_record(data), PackedReports):
            self.guess(record)
            if self.role._term and time.monotonic() > self.wrong_s + CALM_S:
                self.tell_core()

    def guess(self, record):
        state, rows = self.ledger.state, open_record(record).rows
        rows["array"][rows["array"] >= record.roster.counts[0]] = -1
        rows["kind"][rows["kind"] >= record.roster.counts[1]] = 1
        ahead = [key for _, earlier in self.flying for key in keys_of(earlier)]
        seen, new = (
            {key[1:5] for key in ahead},
            ~np.isin(self.ledger.applier.repeats.peek(rows), (REPEAT, COPIED)),
        )
        for row, key in enumerate(keys_of(rows)):
            new[row] &= key[1:5] not in seen and key[1] >= 0
            seen.add(key[1:5])
        rows = rows[new]
        rows["id"] = state.next_report_id + len(ahead) + np.arange(len(rows))
        rows["received_s"] = max(state.received_s, record.received_s, *(r.received_s for r, _ in self.flying))
        self.flying.append((record, rows))

    def tell_core(self):
        for _, rows in self.flying:
            if len(rows) and rows["id"][0] == self.role._sent_id and self.role._worker:
                self.role._sent_id += len(rows)
                heard_s = float(rows["received_s"][-1])
                self.role._worker.send(Heard(rows.tobytes(), self.role._sent_id, heard_s, [], []))

    def applied(self, record, outcome):
        if not isinstance(record, PackedReports):
            return
        if (
            self.flying
            and self.flying[0][0] == record
            and keys_of(self.flying[0][1]) == keys_of(outcome.reports)
        ):
            del self.flying[0]
            return
        if self.role._worker and self.role._sent_id > self.ledger.state.next_report_id - len(outcome.reports):
            logging.getLogger(__name__).warning("a wrong guess")
            self.role._worker._child.kill()
        others, self.flying, self.wrong_s = self.flying, [], time.monotonic()
        for other, _ in others:
            if other != record and other.received_s > record.received_s - CALM_S:
                self.guess(other)

    def guard(self):
        """Return the first step of a `Feed`: what the core has been told that is not checked yet."""
        told = [key for _, rows in self.flying for key in keys_of(rows) if key[0] < self.role._sent_id]
        return msgspec.msgpack.encode([self.ledger.state.next_report_id, len(told), checksum(told)])


def install():
    core._IN_FLIGHT = 1
    begin, commit, add_steps, guessers = Core.__init__, Tenure.commit, Ledger._add_steps, []

    def begin_guessing(role, *arguments):
        begin(role, *arguments)
        guessers.append(guesser := Guesser(role))
        bundler, put = role._replica._bundler, role._replica._bundler.put

        def guess_and_put(data, *arguments, **options):
            guesser.leaving(data)
            put(data, *arguments, **options)

        bundler.put = role._replica._relay.deliver = guess_and_put
        role._replica._relay.gatherer = lambda: role._ledger.state.seats[LEADER].node
        role._replica.observers.append(guesser.applied)

    async def commit_guarded(tenure, record):
        if isinstance(record, Feed):
            record.steps.insert(0, guessers[-1].guard())
        await commit(tenure, record)

    def add_guarded_steps(ledger, feed):
        first_id, count, expected = msgspec.msgpack.decode(feed.steps.pop(0))
        if checksum(keys_of(ledger.reports.by_id(first_id, first_id + count))) != expected:
            return Outcome(taken=False)
        return add_steps(ledger, feed)

    Core.__init__, Tenure.commit, Ledger._add_steps = begin_guessing, commit_guarded, add_guarded_steps

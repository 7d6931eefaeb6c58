"""What a live site's cores cost, repeatably: record what each receives, and play it to one core again.

    mkdir tapes; PYTHONPATH=$PWD/bench/core_tape CORE_TAPES=$PWD/tapes python -m bench.park local run ...
    python -m bench.core_tape tapes/*.tape

The core takes the same steps at the same times, and reads the same epochs and states from a copy of its
node's archive. Its lines all stand, and the backfill's jobs never end. The digest is of the steps that it
sent, so it shows whether a change has left them alone.
"""

import argparse
import bisect
import gc
import hashlib
import pickle
import shutil
import tempfile
import time
from collections import Counter, deque
from concurrent.futures import Executor, Future
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from bench.core_ceiling import Never
from soundfix.cluster.roles import core_process
from soundfix.cluster.roles.messages import Begin, Decided, Heard, Unframer
from soundfix.feed.history import Verdict
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.store.archive.reader import Archive
from soundfix.store.database import connect
from soundfix.store.feed import following, ground
from soundfix.store.feed.steps import decode_batch
from soundfix.store.ledger import tail

WARM_S = 25.0  # from the first detection
OTHERS_BYTES = 8 << 20  # Between a live core's steps, other processes fill the processor's caches.
COLUMNS = [
    *("      tape", "leads", "reports/s", "lines/s", "steps/s", "epochs", "cpu_us", "live_us", "epoch_us"),
    *("gc_us", "p99_ms", "worst_ms", "digest"),
]


class Beside(Executor):
    """Runs each job at once, and counts its time apart, since a core gives it to another thread."""

    def __init__(self):
        self.took_s, self.count = 0.0, 0

    def submit(self, work, *arguments):
        began_s, future = time.thread_time(), Future()
        future.set_result(work(*arguments))
        self.took_s, self.count = self.took_s + time.thread_time() - began_s, self.count + 1
        return future


class Judge:
    """Puts verdicts on the replay's batches in the place of the recorded ones, and takes those lines out.

    The two seldom have as many lines, so all further cursors are shifted by the difference.
    """

    def __init__(self):
        self.sent, self._pieces = deque(), b""
        self._edges, self._shifts = [], [0]
        """The recorded cursors from which the shift changes, and the shifts before and after each."""

    def take(self, decided):
        for step in decided.steps:
            self._pieces += step[1:]
            if step[0]:
                batch, self._pieces = decode_batch(self._pieces), b""
                if count := len(batch.lines()):
                    self.sent.append((batch.published_s, count))

    def rewrite(self, feed):
        message = following._decode(feed)
        lines, own = message.lines(), [each for verdict in message.verdicts for each in verdict.cursors]
        others = lines.heads.compress(~np.isin(lines.heads["cursor"], own))
        for cursor in filter(None, own):
            self._shift_from(cursor, -1)
        for name in ("cursor", "event", "incident", "merged_into"):
            others[name] = list(map(self._shifted, others[name].tolist()))
        archived, cursor, verdicts = self._shifted(message.archived), self._shifted(message.cursor), []
        while self.sent and len(verdicts) < len(message.verdicts):
            written_s, count = self.sent.popleft()
            cursors, cursor = list(range(cursor + 1, cursor + 1 + count)), cursor + count
            verdicts.append(Verdict(written_s, cursors, published_s=written_s))
            self._shift_from(message.cursor, count)
        changes = {"cursor": cursor, "archived": archived, "heads": bytearray(others.tobytes())}
        return following._encode(msgspec.structs.replace(message, verdicts=verdicts, **changes))

    def _shift_from(self, cursor, step):
        self._edges.append(cursor)
        self._shifts.append(self._shifts[-1] + step)

    def _shifted(self, cursor):
        return cursor + self._shifts[bisect.bisect_right(self._edges, cursor)]


def read(path):
    """Yield each step's time, the CPU time so far, its messages, and any state that it read."""
    step = None
    with path.open("rb") as file:
        while file.peek():
            if isinstance(entry := pickle.load(file), tuple):
                if step:
                    yield step
                step = [*entry[:2], Unframer().feed(entry[2]), None]
            else:
                step[3] = entry


def copy_of(begin, folder):
    """Return the message for a copy of its archive, whose reports are all in the tail too."""
    original = Path(begin.archive)
    shutil.copytree(original.parent, folder / "node", ignore=shutil.ignore_patterns("etcd*"))
    archive = Archive(path := folder / "node" / original.name)
    with (folder / "tail").open("wb") as file:
        file.seek(tail._offset(0))
        archive.reports_by_id(0, archive.state().next_report_id).tofile(file)
    return msgspec.structs.replace(begin, archive=str(path), tail=str(folder / "tail"))


def play(path, folder, duration_s, around_step):
    steps = deque(read(path))
    while steps and not any(isinstance(each, Begin) for each in steps[0][2]):
        steps.popleft()
    if not steps:
        return
    begin = copy_of(steps[0][2].pop(0), folder)
    writer, judge, beside, digest = connect(Path(begin.archive)), Judge(), Beside(), hashlib.sha256()
    writer.execute("PRAGMA synchronous = OFF")
    archive = Archive(Path(begin.archive))
    now_s, stored, host, warm_s = steps[0][0], None, None, np.inf
    totals, pauses_s, read_rows = Counter(), [], ground.rows_between
    others, paged_s = np.zeros(OTHERS_BYTES, np.uint8), -np.inf

    def rows_stored(archive, since_s, until_s, stop):
        is_ahead = since_s > stored.published_s
        rows = read_rows(archive, since_s + 1e6 * is_ahead, until_s + 1e6 * is_ahead, stop)
        return rows.compress(rows["cursor"] <= stored.cursor)

    def collecting(phase, _):
        totals["gc_s"] += time.thread_time() * (-1 if phase == "start" else 1) * (now_s > warm_s)

    gc.callbacks.append(collecting)
    with mock.patch("time.monotonic", lambda: now_s), mock.patch.object(ground, "rows_between", rows_stored):
        while len(steps) > 1 and now_s < warm_s + duration_s:
            (now_s, cpu_s, messages, state), is_counted = steps.popleft(), now_s > warm_s
            if state:
                writer.execute("DELETE FROM state")
                writer.executemany("INSERT INTO state (block) VALUES (?)", state)
                stored = archive.state()
            host = host or core_process.CoreHost(begin, Never(), beside)
            heard = [each for each in messages if isinstance(each, Heard)]
            for each in heard:
                each.feed = each.feed and judge.rewrite(each.feed)
            count = sum(len(each.rows) for each in heard) // REPORT.itemsize
            if any((np.frombuffer(each.rows, REPORT)["kind"] != HEARTBEAT_KIND).any() for each in heard):
                warm_s = min(warm_s, now_s + WARM_S)
            if host.is_steadily_busy and now_s >= paged_s + core_process._HUGE_PAGES_S:
                paged_s, _ = now_s, core_process.use_huge_pages()
            others += 1
            began_s, beside.took_s, beside.count = time.thread_time(), 0.0, 0
            replies = around_step(host.step, messages) if is_counted else host.step(messages)
            took_s = time.thread_time() - began_s
            for decided in (each for each in replies if isinstance(each, Decided)):
                digest.update(b"".join(decided.steps))
                num_waiting = len(judge.sent)
                judge.take(decided)
                totals["lines"] += is_counted * sum(count for _, count in list(judge.sent)[num_waiting:])
            if is_counted:
                pauses_s.append(took_s - beside.took_s)
                totals.update(reports=count, cpu_s=took_s, epoch_s=beside.took_s, epochs=beside.count)
                totals.update(live_s=steps[0][1] - cpu_s, span_s=(span_s := steps[0][0] - now_s))
                totals["led_s"] += span_s * host.leading
    gc.callbacks.remove(collecting)
    if totals["reports"]:
        show(path, totals, pauses_s, digest)


def show(path, totals, pauses_s, digest):
    rates = [each / totals["span_s"] for each in (totals["reports"], totals["lines"], len(pauses_s))]
    costs = [1e6 * totals[name] / totals["reports"] for name in ("cpu_s", "live_s", "epoch_s", "gc_s")]
    figures = [path.stem, f"{totals['led_s'] / totals['span_s']:.0%}"]
    figures += [f"{each:.0f}" for each in (*rates, totals["epochs"])]
    figures += [f"{each:.1f}" for each in (*costs, *1e3 * np.quantile(pauses_s, [0.99, 1.0]))]
    figures.append(digest.hexdigest()[:6])
    print(*(figure.rjust(len(name)) for figure, name in zip(figures, COLUMNS, strict=True)), flush=True)


def counted_step(step, messages):
    """A profile of the time under this function leaves out the replay's own work, and the warming up."""
    return step(messages)


def main(around_step=counted_step):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tapes", nargs="+", type=Path)
    parser.add_argument("--duration", type=float, default=60.0, help="seconds to count, after warming up")
    options = parser.parse_args()
    core_process.warm_up()
    core_process.shorten_pauses()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # as in the core's process
    print(*COLUMNS)
    for path in options.tapes:
        with tempfile.TemporaryDirectory() as folder:
            play(path, Path(folder), options.duration, around_step)


if __name__ == "__main__":
    main()

"""What a node measures of itself. The histograms are the service's parts of a ranger's wait, in order."""

import bisect
import collections
import itertools
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector

_BUCKETS_S = (0.001, 0.002, 0.005, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5)


Series = Mapping[tuple[str, ...], float]
"""Values by their labels."""


@dataclass(eq=False)
class _Family(Collector):
    name: str
    meaning: str
    labels: tuple[str, ...]
    read: Callable[[], Series]
    kind: type[GaugeMetricFamily | CounterMetricFamily] = GaugeMetricFamily

    def collect(self) -> Iterator[GaugeMetricFamily | CounterMetricFamily]:
        family = self.kind(self.name, self.meaning, labels=self.labels)
        for labels, value in self.read().items():
            family.add_metric(labels, value)
        yield family


class Waits(Collector):
    """A histogram of seconds for the event loop alone. It has no locks, so it costs a tenth as much."""

    def __init__(self, name: str, meaning: str) -> None:
        self._name, self._meaning = name, meaning
        self._counts, self._sum_s = [0] * (len(_BUCKETS_S) + 1), 0.0

    def observe(self, wait_s: float, count: int = 1) -> None:
        """Count one wait, or several as long."""
        self._counts[bisect.bisect_left(_BUCKETS_S, wait_s)] += count
        self._sum_s += count * wait_s

    def collect(self) -> Iterator[HistogramMetricFamily]:
        buckets = zip([*map(str, _BUCKETS_S), "+Inf"], itertools.accumulate(self._counts), strict=True)
        yield HistogramMetricFamily(self._name, self._meaning, list(buckets), self._sum_s)


class Metrics:
    """One node's metrics, in a registry of their own."""

    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self.batching = self._wait("batching", "A request's wait for its turn in the log")
        self.ack = self._wait("ack", "From a request's reports being read to their being durable")
        self.append = self._wait("append", "From an entry's leaving this node to its being durable")
        self.locate = self._wait("locate", "From reports reaching a holder's core to the lines they cause")
        self.commit = self._wait("commit", "From the core's lines to their being durable")
        self.delivery = self._wait("delivery", "From a line's `published` to this node's streams")
        self.archive = self._wait("archive", "One write to the archive, which no ranger waits for")
        self.pause = self._wait("pause", "How late the event loop was for a timer")
        self.calibration = Histogram(
            "soundfix_calibration_seconds",
            "One round of the calibrator",
            buckets=(0.1, 0.5, 1, 2, 5, 10, 30, 60, 300),
            registry=self.registry,
        )
        self.reports = self._tally("reports", "Reports sent to this node", "outcome")
        self.referred = self._count("referred_requests", "Small requests that had to be read by themselves")
        self.refusals = self._count("refusals", "Requests that were told to come back later", "cause")
        self.ignored = self._count("ignored_reports", "Reports that live locating passed over", "cause")
        self.lines = self._tally("lines", "Lines of the feed", "status")
        self._records = self._tally("log_records", "Records applied", "kind", "outcome", spell=_record_labels)
        self.relayed = self._tally(
            "relayed_records", "Records passed to the node that gathers them", "outcome"
        )
        self.terms = self._count("terms", "Times that this node took a seat", "seat")
        self.restarts = self._count("worker_restarts", "Times that a child process ended", "worker")
        # Prometheus sees no increase in a series that begins at 1, so those that rules watch begin at 0.
        for worker in ("core", "calibrator", "planner", "stitcher"):
            self.restarts.labels(worker)
        for cause in ("unavailable", "overloaded", "flood", "core", "live", "backlog", "look_up"):
            self.refusals.labels(cause)
        self.crashes: dict[str, float] = {}
        """By kind of child process: the Unix time of its last crash."""

    def count_record(self, record: object, is_taken: bool) -> None:
        """Count a record that has been applied."""
        self._records[type(record), is_taken] += 1

    def note_ending(self, worker: str, *, crashed: bool) -> None:
        """Count the ending of a child process."""
        self.restarts.labels(worker).inc()
        if crashed:
            self.crashes[worker] = time.time()

    def gauge(self, name: str, meaning: str, read: Callable[[], float]) -> None:
        """Add a value that is read when the metrics are."""
        Gauge(f"soundfix_{name}", meaning, registry=self.registry).set_function(read)

    def gauges(self, name: str, meaning: str, read: Callable[[], Series], *labels: str) -> None:
        """Like `gauge`, for series that come and go."""
        self.registry.register(_Family(f"soundfix_{name}", meaning, labels, read))

    def _wait(self, name: str, meaning: str) -> Waits:
        self.registry.register(waits := Waits(f"soundfix_{name}_seconds", meaning))
        return waits

    def _tally(
        self,
        name: str,
        meaning: str,
        *labels: str,
        spell: Callable[[Any], tuple[str, ...]] = lambda key: (key,),
    ) -> collections.Counter[Any]:
        """Like `_count`, for what happens in every entry. `spell` gives a key's labels when they are read."""
        counts = collections.Counter[Any]()

        def read() -> Series:
            series = collections.Counter[tuple[str, ...]]()
            for key, count in list(counts.items()):
                series[spell(key)] += count
            return series

        self.registry.register(_Family(f"soundfix_{name}", meaning, labels, read, CounterMetricFamily))
        return counts

    def _count(self, name: str, meaning: str, *labels: str) -> Counter:
        return Counter(f"soundfix_{name}", meaning, labels, registry=self.registry)


def _record_labels(key: tuple[type, bool]) -> tuple[str, ...]:
    return key[0].__name__.removeprefix("Guarded").removeprefix("Packed"), "taken" if key[1] else "void"

"""The figures that have a promise or a target, and the most that each may be."""

from collections.abc import Iterator

import numpy as np

from bench.promises.record import Record
from bench.promises.safety import PROMPT_S
from bench.promises.timing import STOPPAGES, Cost, Timing
from soundfix.simulator.scoring.targets import failures

MOST_MB = 2000
"""Of any process."""
_MOST_LOG_MB = (
    600  # the documented 260 MB and twice a minute's writes, with room for a segment being replaced
)
_LEAST_CALM_S = 60  # less gives no 99th percentile worth the name

Bounds = Iterator[tuple[str, float, float]]


def bounds_of(record: Record, timing: Timing) -> Bounds:
    yield from _answers(timing)
    yield from _spells(record, timing)
    yield from _faults([cost for cost in timing.costs if not cost.fault.outage])
    if lost := [cost.num_lost / cost.num_events for cost in timing.costs if cost.num_events]:
        yield "never located, though three arrays heard it, round the worst fault, %", 100 * max(lost), 1
    if restarts := [cost.ready_s for cost in timing.costs if cost.fault.kind in ("kill", "power", "stop")]:
        yield "longest from restart to ready, s", max(restarts), 10
    if (calm_s := timing.is_calm(np.arange(record.run.start_s, record.run.end_s)).sum()) >= _LEAST_CALM_S:
        yield from ((f"in {calm_s} s with no fault: {name}", *rest) for name, *rest in _calm(record, timing))
    if record.usage:
        yield "largest process, MB", max(usage.largest_mb for usage in record.usage), MOST_MB
        yield "largest etcd folder, MB", max(usage.log_mb for usage in record.usage), _MOST_LOG_MB


def _answers(timing: Timing) -> Bounds:
    figures = timing.figures
    misses = [share for name, share in figures.items() if name.startswith("misses.")]
    yield "ellipse misses, worst of the shares, %", 100 * max(misses, default=1), 5
    for name, label, most in (
        ("ghosts.ever", "ghosts ever published", 0.5),
        ("ghosts.left", "ghosts left unretracted", 0.1),
        ("twins.ever", "events published twice", 1),
        ("twins.left", "twins left unretracted", 0.2),
        ("regions.wrongly_degraded", "time for which a region was wrongly degraded", 1),
    ):
        yield f"{label}, %", 100 * figures.get(name, 1), most
    for name, most in (("four", 0.5), ("three", 1)):
        yield (
            f"never located, though {name} arrays heard it, %",
            100 - 100 * figures.get(f"recall.{name}", 0),
            most,
        )
    missed = failures(figures, timing.scenario, figures.get("tied", 0) > 0.5)
    yield f"rows of the score's right answers that miss their Must {sorted(missed)}", len(missed), 0


def _spells(record: Record, timing: Timing) -> Bounds:
    for each in timing.spells:
        name = f"in the {each.spell.what} from {each.spell.since - record.run.start_s:.0f} s"
        yield f"{name}: ellipse misses, %", 100 * each.misses, 5
        yield f"{name}: ghosts, %", 100 * each.ghosts, 2 if each.spell.what == "rain" else 0.5
        yield f"{name}: never located, though three arrays heard it, %", 100 - 100 * each.recall, 10
        yield f"{name}: located over 2 s from the third report, %", 100 * each.late, 1
        yield f"{name}: sends that got 429", each.num_refused, 0
        yield f"{name}: longest from due to acknowledged, s", each.longest_unacknowledged_s, PROMPT_S


def _faults(costs: list[Cost]) -> Bounds:
    """Of the faults that leave a majority."""
    stoppages = [cost for cost in costs if cost.fault.kind in STOPPAGES]
    for name, chosen in (
        ("crashes, pauses and cuts", stoppages),
        ("all faults that leave a majority", costs),
    ):
        if num_events := sum(cost.num_events for cost in chosen):
            late = sum(cost.num_late for cost in chosen) / num_events
            yield f"over 2 s from the third report, round {name}, %", 100 * late, 1
    if single := [cost.stall_s for cost in stoppages if len(cost.fault.nodes) == 1 and cost.num_events]:
        yield "longest stall with one machine stopped, s", max(single), 1


def _calm(record: Record, timing: Timing) -> Bounds:
    figures = timing.calm_figures
    yield "over 2 s from the sound, %", 100 - 100 * figures["wait.within_2s_of_sound"], 1
    yield "over 2 s from the third report, %", 100 - 100 * figures["wait.within_2s_of_third"], 1
    yield "third report to feed, p50, ms", 1000 * figures["wait.p50_s"], 25
    yield "third report to feed, p99, ms", 1000 * figures["wait.p99_s"], 150
    yield "newest report to feed, p99, ms", 1000 * figures["wait.own_p99_s"], 50
    sent_s, waits_s = timing.acknowledgements_s()
    yield "acknowledgement, p50, ms", 1000 * np.percentile(waits_s[timing.is_calm(sent_s)], 50), 27
    yield "acknowledgement, p99, ms", 1000 * np.percentile(waits_s[timing.is_calm(sent_s)], 99), 25
    if record.usage:
        nodes, times_s, busy = map(
            np.array, zip(*((u.node, u.time_s, u.busy) for u in record.usage), strict=True)
        )
        calm = timing.is_calm(times_s)
        yield (
            "busiest server, %",
            100 * max(busy[calm & (nodes == node)].mean() for node in {*nodes[calm]}),
            50,
        )

"""The figures of each spell of rain or birdsong by itself, so that the dry minutes round it hide nothing."""

from dataclasses import dataclass

import numpy as np

from bench.promises.gateway import due_lines
from bench.promises.record import Record
from bench.promises.safety import PROMPT_S
from soundfix.simulator.lines import Spell
from soundfix.simulator.scoring.figures import percentile, share
from soundfix.simulator.scoring.score import Score
from soundfix.simulator.scoring.waits import first_seen_s, third_report_s
from soundfix.simulator.world import NO_EVENT, World


@dataclass(frozen=True)
class SpellFigures:
    spell: Spell
    reports_hz: float
    num_sounds: int
    """The real ones that three arrays reported directly."""
    recall: float
    misses: float
    ghosts: float
    late: float
    """Of the real sounds that were located: over 2 s from their third report, whether marked or not."""
    wait_p50_s: float
    wait_p99_s: float
    num_refused: int
    """Sends that got 429."""
    longest_unacknowledged_s: float
    """From when a report fell due, so that a wait in the gateway counts too."""


def spell_figures(record: Record, world: World, score: Score, spell: Spell) -> SpellFigures:
    def within(times_s: np.ndarray) -> np.ndarray:
        return (times_s >= spell.since) & (times_s <= spell.until)

    feed, verdicts, third_s = score.feed, score.verdicts, third_report_s(world)
    sounds = within(world.events["time_s"]) & ~np.isnan(third_s) & ~world.events["optional"]
    sounds &= world.events["own"]
    recalled = np.isin(np.arange(len(sounds)), feed.true_event[feed.final & (feed.true_event != NO_EVENT)])
    wait_s = np.minimum(first_seen_s(world, feed, feed.located), verdicts.covered_s) - third_s
    wait_s = wait_s[sounds & np.isfinite(wait_s)]
    lines, event = feed.located & within(feed.heard_s), feed.lines["event"]
    # The sends count the file's lines, which include repeats that the world's table leaves out.
    due_s = np.array([time_s for time_s, _ in due_lines(record.folder / "world")])
    taken_s = np.full(len(due_s), np.inf)
    for send in (send for send in record.sends if send.status == 200):
        rows = slice(send.first, send.first + send.count)
        taken_s[rows] = np.minimum(taken_s[rows], send.end_s)
    return SpellFigures(
        spell=spell,
        reports_hz=within(due_s).sum() / (spell.until - spell.since),
        num_sounds=int(sounds.sum()),
        recall=share((recalled | np.isfinite(verdicts.covered_s))[sounds]),
        misses=share(verdicts.missed[lines]),
        ghosts=share(np.isin(np.unique(event[lines]), event[lines & verdicts.ghost])),
        late=share(wait_s > PROMPT_S),
        wait_p50_s=percentile(wait_s, 50),
        wait_p99_s=percentile(wait_s, 99),
        num_refused=sum(s.status == 429 and spell.since <= s.start_s <= spell.until for s in record.sends),
        longest_unacknowledged_s=float((taken_s - due_s)[within(due_s)].max()),
    )

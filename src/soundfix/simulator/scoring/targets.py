"""The table of figures that people read: each one's label, Must and Aim, and the runs that they apply to."""

import math
from dataclasses import dataclass

from soundfix.simulator.scoring.figures import Figures

_ACCURACY = ("fernmoor", "churn")
_FORMATS = {
    "%": "{:.2%}",
    "m": "{:.2f} m",
    "s": "{:.1f} s",
    "ms": "{:.0f} ms",
    "x": "{:.2f} x",
    "": "{:,.0f}",
}


@dataclass(frozen=True, slots=True)
class Row:
    figure: str
    label: str
    unit: str
    at_most: float | None = None
    at_least: float | None = None
    scenarios: tuple[str, ...] | None = None  # None binds all
    tied: bool | None = None  # None binds runs with and without ties
    aim: float | None = None  # to fight for; `at_most` and `at_least` are the Must, which binds
    more_is_better: bool = False  # only needed for an aim with no Must

    def show(self, value: float) -> str:
        if math.isinf(value):
            return "never"
        return _FORMATS[self.unit].format(value * 1000 if self.unit == "ms" else value)

    @property
    def target(self) -> str:
        """The Must, if there is one."""
        if self.at_least is not None:
            return f">= {self.show(self.at_least)}"
        return "" if self.at_most is None else f"<= {self.show(self.at_most)}"

    @property
    def aim_text(self) -> str:
        return "" if self.aim is None else f"{'>=' if self._rising else '<='} {self.show(self.aim)}"

    @property
    def _rising(self) -> bool:
        return self.more_is_better or self.at_least is not None

    def applies(self, scenario: str, tied: bool) -> bool:
        return scenario in (self.scenarios or (scenario,)) and self.tied in (None, tied)

    def binds(self, scenario: str, tied: bool) -> bool:
        return bool(self.target) and self.applies(scenario, tied)

    def holds(self, value: float) -> bool:
        return (self.at_most is None or value <= self.at_most) and (
            self.at_least is None or value >= self.at_least
        )

    def reaches_aim(self, value: float) -> bool:
        return self.aim is None or (value >= self.aim if self._rising else value <= self.aim)


RIGHT_ANSWERS = (
    Row("events", "Events located", ""),
    Row("lines", "Feed lines", ""),
    Row("misses.all", "Ellipse misses, all revisions", "%", 0.05),
    Row("misses.first", "  first revisions", "%", 0.05),
    Row("misses.final", "  final revisions", "%", 0.05),
    Row("misses.worst_kind", "  worst kind", "%", 0.05),
    Row("misses.own.rifle", "  rifle shots", "%", 0.05),
    Row("misses.own.lasting", "  running saws", "%", 0.05),
    Row("misses.own.moving", "  vehicles", "%", 0.05),
    Row("misses.track_untouched", "    holding none of the track", "%"),
    Row("misses.own.aloft", "  sources aloft", "%", 0.05),
    Row("misses.own.rain", "  in rain", "%", 0.05),
    Row("misses.own.birdsong", "  in birdsong", "%", 0.05),
    Row("strict.misses", "  strictly: blends too", "%", aim=0.05),
    Row("worst_area.misses", "Ellipse misses in the worst area", "%", 0.05),
    Row("worst_area.recall", "  recall there, 3 or more arrays", "%"),
    Row("worst_area.semi_major_m", "  median final semi-major there", "m"),
    Row("worst_area.density", "  its sounds, over the peak's density", "x"),
    Row("busiest_area.misses", "Ellipse misses in the busiest area", "%", 0.05),
    Row("busiest_area.recall", "  recall there, 3 or more arrays", "%"),
    Row("busiest_area.semi_major_m", "  median final semi-major there", "m"),
    Row("busiest_area.density", "  its sounds, over the peak's density", "x"),
    Row("ghosts.ever", "Ghosts ever published", "%", 0.005),
    Row("ghosts.rain", "  in rain", "%", 0.02),
    Row("ghosts.left", "  left unretracted", "%", aim=0.001),
    Row("strict.ghosts", "  strictly: blends too", "%", aim=0.005),
    Row("twins.ever", "Events ever published twice", "%", 0.01),
    Row("twins.lasting", "  saws and vehicles, as incidents", "%"),
    Row("twins.left", "  left unretracted", "%", aim=0.002),
    Row("recall.four", "Recall, 4 or more arrays", "%", at_least=0.995),
    Row("recall.three", "  3 or more", "%", at_least=0.99),
    Row("recall.rain", "  3 or more, in rain", "%", at_least=0.9, aim=0.99),
    Row("recall.birdsong", "  3 or more, in birdsong", "%", at_least=0.9, aim=0.99),
    Row("recall.spell_four", "  4 or more, in either", "%", at_least=0.9, aim=0.99),
    Row("recall.lasting", "  saws and vehicles", "%"),
    Row("recall.three_from_start", "  3 or more, cold start included", "%"),
    Row("recall.after_silence", "  the first sound after a silence", "%", at_least=1),
    Row("strict.recall_four", "  strictly, 4 or more", "%", aim=0.995, more_is_better=True),
    Row("strict.recall_three", "  strictly, 3 or more", "%", aim=0.99, more_is_better=True),
    Row("strict.on_top", "  sounds on top of another", "%"),
    Row("first.p95_m", "First revision, p95 error", "m", 50, scenarios=_ACCURACY, tied=True),
    Row("first.semi_major_m", "  median semi-major", "m", 30, scenarios=_ACCURACY, tied=True),
    Row("final.median_m", "Final revision, median error", "m"),
    Row("oracle.median_m", "  the oracle's", "m"),
    Row("final.error_over_oracle", "  over the oracle's", "x"),
    Row("final.scaled_error_over_oracle", "  the same, scale fitted", "x", 2, None, _ACCURACY, False, 1.2),
    Row("final.semi_major_m", "  median semi-major", "m", 15, scenarios=_ACCURACY, tied=True, aim=10),
    Row("final.semi_major_over_allowed", "  over 50 m or 3 x the oracle's", "x", 1, tied=True),
    Row("final.area_over_oracle", "  area over the oracle's", "x"),
    Row("border.median_m", "  median error on districts' borders", "m"),
    Row("inside.median_m", "  and inside them", "m"),
    Row("arrays.median_m", "Array position, median error", "m"),
    Row("arrays.shape_median_m", "  shape", "m"),
    Row("arrays.scale_error", "  scale", "%"),
    Row("arrays.height_median_m", "  height", "m"),
    *(
        Row(f"steps.{step}.median_m", f"  after step: {step}", "m")
        for step in ("link", "directions", "timing", "refine")
    ),
    Row("arrays.calibrated", "Arrays calibrated in one frame", "%"),
    Row("arrays.frames", "  frames", ""),
    Row("arrays.slide_m", "  the frame's slide", "m"),
    Row("arrays.ever_wrong", "Arrays ever wrongly calibrated", ""),
    Row("arrays.wrongly_calibrated", "  share of all lines", "%"),
    Row("arrays.wrong_for_s", "  for at most", "s", 120),
    Row("regions.wrongly_degraded", "Regions degraded while well", "%", 0.01),
    Row("regions.troubled_degraded", "  while deafened or stepped", "%"),
    Row("regions.outage_unmarked_s", "  longest outage unmarked", "s", 30),
    Row("order.breaches", "Breaches of the order rules", "", 0),
    Row("wait.spell_prompt_or_marked", "In a spell: prompt or marked", "%", at_least=0.99),
    Row("wait.spell_within_2s_of_third", "  within 2 s of the third report", "%"),
)

TIME = (
    Row("cold_start_s", "Cold start", "s", 120, scenarios=("fernmoor",), aim=60),
    Row("cold_start_s", "Cold start, at the park", "s", 400, scenarios=("park",), aim=150),
    Row("cold_start_s", "Cold start, by gateways", "s", 420, scenarios=("province", "reserve"), aim=200),
    Row("wait.within_2s_of_third", "Within 2 s of the third report", "%", at_least=0.99),
    Row("wait.strict_within_2s_of_third", "  strictly", "%", aim=0.99, more_is_better=True),
    Row("wait.within_2s_of_sound", "Within 2 s of the sound", "%", at_least=0.99, scenarios=("fernmoor",)),
    Row("wait.floor", "  the floor", "%"),
    Row("wait.below_floor", "  short of the floor by", "%", 0.01),
    Row("wait.cut_off_prompt_or_marked", "In an outage: prompt or marked", "%", at_least=0.99),
    Row("wait.p50_s", "Third report to feed, p50", "ms", 0.025, scenarios=("fernmoor",), aim=0.015),
    Row("wait.p99_s", "  p99", "ms", 0.15, scenarios=("fernmoor",), aim=0.06),
    Row("wait.p99_s", "  p99, at the park", "ms", 0.4, scenarios=("park",), aim=0.1),
    Row("wait.p99_s", "  p99, above the park", "ms", 0.4, scenarios=("province", "reserve"), aim=0.15),
    Row("wait.own_p99_s", "Newest report to feed, p99", "ms"),
    Row("wait.own_first_p99_s", "  first revisions", "ms"),
    Row("recovery.reboot.median_s", "Back in use after a reboot, median", "s", 20),
    Row("recovery.reboot.p90_s", "  p90", "s"),
    Row("recovery.move.median_s", "After a move, median", "s", 120),
    Row("recovery.move.p90_s", "  p90", "s"),
    Row("recovery.turn.median_s", "After a turn, median", "s", 120),
)

ROWS = RIGHT_ANSWERS + TIME


def failures(figures: Figures, scenario: str, tied: bool, rows: tuple[Row, ...] = RIGHT_ANSWERS) -> Figures:
    """The figures that break a Must. A run that was given ties is `tied`, even if it never used them."""
    return {
        row.figure: figures[row.figure]
        for row in rows
        if row.figure in figures and row.binds(scenario, tied) and not row.holds(figures[row.figure])
    }


def shown_rows(scenario: str) -> list[Row]:
    """One row a figure: the one whose target is for this scenario, or else the first."""
    rows: dict[str, Row] = {}
    for row in ROWS:
        if row.figure not in rows or scenario in (row.scenarios or ()):
            rows[row.figure] = row
    return list(rows.values())


def render(figures: Figures, scenario: str) -> str:
    """One line a figure, with any Must and Aim that apply to this run, and any breaches by name."""
    tied = figures.get("tied", 0) > 0.5
    text = []
    for row in shown_rows(scenario):
        if row.figure in figures:
            value = figures[row.figure]
            must = row.target and f"must {row.target:<12}{'ok' if row.holds(value) else 'MISSED'}"
            aim = row.aim_text and f"aim {row.aim_text:<12}{'ok' if row.reaches_aim(value) else 'short'}"
            verdict = f"{must:<25}{aim}" if row.applies(scenario, tied) else ""
            text.append(f"{row.label:<36}{row.show(value):>11}   {verdict}")
    rules = {name: count for name, count in figures.items() if name.startswith("order.") and count}
    text += [f"{name}: {count:,.0f}" for name, count in rules.items() if name != "order.breaches"]
    return "\n".join(line.rstrip() for line in text)

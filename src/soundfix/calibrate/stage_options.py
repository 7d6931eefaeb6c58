"""The calibrator's policies, by stage: how often it works, how hard it tries, and what it publishes.

These are choices, and trade one good against another. Facts of physics and of statistics stay as constants
beside the code that uses them. What an operator may set is in `options.py`.
"""

from dataclasses import dataclass


class _Positive:
    def __post_init__(self) -> None:
        if wrong := [name for name, value in vars(self).items() if not value > 0]:
            raise ValueError(f"{', '.join(wrong)} of {type(self).__name__} must be above zero")


@dataclass(frozen=True)
class RoundOptions(_Positive):
    """The pauses between rounds."""

    pause_s: float = 8.0  # With this usual pause, a reboot is noticed and repaired within 20 s.
    eager_pause_s: float = 1.5  # An array that waits for a clock or a place sends about one report in this.
    alert_pause_s: float = 3.0  # This holds while a fault of the map is likely, to prove it sooner.
    quiet_pause_s: float = 15.0  # A lone shot's clocks and air still reach an epoch before the next shot.
    quiet_reports: int = 50  # A site with fewer in a usual pause is quiet. Its rounds are mostly overhead.
    quiet_reports_an_array: float = 0.12  # So is a larger one with fewer than this.


@dataclass(frozen=True)
class SearchOptions(_Positive):
    """How much a round may spend on seeking single arrays, and how long a failed search waits."""

    budget_s: float
    budget_s_per_array: float
    patience: float  # After a failure, an array must send this share more reports.
    most_wait_reports: int = 2000

    def wait_reports(self, num_sent: int, num_more: int = 0) -> int:
        """Return for how many reports an array waits after a search with so many has failed."""
        return min(int(self.patience * num_sent) + num_more, self.most_wait_reports)


@dataclass(frozen=True)
class SolveOptions(_Positive):
    """When a settled frame is solved again. All counts are of new reports for each array."""

    growth: float = 1.5  # A solve is due when the reports have grown by this share, within the next two.
    fewest_reports: int = 100
    most_reports: int = 1500
    hinged_m: float = 12.0  # A frame that may be bent by this much gains from the lesser growth below.
    hinged_growth: float = 0.3
    after_fault_reports: int = 25  # The arrays of a fault are back by then, with enough sounds for a solve.
    leisure_s: float = 3600.0  # After this long a solve costs nothing that matters, so the next will do.
    leisure_reports: int = 30


@dataclass(frozen=True)
class SamplingOptions(_Positive):
    """How many of each array's newest reports a large map reads. Busy ground has far more than it needs."""

    large_arrays: int = 1200  # A smaller map reads everything, which takes it only seconds.
    # A new frame's first pass, its second, and any later one hear so many useful ones.
    rough_reports: int = 9
    sharp_reports: int = 20
    later_reports: int = 26
    confirming_reports: int = 200  # The plain sounds among so many confirm its placements.
    lesson_reports: int = 12  # Rates of noise are learned from so many, in whose time all ground was read.
    # Linking costs the same whenever it is done, and to add what it leaves out costs several times as much.
    quiet_share: float = 0.03  # So it waits while this share of the arrays has heard too little.
    longest_wait_s: float = 200.0  # On a slower site, the wait would cost more than the work.
    tracked_hz: float = 0.12  # The tracker matches about so many of an array, which hold its clock to 2 ms.
    resting_hz: float = 0.05  # With fewer in plain sounds, it hears everything, which then costs little.
    followed_hz: float = 0.3  # Of the plain sounds, it follows about so many of an array at most.
    quiet_hz: float = 0.22  # While the map grows, ground whose arrays report less often is always heard.
    turn_s: float = 18.0  # It hears all of them for this long at a time.
    owed_reports: int = 20  # After a long round or a restart, it hears only so many for each array.
    growing_reports: int = 8  # It hears only so many if a pass is due, which sets the clocks too.
    first_rest_s: float = 42.0  # Even with no plain sounds, a move is then repaired within two minutes.
    rest_growth: float = 3.0
    longest_rest_s: float = 900.0  # The noise laws follow the time of day.
    pass_growth: float = 0.1  # A further pass waits until the reports have grown by this share.
    whole_share: float = 0.92  # With this share of the arrays shown, it waits for the next.
    whole_pass_growth: float = 0.45
    search_growth: float = 0.2  # An array that was not found is sought again after this share more.
    thorough_reports: int = 240  # It is sought upside down only after so many, since most may be false.
    ample_observations: int = 70  # A pass's sample gives each array fewer.
    solve_reports: int = 200  # A map that rests on no more than a pass's sample is solved after so many more.
    sharp_m: float = 0.5  # A map with more, or with placements this sharp, is solved only at leisure.
    kept_reports: int = 300  # Once the map is made, so many for each array are kept for searches.


@dataclass(frozen=True)
class GateOptions(_Positive):
    """What a placement must meet to be published. The ellipses' promise rests on it, so it is fixed."""

    shown_sigma_m: float = 7.5  # Six of these fit inside 50 m.
    withdrawn_sigma_m: float = 15.0  # It is withdrawn only at twice that, so that no array flickers.
    shown_bending_m: float = 10.0  # The map may bend by this much where it stands.
    shown_bending_share: float = 1e-3  # The rim of a vast site may bend by this share of its radius.
    # Many spots fix a placement among its neighbours, so its bending is no sign of a wrong match, and is only
    # an error that its ellipse shows. A slope behind a ridge may never get stiffer than this.
    confirmed_bending_m: float = 25.0
    beside_bending_ratio: float = 1.15  # Beyond a hinge, bending grows so much from one array to the next.
    usual_bending_ratio: float = 2.5  # A hinge itself bends this many times the shown placements' median.
    min_shown: int = 4  # Fewer arrays locate nothing that they can check.


@dataclass(frozen=True)
class StageOptions:
    """The policies that one calibrator is given."""

    rounds: RoundOptions = RoundOptions()
    repair: SearchOptions = SearchOptions(budget_s=1.2, budget_s_per_array=2e-4, patience=0.15)
    registration: SearchOptions = SearchOptions(budget_s=2.5, budget_s_per_array=5e-4, patience=0.08)
    solves: SolveOptions = SolveOptions()


GATE = GateOptions()
SAMPLING = SamplingOptions()
STAGES = StageOptions()

"""The named scenarios: what each world holds, apart from the noise laws that its seed draws."""

from dataclasses import dataclass, replace

from soundfix.formats.plans import Plan
from soundfix.model.errors import InputError

ARRAYS_PER_KM2 = 800 / 60
PEAK_EVENTS_PER_ARRAY_S = 30 / 800
QUIET_SHOTS_PER_ARRAY_S = 6 / 60 / 86_400
DAY_S = 86_400.0
YEAR_S = 365 * DAY_S
MIN_ARRAYS = 8  # one for each phone tie
MAX_ARRAYS = 400_000
MAX_FALSE_SHARE = 0.9
MAX_NOISE = 5.0
MAX_TEST_SOUNDS_PER_KM2 = 100.0
MAX_EVENTS = 20_000_000  # the table of sounds is held whole, at about 100 bytes each
_SONGS_PER_ARRAY_S = 2.5  # about the most that a chorus can draw
_DISTRICT_ARRAYS = 2000  # scoring 20 minutes of such a district takes 2.5 GB

EFFECTS = (
    *("rain", "rifles", "saws", "sky", "dawn", "islands", "steps", "leap", "mountains", "slope", "flat"),
    *("boxed", "offpeak", "chorus", "strangers", "namesakes", "mirrored", "mixed"),
)
"""Each can be added to any scenario, and has a scenario of its own. `mixed` draws several of the others."""

_LONGER_S = {"offpeak": 1200.0, "chorus": 1500.0, "islands": 900.0, "mixed": 1200.0}  # slow cold starts


@dataclass(frozen=True, slots=True)
class Radio:
    """Delay from an onset to the service. The defaults put 95% of deliveries within 0.5 s."""

    median_delay_s: float = 0.25
    log_spread: float = 0.32
    late_share: float = 0.03
    late_mean_s: float = 4.0
    lost_share: float = 0.03
    repeated_share: float = 0.05
    detector_delay_s: float = 0.0  # a detection takes this much longer than a heartbeat


@dataclass(frozen=True, slots=True, kw_only=True)
class Scenario:
    """A kind of world. Area and traffic follow the number of arrays, so any scenario can be resized."""

    name: str
    num_arrays: int
    duration_s: float = 1200.0
    events_per_array_s: float = PEAK_EVENTS_PER_ARRAY_S
    radio: Radio = Radio()
    thermometer_share: float = 0.25
    heartbeat_s: float | None = 0.0  # the period; 0 sends none, and None lets a quiet forest's seed draw it
    gateways: bool = False  # reports name the nearest radio gateway
    false_share: float | None = None  # of all detections; None lets the seed draw it
    uneven: bool = False  # some districts are several times as busy as others
    camp_share: float = 0.0  # of the sounds, which come from a few spots and tracks
    crowds: bool = False  # a few areas are 5 to 20 times as busy as the peak, and the rest quieter
    two_parts: bool = False  # the site is two lobes joined by a thin strip
    storm: bool = False  # a cold front crosses the site in a gusting wind
    churn: bool = False  # reboots, clock steps, moves, an outage and a wrong tie
    rollout: bool = False  # two teams drop the arrays, each sounding a horn as it walks
    silence_s: float = 0.0  # follows `duration_s`, and ends with one shot
    fix_share: float | None = None  # of the arrays, which have a biased phone fix; None gives 8 honest ones
    quiet: bool = False  # a quiet forest, with only shots and strays; the next four fields need this
    drop_share: float = 0.0  # of the run, in whose working hours the arrays are dropped
    test_sounds_per_km2: float = 0.0  # horn blasts at noted places and times, which follow the drop
    battery_days: float = 0.0  # between rounds of battery changes; 0 for none
    reboot_days: float | None = None  # between one array's other reboots, on average; None draws it
    eventful: bool = False  # a quiet forest has one spell at peak, one of rain and one of birdsong
    district_arrays: int = 0  # if not 0, the world is made in districts of about this size, each by itself
    framed: bool = False  # counters and times are those that fit a radio frame
    plan: Plan | None = None  # gives the outline, the drop points and the range of hearing
    effects: frozenset[str] = frozenset()
    noise: float = 1.0  # multiplies the drawn errors of time and direction, and the odds of a false detection

    def __post_init__(self) -> None:
        if not MIN_ARRAYS <= self.num_arrays <= MAX_ARRAYS:
            raise InputError(f"a world has {MIN_ARRAYS} to {MAX_ARRAYS:,} arrays, not {self.num_arrays:,}")
        if self.plan and (
            self.num_arrays != len(self.plan.arrays)
            or self.effects & {"islands", "mixed"}
            or self.district_arrays
        ):
            raise InputError(
                "a plan fixes the number of arrays and the outline, and is not made in districts"
            )
        if unknown := self.effects.difference(EFFECTS):
            raise InputError(f"no effect is called {min(unknown)!r}; there are {', '.join(EFFECTS)}")
        changing = (
            self.effects or self.churn or self.rollout or self.camp_share or self.silence_s or self.quiet
        )
        if self.district_arrays and changing:
            raise InputError(f"{self.name} is made district by district, and takes no effects: resize `park`")
        if not 0 < self.noise <= MAX_NOISE:
            raise InputError(f"the noise factor must be above 0 and at most {MAX_NOISE:g}")
        birds = bool(self.effects & {"dawn", "chorus", "mixed"})
        songs_per_s = birds * _SONGS_PER_ARRAY_S * self.num_arrays
        if not 0 < self.duration_s * (self.events_per_s + songs_per_s) <= MAX_EVENTS:
            raise InputError(f"duration times rate must be above 0 and at most {MAX_EVENTS:,} sounds")
        if not 0 <= (self.false_share or 0) <= MAX_FALSE_SHARE:
            raise InputError(f"the share of false detections must be from 0 to {MAX_FALSE_SHARE}")
        if self.heartbeat_s and not 1 <= self.heartbeat_s <= DAY_S:
            raise InputError("heartbeats must be from a second to a day apart, or 0 for none")
        if not 0 <= (self.fix_share or 0) <= 1:
            raise InputError("the share of arrays with a fix must be from 0 to 1")
        if not self.quiet and (self.test_sounds_per_km2 or self.battery_days or self.reboot_days):
            raise InputError("test sounds, battery rounds and reboots need a quiet forest, such as `forest`")
        if not 0 <= self.test_sounds_per_km2 <= MAX_TEST_SOUNDS_PER_KM2:
            raise InputError(f"there may be 0 to {MAX_TEST_SOUNDS_PER_KM2:g} test sounds a km²")
        if any(days and not days >= 0.1 for days in (self.battery_days, self.reboot_days)):
            raise InputError("battery rounds and reboots must be at least 0.1 days apart")

    @property
    def area_m2(self) -> float:
        return self.plan.area_m2 if self.plan else self.num_arrays / ARRAYS_PER_KM2 * 1e6

    @property
    def events_per_s(self) -> float:
        return self.num_arrays * self.events_per_array_s

    @property
    def end_s(self) -> float:
        """No sound is made after this."""
        return self.duration_s + self.silence_s


def _quiet_forest(name: str, num_arrays: int, days: float, drop_days: float, battery_days: float) -> Scenario:
    return Scenario(
        name=name,
        num_arrays=num_arrays,
        duration_s=days * DAY_S,
        events_per_array_s=QUIET_SHOTS_PER_ARRAY_S,
        heartbeat_s=None,
        fix_share=0.9,
        quiet=True,
        drop_share=drop_days / days,
        battery_days=battery_days,
    )


SCENARIOS = {
    scenario.name: scenario
    for scenario in (
        Scenario(name="grove", num_arrays=60, events_per_array_s=2.5 / 60, heartbeat_s=30.0),
        Scenario(name="fernmoor", num_arrays=800),
        Scenario(name="park", num_arrays=20_000, duration_s=300.0, gateways=True),
        *(
            Scenario(name=name, num_arrays=size, gateways=True, uneven=True, district_arrays=_DISTRICT_ARRAYS)
            for name, size in (("province", 65_000), ("reserve", 260_000))
        ),
        Scenario(name="camps", num_arrays=200, camp_share=0.9, thermometer_share=0.0),
        Scenario(name="crowds", num_arrays=250, duration_s=600.0, crowds=True),
        Scenario(name="churn", num_arrays=800, churn=True),
        Scenario(name="weather", num_arrays=400, two_parts=True, storm=True, heartbeat_s=30.0),
        Scenario(
            name="quiet",
            num_arrays=60,
            duration_s=3 * 3600.0,
            events_per_array_s=0.25 / 60,
            radio=Radio(
                median_delay_s=1.5, log_spread=0.6, late_share=0.1, late_mean_s=15.0, lost_share=0.15
            ),
            silence_s=DAY_S,
        ),
        Scenario(
            name="rollout",
            num_arrays=120,
            duration_s=3 * DAY_S,
            events_per_array_s=0.03 / 120,
            heartbeat_s=600.0,
            gateways=True,
            rollout=True,
        ),
        _quiet_forest("forest", num_arrays=60, days=7, drop_days=1 / 3, battery_days=5),
        _quiet_forest("drop", num_arrays=150, days=21, drop_days=12, battery_days=17),
        _quiet_forest("year", num_arrays=60, days=365, drop_days=2, battery_days=90),
        replace(
            _quiet_forest("field", num_arrays=800, days=3, drop_days=1 / 3, battery_days=0), eventful=True
        ),
        *(
            Scenario(
                name=name, num_arrays=150, duration_s=_LONGER_S.get(name, 720.0), effects=frozenset([name])
            )
            for name in EFFECTS
        ),
    )
}

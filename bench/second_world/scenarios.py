"""The scenarios, and the site-wide noise levels that each seed draws for itself."""

from dataclasses import dataclass, fields, replace
from typing import Self
from zlib import crc32

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Bools = NDArray[np.bool_]

AREA_PER_ARRAY_M2 = 75_000.0  # 800 arrays on 60 km2
DAY_S = 86_400.0

# A mixed world takes at most one effect from each group, since those in a group exclude each other.
_MIXABLE = (
    ("rain",), ("rifles",), ("saws",), ("sky",), ("dawn", "chorus", "offpeak"), ("islands",),
    ("steps", "leap"), ("mountains", "slope"), ("flat",), ("boxed",), ("strangers",), ("namesakes",),
)  # fmt: skip
EFFECTS = (*(effect for group in _MIXABLE for effect in group), "mirrored")
_SPELLS = {"birdsong": (0.35, (240, 600)), "busy": (0.55, (150, 330)), "rain": (0.8, (240, 600))}
_SLOW_STARTS_S = {"offpeak": 1500, "chorus": 1500, "islands": 900}  # these need longer to calibrate


@dataclass(frozen=True)
class Table:
    """A base for records whose fields are columns of one length."""

    def take(self, rows: Ints | Bools) -> Self:
        """The given rows."""
        return type(self)(*(getattr(self, field.name)[rows] for field in fields(self)))

    @classmethod
    def join(cls, *parts: Self) -> Self:
        """All the parts' rows."""
        return cls(*(np.concatenate([getattr(p, f.name) for p in parts]) for f in fields(cls)))


def log_uniform(rng: Generator, low: float, high: float, size: int | None = None) -> Floats:
    """A draw for which each doubling between the two limits is as likely as any other."""
    return np.exp(rng.uniform(np.log(low), np.log(high), size))


@dataclass(frozen=True)
class Scenario:
    """What a world stresses. Its clock starts at 0; Unix time is added on writing."""

    name: str
    arrays: int
    duration_s: float
    events_per_array_s: float = 30 / 800
    false_share: tuple[float, float] = (0.06, 0.25)
    thermometer_share: float = 0.25
    camp_share: float = 0.0
    crowds: bool = False
    churn: bool = False
    storm: bool = False
    two_parts: bool = False
    slow_radio: bool = False
    rollout: bool = False
    silence_s: float = 0.0
    fix_share: float | None = None  # of the arrays, fixed by one crew's phone; None gives 8 honest ties
    quiet: bool = False  # only shots and strays; the next four fields need this
    drop_share: float = 0.0  # of the run
    test_sounds_per_km2: float = 0.0
    battery_days: float = 0.0
    reboot_days: float | None = None
    eventful: bool = False  # a quiet forest has one spell at peak, one of rain and one of birdsong
    effects: frozenset[str] = frozenset()
    mixed: bool = False

    @property
    def end_s(self) -> float:
        """The end of the world: its sounds, then any silence."""
        return self.duration_s + self.silence_s

    @property
    def area_km2(self) -> float:
        """The site's area."""
        return self.arrays * AREA_PER_ARRAY_M2 / 1e6

    def has(self, *effects: str) -> bool:
        """Whether any of these effects is in force."""
        return not self.effects.isdisjoint(effects)

    def stream(self, seed: int, purpose: str) -> Generator:
        """Random numbers for one purpose, which no other part of the world disturbs."""
        return np.random.default_rng([seed, crc32(self.name.encode()), crc32(purpose.encode())])

    def spell_s(self, seed: int, what: str) -> tuple[float, float]:
        """When an eventful forest's spell begins and ends. Each has its own part of the run."""
        rng, (share, lengths_s) = self.stream(seed, f"{what} spell"), _SPELLS[what]
        from_s = rng.uniform(share, share + 0.06) * self.duration_s
        return from_s, from_s + min(rng.uniform(*lengths_s), 0.07 * self.duration_s)

    def settled(self, seed: int) -> Self:
        """The scenario with this seed's choice of effects, and of how many arrays have thermometers."""
        rng, effects = self.stream(seed, "mix"), self.effects
        if self.mixed:
            groups = rng.choice(len(_MIXABLE), rng.integers(3, 6), replace=False)
            effects |= {str(rng.choice(_MIXABLE[group])) for group in groups}
        if not effects:
            return self
        share = rng.uniform(0.15, 1.0) if "boxed" in effects else rng.choice([0, 0.1, 0.25, 0.25, 1])
        return replace(self, effects=effects, mixed=False, thermometer_share=float(share))


def _quiet(name: str, arrays: int, days: float, drop_days: float, battery_days: float) -> Scenario:
    shots_per_array_s, drop_share = 6 / 60 / DAY_S, drop_days / days
    scenario = Scenario(name, arrays, days * DAY_S, shots_per_array_s, camp_share=0.3, fix_share=0.9)
    return replace(scenario, quiet=True, drop_share=drop_share, battery_days=battery_days)


SCENARIOS = {
    scenario.name: scenario
    for scenario in (
        Scenario("grove", 60, 1200, 2.5 / 60, false_share=(0.05, 0.4)),
        Scenario("fernmoor", 800, 600),
        Scenario("camps", 200, 900, thermometer_share=0.0, camp_share=0.9),
        Scenario("crowds", 250, 600, crowds=True),
        Scenario("churn", 800, 900, churn=True),
        Scenario("weather", 300, 1200, false_share=(0.25, 0.4), storm=True, two_parts=True),
        Scenario("quiet", 60, 3 * 3600, 0.2 / 60, slow_radio=True, silence_s=DAY_S),
        Scenario("rollout", 120, 3 * DAY_S, 0.02 / 120, rollout=True),
        _quiet("forest", 60, days=7, drop_days=0.3, battery_days=5),
        _quiet("drop", 150, days=21, drop_days=12, battery_days=17),
        _quiet("year", 60, days=365, drop_days=2, battery_days=75),
        replace(_quiet("field", 800, days=3, drop_days=0.3, battery_days=0), eventful=True),
        *(Scenario(name, 150, _SLOW_STARTS_S.get(name, 720), effects=frozenset({name})) for name in EFFECTS),
        Scenario("mixed", 150, 1080, mixed=True),
    )
}


@dataclass(frozen=True)
class Character:
    """How noisy one site is, and which optional fields its firmware sends."""

    direction_noise_rad: float
    path_bias_s: float
    echo_share: float
    false_share: float
    wrong_label_share: float
    reliability_style: int
    seq_modulus: int
    sends_level: bool
    sends_extras: bool
    heartbeat_s: float | None
    deafness: float = 1.0  # a factor on every array's dead time

    @classmethod
    def draw(cls, scenario: Scenario, seed: int, rng: Generator) -> Self:
        """Draw the levels. Firmware follows the seed, so three seeds in a row cover it."""
        beat_s = max(30.0, scenario.end_s / 300)
        character = cls(
            direction_noise_rad=float(np.radians(rng.uniform(1.3, 3.2))),
            path_bias_s=rng.uniform(0.0015, 0.004),
            echo_share=rng.uniform(0.10, 0.15),
            false_share=rng.uniform(*scenario.false_share),
            wrong_label_share=rng.uniform(0.05, 0.20),
            reliability_style=seed % 3,
            seq_modulus=(2**32, 2**16, 2**12)[seed % 3],
            sends_level=seed % 3 != 0,
            sends_extras=seed % 3 == 2,
            heartbeat_s=beat_s if scenario.slow_radio or seed % 3 == 2 else None,
        )
        if scenario.effects:
            # Each hint comes and goes by itself, so that none can stand in for another.
            level, extras, beats = (rng.random(3) < [0.6, 0.5, 0.35]).tolist()
            heartbeat_s = beat_s if beats or scenario.slow_radio else None
            character = replace(character, sends_level=level, sends_extras=extras, heartbeat_s=heartbeat_s)
        if scenario.quiet:
            character = replace(character, heartbeat_s=60.0 * rng.choice([3, 5, 10, 15]))
        if scenario.crowds:
            character = replace(character, echo_share=rng.uniform(0.12, 0.3), deafness=rng.uniform(0.7, 3.0))
        if scenario.has("islands"):
            character = replace(
                character,
                direction_noise_rad=float(np.radians(rng.uniform(2.8, 4.2))),
                path_bias_s=rng.uniform(0.004, 0.008),
                echo_share=rng.uniform(0.15, 0.22),
                false_share=rng.uniform(0.35, 0.5),
            )
        return character

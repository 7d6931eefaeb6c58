"""The `field` scenario's spells: a quiet forest that is once at its peak, and later has rain and birdsong."""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Table
from soundfix.simulator.land import Land
from soundfix.simulator.laws import Laws
from soundfix.simulator.scenario import Scenario
from soundfix.simulator.sounds import draw_sounds
from soundfix.simulator.spells import Shower, draw_showers

_BUSY_S = (180.0, 300.0)
_WEATHER_S = (300.0, 600.0)
_LONGEST_SHARE = 0.08  # of the run, for any one spell


@dataclass(frozen=True, slots=True)
class Spells:
    """Each span is from and until."""

    busy_s: tuple[float, float]
    busy_sounds: Table
    shower: Shower
    birdsong_s: tuple[float, float]


def draw_spells(scenario: Scenario, land: Land, laws: Laws, rng: np.random.Generator) -> Spells:
    """Quiet hours lie before, between and after them, so each finds the map as a quiet site has it."""

    def span_s(share: float, lengths_s: tuple[float, float]) -> tuple[float, float]:
        from_s = scenario.duration_s * rng.uniform(share, share + 0.05)
        return from_s, from_s + min(rng.uniform(*lengths_s), _LONGEST_SHARE * scenario.duration_s)

    busy_s, rain_s, birdsong_s = span_s(0.45, _BUSY_S), span_s(0.65, _WEATHER_S), span_s(0.8, _WEATHER_S)
    peak = Scenario(name=scenario.name, num_arrays=scenario.num_arrays, duration_s=busy_s[1] - busy_s[0])
    sounds = draw_sounds(peak, land, rng, np.zeros((0, 3)))
    sounds["time_s"] += busy_s[0]
    _, steady = draw_showers(replace(peak, effects=frozenset(["rain"])), land, laws, rng)
    return Spells(busy_s, sounds, replace(steady, from_s=rain_s[0], until_s=rain_s[1]), birdsong_s)

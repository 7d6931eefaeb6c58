"""Everything about a world that is settled before a sound is heard. One scenario and seed give one stage."""

import zlib
from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.simulator.air import Air, draw_air, with_seasons
from soundfix.simulator.churn import with_churn
from soundfix.simulator.crowds import with_crowds_laws
from soundfix.simulator.eventful import draw_spells
from soundfix.simulator.faults import FAULTS, with_lean
from soundfix.simulator.fleet import Fleet, draw_fleet
from soundfix.simulator.forest import as_quiet_fleet, draw_quiet, draw_test_sounds, with_strays
from soundfix.simulator.globe import ROUND_BEYOND_M
from soundfix.simulator.land import Land, as_islands, draw_land, with_massif, with_slope
from soundfix.simulator.laws import Laws, draw_laws, noisier, very_noisy
from soundfix.simulator.phones import Phones, draw_ties
from soundfix.simulator.planned import planned_fleet, planned_land, planned_laws
from soundfix.simulator.rifles import BULLET, draw_bullets
from soundfix.simulator.rollout import with_rollout
from soundfix.simulator.scenario import EFFECTS, Scenario
from soundfix.simulator.sounds import SOUND, draw_sounds
from soundfix.simulator.sources import Source, draw_saws, draw_sky
from soundfix.simulator.spells import Shower, draw_birdsong, draw_showers, draw_songs, with_lull

DEFAULT_START_UNIX_S = 1_799_150_000.0
_WRONG_TIE_M = 250.0
_RIVALS = (("slope", "mountains"), ("dawn", "chorus"), ("leap", "steps"))  # a mix has one of each at most


@dataclass(frozen=True, slots=True, kw_only=True)
class Stage:
    scenario: Scenario
    seed: int
    start_unix_s: float
    origin_deg: tuple[float, float]  # latitude and longitude
    laws: Laws
    land: Land
    air: Air
    fleet: Fleet
    sounds: Table  # bangs, in time order; none where districts draw their own
    ties: Table
    test_sounds: Table  # as the crew noted them
    bullets: Table
    sources: tuple[Source, ...]  # numbered as events after the last of `sounds`
    showers: tuple[Shower, ...]
    birdsong_s: tuple[float, float] | None
    busy_s: tuple[float, ...] = ()  # when a quiet forest's spell at peak begins and ends
    reflectors_m: Floats | None = None  # a district's, which it shares with its neighbours


def random_stream(scenario: Scenario, seed: int, purpose: str) -> np.random.Generator:
    """Each part draws from its own stream, so that changing one option leaves the rest of a world alone."""
    return np.random.default_rng([seed, zlib.crc32(f"{scenario.name}/{purpose}".encode())])


def draw_stage(scenario: Scenario, seed: int, start_unix_s: float = DEFAULT_START_UNIX_S) -> Stage:
    def stream(purpose: str) -> np.random.Generator:
        return random_stream(scenario, seed, purpose)

    if "mixed" in scenario.effects:
        scenario = replace(scenario, effects=scenario.effects - {"mixed"} | _draw_mix(stream("mixed")))
    effects = scenario.effects
    laws = draw_laws(stream("laws"))
    air = draw_air(scenario, stream("air"))
    if scenario.quiet:
        scenario, laws = draw_quiet(scenario, stream("quiet")), with_strays(laws, stream("strays"))
        air = with_seasons(air, stream("seasons"))
    if "islands" in effects:
        laws = very_noisy(laws, stream("very noisy"))
    if scenario.crowds:
        laws = with_crowds_laws(laws, stream("crowds"))
    if scenario.noise != 1:
        laws = noisier(laws, scenario.noise)
    if scenario.false_share is not None:
        laws = replace(laws, false_share=scenario.false_share)
    land, plan = draw_land(scenario, stream("land")), scenario.plan
    land = _shaped(planned_land(land, plan) if plan else land, scenario, stream("landforms"))
    fleet = draw_fleet(scenario, land, stream("fleet"))
    if plan:
        laws, fleet = planned_laws(laws, plan), planned_fleet(fleet, land, plan, stream("trees"))
    phones, fix_share = Phones(stream("phones")), scenario.fix_share
    ties = draw_ties(fleet, stream("ties")) if fix_share is None else phones.fix_arrays(fleet, fix_share)
    if scenario.quiet:
        fleet = as_quiet_fleet(fleet, scenario, stream("drop"), start_unix_s)
    horn_blasts = draw_test_sounds(scenario, land, fleet, stream("test sounds"))
    test_sounds = phones.note_test_sounds(horn_blasts)
    if scenario.rollout:
        fleet, horn_blasts = with_rollout(fleet, scenario, stream("rollout"))
    if scenario.churn:
        fleet = with_churn(fleet, scenario, land, stream("churn"), start_unix_s)
        ties["xy_m"][-1:, 0] += _WRONG_TIE_M
    if "slope" in effects:
        fleet = with_lean(fleet, land, stream("lean"))
    for effect, fault in FAULTS.items():
        if effect in effects:
            fleet = fault(fleet, scenario, stream(effect))
    sounds = np.zeros(0, SOUND)
    if not scenario.district_arrays:
        sounds = with_lull(
            draw_sounds(scenario, land, stream("sounds"), horn_blasts), scenario, stream("lull")
        )
    showers, busy_s = draw_showers(scenario, land, laws, stream("rain")), tuple[float, ...]()
    birdsong_s = draw_birdsong(scenario, stream("birdsong"))
    if scenario.eventful:
        spells = draw_spells(scenario, land, laws, stream("spells"))
        sounds, showers = np.concatenate([sounds, spells.busy_sounds]), (*showers, spells.shower)
        busy_s, birdsong_s = spells.busy_s, birdsong_s or spells.birdsong_s
    if birdsong_s:
        sounds = np.concatenate([sounds, draw_songs(scenario, land, laws, birdsong_s, stream("songs"))])
        sounds = sounds.take(np.argsort(sounds["time_s"], kind="stable"))
    saws = draw_saws(scenario, land, laws, stream("saws")) if effects & {"saws", "offpeak"} else []
    sky = draw_sky(scenario, land, stream("sky")) if "sky" in effects else []
    latitude, longitude = stream("origin").uniform([-60, -180], [60, 180]).round(4).tolist()
    origin_deg = plan.origin if plan else (latitude, longitude)
    if np.hypot(*land.cells_m.T).max() > ROUND_BEYOND_M:
        air = replace(air, origin_deg=origin_deg)
    return Stage(
        scenario=scenario,
        seed=seed,
        start_unix_s=start_unix_s,
        origin_deg=origin_deg,
        laws=laws,
        land=land,
        air=air,
        fleet=fleet,
        sounds=sounds,
        ties=ties,
        test_sounds=test_sounds,
        bullets=draw_bullets(sounds, land, stream("rifles")) if "rifles" in effects else np.zeros(0, BULLET),
        sources=(*saws, *sky),
        showers=showers,
        busy_s=busy_s,
        birdsong_s=birdsong_s,
    )


def _draw_mix(rng: np.random.Generator) -> set[str]:
    """Three to five effects. A mirrored fleet is left out, since without ties nothing can reveal it."""
    mix: set[str] = set()
    count = rng.integers(3, 6)
    for name in rng.permutation([name for name in EFFECTS if name not in ("mirrored", "mixed")]).tolist():
        if len(mix) < count and not any(mix | {name} >= set(pair) for pair in _RIVALS):
            mix.add(name)
    return mix


def _shaped(land: Land, scenario: Scenario, rng: np.random.Generator) -> Land:
    if "islands" in scenario.effects:
        land = as_islands(land, scenario, rng)
    if "mountains" in scenario.effects:
        land = with_massif(land, rng.uniform(600, 1000), rng)
    elif "flat" in scenario.effects and rng.random() < 0.5:
        land = with_massif(land, rng.uniform(200, 450), rng)
    return with_slope(land, rng) if "slope" in scenario.effects else land

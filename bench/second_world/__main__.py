"""Command line: `python -m bench.second_world SCENARIO --seed N --out DIR`."""

import argparse
from dataclasses import replace
from pathlib import Path

from .folder import write_world
from .scenarios import EFFECTS, SCENARIOS
from .world import generate

MIN_ARRAYS = 8  # each phone tie needs an array of its own
MIN_DURATION_S = 30.0  # room for a sound to cross the site and be delivered


def main() -> None:
    """Write one world folder."""
    parser = argparse.ArgumentParser(prog="python -m bench.second_world")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, help="seconds of sound")
    parser.add_argument("--arrays", type=int, help="area and event rate scale with it")
    parser.add_argument("--with", dest="effects", nargs="+", default=[], choices=EFFECTS, help="add effects")
    parser.add_argument(
        "--fixes", dest="fix_share", type=float, help="share of arrays with a biased phone fix"
    )
    parser.add_argument("--test-sounds", dest="test_sounds_per_km2", type=float, help="a km², after the drop")
    parser.add_argument("--battery-days", type=float, help="between rounds of battery changes; 0 for none")
    parser.add_argument("--reboot-days", type=float, help="between one array's crashes, on average")
    parser.add_argument("--out", type=Path, required=True)
    args = parser.parse_args()
    scenario = SCENARIOS[args.scenario]
    scenario = replace(scenario, effects=scenario.effects | set(args.effects))
    given = {
        name: vars(args)[name] for name in ("fix_share", "test_sounds_per_km2", "battery_days", "reboot_days")
    }
    scenario = replace(scenario, **{name: value for name, value in given.items() if value is not None})
    if args.arrays is not None:
        scenario = replace(scenario, arrays=args.arrays)
    if args.duration is not None:
        scenario = replace(scenario, duration_s=args.duration)
    if scenario.arrays < MIN_ARRAYS or not scenario.duration_s >= MIN_DURATION_S or args.seed < 0:
        parser.error(f"needs {MIN_ARRAYS} arrays, {MIN_DURATION_S:g} s and a seed of 0 or more")
    world = generate(scenario, args.seed)
    write_world(world, args.out)
    lines = len(world.deliveries.row) + len(world.strangers)
    effects = "".join(f", {effect}" for effect in sorted(world.scenario.effects))
    print(f"{args.out}: {len(world.events.time_s)} sounds, {lines} lines{effects}")


if __name__ == "__main__":
    main()

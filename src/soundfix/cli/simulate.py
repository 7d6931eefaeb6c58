"""`soundfix simulate`: write a simulated world to a folder, or play it to a service in real time."""

import re
import time
from dataclasses import replace
from pathlib import Path
from typing import Any, get_args

import click
import msgspec
import uvloop

from soundfix.cli.options import LocalPath, ca_option, trusting
from soundfix.formats.plans import parse_plan
from soundfix.simulator.districts import Districts
from soundfix.simulator.folder import write_world
from soundfix.simulator.planned import following
from soundfix.simulator.player import LEAD_S, Playback, play
from soundfix.simulator.scenario import EFFECTS, SCENARIOS
from soundfix.simulator.senders import UPLINK_WAYS, Way
from soundfix.simulator.stage import DEFAULT_START_UNIX_S, draw_stage

_LAST_START_S = 2.0**32
_ARRAYS_LAID_OUT_PER_S = 20_000  # with room to spare, before the first report can be made


def _parse_shard(_context: click.Context, _option: click.Parameter, text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,6})/(\d{1,6})", text)
    if not match or int(match[1]) >= int(match[2]):
        raise click.BadParameter("give I/N, with I from 0 to N - 1")
    return int(match[1]), int(match[2])


@click.command()
@click.argument("scenario", type=click.Choice(list(SCENARIOS)))
@click.argument("more_urls", metavar="[URL]...", nargs=-1)
@click.option(
    "--seed", type=click.IntRange(0), default=1, show_default=True, help="Draws the site and its noise."
)
@click.option("--out", type=LocalPath(file_okay=False), help="Write the world to this folder.")
@click.option(
    "--to", "urls", metavar="URL...", multiple=True, help="Play the world to these nodes in real time."
)
@click.option(
    "--via",
    "way",
    type=click.Choice(get_args(Way)),
    default="batches",
    show_default=True,
    help="How reports are sent. With webhook or mqtt, each goes once, in a radio frame of its own.",
)
@click.option("--token", envvar="SOUNDFIX_TOKEN", show_envvar=True, help="A device token, for --to.")
@ca_option
@click.option(
    "--shard", metavar="I/N", default="0/1", callback=_parse_shard, help="Play share I of N, from 0."
)
@click.option(
    "--plan", type=click.Path(exists=True, dir_okay=False, path_type=Path), help="Play this plan.json."
)
@click.option("--start", type=float, help="Unix time of the world's start. Give every shard the same.")
@click.option("--duration", "duration_s", type=float, help="Seconds of sound.")
@click.option("--arrays", "num_arrays", type=int, help="Resize the site. Area and traffic follow.")
@click.option(
    "--with", "effects", type=click.Choice(EFFECTS), multiple=True, help="Add an effect. May be repeated."
)
@click.option("--noise", type=float, help="Multiply the drawn errors, and the odds of a false detection.")
@click.option("--false-share", type=float, help="Share of detections that are false.")
@click.option("--heartbeat", "heartbeat_s", type=float, help="Seconds between heartbeats; 0 for none.")
@click.option("--fixes", "fix_share", type=float, help="Share of the arrays that have a biased phone fix.")
@click.option("--test-sounds", "test_sounds_per_km2", type=float, help="Test sounds a km² after the drop.")
@click.option("--battery-days", type=float, help="Days between rounds of battery changes; 0 for none.")
@click.option("--reboot-days", type=float, help="Mean days between one array's other reboots.")
@click.option("--gateways/--no-gateways", default=None, help="Whether reports name their radio gateway.")
@click.option("--uneven/--even", default=None, help="Whether some districts are far busier than others.")
@click.option("--received/--no-received", default=True, help="Whether written reports carry `received`.")
def simulate(
    scenario: str,
    more_urls: tuple[str, ...],
    seed: int,
    out: Path | None,
    urls: tuple[str, ...],
    way: Way,
    token: str | None,
    ca: Path | None,
    shard: tuple[int, int],
    plan: Path | None,
    start: float | None,
    received: bool,
    effects: tuple[str, ...],
    **changes: Any,
) -> None:
    """Write a simulated world, or play it. Options left out take the scenario's own values."""
    changes["effects"] = SCENARIOS[scenario].effects.union(effects)
    changes["framed"] = way in UPLINK_WAYS
    usual = following(SCENARIOS[scenario], parse_plan(plan.read_bytes())) if plan else SCENARIOS[scenario]
    chosen = replace(usual, **{name: value for name, value in changes.items() if value is not None})
    if start is not None and not 0 < start < _LAST_START_S:
        raise click.BadParameter("give Unix seconds", param_hint="--start")
    if urls:
        playback = Playback(
            urls=urls + more_urls, token=token or "", way=way, shard=shard, out=out, tls=trusting(ca)
        )
        stage = draw_stage(chosen, seed, start or _default_start_s(shard, chosen.num_arrays))
        click.echo(msgspec.json.encode(uvloop.run(play(stage, playback))))
    elif out and not more_urls and shard == (0, 1):
        stage = draw_stage(chosen, seed, start or DEFAULT_START_UNIX_S)
        count = write_world(stage, out, received=received)
        num_sounds = len(stage.sounds) + len(stage.sources)
        if chosen.district_arrays:
            districts = Districts(stage)
            num_sounds = sum(len(districts.sounds(each)) for each in range(districts.count))
        click.echo(f"{out}: {chosen.num_arrays:,} arrays, {num_sounds:,} sounds, {count:,} reports")
    else:
        raise click.UsageError("give --out DIR, or --to URL... with any --shard")


def _default_start_s(shard: tuple[int, int], num_arrays: int) -> float:
    """A few seconds from now. Shards started within the same minute agree on the next whole one."""
    if shard[1] == 1:
        return time.time() + LEAD_S + num_arrays / _ARRAYS_LAID_OUT_PER_S
    start_s = (time.time() // 60 + 1) * 60
    click.echo(f"Starting at {start_s:.0f}. Every shard must say the same; --start makes sure.", err=True)
    return start_s

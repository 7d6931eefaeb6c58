"""Both nodes of a part's crew speak, and the arbiter drops the twin; against one that stands by.

    python -m bench.alternatives.two_speakers SEED...

Five cores run in virtual time, and one that speaks is lost halfway. A letter takes one to three steps.
"""

import random
import sys
import time
from collections import Counter, defaultdict, deque
from contextlib import nullcontext
from unittest.mock import patch

import msgspec
import numpy as np

from bench.core_ceiling import Never, answers
from soundfix.simulator.scoring.waits import third_report_s
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.chair import Chair
from soundfix.site.feed.arbiter import Arbiter
from soundfix.site.parts.parts import Parts
from soundfix.site.site import Site
from soundfix.site.speaker import Answer, Call
from soundfix.site.storage.memory import MemoryHistory
from soundfix.store.feed.steps import encode_steps

NAMES, STEP_S, SETTLED_S, LOST_S, DURATION_S = "abcde", 0.01, 12.0, 25.0, 40.0
follow_one, parts_of_one = Arbiter.follow, Chair._parts_of
decode = msgspec.msgpack.Decoder(Call | Answer).decode


def follow_either(arbiter, proposal, solved):
    """Pass over a proposal that says no more than the feed has, since it may be the slower twin's."""
    own = arbiter._live(arbiter._track_events.get(proposal.track))
    if not (own and proposal.report_ids and set(own.report_ids).issuperset(proposal.report_ids)):
        follow_one(arbiter, proposal, solved)


def parts_of_all(chair, node):
    crews = chair._parts.crews
    settled = crews and all(len(crew) <= 3 for crew in crews)
    return [part for part, crew in enumerate(crews) if node in crew] if settled else parts_of_one(chair, node)


def play(world):
    """Return the feed, and the leader's CPU time once the crews have settled."""
    history, rng, links = MemoryHistory(world.reports), random.Random(1), defaultdict(deque)
    parts = {name: Parts(4, part_load_hz=1000.0, name=name) for name in NAMES}
    sites = {name: Site(world.roster, history, Never(), parts[name]) for name in NAMES}
    for name, site in sites.items():
        parts[name].peers = [other for other in NAMES if other != name]
        site.adopt(1, true_calibration(world))
    sites["a"].lead(1)
    feed, cpu_s = [], 0.0
    for elapsed_s in np.arange(0, DURATION_S, STEP_S).tolist():
        now_s = world.header.start + elapsed_s
        if elapsed_s >= LOST_S and len(sites) == len(NAMES):
            del sites[next(name for name in NAMES[1:] if sites[name].call.parts)]
        reports = history.receive_until(now_s)
        for name, site in sites.items():
            before_s = time.process_time()
            for link in (links[sender, name] for sender in NAMES):
                while link and link[0][0] <= now_s:
                    site.take(decode(link.popleft()[1]), now_s)
            site.receive(reports)
            if batch := site.decide(now_s):
                list(encode_steps(batch))
            cpu_s += (time.process_time() - before_s) * (name == "a" and elapsed_s > SETTLED_S)
            if batch:
                history.commit(batch)
                feed += batch.revisions
            for node, letter in site.outbox:
                links[name, node].append((now_s + rng.uniform(0, 3 * STEP_S), msgspec.msgpack.encode(letter)))
            site.outbox.clear()
    return feed, cpu_s


def waits_at_the_loss_s(world, feed):
    firsts_s, third_s = {}, third_report_s(world)
    for line in feed:
        for sound, _ in Counter(world.origins["event"][line.report_ids].tolist()).most_common(1):
            firsts_s.setdefault(sound, line.location.published)
    since_s = third_s - world.header.start - LOST_S
    sounds = np.flatnonzero((since_s > 0) & (since_s < 0.5)).tolist()
    return [firsts_s[sound] - third_s[sound] for sound in sounds if sound in firsts_s]


def main():
    print("seed  speakers  leader_cpu_s  lines  recall  ghosts  twins  p90_ms_at_the_loss")
    for seed in map(int, sys.argv[1:]):
        world = make_world("park", seed, num_arrays=4000, duration_s=DURATION_S)
        for both in (False, True):
            with (
                patch.object(Arbiter, "follow", follow_either) if both else nullcontext(),
                patch.object(Chair, "_parts_of", parts_of_all) if both else nullcontext(),
            ):
                feed, cpu_s = play(world)
            shares = answers(world, [(line.location.event, np.array(line.report_ids, int)) for line in feed])
            wait_ms = 1000 * np.quantile(waits_at_the_loss_s(world, feed), 0.9)
            print(seed, 1 + both, f"{cpu_s:.2f}", len(feed), *(f"{x:.3%}" for x in shares), f"{wait_ms:.0f}")


if __name__ == "__main__":
    main()

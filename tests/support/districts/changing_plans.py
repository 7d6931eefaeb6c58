"""A site of districts in which one array is carried off."""

from dataclasses import replace

import numpy as np

from soundfix.simulator.fleet import CHANGE, draw_clocks, draw_placements, in_order

CARRIED_S = 110.0


def with_one_carried(stage):
    """The array at one end of the site is switched off, and hung again near the other end."""
    fleet, rng, time_s = stage.fleet, np.random.default_rng(0), np.array([CARRIED_S])
    before, xy_m = fleet.placements.copy(), fleet.placements["position_m"][:, :2]
    order = np.argsort(xy_m[:, np.ptp(xy_m, axis=0).argmax()])
    array = order[15:16]
    before["until_s"][array] = CARRIED_S
    after = draw_placements(stage.land, rng, array, xy_m[order[-40:]].mean(axis=0)[None], time_s)
    boot = draw_clocks(rng, array, fleet.clocks["boot"][array] + 1, time_s)
    fleet = replace(
        fleet,
        placements=in_order(np.concatenate([before, after])),
        clocks=in_order(np.concatenate([fleet.clocks, boot])),
        changes=np.array([(array[0], "move", CARRIED_S, np.inf)], CHANGE),
    )
    return replace(stage, fleet=fleet)

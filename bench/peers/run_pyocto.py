"""Runs PyOcto for `bench.peers.association`. It is a script of its own because PyOcto needs NumPy 1.

python run_pyocto.py INPUT.npz OUTPUT.npz TILES TOLERANCE_S NODE_M LEAST_PICKS REACH_M
"""

import itertools
import sys
import time

import numpy as np
import pandas as pd
import pyocto

# Each tile also gets the arrays this far beyond it.
MARGIN_M = 700.0
# PyOcto is made for earthquakes, so lengths are scaled until sound is as fast as a P wave.
SPEED_KMPS = 6.0
# Searching one level in each tile, and not the hills' whole depth, doubles its speed and costs no recall.
SLAB_M = 0.1


def main(
    source: str, target: str, tiles: int, tolerance_s: float, node_m: float, least_picks: int, reach_m: float
) -> None:
    given = np.load(source)
    km_per_m = SPEED_KMPS / float(given["speed_mps"])
    position_km, margin_km, rim_km = km_per_m * given["position_m"], km_per_m * MARGIN_M, km_per_m * 50
    stations = pd.DataFrame(position_km * [1, 1, -1], columns=list("xyz")).assign(
        id=lambda d: d.index.astype(str)
    )
    picks = pd.DataFrame({"station": given["placement"].astype(str), "time": given["time_s"], "phase": "P"})
    edges = np.linspace(
        position_km[:, :2].min(axis=0) - rim_km, position_km[:, :2].max(axis=0) + rim_km, tiles + 1
    )
    sound, count, cpu_s = np.full(len(picks), -1), 0, 0.0
    for column, row in itertools.product(range(tiles), repeat=2):
        low, high = edges[[column, row], [0, 1]], edges[[column + 1, row + 1], [0, 1]]
        near = ((position_km[:, :2] > low - margin_km) & (position_km[:, :2] < high + margin_km)).all(axis=1)
        rows = np.flatnonzero(near[given["placement"]])
        if near.sum() < least_picks:
            continue
        ground_km = stations.z[near].median()
        associator = pyocto.OctoAssociator(
            xlim=(low[0] - rim_km, high[0] + rim_km),
            ylim=(low[1] - rim_km, high[1] + rim_km),
            zlim=(ground_km - SLAB_M * km_per_m, ground_km + SLAB_M * km_per_m),
            velocity_model=pyocto.VelocityModel0D(
                SPEED_KMPS, SPEED_KMPS / 2, tolerance_s, reach_m * km_per_m
            ),
            time_before=2.0,
            min_node_size=node_m * km_per_m,
            min_node_size_location=5 * km_per_m,
            pick_match_tolerance=tolerance_s,
            min_interevent_time=0.05,
            n_picks=least_picks,
            n_p_picks=least_picks,
            n_s_picks=0,
            n_p_and_s_picks=0,
            time_slicing=60.0,
            min_pick_fraction=0.7,
            location_split_depth=4,
            location_split_return=2,
            refinement_iterations=2,
            n_threads=1,
        )
        began_s = time.process_time()
        events, assigned = associator.associate(
            picks.iloc[rows].reset_index(drop=True), stations[near].copy()
        )
        cpu_s += time.process_time() - began_s
        for event in events.itertuples():
            if low[0] <= event.x < high[0] and low[1] <= event.y < high[1]:
                sound[rows[assigned.pick_idx[assigned.event_idx == event.idx]]] = count
                count += 1
    np.savez(target, sound=sound, cpu_s=cpu_s)


if __name__ == "__main__":
    main(
        sys.argv[1],
        sys.argv[2],
        int(sys.argv[3]),
        float(sys.argv[4]),
        float(sys.argv[5]),
        int(sys.argv[6]),
        float(sys.argv[7]),
    )

"""The kinds of sound, and the noise laws that each seed draws, so that no estimator can rely on one set."""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats

KINDS = ("gunshot", "chainsaw", "other", "horn", "heartbeat")
GUNSHOT, CHAINSAW, OTHER, HORN, HEARTBEAT = range(len(KINDS))
NUM_LABELS = 3
"""A detector that errs picks among the first three kinds."""

PATHS = ("direct", "echo", "false", "heartbeat", "crack")
DIRECT, ECHO, FALSE, BEAT, CRACK = range(len(PATHS))

SORTS = ("bang", "rifle", "lasting", "moving", "aloft")
SPELLS = ("rain", "birdsong")

ORDINARY, BIRD = range(2)
"""What made a bang."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Laws:
    half_range_m: Floats  # by kind: half the arrays detect a sound this far off
    jitter_s: Floats  # by kind: standard deviation of a clear onset
    fade_width: float  # detection fades over this share of the half range
    faint_lag_s: float  # mean lateness of an onset at the half range
    path_bias_s: float  # standard deviation of the fixed delay of a 600 m path
    dead_time_s: float
    direction_median_rad: float
    direction_tail: float  # degrees of freedom of Student's t
    elevation_factor: float  # elevation error over azimuth error
    echo_share: float  # of the reports that sounds cause
    false_share: float  # of all detections
    wrong_label_share: float
    stray_hz: float = 0.0  # an average array's false detections, beyond those of `false_share`


def draw_laws(rng: np.random.Generator) -> Laws:
    return Laws(
        half_range_m=rng.uniform([740, 600, 550, 700], [800, 680, 600, 800]),
        jitter_s=rng.uniform([0.001, 0.010, 0.004, 0.003], [0.003, 0.050, 0.015, 0.008]),
        fade_width=rng.uniform(0.08, 0.14),
        faint_lag_s=rng.uniform(0.002, 0.006),
        path_bias_s=rng.uniform(0.003, 0.008),
        dead_time_s=rng.uniform(0.04, 0.10),
        direction_median_rad=np.radians(rng.uniform(2, 6)),
        direction_tail=rng.uniform(3, 5),
        elevation_factor=rng.uniform(1.4, 2.2),
        echo_share=rng.uniform(0.10, 0.15),
        false_share=rng.triangular(0.05, 0.12, 0.40),
        wrong_label_share=rng.uniform(0.05, 0.20),
    )


def noisier(laws: Laws, factor: float) -> Laws:
    """Multiplies the errors of time and direction, and the odds that a detection is false."""
    false_odds = factor * laws.false_share / (1 - laws.false_share)
    return replace(
        laws,
        jitter_s=factor * laws.jitter_s,
        faint_lag_s=factor * laws.faint_lag_s,
        path_bias_s=factor * laws.path_bias_s,
        direction_median_rad=factor * laws.direction_median_rad,
        false_share=false_odds / (1 + false_odds),
    )


def very_noisy(laws: Laws, rng: np.random.Generator) -> Laws:
    """Laws at and beyond the bad end of the usual ranges."""
    return replace(
        noisier(laws, rng.uniform(1.1, 1.5)),
        direction_median_rad=np.radians(rng.uniform(5.5, 8)),
        false_share=rng.uniform(0.3, 0.5),
    )

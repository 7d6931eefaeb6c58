"""Dates candidates by their clocks' receipts, and turns those clocks' errors into a few unknowns.

Receipts give each run of a clock a Gaussian process. Its covariance among the times of one run's sounds is
cut to its principal components, which the fit estimates. What is left over counts as noise.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.estimator.options import PriorOptions
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, ClockIndex
from soundfix.model.report import REPORT
from soundfix.model.tables import ranks, recast

_LEAST_CORRECTION_S, _CORRECTION_SIGMAS = 0.25, 6.0  # A lead that has changed by more is another run's.


class ClockErrors(NamedTuple):
    """A candidate's error is its `slopes` times its clock's terms, which have unit variance, plus noise."""

    clock: Ints
    slopes: Floats
    noise_s2: Floats
    num_clocks: int


def runs_of(receipts: Receipts, rows: Table) -> Ints:
    """Return the run that dates each report or candidate, or NO_ROW."""
    steady = np.flatnonzero(~receipts.runs["queued"])
    reports = rows if rows.dtype == REPORT else recast(rows, REPORT)
    return np.asarray(np.append(steady, NO_ROW)[ClockIndex(receipts.runs[steady]).read(reports)[0]])


def date(candidates: Table, sound: Ints, receipts: Receipts, options: PriorOptions) -> ClockErrors:
    """Bring the candidates' leads up to date, and return their errors. `sound` numbers their sounds."""
    if not len(candidates):
        return ClockErrors(sound, np.zeros((0, options.clock_terms)), np.zeros(0), 0)
    run = runs_of(receipts, candidates)
    keys = np.column_stack([candidates["array"], candidates["boot"], run, sound])
    moments, first, moment = np.unique(keys, axis=0, return_index=True, return_inverse=True)
    clocks, owner = np.unique(moments[:, :3], axis=0, return_inverse=True)
    place = ranks(owner)
    cell, shape = (
        (owner[moment], place[moment]),
        (len(clocks), max(int(place.max()) + 1, options.clock_terms)),
    )
    times_s, is_used = np.zeros(shape), np.zeros(shape, bool)
    times_s[owner] = candidates["array_time_s"][first, None]
    times_s[owner, place], is_used[owner, place] = candidates["array_time_s"][first], True
    leads_s, covariances_s2, is_exact = receipts.posterior(clocks[:, 2], times_s)
    is_exact &= is_used & (clocks[:, 2:] != NO_ROW)

    # A sound keeps the time that its direct reports gave it, even if their clocks prove to have stepped.
    limits_s = np.maximum(_LEAST_CORRECTION_S, _CORRECTION_SIGMAS * candidates["lead_sigma_s"])
    is_kept = (candidates["chance"] > 0.5) & (np.abs(leads_s[cell] - candidates["lead_s"]) > limits_s)
    is_exact[cell[0][is_kept], cell[1][is_kept]] = False
    read = is_exact[cell]
    candidates["lead_s"][read] = leads_s[cell][read]
    variances_s2 = np.diagonal(covariances_s2, axis1=1, axis2=2).clip(0)
    candidates["lead_sigma_s"][read] = np.sqrt(variances_s2[cell][read])

    # Of a lead whose receipts are gone, only the sigma is known. Two such share the error of the sharper.
    sigmas_s = np.zeros(shape)
    sigmas_s[cell] = candidates["lead_sigma_s"] * ~read
    fading = np.exp(-np.abs(times_s[:, :, None] - times_s[:, None]) / options.lead_memory_s)
    covariances_s2 = covariances_s2 * (is_exact[:, :, None] & is_exact[:, None])
    covariances_s2 += np.minimum(sigmas_s[:, :, None], sigmas_s[:, None]) ** 2 * fading
    values, vectors = np.linalg.eigh(covariances_s2)
    slopes = (vectors * np.sqrt(values.clip(0))[:, None])[cell][:, -options.clock_terms :]
    noise_s2 = np.diagonal(covariances_s2, axis1=1, axis2=2)[cell] - np.square(slopes).sum(axis=1)
    return ClockErrors(cell[0], slopes, noise_s2.clip(0), len(clocks))

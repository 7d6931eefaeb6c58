"""Cuts a patch out of a site's belief, and puts it back, so that a sound's cost does not grow with the site.

A patch is fitted from its priors and its own arrays' reports. Reports from outside are left out, which loses
a little and counts nothing twice. Only its inner part is put back, since the rim lacks half its evidence.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.belief import HEIGHT, LAG, ORIGIN, Belief, Sound
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.tables import joined


class Patch:
    """`belief` is a working copy. The site is unchanged until `commit`, and must not change before it."""

    def __init__(self, site: Belief, centre_m: Floats, unplaced: Ints) -> None:
        """The `unplaced` arrays might be anywhere, so every patch holds them."""
        self._site, options, placements = site, site.options.patch, site.placements
        self.centre_m = centre_m
        distances_m = np.linalg.norm(placements["state"][:, :2] - centre_m, axis=1)
        order = np.argsort(distances_m, kind="stable")
        nearest = np.sort(np.unique(placements["array"][order], return_index=True)[1])
        self.is_whole_site = len(nearest) <= options.most_arrays
        nearest = order[nearest[: options.most_arrays]]
        self.arrays = np.union1d(placements["array"][nearest], unplaced)
        self._radius_m = np.inf if self.is_whole_site else float(distances_m[nearest[-1]])
        self._is_inside = np.isin(placements["array"], self.arrays)
        self._originals, self._spare = self._choose_sounds()
        sounds = [sound.copy() for sound in self._originals]
        self._is_fitted = self._is_inside & self._are_needed(sounds)
        learned = replace(site.learned, retriggers_s=dict(site.learned.retriggers_s))
        self.belief = replace(site, learned=learned, placements=placements[self._is_fitted], sounds=sounds)
        self._before = self.belief.placements.copy()

    def commit(self) -> None:
        """Give the site what the patch has learned. Placements may have been added to it, but not removed."""
        site, patch, before = self._site, self.belief, self._before
        self._keep_levels()
        placements, old = patch.placements.copy(), patch.placements[: len(before)]
        distances_m = np.linalg.norm(old["state"][:, :2] - self.centre_m, axis=1)
        is_rim = (distances_m > site.options.patch.inner_share * self._radius_m) & (
            old["spot"] == before["spot"]
        )
        is_rim &= old["num_direct"] <= before["num_direct"]
        placements[: len(before)][is_rim] = before[is_rim]
        placements["until_s"] = patch.placements["until_s"]
        placements = joined(site.placements[~self._is_fitted], placements)
        placements = placements[placements["from_s"] < placements["until_s"]]
        site.placements = placements[np.lexsort((placements["from_s"], placements["array"]))]
        partial = {sound.number for sound in self._originals if not self._holds(sound)}
        replaced = {sound.number for sound in (*self._originals, *self._spare)} - partial
        kept = [sound for sound in site.sounds if sound.number not in replaced]
        kept += [sound for sound in patch.sounds if sound.number not in partial]
        site.sounds, site.learned = sorted(kept, key=lambda sound: sound.time_s), patch.learned

    def _holds(self, sound: Sound) -> bool:
        inside = np.isin(sound.direct["array"], self.arrays)
        return bool(inside.sum() >= self._site.options.patch.whole_share * len(inside))

    def _choose_sounds(self) -> tuple[list[Sound], list[Sound]]:
        """Return the sounds to fit, oldest first, and those to forget. New ones and new spots come first."""
        site, options = self._site, self._site.options.patch
        places_m = np.reshape([sound.state[:2] for sound in site.sounds], (-1, 2))
        rows = np.flatnonzero(np.linalg.norm(places_m - self.centre_m, axis=1) < self._radius_m)[::-1]
        repeats = np.tril(cdist(places_m[rows], places_m[rows]) < options.spot_m, -1).sum(axis=1)
        chosen = rows[repeats < options.sounds_per_spot]
        # A spell's sounds share one air, so they must not push out all those of other hours.
        gaps_s = -np.diff([site.sounds[row].time_s for row in chosen], prepend=np.inf)
        is_later = (gaps_s < options.lone_s) | (np.cumsum(gaps_s >= options.lone_s) > options.lone_sounds)
        chosen = np.sort(chosen[np.argsort(is_later, kind="stable")[: options.most_sounds]])
        spare = (site.sounds[row] for row in np.setdiff1d(rows, chosen))
        return [site.sounds[row] for row in chosen], [sound for sound in spare if self._holds(sound)]

    def _are_needed(self, sounds: list[Sound]) -> Mask:
        """Return the placements that may bear on a fit. Those that ended before all its sounds only stay."""
        placements = self._site.placements
        is_last = np.diff(placements["array"], append=-1) != 0
        first_s = min((sound.time_s for sound in sounds), default=-np.inf)
        return np.asarray(is_last | placements["is_stale"] | (placements["until_s"] > first_s))

    def _keep_levels(self) -> None:
        """No report shows a lag or a height that all share, so the patch keeps those of its surroundings."""
        patch, before = self.belief, self._before
        rows = np.flatnonzero((before["num_direct"] > 0) | self.is_whole_site | ~before["num_direct"].any())
        rows = rows[patch.placements["spot"][rows] == before["spot"][rows]]
        if not len(rows):
            return
        changes = (patch.placements["state"][rows] - before["state"][rows]).mean(axis=0)
        rise_m = changes[HEIGHT] * np.isnan(before["prior_m"][:, HEIGHT]).all()
        lag_s = changes[LAG] * (not patch.true_clocks and not self.is_whole_site)
        patch.placements["state"][:, [HEIGHT, LAG]] -= rise_m, lag_s
        patch.placements["sighted_offset_s"] -= lag_s
        for sound in patch.sounds:
            sound.state[[HEIGHT, ORIGIN]] += -rise_m, lag_s

"""Fits a map to its ties, says why any are refused, and finds how much distortion they leave likely."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.georeference.distortion import share_left
from soundfix.calibrate.georeference.georeference import Georeference, georeference, project, sigmas_m
from soundfix.calibrate.georeference.swaps import unswapped
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tie import MIRRORED, SWAPPED, Tie

_NO_AGREEMENT = "its frame has no two ties that are well apart and agree with most of the others"
_MORE_TIES = "; two more ties, well off the line of the others, will settle it"
# Three ties are also a mirror image if two of them were given each other's names. So more are asked for until
# this many show it, and this many more than agree with the map as it stands.
_MIRRORING_TIES, _MIRRORING_LEAD = 4, 2
_PLAIN_TIES = 24
_SLIGHT_SHARE = 0.1  # of a tie's variance; a lesser distortion is not worth a second fit
# Ties that crest shifts should have moved, and did not, leave at least this share of the shifts' variance,
# since another slope may have swung further than theirs.
_LEAST_SHIFT_SHARE = 0.25
# That variance is multiplied by this on the Earth, where no fit to the ground takes up a part of the swing.
_TIED_SHIFT_MARGIN = 1.3
# Ties that find no bending leave at least this share of its variance, for what lies between and beyond them.
_LEAST_BENDING_SHARE = 0.2
_CLAIM_TIES = 8.0  # What the ties claim of their own errors counts as much as the scatter of so many.


class TieFit(NamedTuple):
    """The default is that of a map with no ties."""

    fit: Georeference | None = None
    distortion_share: float = 1.0
    shift_share: float = 1.0
    bending_share: float = 1.0
    """The three multiply the variances of the map's possible distortion, crest shifts and bending."""
    refused: tuple[tuple[int, str], ...] = ()
    """The index and the cause of each tie that was set aside."""


class TieFitter:
    """For one map. Ties that disagree take most of a second to explain, so the last answer is kept."""

    def __init__(self, left_handed: bool) -> None:
        self._left_handed = left_handed
        self._asked: object = None
        self._explained: tuple[Georeference | None, str] = None, ""

    def fit(
        self,
        ties: list[Tie],
        tied: Table,
        possible_m2: Floats,
        patches: Ints,
        *,
        num_patches: int,
        spread_m2: float,
        scale_sigma: float,
        tilt_sigma_rad: float,
        origin: tuple[float, float] | None,
    ) -> TieFit:
        """Each tie has its placement in `tied`, its `Distortion.variance_m2`, and its patch.

        `spread_m2` is the mean squared distance of all the map's arrays from their middle.
        """
        if len(ties) < 2:
            return TieFit()
        bending_m2 = np.trace(tied["bending_covariance_m2"], axis1=1, axis2=2) / 2
        map_m2 = bending_m2 + tied["position_sigma_m"] ** 2
        shift_m2 = np.vecdot(tied["crest_shift_m"], tied["crest_shift_m"]) / 2

        def fitting(ties: list[Tie], mirrored: bool = False, share: float = 1.0) -> Georeference | None:
            covariance_m2 = (map_m2 + shift_m2 + share * possible_m2)[:, None, None] * np.eye(2)
            reflected = mirrored != self._left_handed
            return georeference(
                tied["position_m"], ties, scale_sigma, covariance_m2, origin, tilt_sigma_rad, reflected
            )

        asked = ties, tied["position_m"].tobytes(), round(math.log(scale_sigma * tilt_sigma_rad), 1)
        if asked != self._asked:
            self._asked, self._explained = asked, _explain(fitting, ties)
        fit, cause = self._explained
        if fit is None:
            return TieFit(refused=tuple((index, cause) for index in range(len(ties))))
        share, misses = 1.0, _PatchMisses(fit, ties, tied, patches, spread_m2)
        if (possible_m2 > _SLIGHT_SHARE * (sigmas_m(ties) ** 2 + map_m2 + shift_m2)).any():
            share = misses.share_left(possible_m2, bending_m2 + shift_m2)
            fit = fitting(ties, share=share) or fit
            misses = _PatchMisses(fit, ties, tied, patches, spread_m2)
        shift_share = max(misses.share_left(shift_m2, bending_m2), _LEAST_SHIFT_SHARE)
        # Ties say nothing of the patches that have none.
        least = max(_LEAST_BENDING_SHARE, 1 - len(misses) / num_patches)
        bending_share = misses.share_left(bending_m2, share * possible_m2 + shift_m2)
        if bending_share < 1 or not misses.know_their_scatter:
            bending_share = min(max(misses.share_left(bending_m2, 0 * bending_m2), least), 1.0)
        return TieFit(fit, share, _TIED_SHIFT_MARGIN * shift_share, bending_share, fit.rejected)


class _PatchMisses:
    """How far the ties that agreed miss their fit, as a mean for each patch of the map.

    A map's errors are shared by neighbours, and the ties' own are not. So a patch's mean shows the map's
    error far better than one tie does, and the scatter within patches shows how good the ties really are.
    """

    def __init__(
        self, fit: Georeference, ties: list[Tie], tied: Table, patches: Ints, spread_m2: float
    ) -> None:
        self._agreed = agreed = np.isin(
            np.arange(len(tied)), [index for index, _ in fit.rejected], invert=True
        )
        own_m2 = (sigmas_m(ties) ** 2 + tied["position_sigma_m"] ** 2)[agreed]
        misses_m = (project(fit.origin_lat_lon, ties) - fit.apply(tied["position_m"])[:, :2] @ [1, 1j])[
            agreed
        ]
        self._patch, self._weights = np.unique(patches[agreed], return_inverse=True)[1], 1 / own_m2
        self._totals = np.bincount(self._patch, self._weights)
        means_m = self._mean(misses_m.real) + 1j * self._mean(misses_m.imag)
        misfit, freedom = (
            self._weights @ np.abs(misses_m - means_m[self._patch]) ** 2 / 2,
            agreed.sum() - len(self),
        )
        self.know_their_scatter = bool(freedom > _CLAIM_TIES)
        self._misses_m = np.abs(means_m)
        self._own_m2 = (_CLAIM_TIES + misfit) / (_CLAIM_TIES + freedom) / self._totals
        self._spread = tied["position_m"][agreed, :2].var(axis=0).sum() / spread_m2

    def __len__(self) -> int:
        return len(self._totals)

    def share_left(self, possible_m2: Floats, other_m2: Floats) -> float:
        """Return `distortion.share_left` of one of the map's errors, beside its others. Both are by tie."""
        known_m2 = self._own_m2 + self._mean(other_m2[self._agreed])
        return share_left(self._misses_m, known_m2, self._mean(possible_m2[self._agreed]), self._spread)

    def _mean(self, values: Floats) -> Floats:
        return np.asarray(np.bincount(self._patch, self._weights * values) / self._totals)


def _explain(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> tuple[Georeference | None, str]:
    """Return the fit of the ties, or None and the cause. If they fit badly, a shared fault is sought."""
    fit = fitting(ties)
    if fit is not None and not fit.rejected and fit.doubt == 1:
        return fit, ""
    # Every large survey has blunders. So many ties that agree, and would not if mirrored, share no fault.
    if fit is not None and len(ties) - len(fit.rejected) >= _PLAIN_TIES and not fit.is_unchecked:
        return fit, _NO_AGREEMENT
    image = fitting(ties, mirrored=True) if len(ties) > 2 else None
    plain, mirrored = (
        (len(ties) - len(each.rejected), -each.doubt) if each else (0, 0.0) for each in (fit, image)
    )
    if (fit is None or fit.rejected) and _look_swapped(fitting, ties):
        return None, f"{SWAPPED}, or {MIRRORED}" if mirrored > plain else SWAPPED
    if mirrored[0] >= max(_MIRRORING_TIES, plain[0] + _MIRRORING_LEAD):
        return None, MIRRORED
    return (None, MIRRORED + _MORE_TIES) if mirrored > plain else (fit, _NO_AGREEMENT)


def _look_swapped(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> bool:
    """Swapping mirrors and stretches the ties. Two show only the stretch, so they may pass unnoticed."""
    if any(abs(tie.lon) > 90 for tie in ties):
        return False
    fit = fitting([unswapped(tie) for tie in ties])
    return fit is not None and not fit.rejected

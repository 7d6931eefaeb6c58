"""Fits a map to its ties, says why any are refused, and finds how much distortion they leave likely."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.publishing.distortion import share_left
from soundfix.calibrate.publishing.georeference import Georeference, georeference, sigmas_m
from soundfix.model.arrays import Floats, Table
from soundfix.model.tie import Tie

_NO_AGREEMENT = "its frame has no two ties that are well apart and agree with most of the others"
_SWAPPED = "latitude and longitude look swapped"
_MIRRORED = "the ties are the map's mirror image, so the arrays' axes look left-handed"
_MORE_TIES = "; two more ties, well off the line of the others, will settle it"
# Three ties are also a mirror image if two of them were given each other's names. So a map is mirrored on the
# word of this many, and this many more than agree with it as it stands.
_MIRRORING_TIES, _MIRRORING_LEAD = 4, 2
_SLIGHT_SHARE = 0.1  # of a tie's variance; a lesser distortion is not worth a second fit
# Ties that crest shifts should have moved, and did not, leave at least this share of the shifts' variance,
# since another slope may have swung further than theirs.
_LEAST_SHIFT_SHARE = 0.25
# That variance is multiplied by this on the Earth, where no fit to the ground takes up a part of the swing.
_TIED_SHIFT_MARGIN = 1.3


class TieFit(NamedTuple):
    """The default is that of a map with no ties."""

    fit: Georeference | None = None
    distortion_share: float = 1.0
    shift_share: float = 1.0
    """This and the last multiply the variances of the map's possible distortion and of its crest shifts."""
    refused: tuple[tuple[int, str], ...] = ()
    """The index and the cause of each tie that was set aside."""


class TieFitter:
    """For one map. Ties that disagree take most of a second to explain, so the last answer is kept."""

    def __init__(self) -> None:
        self._asked: object = None
        self._explained: tuple[Georeference | None, str] = None, ""

    def fit(
        self,
        ties: list[Tie],
        tied: Table,
        possible_m2: Floats,
        *,
        spread_m2: float,
        scale_sigma: float,
        tilt_sigma_rad: float,
        origin: tuple[float, float] | None,
    ) -> TieFit:
        """`tied` has each tie's placement, and `possible_m2` its `Distortion.variance_m2`.

        `spread_m2` is the mean squared distance of all the map's arrays from their middle.
        """
        if len(ties) < 2:
            return TieFit()
        map_m2 = np.trace(tied["bending_covariance_m2"], axis1=1, axis2=2) / 2 + tied["position_sigma_m"] ** 2
        shift_m2 = np.vecdot(tied["crest_shift_m"], tied["crest_shift_m"]) / 2

        def fitting(ties: list[Tie], mirrored: bool = False, share: float = 1.0) -> Georeference | None:
            covariance_m2 = (map_m2 + shift_m2 + share * possible_m2)[:, None, None] * np.eye(2)
            return georeference(
                tied["position_m"], ties, scale_sigma, covariance_m2, origin, tilt_sigma_rad, mirrored
            )

        asked = ties, tied["position_m"].tobytes(), round(math.log(scale_sigma * tilt_sigma_rad), 1)
        if asked != self._asked:
            self._asked, self._explained = asked, _explain(fitting, ties)
        fit, cause = self._explained
        if fit is None:
            return TieFit(refused=tuple((index, cause) for index in range(len(ties))))
        share, known_m2 = 1.0, sigmas_m(ties) ** 2 + map_m2
        if (possible_m2 > _SLIGHT_SHARE * (known_m2 + shift_m2)).any():
            share = _share_left(fit, tied, spread_m2, known_m2 + shift_m2, possible_m2)
            fit = fitting(ties, fit.mirrored, share) or fit
        shift_share = max(_share_left(fit, tied, spread_m2, known_m2, shift_m2), _LEAST_SHIFT_SHARE)
        return TieFit(fit, share, _TIED_SHIFT_MARGIN * shift_share, fit.rejected)


def _share_left(
    fit: Georeference, tied: Table, spread_m2: float, known_m2: Floats, possible_m2: Floats
) -> float:
    """Return `share_left` for the ties that agreed."""
    agreed = np.isin(np.arange(len(tied)), [index for index, _ in fit.rejected], invert=True)
    spread = tied["position_m"][agreed, :2].var(axis=0).sum() / spread_m2
    return share_left(fit.misses_m[agreed], known_m2[agreed], possible_m2[agreed], spread)


def _explain(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> tuple[Georeference | None, str]:
    """Return the fit of the ties, or None and the cause. If they fit badly, a shared fault is sought."""
    fit = fitting(ties)
    if fit is not None and not fit.rejected and fit.doubt == 1:
        return fit, ""
    image = fitting(ties, mirrored=True) if len(ties) > 2 else None
    plain, mirrored = (
        (len(ties) - len(each.rejected), -each.doubt) if each else (0, 0.0) for each in (fit, image)
    )
    if (fit is None or fit.rejected) and _look_swapped(fitting, ties):
        return None, f"{_SWAPPED}, or {_MIRRORED}" if mirrored > plain else _SWAPPED
    if mirrored[0] >= max(_MIRRORING_TIES, plain[0] + _MIRRORING_LEAD):
        return image, ""
    return (None, _MIRRORED + _MORE_TIES) if mirrored > plain else (fit, _NO_AGREEMENT)


def _look_swapped(fitting: Callable[..., Georeference | None], ties: list[Tie]) -> bool:
    """Swapping mirrors and stretches the ties. Two show only the stretch, so they may pass unnoticed."""
    if any(abs(tie.lon) > 90 for tie in ties):
        return False
    fit = fitting([Tie(tie.array, tie.lon, tie.lat, tie.accuracy_m) for tie in ties])
    return fit is not None and not fit.rejected

"""The radio's delays, and what a report's receipt therefore says of its array's clock."""

import numpy as np
from scipy import ndimage

from soundfix.calibrate.clocks.receipts.radio_delay import LONGEST_LAG_S, Links
from soundfix.calibrate.clocks.receipts.shared_lags import SharedLags
from soundfix.model.arrays import Floats, Ints, Table

QUANTILES = (0.02, 0.25, 0.5, 0.75, 0.9)  # for a prompt delay, the spread, the usual one and a slow one
_FIRST_DELAYS_S = (0.2, 0.3, 0.5, 0.7, 1.0)  # at those, until some are seen
LONGEST_DELAY_S = 20.0  # a longer one is a backlog's
# A look weighs by its share of so many reports, up to this weight, since it may be at an odd moment.
_MEMORY_REPORTS = 2000.0
_MOST_WEIGHT = 0.1
_LOOK_REPORTS = 40  # the quartiles of fewer may be those of a few that were held up
_SETTLED_WEIGHT = 0.5  # of a full memory
_LEAST_SIGMA_S = 0.05  # site time is on the service's clock no better than this
_HELD_UP_SIGMAS = 4.0  # behind its array's promptest, a report has been sent again
_LEAST_TOLERANCE_S = 0.5  # even a steady link stalls for this long now and then


class Radio:
    """Running quantiles of the time from an onset to its report's receipt, over the whole site."""

    def __init__(
        self, known_s: tuple[float, ...] = (), proven_lag: tuple[float, float] | None = None
    ) -> None:
        self._delays_s = np.array(known_s or _FIRST_DELAYS_S)
        self._weight = _SETTLED_WEIGHT if known_s else 0.0
        self._gathered_s = np.zeros(0)
        self.links, self.shared_lags = Links(), SharedLags(proven_lag)
        self.in_slow_spell = False
        """Its delays are then not learned, or its usual ones would afterwards pass for a step."""

    @property
    def known_s(self) -> tuple[float, ...]:
        """What another may carry on from; nothing until it has settled."""
        return tuple(self._delays_s.tolist()) if self._weight >= _SETTLED_WEIGHT else ()

    @property
    def usual_s(self) -> float:
        return float(self._delays_s[2])

    @property
    def early_s(self) -> float:
        """How long before their onsets prompt reports seem to come. Site time is at least so far ahead."""
        return max(-float(self._delays_s[0]), 0.0)

    def discount_earliness(self) -> None:
        """Take that error of site time out of the delays."""
        self._delays_s += self.early_s

    @property
    def excess_s(self) -> float:
        """How much longer the usual report takes than a prompt one, whatever the error of site time."""
        return self.excess_of_s(1.0)

    def excess_of_s(self, share: float) -> float:
        """Return `excess_s` for the reports of the fastest links, which are this share of all."""
        return float(np.interp(share / 2, QUANTILES, self._delays_s) - self._delays_s[0])

    @property
    def slow_s(self) -> float:
        """Nine in ten reports are no later."""
        return float(self._delays_s[4])

    @property
    def slowest_s(self) -> float:
        """The same, unless some link is known to be too slow for its delays to count among those."""
        longest_s = self.links.longest_s
        return max(self.slow_s, longest_s * (longest_s > LONGEST_DELAY_S))

    @property
    def sigma_s(self) -> float:
        """The error of a clock read from receipts. More reports do not help, as each link has its own lag."""
        return max(float(self._delays_s[3] - self._delays_s[1]), _LEAST_SIGMA_S)

    @property
    def tolerance_s(self) -> float:
        """How far the radio alone takes a live delivery's delay from its link's usual one."""
        return max(_HELD_UP_SIGMAS * self.sigma_s, _LEAST_TOLERANCE_S)

    def learn(self, delays_s: Floats) -> None:
        """Take the delays of reports whose clocks are well known."""
        if self.in_slow_spell:
            return
        usual_s = self._gathered_s = np.append(self._gathered_s, delays_s[np.abs(delays_s) < LONGEST_DELAY_S])
        if len(usual_s) >= _LOOK_REPORTS:
            self._gathered_s = np.zeros(0)
            weight = min(len(usual_s) / _MEMORY_REPORTS, _MOST_WEIGHT)
            errors_s = np.quantile(usual_s, QUANTILES) - self._delays_s
            if self._weight:
                # A slow gateway may have sent most of one look. That says little of the usual delay.
                errors_s[:3] = np.where(errors_s[:3] > LONGEST_LAG_S, _LEAST_TOLERANCE_S, errors_s[:3])
            self._weight += weight * (1 - self._weight)
            # Once it is known it changes gradually, so that clocks which step together are still seen to.
            most_s = self.sigma_s if self._weight > _SETTLED_WEIGHT else np.inf
            self._delays_s += errors_s.clip(-most_s, most_s) * weight / self._weight
            self._delays_s.sort()

    def lags_shown_s(self, arrays: Ints, late_s: Floats) -> Floats:
        """Return the lags of some reports' links, or 0 for those that came nearer to the usual delay."""
        lags_s = self.links.lags_s(arrays, self.usual_s)
        return np.where(np.abs(late_s - lags_s) < np.abs(late_s), lags_s, 0.0)

    def offsets_s(self, reports: Table, arrays: Ints) -> Floats:
        """Return each array's clock less the site's, by the receipt of its reports among these."""
        ahead_s, of_report = reports["array_time_s"] - reports["received_s"], reports["array"]
        promptest_s = np.full(of_report.max(initial=0) + 1, -np.inf)
        np.maximum.at(promptest_s, of_report, ahead_s)
        prompt = ahead_s > promptest_s[of_report] - _HELD_UP_SIGMAS * self.sigma_s
        return np.asarray(ndimage.median(ahead_s[prompt], of_report[prompt], arrays) + self.usual_s)

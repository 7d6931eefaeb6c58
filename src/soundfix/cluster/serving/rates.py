"""How often things have lately happened."""

import math
import time


class Rate:
    """An exponential mean of how many things happen a second."""

    def __init__(self, over_s: float) -> None:
        self._over_s, self._hz, self._noted_s = over_s, 0.0, -math.inf

    @property
    def hz(self) -> float:
        """As of now."""
        return self._hz * math.exp((self._noted_s - time.monotonic()) / self._over_s)

    def add(self, count: int) -> None:
        """Note that so many have just happened."""
        self._hz, self._noted_s = self.hz + count / self._over_s, time.monotonic()

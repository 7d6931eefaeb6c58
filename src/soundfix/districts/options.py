"""What an operator may say of how a site is cut."""

from dataclasses import dataclass

_WHOLE_UP_TO = 2  # districts' worth of arrays. Below that, margins would cost more than cutting saves.


@dataclass(frozen=True, slots=True)
class DistrictOptions:
    """The defaults suit real sites. Smaller districts let a test have many of them."""

    own_arrays: int = 2000
    """About how many arrays a district is home to."""
    margin_m: float = 1400.0

    @property
    def most_uncut(self) -> int:
        """A site with more arrays than this is cut."""
        return _WHOLE_UP_TO * self.own_arrays

"""When work that waits is so old that it is a problem, and how a problem words that age."""

BEHIND_S = 30.0
"""A failover or a burst is over well within this, so whatever has waited longer is not keeping up."""


def rough_age(age_s: float) -> str:
    """Return an age of at least `BEHIND_S`, rounded down. The log stores the words, so they change seldom."""
    if age_s < 60:
        return f"{BEHIND_S:.0f} s"
    return f"{age_s // 60:.0f} min" if age_s < 7200 else f"{age_s // 3600:.0f} h"

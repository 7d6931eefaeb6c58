"""Working space for the kernels that follow runs."""

import numpy as np

from soundfix.locate.kernels.kernel import Record
from soundfix.locate.state.memory import MAX_MEMBERS, RUN
from soundfix.locate.state.scene import MAX_NEAR

STILL, MOVING, ALOFT = range(3)
"""The sorts of run, as places in its `sort_odds`."""
ON_TRIAL = -np.inf
"""The `heard_s` of a run that has not yet been found."""
LAG_S = 1.5
"""The newest reports are of sounds made about this long ago, so that is the moment of a run's state."""
STATE = 5
STEPS = 24
"""The places along a seed's ray at which a run is sought."""
_MOST_RAYS, _MOST_MISTAKEN, _MOST_SOUNDS = 128, 16, 64

_WORK = np.dtype(
    [
        ("complete_s", "f8"),  # before this time the reports are not all there, so silence says nothing
        ("information", "f8", (STATE, STATE)),  # this and the next come from the reports alone
        ("gradient", "f8", STATE),
        ("pull", "f8", STATE),  # the gradient with a prior's added
        ("step", "f8", STATE),
        ("sort_evidence", "f8", 3),
        ("fleeting", "f8"),  # the share of arrays' own streams that would not last the span in hand
        ("extent_var", "f8"),  # how far on each axis its members' rays pass from it, beyond their own errors
        ("misfit", "f8"),  # the members' mean squared sigmas of azimuth
        ("member_range_m", "f8", MAX_MEMBERS),
        ("member_made_s", "f8", MAX_MEMBERS),
        ("member_repeats", "f8", MAX_MEMBERS),  # the members from the same array, itself included
        ("member_mean_s", "f8", MAX_MEMBERS),  # the mean of their times, less its own
        ("mistaken", "i8", _MOST_MISTAKEN),  # the events of bangs that a new run explains better
        ("num_mistaken", "i8"),
        ("sounds", "i8", _MOST_SOUNDS),  # the tracks that a crag may have echoed: see crags.py
        ("sound_shares", "f8", _MOST_SOUNDS),
        ("reached_s", "f8", _MOST_SOUNDS),
        # The rest are by post in `scratch`.
        ("range", "f8", MAX_NEAR),  # in half ranges of the run's family
        ("odds", "f8", MAX_NEAR),  # on its reports if it hears the run, against not hearing it
        ("rate_hz", "f8", MAX_NEAR),  # at which it reports the run, if it does
        ("rays", "i8", _MOST_RAYS),
        ("step_m", "f8", STEPS),
        ("votes", "f8", STEPS),
        ("voters", "i8", STEPS),
        ("arrays_votes", "f8", STEPS),
    ],
    align=True,
)


class Workspace:
    def __init__(self) -> None:
        self.work: Record = np.zeros(1, _WORK)[0]
        self.work["complete_s"] = -np.inf
        self.drafts = np.zeros(1, RUN)
        """A run that is being guessed, or a line of one."""

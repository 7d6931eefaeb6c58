"""The locator's policy: how much evidence is enough, and what is worth a revision."""

from dataclasses import astuple, dataclass, fields

import numpy as np

from soundfix.locate.kernels.kernel import Record


@dataclass(frozen=True, slots=True)
class LocatorOptions:
    """Odds are natural logarithms of the odds on a sound against chance reports."""

    publish_odds: float = 2.0
    """Enough to publish. Lower trades ghosts for a shorter wait."""
    last_odds: float = 0.0
    """Enough to publish in rain, once a track has waited a second for another report."""
    hasty_odds: float = 6.0
    """Needed in rain at a track's birth, when the silence of its witnesses is still to be counted."""
    unaimed_odds: float = 11.0
    """Enough to publish at once on times alone, which reports of several sounds can fit."""
    unaimed_last_odds: float = 2.0
    """Enough on times alone, once the sound has been heard out."""
    unaimed_wait_s: float = 1.2
    """From a track's birth, the odds asked fall from the one to the other in this long."""
    bearing_odds: float = 8.0
    """What the bearings of rebooted arrays must say for a sound, until others have: see `stand_ins.py`."""
    revs_hz: float = 0.2
    """How often a bang is expected at the spot of a running saw: see `revs.py`."""
    chorus_odds: float = 2.0
    """Taken from all odds in birdsong, for the pairs of reports that share a singer: see `singers.py`."""
    closing_odds: float = 0.0
    """What a track needs at its end to be left standing, when all the evidence is in."""
    birth_odds: float = -1.0
    """Enough to keep a track unpublished, for later reports to join."""
    withdraw_odds: float = -4.0
    """Well under `publish_odds`, so that a slow radio does not make a sound come and go."""
    join_odds: float = 0.8
    """A report joins a track that explains it this much better than chance does."""
    leave_odds: float = -0.2
    """A report that fits worse than this is an outlier. It leaves its track, and is no sound's third."""
    firm_odds: float = 5.0
    """A report that its track explains less well than this may also start another. Higher costs time."""
    reprieve_s: float = 0.75
    """A new event, or one that has lost its track, is kept this long for a better view to inherit."""
    split_odds: float = 0.0
    """A track is split if two sounds explain it this much better. With infinity none is ever dealt anew."""
    revise_shift: float = 3.0
    """Revise when the fix has moved by this many squared sigmas of the published ellipse."""
    revise_shrink: float = 0.4
    """Revise when the reports have doubled and the variance has fallen to this share of the last."""
    final_shrink: float = 0.75
    """The same for the last reports of a sound, however few they are."""
    onset_doubt: float = 0.0005
    """With this chance that a run made a bang's reports, its ellipse must hold on their directions alone."""
    search_work_hz: float = 4000.0
    """What each array may spend on searches in a surge, a second. It is about 0.15 ms: see `budget.py`."""
    crowded_hz: float = 1.0
    """Where the average array makes more strays than this, only directions that agree start a sound."""
    crowded_surge_hz: float = 0.15
    """The same where this many of them are a surge."""
    crack_doubt: float = 0.05
    """With this chance that some of a bang's reports are a bullet's cracks, its ellipse must hold if so."""
    patient_doubt: float = 0.02
    """With this chance that they are the cracks of a shot far off, its first line waits for more evidence."""
    patience_s: float = 0.9
    """It waits no longer than this."""
    patient_odds: float = 5.0
    """Until then it also waits if a known shot's cracks, or a far front, are less than this far behind."""
    gather_s: float = 1.2
    """Where clocks rest on receipts, a wide first line waits so long for more reports, as alerts carry it."""
    first_rifle_share: float = 0.02
    """The chance that a sound is a rifle's on a site that has had none. With 0 its cracks are not weighed."""
    aircraft_odds: float = 2.0
    """Against an aircraft that is not yet known: see `aircraft.py`. Infinity rules it out."""
    aircraft_hint: float = -1.0
    """Where the other arrays give one more than this, a young track waits for higher odds."""
    hill_reach: float = 1.5
    """Within this many half ranges of an array, a source at any height may be on a hill: see `hills.py`."""
    stranger_doubt: float = 0.5
    """With this chance that a member is a stranger, an ellipse in calm ground must hold without it."""
    crowd_excess: float = 0.3
    """What a fit's variance gains for each unit of crowding, since other sounds' reports may be in it."""
    handling_excess: float = 1.0
    """What it gains where rebooted arrays may have been handled. The sounds of one spot repeat their errors,
    so a 95% region would miss them all at one site in twenty. This makes it one in 400."""
    margin: float = 1.1
    """A factor on the variance of every fit, for what the noise laws leave out."""

    def __post_init__(self) -> None:
        if not self.withdraw_odds <= self.birth_odds <= self.publish_odds:
            raise ValueError("odds must rise from withdrawal through birth to publishing")
        if self.reprieve_s <= 0 or self.margin <= 0:
            raise ValueError("the reprieve and the margin must be positive")

    def record(self) -> Record:
        """Return the options in the form that kernels read."""
        return np.array([astuple(self)], _OPTIONS)[0]


_OPTIONS = np.dtype([(option.name, "f8") for option in fields(LocatorOptions)])

"""Decides which of the arrays in use are `unconfirmed`, and so are not called `calibrated`.

An array that has been carried out of earshot sends only false reports, or none, and so never misfits. But it
misses the sounds round its old place. So does one whose radio is out, and one that a few sounds have placed
wrongly. Nothing need tell these apart: none of them is borne out. They all stay in use.
"""

import numpy as np

from soundfix.calibrate.resect.case import LANDMARK
from soundfix.calibrate.resect.fit import heard_share
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.gate import CONFIRMING_SPOTS
from soundfix.calibrate.state.neighbours import tree_of
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import spots
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.watch import SCREENED_MISFIT
from soundfix.calibrate.tracking.weather import swamped
from soundfix.calibrate.validate.trials import apart_by_frame
from soundfix.model.calibration import NO_ROW, Refusal, are_unconfirmed
from soundfix.model.tables import joined, recast

_MISSED_NATS = 14.0  # a well array would miss so much once in a million times, if paths were independent
_THIN_NATS = 2.0  # a provisional place that rests on a few sounds can be far out, so two misses are enough
_NEAREST_ARRAYS = 12  # of a sound; farther ones hear it too seldom for a miss to tell
_HALF_RANGE_PER_MEAN = 1.3  # the hearers of a sound stand at three quarters of its half range on average

_MISS = np.dtype([("array", "i8"), ("spot", "i8"), ("time_s", "f8"), ("nats", "f8")])


class Confirmation:
    """Keeps the spots whose sounds each array has missed since it last heard one."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._misses = working_map, np.zeros(0, _MISS)
        # A restart forgets the misses, so an array that was unconfirmed stays so until it hears a sound.
        self._inherited = np.flatnonzero(are_unconfirmed(working_map.arrays))
        self._was_deaf = working_map.arrays["refusal"][self._inherited] == Refusal.UNHEARD
        self._inherited_s = working_map.gaps.heard_s[self._inherited]

    def note(self, trusted: Association) -> None:
        """Take sounds whose hearers the working map's `gaps` already know."""
        working_map, sounds = self._working_map, trusted.sounds
        if not len(sounds) or not len(timed := np.flatnonzero(working_map.arrays["clock"] != NO_ROW)):
            return
        placements = working_map.placements[["position_m", "range_scale"]][
            working_map.arrays["placement"][timed]
        ]
        places_m = apart_by_frame(placements["position_m"], working_map.frame_of_arrays()[timed])
        spotted = recast(sounds, LANDMARK)
        spotted["frame"] = working_map.regions["frame"][sounds["region"]]
        range_m, nearest = tree_of(places_m).query(
            apart_by_frame(sounds["position_m"], spotted["frame"]),
            range(1, min(_NEAREST_ARRAYS, len(timed)) + 1),
        )
        missed = sounds["time_s"][:, None] > working_map.gaps.heard_s[timed[nearest]]
        # Rain leaves a well array deaf for half the time.
        missed[trusted.matches["sound"][swamped(trusted, working_map)]] = False
        sound, nearest = np.nonzero(missed)[0], nearest[missed]
        scale = placements["range_scale"][nearest]  # 0 until it has been learned
        half_range_m = _HALF_RANGE_PER_MEAN * trusted.mean(trusted.matches["range_m"])[sound]
        half_range_m *= np.where(scale > 0, scale.clip(max=1), 1.0)
        new = np.zeros(len(sound), _MISS)
        new["array"], new["spot"], new["time_s"] = (
            timed[nearest],
            spots(spotted)[sound],
            sounds["time_s"][sound],
        )
        new["nats"] = -np.log1p(-heard_share(range_m[missed] / half_range_m))
        # A path that is blocked stays blocked, so the sounds of one spot count as one.
        misses = joined(new, self._misses)
        self._misses = misses[np.unique(misses[["array", "spot"]], return_index=True)[1]]

    def restate(self) -> None:
        """Mark the unconfirmed arrays in the working map. The publisher decides the others' `state`."""
        working_map, heard_s = self._working_map, self._working_map.gaps.heard_s
        timed, misses = working_map.arrays["clock"] != NO_ROW, self._misses
        self._misses = misses = misses[timed[misses["array"]] & (misses["time_s"] > heard_s[misses["array"]])]
        thin = working_map.placements["provisional"] & (
            working_map.placements["num_observations"] < CONFIRMING_SPOTS
        )
        most_nats = np.where(
            np.append(thin, False)[working_map.arrays["placement"]], _THIN_NATS, _MISSED_NATS
        )
        unconfirmed = np.bincount(self._misses["array"], self._misses["nats"], len(timed)) > most_nats
        unconfirmed[self._inherited] |= (unheard := heard_s[self._inherited] <= self._inherited_s)
        # An audit of missed plain sounds may wait for more reports. Strays alone raise no doubt, as in rain.
        is_waiting = timed & (working_map.arrays["num_reports"] < working_map.arrays["due_reports"])
        unconfirmed |= is_large(working_map) & is_waiting & (working_map.arrays["misfit"] == SCREENED_MISFIT)
        working_map.note_unconfirmed(unconfirmed)
        # Falling silent explains the misses that follow, but not those of an array that was still sending.
        sending = misses[misses["time_s"] < working_map.arrays["last_received_s"][misses["array"]]]
        deaf = np.bincount(sending["array"], sending["nats"], len(timed)) > most_nats
        deaf[self._inherited] |= unheard & self._was_deaf
        was_deaf = working_map.arrays["refusal"] == Refusal.UNHEARD
        shown = timed & np.append(working_map.placements["shown"], False)[working_map.arrays["placement"]]
        for array in np.flatnonzero(shown & (deaf != was_deaf)).tolist():
            working_map.note_refusal(array, Refusal.UNHEARD if deaf[array] else Refusal.NONE)

"""What the ties say of a site: its frame, and a station for each placement of each reporting array."""

from collections.abc import Iterable, Sequence

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied import stations
from soundfix.calibrate.tied.errors import forget_misdated
from soundfix.calibrate.tied.evidence import SEEN, SOUND, STATION, Evidence, Spreads
from soundfix.calibrate.tied.exchanges import EXCHANGED, Exchanges, restore_neighbours
from soundfix.calibrate.tied.following import move_sounds
from soundfix.calibrate.tied.layout import origin_of, read_survey
from soundfix.calibrate.tied.loans import Loans
from soundfix.calibrate.tied.review import SAME_BOOT_S
from soundfix.calibrate.tied.tie_matching import Match
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW, SURVEY_LETTER, Calibration, Frame, last_numbers
from soundfix.model.noise import Noise
from soundfix.model.report import Roster
from soundfix.model.tables import recast
from soundfix.model.tie import Tie, judged

REFUTED = "sounds show that its array is somewhere else"

_AIR_LASTS_S = 86_400.0  # The air's spread is learned over days, so it does not grow within one.
_MOST_SPOILED_SHARE = 0.25  # A fit outvotes so many of a sound's hearers.
_RESUMED_WEIGHT = 0.5  # A sighting from an earlier epoch has this say until it has been judged again.


def is_from_ties(calibration: Calibration) -> bool:
    """Return whether this is a map from ties, and not one from sounds alone."""
    return any(frame.is_surveyed for frame in calibration.frames)


def survey_frame(number: int, origin: tuple[float, float] | None, options: CalibratorOptions) -> Frame:
    """Return the frame of a map from ties."""
    return Frame(
        f"{SURVEY_LETTER}{number}", origin, air_lasts_s=_AIR_LASTS_S, by_receipts=not options.true_clocks
    )


class Plan:
    """Carries on from a map from ties, or follows any other with a new frame."""

    def __init__(
        self, roster: Roster, previous: Calibration, options: CalibratorOptions, refuted: Iterable[int]
    ) -> None:
        """The `refuted` arrays are not at their ties. They are set aside, unless `previous` places them."""
        self._roster, self._options = roster, options
        self._refuted = {*refuted, *(array for array, cause in previous.rejected_ties if cause == REFUTED)}
        self._loans, self.numbers = Loans(previous, roster, self._refuted), last_numbers(previous)
        self._previous = previous if is_from_ties(previous) else Calibration()
        self.frames = self._previous.frames
        self._changes = stations.changes_of(self._previous.placements)
        self._exchanges = Exchanges()
        self._ties: Sequence[Tie] = ()
        self.tied = self._listed = np.zeros(0, stations.LISTED)
        """The stations that the ties give, in the ties' order, whether or not their arrays have reported."""
        self._heard = np.zeros(0, np.int64)
        self.set_ties(())

    @property
    def compasses_rad(self) -> Floats:
        """By station: the heading that its tie gives, or NaN."""
        return np.asarray(self._listed["given_rad"])

    @property
    def lapsed_loans(self) -> Table:
        """For `Calibration.lapsed_loans`."""
        return self._loans.lapsed

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties. An array whose tie was set aside gets another chance with a new one."""
        if self._ties:
            self._refuted = set()
        stays, self._causes = read_survey(ties)
        lent = self._loans.granted(ties)
        self._ties, self._borrowers = ties, {stay.tie.array for stay in lent}
        self._stays = [stay for stay in stays if stay.tie.array not in self._borrowers] + lent
        self._causes |= {tie: REFUTED for tie in ties if tie.array in self._borrowers}
        self._origin = self.frames[0].origin_lat_lon if self.frames else None
        if self._stays:
            self._origin = origin_of([stay.tie for stay in self._stays], self._origin)
        self.tied = (
            stations.listed(self._stays, self._origin) if self._stays and self._origin else self.tied[:0]
        )
        self._is_stale = True

    def note_change(self, array: int, time_s: float) -> None:
        """Have a new station begin where sounds have shown an array to have turned or moved."""
        self._changes.setdefault(array, set()).add(time_s)
        self._is_stale = True

    def rematch(self, evidence: Evidence, matches: list[Match], heard: set[int]) -> None:
        """Put some arrays at other ties or set them aside, and forget the sounds that rested on them."""
        since_s = np.full(max(heard) + 1, np.inf)
        for array, time_s, tie in matches:
            self._exchanges.note(array, time_s, self.tied, tie)
            earlier_s = {each for each in self._changes.get(array, ()) if each < time_s - SAME_BOOT_S}
            self._changes[array], since_s[array] = (earlier_s | {time_s}) - {-np.inf}, time_s
        seen, old = evidence.seen, evidence.stations
        spoiled = evidence.sounds["time_s"][seen["sound"]] > since_s[seen["array"]]
        shares = np.bincount(seen["sound"], spoiled) / np.bincount(seen["sound"]).clip(1)
        evidence.keep(~spoiled & (shares[seen["sound"]] <= _MOST_SPOILED_SHARE))
        evidence.stations, self._is_stale = old[old["from_s"] < since_s[old["array"]] - SAME_BOOT_S], True
        self.lay_out(evidence, heard)
        new = evidence.stations["from_s"] == since_s[evidence.stations["array"]]
        lost = np.isin(evidence.stations["array"], [each.array for each in matches if each.tie == NO_ROW])
        evidence.stations["anchored"][new] = evidence.stations["placed"][new] = ~lost[new]

    def untaught(self) -> Table:
        """Return the stations as the ties alone give them."""
        return recast(stations.of_arrays(self.tied, self._heard, {}), STATION)

    def start_again(self, evidence: Evidence, noise: Noise) -> None:
        """Forget all that sounds have taught, and every verdict on a tie. The frame stays."""
        evidence.keep(np.zeros(len(evidence.seen), bool))
        evidence.stations, evidence.noise, evidence.spreads = self.untaught(), noise, Spreads()
        self._changes, self._refuted, self._is_stale = {}, set(), True
        self._exchanges = Exchanges()

    def lay_out(self, evidence: Evidence, heard: set[int]) -> bool:
        """Bring the stations up to date. Return whether those that had been fitted must be fitted again."""
        if not self._is_stale and len(heard) == len(self._heard):
            return False
        index = self._roster.arrays.index
        self._heard = np.array(sorted(heard), np.int64)
        self._is_stale = False
        self.tied["array"] = [index.get(stay.tie.array, NO_ROW) for stay in self._stays]
        self._listed, old = stations.of_arrays(self.tied, self._heard, self._changes), evidence.stations
        self._exchanges.resume(self._under_same_ties(), self._listed, self.tied)
        self._exchanges.apply(self._listed, self.tied)
        if resuming := not len(old):
            old = self._resume(evidence)
        evidence.stations, moved_m, moves_m = stations.carried_over(old, self._listed)
        restore_neighbours(old, evidence.stations)
        has_moved = (moved_m > stations.SAME_PLACE_M).sum() > len(moved_m) / 2
        if has_moved or not self.frames or self._origin != self.frames[0].origin_lat_lon:
            self.numbers[SURVEY_LETTER] = max(self.numbers[SURVEY_LETTER], self._options.frame_floor) + 1
            self.frames = (survey_frame(self.numbers[SURVEY_LETTER], self._origin, self._options),)
            evidence.keep(np.zeros(len(evidence.seen), bool))
        evidence.find_stations()
        move_sounds(evidence, moves_m)
        if resuming:
            forget_misdated(evidence)
        return resuming or bool(moved_m.any() or np.nan_to_num(moves_m).any())

    def verdicts(self, table: Table) -> tuple[Table, tuple[tuple[int, str], ...]]:
        """Return a calibration's `ties` and `rejected_ties`, given the stations."""
        index, heard = self._roster.arrays.index, set(self._heard.tolist())
        causes = dict(self._causes)
        for cause, rows in ((EXCHANGED, table["exchanged"]), (REFUTED, ~table["anchored"])):
            starts = set(table[rows][["array", "from_s"]].tolist())
            stays = (stay for stay in self._stays if (index.get(stay.tie.array), stay.from_s) in starts)
            causes |= {stay.tie: cause for stay in stays}
        ties = (tie for tie in self._ties if index.get(tie.array) in heard)
        return judged((index[tie.array], tie, causes.get(tie, "")) for tie in ties)

    def _under_same_ties(self) -> Table:
        """Return the earlier epoch's placements, without those of arrays whose ties have been replaced."""
        previous, index = self._previous, self._roster.arrays.index
        if not len(previous.placements) or previous.frames[0].origin_lat_lon != self._origin:
            return previous.placements[:0]
        ties = {(index.get(tie.array), tie.lat, tie.lon) for tie in self._ties}
        gone = [array for array, *_ in set(previous.ties[["array", "lat", "lon"]].tolist()) - ties]
        return np.asarray(previous.placements[~np.isin(previous.placements["array"], gone)])

    def _resume(self, evidence: Evidence) -> Table:
        """Take up the earlier epoch's sounds and sightings, and return its stations."""
        previous, index, self._previous = self._previous, self._roster.arrays.index, Calibration()
        evidence.sounds, evidence.seen = recast(previous.kept_sounds, SOUND), recast(previous.sightings, SEEN)
        evidence.seen["weight"] = _RESUMED_WEIGHT
        refuted = list(self._refuted.difference(index[name] for name in self._borrowers))
        first = self._listed["from_s"] == -np.inf
        return stations.resumed(
            previous.placements, self._listed, first & np.isin(self._listed["array"], refuted)
        )

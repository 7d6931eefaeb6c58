"""The site's epochs. Each is one number that names a plan, a stitch, and one version of each district.

A stitch is fitted to exactly the versions that its epoch names, so no solve or restart can race with it.
An epoch never waits for a district: it comes at a deadline, with the newest version that each has made.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.districts.assignment import assign
from soundfix.districts.plan import WHOLE_SITE, Plan
from soundfix.districts.stitching.pieces import Piece, condense
from soundfix.districts.stitching.stitch import Alignment, Stitch
from soundfix.districts.stitching.stitcher import stitch
from soundfix.districts.version import Version
from soundfix.model.calibration import last_numbers

_GATHER_S = 0.5  # A new version waits this long for others, which one cause may bring together.
_LEAST_GAP_S = 4.0  # Many readers work on each epoch, and a reboot must still be mended within 20 s.
ROUTINE_GAP_S = 40.0
"""Versions that bring no news wait until this long after the last epoch."""
# A new plan's first epoch waits for its heirs, which are the districts that become home to placed arrays.
_HEIR_WAIT_S = 10.0
_NEW_HEIR_WAIT_S = 60.0  # All the ground of an heir that has no version yet would go out of use.
_ANSWER_WAIT_S = 300.0  # A district that has not answered a plan in this time is taken to have no node.


@dataclass(frozen=True, slots=True, eq=False)
class SiteEpoch:
    """Immutable. The default is epoch 0, in which nothing is known."""

    number: int = 0
    plan: int = 0
    """The plan's number."""
    versions: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By district: its version's `serial`."""
    stitch: Stitch = field(default_factory=Stitch)


class EpochMaker:
    """The stitcher's role. All that it holds can be read again from the log. No I/O and no clock."""

    def __init__(self, options: CalibratorOptions, epoch: SiteEpoch, versions: Iterable[Version]) -> None:
        """Carry on from an epoch, given the versions that it names. Then say which plan is in force."""
        self._options, self.epoch = options, epoch
        self.versions = {version.district: version for version in versions}
        """Those that `epoch` names, by district."""
        self.newest = dict(self.versions)
        """Each district's newest version."""
        self._plan, self._districts = epoch.plan, set(self.versions)
        self._heirs = set[int]()
        """The districts that the plan in force has made home to placed arrays."""
        self._made_s = self._planned_s = -math.inf
        self._awaited_until_s = math.inf
        """Until when districts that are no heirs keep the plan from being replaced."""
        self._changed_s = math.inf
        """When the first news came that no epoch has yet."""
        self._routine_s = math.inf
        """Until when the routine versions wait that no epoch has yet."""

    @property
    def due_s(self) -> float:
        """When the next epoch should be made, unless more versions come."""
        if self._plan == 0:
            return self._changed_s
        due_s = max(self._changed_s + _GATHER_S, self._made_s + _LEAST_GAP_S)
        due_s = min(due_s, self._routine_s)
        if self._heirs - self.newest.keys():
            return max(due_s, self._planned_s + _NEW_HEIR_WAIT_S)
        is_awaited = any(self.newest[heir].plan < self._plan for heir in self._heirs)
        return max(due_s, self._planned_s + _HEIR_WAIT_S) if is_awaited else due_s

    @property
    def is_settled(self) -> bool:
        """Whether the plan may be replaced, since the newest epoch has all that seeds are cut from."""
        if not self.epoch.number or not self._plan:
            return self._changed_s == math.inf
        answered = {each.district for each in self.versions.values() if each.plan == self._plan}
        # Any but an heir has all its arrays' pasts in its older version, which the epoch still names.
        awaited = self._districts if self._made_s < self._awaited_until_s else self._heirs
        # Release 0.7.0 could leave a district 0 in a cut plan, which no node runs.
        return self.epoch.plan == self._plan and answered >= awaited - {0}

    def follow(self, number: int, plan: Plan, now_s: float, heirs: Iterable[int] = ()) -> None:
        """Take the plan in force, with its number and its `heirs_of`."""
        self._districts, self._heirs = set(plan.districts), set(heirs)
        self._awaited_until_s = now_s + _ANSWER_WAIT_S
        if number != self._plan:
            self._plan, self._planned_s = number, now_s
            self._changed_s = min(self._changed_s, now_s if self.epoch.number else math.inf)
            # Seeds are cut from the last epoch, so what a later version of that plan adds might not last.
            earlier = (self.versions if self.epoch.number else self.newest).values()
            # A version of the uncut site has no pieces, and cannot be stitched.
            kept = (each for each in earlier if each.district in self._districts and each.plan)
            self.newest = {version.district: version for version in kept}

    def offer(self, version: Version, now_s: float) -> None:
        """Take a district's version. One that comes twice, late or under an earlier plan is ignored."""
        newest = self.newest.get(version.district)
        is_current = version.district in self._districts and version.plan == self._plan
        if is_current and (newest is None or version.serial > newest.serial):
            self.newest[version.district] = version
            named = self.versions.get(version.district)
            if self._plan and named and named.serial >= (version.plan, version.number - version.num_routine):
                self._routine_s = min(self._routine_s, max(now_s + _GATHER_S, self._made_s + ROUTINE_GAP_S))
            elif self.epoch.number or self._plan == 0 or version.pieces:
                self._changed_s = min(self._changed_s, now_s)

    def advance(self, now_s: float) -> SiteEpoch:
        """Make the next epoch."""
        found, versions = Stitch(), dict(sorted(self.newest.items()))
        if self._plan:
            earlier = self.epoch.stitch, _pieces(self.versions)
            if self.epoch.plan == 0 and self.versions:
                earlier = _as_stitched(self.versions[0])
            found = stitch(_pieces(versions), *earlier, self._options, now_s)
        serials = {district: version.serial for district, version in versions.items()}
        self.epoch, self.versions = SiteEpoch(self.epoch.number + 1, self._plan, serials, found), versions
        self._made_s, self._changed_s, self._routine_s = now_s, math.inf, math.inf
        return self.epoch


def _pieces(versions: Mapping[int, Version]) -> list[Piece]:
    return [piece for _, version in sorted(versions.items()) for piece in version.pieces]


def _as_stitched(whole: Version) -> tuple[Stitch, list[Piece]]:
    """Return the stitch and the pieces that give an uncut site's map, so that its frames outlive the cut."""
    found = whole.calibration
    _, pieces = condense(found, whole.arrays, assign(WHOLE_SITE, 0)[0], ())
    alignments = {piece.key: Alignment(piece.index, Sim3()) for piece in pieces}
    return Stitch(found.frames, alignments, last_numbers(found), found.strayed_m), list(pieces)

"""Decides whether a replica may start its etcd member when no majority is running. It does no I/O.

No node can tell from its own disk that the disk is an old copy, and a member that votes from an old copy can
elect a leader that lacks acknowledged records. So the replicas first compare the ends of their Raft logs.
With at most a minority of disks lost, the greatest end is on a disk that holds every committed record.

The invariant: fewer than a majority of members run from disks that end before it. Every election then needs
the vote of a member that has everything, and Raft gives that vote only to a candidate that does too.
"""

import enum
import statistics
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass

import msgspec

from soundfix.cluster.files.origin import Origin, Untried
from soundfix.cluster.quorum.etcd_wal import FOUNDING_TERM, RaftEnd

_NOTHING = RaftEnd(0, 0)
_FEWEST_VOTERS = 2


class Holding(msgspec.Struct, frozen=True):
    """What one replica has on its disk."""

    origin: Origin
    archived: int
    # Whether it has an etcd folder.
    has_member: bool = False
    # None unless that folder can be used by a voting member.
    end: RaftEnd | None = None
    running: bool = False
    # It gave up its vote to be replaced, and has not got it back. The voters have all that it ever had.
    learner: bool = False
    # Its origin was declared there, and has not been in service.
    untried: Untried | None = None
    # It has an archive that cannot be read, which may reach past `archived`.
    unread: bool = False
    # The Raft addresses of all members as of `end`. None if that is unknown, or a change may be under way.
    members: list[str] | None = None
    # As `NodeFolder.site` and `NodeFolder.served_s`, and the machine's own clock.
    site: int = 0
    served_s: float = 0.0
    wall_s: float = 0.0
    # The last position in its stopped member's log, or 0.
    logged: int = 0
    # Its etcd folder was put back from a copy, and has not caught up since.
    copied: bool = False
    # Its own Raft address, and those of the voters that its member would count in an election, if known.
    url: str = ""
    voters: tuple[str, ...] = ()
    # The replicas that the operator has given up, and that have had no place since.
    given_up: list[str] = []
    # How many members its log has ever removed.
    num_removed: int = 0
    # As `members`, with any that is being added or removed. Empty only if they are unknown.
    places: tuple[str, ...] = ()
    # As `Standby.could_vote`.
    could_vote: bool = False
    # Its stopped member's log cannot be read on from its archive, since it was trimmed past that or damaged.
    has_gap: bool = False

    def needs_votes(self, count: int) -> bool:
        """Returns whether its member could not be elected by fewer than so many."""
        return not self.voters or majority(len(self.voters)) >= count

    @property
    def reach(self) -> int:
        """How far a recovery from this disk would get: its archive takes in the rest of its log."""
        return self.archived and max(self.archived, 0 if self.has_gap else self.logged)


class Start(enum.Enum):
    FOUND = "found a new cluster"
    RESUME = "resume from its own disk"
    STAND_IN = "vote, with an empty disk, for the member that has everything"


@dataclass(frozen=True)
class Wait:
    """`reason` is for the operator."""

    reason: str
    # If it names the best of the replicas' disks to begin again from: how far that reaches.
    reach: int | None = None


def majority(num_replicas: int) -> int:
    return num_replicas // 2 + 1


def can_be_spared(num_others: int, num_replicas: int, has_log: bool) -> bool:
    """Returns whether a voter that has restarted beside a majority may give up its place, to join afresh.

    If it may not, then that majority is all of the other voters, and it can safely resume from a usable log.
    It does so wherever its leaving would put records on fewer disks than a majority of the replicas.
    """
    if has_log and majority(num_others + 1) == num_others:
        return majority(num_others) >= majority(num_replicas)
    return num_others >= majority(num_replicas)


def choose_origin(holdings: Mapping[str, Holding]) -> Origin | Wait:
    """Returns the generation that the site goes on with. `holdings` has every replica.

    Being later is not enough, since a disk may come from a trial. It takes an operator's word, or a majority.
    The word covers only what the other histories held when it was given.
    """
    origins = Counter(
        each.origin for each in holdings.values() if each.archived or each.has_member or each.unread
    )
    if len(origins) <= 1:
        return max(origins or [each.origin for each in holdings.values()])
    untried = {each.origin for each in holdings.values() if each.untried}
    ordered = [name for name, each in holdings.items() if each.untried and each.untried.replaces]
    if ordered and max(origins) in untried:
        name = max(ordered, key=lambda each: holdings[each].origin)
        if served_since(holdings[name], holdings) is None:
            return max(origins)
        return Wait(
            f"{name} was restored or recovered, but for all that it can tell the other replicas have served "
            f"since. To keep their history, stop {name}, move its data folder away, and start it. "
            f"To replace their history, stop every node, and run that command on {name} again"
        )
    if len(in_service := origins.keys() - untried) <= 1:
        return max(in_service or untried)
    if held := [origin for origin, count in origins.items() if count >= majority(len(holdings))]:
        return held[0]
    return Wait(
        "the replicas have different histories, and no majority has the same one. "
        "Run `soundfix recover --from-archive NAME` for the one to keep"
    )


def served_since(holding: Holding, holdings: Mapping[str, Holding]) -> float | None:
    """Returns until when other histories have served, if that may be after this disk was restored."""
    others = [each for each in holdings.values() if each.origin != holding.origin and not each.untried]
    if (word := holding.untried) is None:
        return None
    # A history's times are by the middle one of the machines' clocks.
    now_s = statistics.median_low([each.wall_s for each in holdings.values() if each.wall_s] or [0.0])
    if holding.wall_s and word.given_s:
        word = msgspec.structs.replace(word, given_s=word.given_s + now_s - holding.wall_s)
    if all(word.foresaw(each.served_s, now_s) for each in others):
        return None
    return max(each.served_s for each in others)


def ordered_after(origin: Origin, holdings: Mapping[str, Holding]) -> str | None:
    """Returns a replica on which the operator has begun a later log, after the others last served."""
    for name, each in holdings.items():
        if (
            each.origin > origin
            and each.untried
            and each.untried.replaces
            and served_since(each, holdings) is None
        ):
            return name
    return None


def strangers(holdings: Mapping[str, Holding], origin: Origin) -> set[str] | Wait:
    """Returns the replicas whose disks are another site's. All sites begin with the same origin."""
    sites = {name: each.site for name, each in holdings.items() if each.site and each.origin == origin}
    if len(counts := Counter(sites.values())) <= 1:
        return set()
    if held := [site for site, count in counts.items() if count >= majority(len(holdings))]:
        return {name for name, site in sites.items() if site != held[0]}
    groups = sorted(", ".join(sorted(name for name in sites if sites[name] == site)) for site in counts)
    return Wait(
        f"the disks of {' and of '.join(groups)} are from different sites. "
        "Stop the nodes that have another site's, move their data folders away, and start them"
    )


def is_twin(holding: Holding, holdings: Mapping[str, Holding], origin: Origin) -> bool:
    """Returns whether this disk was restored from the same history as the one whose origin was chosen."""
    sources = {each.untried.source for each in holdings.values() if each.untried and each.origin == origin}
    return holding.untried is not None and holding.origin < origin and holding.untried.source in sources


def proved_outside(holdings: Mapping[str, Holding | None], urls: Mapping[str, str]) -> set[str]:
    """Returns the silent replicas that the others' disks prove to have no vote, and so nothing newer.

    That takes a list of members on which all of its members' disks agree. A later change would have been
    stored by a majority of them, which must be more disks than can be old. Otherwise it takes the
    operator's word on each member's disk. None may be a copy, since a silent replica may have gone on to
    a new log beside only that member.

    A list can recur. A log from its earlier time would vote for a member that has been removed since, and
    that may still run where no node reaches it. So the disks must also know of the same removals.
    """
    answers = {name: each for name, each in holdings.items() if each is not None}
    members = (newest := find_newest(answers.values())).members or []
    agreeing = {
        urls[name]: each
        for name, each in answers.items()
        if (each.members, each.num_removed) == (members, newest.num_removed)
    }
    may_be_old = len(holdings) // 2
    sites = {each.site for each in answers.values() if each.site}
    one_history = len({each.origin for each in answers.values()}) == 1 and len(sites) <= 1
    silent = holdings.keys() - answers.keys()
    has_word = all(silent <= set(each.given_up) for each in agreeing.values())
    if (
        members
        and sorted(agreeing) == members
        and (majority(len(members)) > may_be_old or has_word)
        and not any(each.copied for each in agreeing.values())
        and one_history
    ):
        return silent
    return set()


def lacks_voters(holdings: Mapping[str, Holding | None]) -> bool:
    """Returns whether the replicas that answer are too few to go on with their log.

    One that is rejoining has no vote, so they may be most of the replicas, and yet only half of the voters.
    """
    answers = [each for each in holdings.values() if each is not None]
    if len(answers) < majority(len(holdings)):
        return True
    voters = find_newest(answers).voters
    return bool(voters) and sum(each.url in voters and not each.learner for each in answers) < majority(
        len(voters)
    )


def needs_new_log(holdings: Mapping[str, Holding | None]) -> bool:
    """Returns whether the replicas that answer could not go on with their log, were the others given up."""
    answers = {name: each for name, each in holdings.items() if each is not None}
    newest = find_newest(answers.values())
    if any(each.untried or each.origin != newest.origin for each in answers.values() if each.archived):
        return False  # A new log is waiting already, or the history has yet to be chosen.
    missing = iter(set(newest.voters) - {each.url for each in answers.values()})
    lost = {name: Holding(newest.origin, 0, url=next(missing, "")) for name in holdings.keys() - answers}
    step = decide(next(iter(answers)), answers | lost)
    return lacks_voters(holdings) or (isinstance(step, Wait) and step.reach is not None)


def best_source(holdings: Mapping[str, Holding | None]) -> str:
    """Returns the replica whose disk a new log should begin from.

    A log with a gap counts only if its node can copy a later archive first, which may close the gap.
    """
    answers = {name: each for name, each in holdings.items() if each is not None}
    return _best_disk(answers, answers.values())


def _best_disk(answers: Mapping[str, Holding], running: Collection[Holding]) -> str:
    def rank(name: str) -> tuple[bool, Origin, RaftEnd, int, str]:
        each = answers[name]
        return each.archived > 0, each.origin, _usable_end(each, running) or _NOTHING, each.reach, name

    return max(answers, key=rank)


def _usable_end(holding: Holding, running: Collection[Holding]) -> RaftEnd | None:
    can_copy = any(each.origin == holding.origin and each.archived > holding.archived for each in running)
    return holding.end if can_copy or not holding.has_gap else None


def may_lose(holdings: Mapping[str, Holding | None]) -> bool:
    """Returns whether the replicas that answer may lack an acknowledged record, as far as they can tell.

    A record is on a majority of the voters' disks, so every majority must have one that is sound.
    """
    answers = [each for each in holdings.values() if each is not None]
    newest, is_new_log = find_newest(answers), needs_new_log(holdings)
    if not (is_new_log or any(each.copied for each in answers)):
        return False
    source = holdings[best_source(holdings)]
    if is_new_log and source and _usable_end(source, answers) != newest.end:
        return True
    sound = [each.url for each in answers if each.learner or (each.end and not each.copied)]
    if newest.members is not None and not newest.copied:
        return len(set(newest.voters).difference(sound)) >= majority(len(newest.voters))
    # Any replica may have been given a vote since, or one may have lost it.
    fewest_voters = max(len(newest.voters or holdings) - 1, _FEWEST_VOTERS)
    return len(holdings) - len(sound) >= majority(fewest_voters)


def way_on(holdings: Mapping[str, Holding | None], outsiders: Collection[str] = ()) -> str:
    """Returns the sentence that names the command for going on with only the replicas that answer."""
    silent = sorted(name for name, each in holdings.items() if each is None)
    has_most = len(holdings) - len(silent) >= majority(len(holdings))
    names = ", ".join(silent := [*silent, *outsiders])
    if silent and has_most:
        command = " ".join(["soundfix recover", *(f"--without {name}" for name in silent)])
        if may_lose(holdings):
            return f"To go on without {names} and any records that only it has, run `{command} --accept-loss`"
        return f"To go on without {names}, run `{command}`"
    first = "" if has_most else "replace those machines, "
    best = _best_disk({name: each for name, each in holdings.items() if each}, running=())
    return (
        f"Too few voters are left without {names or 'those at earlier addresses'}. Only if that is for good, "
        f"{first}stop every node, run `soundfix recover --from-archive {best}`, and start them"
    )


def _rank(holding: Holding) -> tuple[Origin, RaftEnd, int]:
    return holding.origin, holding.end or _NOTHING, holding.reach


def find_newest(holdings: Collection[Holding]) -> Holding:
    """Returns the one with the latest log."""
    # Of logs that end alike, some may not know that their last entry, a removal, was committed.
    return max(
        holdings, key=lambda each: (_rank(each)[:2], each.num_removed, each.url in each.voters, each.reach)
    )


def decide(name: str, holdings: Mapping[str, Holding | None]) -> Start | Wait:
    """`holdings` has every replica, with None for one that has not answered. `name` has the newest origin."""
    if silent := sorted(other for other, holding in holdings.items() if holding is None):
        return Wait(
            f"no majority is running, and {', '.join(silent)} may hold the newest records. "
            f"Start every replica, even with an empty disk. {way_on(holdings)}"
        )
    answers = {other: holding for other, holding in holdings.items() if holding is not None}
    origin = max(holding.origin for holding in answers.values())
    current = {other: holding for other, holding in answers.items() if holding.origin == origin}
    if all(_is_unused(holding) for holding in current.values()):
        return Start.FOUND
    # A node that has yet to take up the newest origin has nothing of it.
    empty = {other: Holding(origin, archived=0, url=each.url) for other, each in answers.items()}
    return _decide_among_voters(name, empty | current)


def _decide_among_voters(name: str, holdings: Mapping[str, Holding]) -> Start | Wait:
    latest = find_newest(holdings.values())
    finds_voters = {each.url for each in holdings.values()} >= {*latest.voters}
    voters = {
        other: each
        for other, each in holdings.items()
        if not (each.learner or _was_removed(each, latest, finds_voters))
    }
    ends = {other: holding.end for other, holding in voters.items() if holding.end is not None}
    needed = majority(len(voters))
    if not ends or len(voters) - len(ends) >= needed:
        furthest = max(holdings, key=lambda other: (holdings[other].reach, other))
        return Wait(
            f"only {len(ends)} of {len(holdings)} replicas can use their logs: look for full or failing "
            f"disks. Only if the others are lost for good, run `soundfix recover --from-archive {furthest}`",
            holdings[furthest].reach,
        )
    newest = max(ends.values())
    # A member goes by the voters that its own log names, and those may be fewer than the replicas.
    if counted := max(len(voters[other].voters) for other in ends if ends[other] == newest):
        needed = min(needed, majority(counted))
    ends = {other: end for other, end in ends.items() if end == newest or voters[other].needs_votes(needed)}
    # One that is running keeps its turn, since it may have voted already.
    behind = sorted(
        (other for other in voters if ends.get(other) != newest),
        key=lambda other: (voters[other].running, ends.get(other, _NOTHING), other),
        reverse=True,
    )
    has_turn = name in behind[: needed - 1] and all(
        voters[other].needs_votes(needed) for other in behind if voters[other].running
    )
    if name in ends and (ends[name] == newest or has_turn):
        return Start.RESUME
    # With a replica half replaced, the voters are even in number, and those with disks may be only half.
    if has_turn and len(ends) < needed:
        return Start.STAND_IN
    return Wait("replicas with newer logs go first")


def _was_removed(holding: Holding, latest: Holding, finds_voters: bool) -> bool:
    """Its disk may not know that. It is no lost voter, and must not take a voter's turn.

    Unless `finds_voters`, a voter is at an unknown address, and this may be what has become of it.
    """
    if holding.running or not latest.voters or holding.url in latest.voters:
        return False
    if holding.end is None:
        return finds_voters and latest.members is not None
    return holding.end != latest.end or (finds_voters and latest.url in latest.voters)


def _is_unused(holding: Holding) -> bool:
    never_led = holding.end is not None and holding.end.term <= FOUNDING_TERM
    at_base = holding.archived <= holding.origin.base and not holding.unread
    return at_base and (never_led or not holding.has_member)

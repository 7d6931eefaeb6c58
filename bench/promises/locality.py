"""Rules for a divided site in which a cell has lost its majority: it is marked, and the others go on."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from bench.promises.record import Fault, Record
from bench.promises.safety import PROMPT_S, Breaches

_NOTICE_S = 5.0  # for the fault to take hold, and for the root to find that the cell is gone
_MENDED_S = 1.0  # a sound this near the fault's end may be published just after it
_LEAST_SOUNDS = 10  # a region with fewer may have had none of its own


class _Share(NamedTuple):
    """Of the sounds in one region, while a cell was lost."""

    sounds: int
    published: int
    """Before the cell came back."""
    prompt: int


def _period(fault: Fault) -> tuple[float, float]:
    return fault.start_s + _NOTICE_S, fault.end_s - _MENDED_S


def _marked(record: Record, since_s: float, until_s: float) -> list[set[str]]:
    """Return the stalled regions of each answer in the period."""
    return [
        {region["region"] for region in each.answer["regions"] if region.get("reason") == "stalled"}
        for each in record.lookups
        if each.call == "regions" and each.status == 200 and since_s < each.start_s and each.end_s < until_s
    ]


def _shares(record: Record, fault: Fault) -> dict[str, _Share]:
    since_s, until_s = _period(fault)
    firsts = {line["event"]: line for line in record.lines[::-1] if line["status"] == "located"}
    by_region = defaultdict(list)
    for line in firsts.values():
        if since_s < line["time"] < until_s - PROMPT_S:
            by_region[line["region"]].append(line)
    return {
        region: _Share(
            len(lines),
            sum(line["published"] < fault.end_s for line in lines),
            sum(line["published"] - line["time"] <= PROMPT_S for line in lines),
        )
        for region, lines in sorted(by_region.items())
    }


def a_lost_cell_is_marked_and_the_rest_go_on(record: Record) -> Breaches:
    for fault in (fault for fault in record.faults if fault.lost_cells):
        what = f"in {fault.kind} of cells {fault.lost_cells}"
        marks, shares = _marked(record, *_period(fault)), _shares(record, fault)
        if not marks:
            yield f"{what}: no node gave the regions"
            continue
        if unmarked := sum(not each for each in marks):
            yield f"{what}: {unmarked} of {len(marks)} answers had no stalled region"
        always = set.intersection(*marks)
        for region, share in shares.items():
            if region not in always and share.sounds >= _LEAST_SOUNDS and 2 * share.published < share.sounds:
                yield f"{what}: {region} was not marked throughout, and had {share}"
        if not any(share.published for share in shares.values()):
            yield f"{what}: nothing was published"


def no_region_is_left_stalled(record: Record) -> Breaches:
    for stalled in _marked(record, record.run.end_s, float("inf"))[-1:]:
        yield from (f"{region} is stalled at the end" for region in stalled)


def describe(record: Record) -> Iterator[str]:
    """Say how the sounds of the regions that were not marked fared."""
    for fault in (fault for fault in record.faults if fault.lost_cells):
        marked, shares = set().union(*_marked(record, *_period(fault))), _shares(record, fault)
        others = [share for region, share in shares.items() if region not in marked]
        sounds, published, prompt = map(sum, zip(_Share(0, 0, 0), *others, strict=True))
        yield (
            f"With cells {fault.lost_cells} lost, {len(marked)} regions were marked. "
            f"Of {sounds} located sounds in {len(others)} others, {published} came before its end, "
            f"and {prompt} within 2 s of the sound."
        )


RULES = (a_lost_cell_is_marked_and_the_rest_go_on, no_region_is_left_stalled)

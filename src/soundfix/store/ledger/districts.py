"""Applies the records of calibration by district. Fencing them is the caller's business."""

import msgspec

from soundfix.store.schema.district_state import EPOCHS, PLANS, Draft
from soundfix.store.schema.epochs import pack_cut
from soundfix.store.schema.records import CALIBRATOR, DistrictPart, district_seat
from soundfix.store.schema.state import Changes, State

_decode_draft = msgspec.msgpack.Decoder(Draft).decode


def add_district_part(state: State, changes: Changes, part: DistrictPart) -> bool:
    """Apply a record. Return False if it was the last piece of a draft that is void."""
    if (block := state.seats[part.seat].gather(part.data, part.last, "district")) is None:
        return True
    draft = _decode_draft(block)
    if part.seat != (CALIBRATOR if draft.chain in (PLANS, EPOCHS) else district_seat(draft.chain)):
        return False
    return _add_epoch(state, changes, draft) if draft.chain == EPOCHS else _add_link(state, changes, draft)


def _add_link(state: State, changes: Changes, draft: Draft) -> bool:
    if (taken := state.districts.with_link(draft, state.stored_epoch)) is None:
        return False
    state.districts, link = taken
    changes.links.append((state.districts.last_block, link))
    if draft.chain == PLANS:
        state.set_seats(CALIBRATOR, state.districts.numbers)
    return True


def _add_epoch(state: State, changes: Changes, draft: Draft) -> bool:
    if (taken := state.districts.with_epoch(draft, state.stored_epoch)) is None:
        return False
    state.districts, cut = taken
    state.add_epoch(draft.frames)
    changes.calibrations.append((state.stored_epoch, draft.base is None, pack_cut(cut)))
    return True

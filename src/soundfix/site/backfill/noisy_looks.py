"""Looks once more at a quiet site's sounds that were found in a noise, knowing it as the live locator did."""

import numpy as np
from msgspec.structs import replace

from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Mask
from soundfix.model.location import Ellipse, MayBe
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND, HEARTBEAT_KIND
from soundfix.site.backfill.past import Past, ids_of, near
from soundfix.site.backfill.windows import Window
from soundfix.site.feed.doubts import VAGUE_M
from soundfix.site.feed.storms import RUMBLE_S, Storms, located_of

# The live locator knows a noise from this long before a sound, and from the arrays in this box round it.
_LEAD_IN_S, _DISTRICT_BOX = 60.0, (6.0, 6.0, 1.0)
_ONE_LABEL_SHARE = 0.7  # In a noise, a vague fix needs one label on this share of its reports.
_MOST_QUIET_SOUNDS = 30  # A window with more is of a busy spell, and too dear to look at twice.


def are_in_noise(past: Past, sounds: list[Proposal]) -> bool:
    """Return whether these sounds and the events explain few of a quiet district's reports."""
    is_quiet = any(frame.by_receipts for frame in past.epoch.calibration.frames)
    if not (is_quiet and 0 < len(sounds) <= _MOST_QUIET_SOUNDS):
        return False
    found = past.of_sounds(sounds)
    return bool(np.mean((found | past.held)[_in_district(past, found)]) < 1 / 2)


def with_lead_in(window: Window) -> Window:
    """Return a window that also shows its noise."""
    return window._replace(since_s=window.since_s - _LEAD_IN_S, until_s=window.until_s + RUMBLE_S)


def sounds_in_noise(past: Past, wanted: Mask, first: list[Proposal]) -> list[Proposal]:
    """Return what is left of the sounds of a `first` look, to one who has listened to their district.

    A vague saw that has sounded for long gets few lines, or none. So those of the first look are kept,
    and are doubted if this look finds no run at their arrays.
    """
    district, wanted_ids = _in_district(past, wanted), set(past.ids[wanted].tolist())
    found = past.sounds_among(district, district)
    sounds = [each for each in found if not wanted_ids.isdisjoint(each.report_ids)]
    taken_ids = set(ids_of(sounds))
    run_arrays = _arrays_of(past, [each for each in found if each.sort != Sort.BANG])
    sounds += [
        saw if _arrays_of(past, [saw]) & run_arrays else replace(saw, may_be=MayBe.NOISE)
        for saw in first
        if saw.sort != Sort.BANG and saw.kind == CHAINSAW_KIND and taken_ids.isdisjoint(saw.report_ids)
    ]
    storms = Storms()
    storms.begin(past.window.since_s)
    storms.hear(past.reports)
    storms.advance(past.window.until_s, past.epoch, lambda *_: located_of(found, past.epoch))
    return [judged for sound in sounds if (judged := _judged_in_noise(past, sound, storms))]


def _in_district(past: Past, chosen: Mask) -> Mask:
    """Return the detections of the arrays that share their weather with those of some reports."""
    places = past.points * (1, 1, 0)
    is_detection: Mask = past.reports["kind"] != HEARTBEAT_KIND
    return near(places, places[chosen], _DISTRICT_BOX) & is_detection


def _arrays_of(past: Past, sounds: list[Proposal]) -> set[int]:
    return set(past.reports["array"][past.of_sounds(sounds)].tolist())


def _judged_in_noise(past: Past, sound: Proposal, storms: Storms) -> Proposal | None:
    """Now and then a dozen strays of a noise fit some far place by their times. Their labels differ.

    The birds of a chorus that perch near one spot make a run, and no report tells them from an engine.
    """
    is_named = sound.kind in (GUNSHOT_KIND, CHAINSAW_KIND)
    if sound.sort != Sort.BANG or sound.fix is None:
        return sound if is_named or sound.may_be == MayBe.SEVERAL else replace(sound, may_be=MayBe.NOISE)
    own = past.reports.compress(np.isin(past.ids, sound.report_ids))
    is_vague = Ellipse.from_covariance(*sound.fix.covariance_m2).semi_major_m > VAGUE_M
    if is_vague and np.mean(own["kind"] == sound.kind) < _ONE_LABEL_SHARE:
        return None
    if storms.may_be_thunder(sound.time_s, own["array"].tolist(), is_named=is_named):
        return replace(sound, may_be=MayBe.THUNDER)
    return replace(sound, may_be=MayBe.NOISE) if is_vague else sound

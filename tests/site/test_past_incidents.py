"""A core reads the past for incidents, but not the stretches whose lines it was told of as they came."""

from soundfix.site.feed.past_incidents import INCIDENT_AGES, PastIncidents


def spans_read(past, from_s, until_s, sound_s=None):
    spans = []
    for now_s in range(from_s, until_s):
        past.age(now_s)
        spans += past.near(now_s if sound_s is None else sound_s, 4.0)
    return spans


def test_a_live_core_reads_only_the_time_before_it_began():
    spans = spans_read(PastIncidents(1000.0), 1000, 1400)
    assert min(spans)[0] <= 900 and max(spans)[1] <= 1010


def test_it_reads_what_it_was_told_of_once_it_has_gained_ground():
    spans_read(past := PastIncidents(1000.0), 1000, 1100)
    past.forget()
    assert (1080.0, 1084.0) in spans_read(past, 1100, 1110)


def test_or_once_it_may_have_forgotten_those_incidents():
    spans_read(past := PastIncidents(1000.0), 1000, 1100 + INCIDENT_AGES)
    assert (1080.0, 1084.0) in spans_read(past, 1100 + INCIDENT_AGES, 1110 + INCIDENT_AGES, sound_s=1082.0)

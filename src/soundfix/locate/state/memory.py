"""What a locator remembers: recent reports, tracks, and what each array has heard or should hear.

Reports and tracks live in rings whose lengths are powers of two. Each has a serial number that is never
used again, and a slot is reused only when its tenant is older than LEAST_RETENTION_S, so memory is bounded.
Serial numbers start at 1, and NOBODY is 0.
"""

from typing import NamedTuple

import numpy as np

from soundfix.compiler.simd import WIDTH
from soundfix.locate.clutter.retriggers import CHAINS
from soundfix.locate.fit.aloft import SUMS_SHAPE, WAY
from soundfix.locate.kernels.cache import in_lines
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.scene import FAMILIES, MAX_NEAR
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import inlined
from soundfix.model.report import REPORT
from soundfix.model.tables import extended
from soundfix.model.unpadded_times import FRACTIONS

NOBODY = 0
HORIZON_S = 12.0
"""A report whose site time is farther than this from its receipt is ignored."""
RETENTION_S = 18.0
"""The horizon, and time for a sound to cross all the arrays that hear it."""
LOOK_BACK_S = 120.0
"""No sound is judged by anything older. A bird's perch is remembered the longest."""
LEAST_RETENTION_S = 6.0
"""When memory is full, what is this old makes way. By then a sound has had all but its stragglers."""
MAX_MEMBERS = 48
"""More reports than this add nothing to a fix that the errors of the map do not swamp."""
YOUNG = 4
"""A track with no more members than this may still be a mistake, so all its reports are open to rivals."""
RECENT = 64
"""An array's reports that it can be asked for: some seconds' worth, even if it is never quiet."""
AWAITED = 256
"""The same for the tracks that are due at it, which are several times as many as it reports."""
BLOCK_SIZES = (4, 20, 80, 320)
"""The entries that a timeline may have room for: see timelines.py. Each size fills whole cache lines."""
BEAMS = 8
"""The runs that one array can be expected to hear at once."""
MAX_KIN = 8
MAX_PARTNERS = 48
MAX_CANDIDATES = 64 * RECENT + 8
"""All that 64 arrays remember, which is more than a search reads. A power of two would crowd the cache."""
MAX_TRIPLES = 2048
"""Room for every two partners, and a power of two."""
GUESSES = 3
"""A triple's sound may be where its rays cross, or at either point that its times fit."""
MAX_STARTS = 4
LINE, RIVALS_LINE, DEAL, BEST_DEAL, STAND_IN, CRACKS, LISTED, FRONT, WITHOUT = 2, 3, 4, 6, 8, 9, 10, 11, 12
"""Places among the drafts. A deal takes two."""
SHOT_STATE = 8
DELAY_BINS = 640
BEARING_BINS = 64
ELEVATION_BINS, RELIABILITY_BINS, LEVEL_BINS, DURATION_BINS = 17, 11, 24, 21
CARRIES = (1.0, 0.78, 0.6, 0.46, 0.35)
"""How far a sound may carry, as a share of the usual for its kind. It may be faint, or masked by rain."""
CALM_CARRY = 0.88
"""The learned laws allow for faint sounds already. They make the mean carry about this."""
REFUSALS = ("uncovered", "untimely", "flooding", "doubled", "overloaded", "unsearched")
"""The causes for which a report is turned away, or for the last one starts no search. Each is counted."""

# Here and in LISTENER, what every search reads comes first, to share cache lines.
TRACK = in_lines(
    [
        ("serial", "i8"),  # NOBODY once it is dissolved
        ("number", "i8"),  # of the event that it bears, or NOBODY
        ("count", "i4"),
        ("frame", "i4"),
        ("family", "i4"),
        ("kind", "i4"),
        ("source", "f8", 4),  # x, y, z and time
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("half_range_m", "f8"),
        ("onset_var", "f8"),
        ("speed_var", "f8"),
        ("wind_var", "f8"),
        ("gap_s", "f8"),  # since the shot before it in a volley: see volleys.py
        ("covariance", "f8", (4, 4)),
        ("odds", "f8"),  # log odds against both of the explanations in `support` and `originality`
        ("born_s", "f8"),
        ("fading_s", "f8"),  # from when a report may be its last of any weight
        ("support", "f8"),  # log odds against chance reports
        ("originality", "f8"),  # log odds against an image of a known sound
        ("fitted_at", "f8", 2),  # where it was last linearised
        ("log_volume", "f8"),  # of its Gaussian
        ("sounds_hz_per_m2", "f8"),  # how often sounds are made at its place
        ("crack_spread", "f8", 3),  # xx, xy and yy, for the chance that it has cracks: see readings.py
        ("crack_odds", "f8"),  # on that, as last weighed; infinite until then
        ("nearest_m", "f8"),
        ("ground_m", "f8"),  # at `ground_at`, from where it rises by `ground_gradient`
        ("ground_at", "f8", 2),
        ("ground_gradient", "f8", 2),
        ("ground_var", "f8"),
        ("hill_m", "f8"),  # how far from that plane a hill could put it: see hills.py
        ("of_rounds", "?"),  # whether it is of automatic fire, whose gap counts from the first round
        ("region", "i4"),
        ("placement", "i4"),  # the nearest member's
        ("members", "i8", MAX_MEMBERS),
        ("gains", "f4", MAX_MEMBERS),
    ]
)

# A lasting source, such as a running saw or an engine. Its members are the reports that it was last fitted
# to, and it holds none of them. Its source and covariance are those for the report that it last met.
RUN = extended(
    TRACK,
    ("state", "f8", 5),  # x, y, z and the horizontal velocity, at the next
    ("state_s", "f8"),
    ("state_covariance", "f8", (5, 5)),
    ("swerve_mps2", "f8"),  # the sigma of its acceleration
    ("sort_odds", "f8", 3),  # log chances that it is still, moving and aloft
    ("labels", "f8", FAMILIES),  # how many of its recent reports had each; an engine is often given several
    ("label_odds", "f8", FAMILIES),  # of each, against a chance report's
    ("kinds", "i4", FAMILIES),  # the newest label in each family
    ("extent_odds", "f8", 3),  # log odds on each extent, from its earlier lines: see sustained/fit.py
    ("several_odds", "f8"),  # the same on its being several sources well apart
    ("loudness", "f8"),  # a factor on its family's half range
    ("rate_hz", "f8"),  # how often an array that hears it well reports it
    ("began_s", "f8"),
    ("heard_s", "f8"),  # when it was last surely sounding
    ("due_s", "f8"),  # when it is next followed
    ("listed_s", "f8"),  # its reports up to this time have had their line
    ("shown_s", "f8"),  # when it last had one
    ("anchor", "f8", 3),  # x and y when it was last seen to have moved, and their variance
    ("moved_s", "f8"),  # that time, or -inf
    ("anchored_s", "f8"),  # when the anchor was set, as it also is when the run's place becomes much surer
    ("kin_ids", "i8", MAX_KIN),  # some of the reports that its last line listed
    ("num_kin", "i4"),
    ("crag_odds", "f8"),  # log odds that it is only the echoes of other sounds: see sustained/crags.py
    ("confirmed", "?"),  # it has lasted, so no chance or single sound made it
)

ENTRY = np.dtype([("time_s", "f8"), ("serial", "i8")])
"""A report or a track, in an array's timeline."""
# The places of a timeline, and the end of its block with the place of its size in BLOCK_SIZES.
_SPAN, _BLOCK = (
    np.dtype([(name, "i4") for name in names]) for names in (("first", "stop"), ("stop", "size"))
)

# One array's recent past.
LISTENER = in_lines(
    [
        ("reachable", "?"),
        ("usable", "?"),
        ("unread", "?"),  # no clock covered its last report
        ("surging", "?"),  # whether its district's strays are mostly a surge
        ("raining", "?"),  # whether that surge is rain: see marks.py
        ("counts", "f4", 3),  # of its strays, as they stood at the next: see clutter.py
        ("reach", "f4"),  # the share of its usual range that it has: see activity.py
        ("counted_s", "f8"),
        ("listening_s", "f8"),  # since when they have been counted; infinite until then
        ("newest_s", "f8"),  # the last time in the next, which is the timeline of its reports
        ("heard", _SPAN),
        ("clock_sigma_s", "f8"),
        # The second line and the third, which neighbours also read.
        ("expected", _SPAN),  # the timeline of the tracks whose sounds reach it
        ("expected_block", _BLOCK),
        ("dead_s", "f8"),  # how long it is deaf after a report
        ("perches", "f4", 2),  # how many of its last strays in a surge came from a perch, and of how many
        ("sounded_s", "f8"),  # the sounds that were nearest to it, as they stood at this time
        ("sounds", "f4", 2),
        ("carried", "f4", (2, len(CARRIES))),
        # The rest is seldom read but for its own reports.
        ("heard_block", _BLOCK),
        ("allowance", "f4"),  # reports that it may still send at once
        ("allowance_s", "f8"),
        ("shortest_gap_s", "f4"),  # between two of its reports lately: see detectors.py
        ("fractions", FRACTIONS),  # of its times: see misprints.py
        ("creep", "f4"),  # a factor on the site's dead time
        ("beam_runs", "i8", BEAMS),  # the runs that it should hear, and how often it reports each
        ("beam_hz", "f4", BEAMS),
        ("pooled_s", "f8"),  # when the next four were set
        ("lull", "f4"),  # a factor on its usual clutter
        ("surge_hz", "f4"),
        ("district_surge_hz", "f4"),
        ("district_hz", "f4"),  # all the strays of the average array near it
        ("surged_s", "f8"),  # the time of the last of its reports that was weighed in a surge
        ("spent", "f8"),  # on searches, and not yet earned back by the next: see budget.py
        ("spent_s", "f8"),
        ("activity_s", "f8"),  # when the next two and `reach` were set: see activity.py
        ("activity", "f4"),  # a factor on the usual rate of sounds
        ("carry", "f4", len(CARRIES)),  # the chance of each
        ("front_s", "f8"),  # when it last heard a far front, and the bearing of that: see fronts.py
        ("front_rad", "f4"),
        ("steady_s", "f8"),  # when a faint run was last sought from it: see sustained/faint.py
        ("settled_s", "f8"),  # its reports up to this time are counted in the next three
        ("num_strays", "f4"),
        ("strays", "f4", BEARING_BINS),
        ("chains", CHAINS),
    ]
)

SPOT = np.dtype([("x_m", "f8"), ("y_m", "f8")])

DEADLINE = np.dtype([("due_s", "f8"), ("track", "i8")])
"""`track` is a serial, or an orphaned event's number with its sign turned."""

# The tallies of a surge's reports: see marks.py.
MARKS = np.dtype(
    [
        ("total", "f8"),
        ("recent", "f8"),  # the same, but faded with time, as it stood at the next
        ("recent_s", "f8"),
        ("calm_s", "f8"),  # when that was last no more than in a calm forest
        ("calm_hz", "f8"),  # the calibration's clutter before the last chorus: see singers.py
        ("blind", "f8"),
        ("labels", "f8", FAMILIES),
        ("elevated", "f8"),  # those with an elevation
        ("elevations", "f8", ELEVATION_BINS),
        ("causes", "f8", 3),
        ("cued", "f8", 4),  # by which cues they have
        ("cues", "f8", (RELIABILITY_BINS + 1, LEVEL_BINS + 1)),
        ("reliabilities", "f8", RELIABILITY_BINS),  # the same, whatever the level
        ("durations", "f8", (2, FAMILIES, DURATION_BINS + 1)),  # and those of sounds: see durations.py
    ]
)

# The supersonic shot that is being fitted: see bullets.py.
_SHOT = np.dtype(
    [
        ("state", "f8", SHOT_STATE),
        ("covariance", "f8", (SHOT_STATE, SHOT_STATE)),
        ("mean", "f8", SHOT_STATE),  # the prior's, and its information
        ("prior", "f8", (SHOT_STATE, SHOT_STATE)),
        ("prior_volume", "f8"),  # the determinant of the prior's covariance
        ("half_range_m", "f8"),  # this and the next are the blast's
        ("onset_var", "f8"),
        ("behind", "f8"),  # what its cracks from behind the muzzle have lost, in log odds
        ("gradient", "f8", SHOT_STATE),
        ("slopes", "f8", SHOT_STATE),
        ("moves", "f8", (SHOT_STATE, 4)),
        ("units", "f8", (2, 3)),  # its heading and its pitch as last used, each with its cosine and sine
        ("headings_rad", "f8", MAX_MEMBERS),  # that its reports suggest
        ("readings", [("odds", "f8"), ("urge", "f8"), ("square", "f8", 3)], 32),
    ]
)

# A near array's report that could be a partner. Its rank begins as its array's distance: see search.py.
_CANDIDATE = np.dtype([("serial", "i8"), ("rank", "f8")])
# Two partners of a report, and how many of them agree with its direction: see triples.py.
_TRIPLE = np.dtype([("first", "i8"), ("second", "i8"), ("agreeing", "i8")])

# Counters, and working space for the kernels.
SCRATCH = np.dtype(
    [
        ("now_s", "f8"),
        ("streaming", "?"),  # false in a batch, which proposes nothing and knows of no radio
        ("following", "?"),  # see following.py
        ("wants_room", "?"),  # the next report would take a recent one's slot, and the rings may still grow
        ("most_reports", "i8"),  # that they may grow to hold
        ("next_told", "i8"),
        ("last_heard", "i8"),
        ("last_track", "i8"),
        ("last_run", "i8"),
        ("last_seed", "i8"),  # the reports up to this one have had their chance to start a run
        ("sweep_s", "f8"),  # when the runs are next attended to; infinite if there is nothing to do
        ("runs_seen", "f8", FAMILIES),  # lately, and the tracks made meanwhile, up to this one
        ("tracks_seen", "f8"),
        ("last_counted", "i8"),
        ("steady_share", "f8"),  # of the seeds lately: see sustained/faint.py
        ("shots_seen", "f8", FAMILIES),  # lately, and those of them that had a bullet: see cracks.py
        ("bullets_seen", "f8", FAMILIES),
        ("last_number", "i8"),
        ("last_line", "i8"),
        ("num_entries", "i8"),  # that blocks have been made of, and the first free block of each size
        ("free_blocks", "i8", len(BLOCK_SIZES)),
        ("num_deadlines", "i8"),
        ("num_proposed", "i8"),
        ("num_proposed_ids", "i8"),
        *((cause, "i8") for cause in REFUSALS),
        ("delay_counts", "f8", DELAY_BINS),
        ("delivered", "f8", DELAY_BINS),  # the share of reports received within each delay
        ("num_delays", "i8"),
        ("least_delay_s", "f8"),  # hardly any report comes sooner
        ("median_delay_s", "f8"),
        ("usual_delay_s", "f8"),  # nearly all reports that come in good time come within this
        ("retrigger_s", "f4", 2),  # the last proven window, if enough arrays have one; or zeros
        (
            "shown_seen",
            "f8",
        ),  # fading counts of the reports of arrays that have shown whether they retrigger,
        ("proven_seen", "f8"),  # and of those that do
        ("fractions", FRACTIONS),  # of all arrays' times: see misprints.py
        ("has_misprints", "i8"),  # whether those, or any one array's, have lacked leading zeros
        ("marks", MARKS),
        ("rain_marks", MARKS),  # only its tallies of looks are used
        (
            "masking",
            "f8",
            (2, 2),
        ),  # for each cue, the sums that say how it follows the reach: see activity.py
        ("num_joined", "i8"),
        ("num_joined_blind", "i8"),
        ("work", "i8"),  # of the search in hand, and of all before it
        ("total_work", "i8"),
        ("pooled", "f8", (4, 3)),
        ("aimed_seen", "f8"),  # fading counts of closed tracks' directions, and of those that pointed astray
        ("astray_seen", "f8"),
        ("carry_chances", "f8", WIDTH),
        ("near", "i8", MAX_NEAR),
        ("num_near", "i8"),
        ("windows", "f8", (3, MAX_NEAR)),  # by post: its distance, and the times between which it may partner
        ("kept", "i8", MAX_CANDIDATES + WIDTH),  # the places that have passed a sieve
        ("candidates", _CANDIDATE, MAX_CANDIDATES),
        ("rays", [("serial", "i8"), ("weight", "f8")], MAX_CANDIDATES),  # see aircraft.py
        ("nearby", "i8", AWAITED),  # the serials of the tracks about a place
        ("weighed", "f8", (2, WIDTH)),  # the odds of two sets of reports on each of a few places
        ("partners", "i8", MAX_PARTNERS),
        ("partner_agrees", "u1", MAX_PARTNERS),
        ("partner_ranks", "f8", MAX_PARTNERS),
        ("triples", _TRIPLE, MAX_TRIPLES),
        ("guess_x_m", "f8", GUESSES * MAX_TRIPLES),  # each triple's first guess, and then each one's next
        ("guess_y_m", "f8", GUESSES * MAX_TRIPLES),
        ("guesses", "i8", GUESSES * MAX_TRIPLES),  # the places in those that are still worth trying
        ("pool", "i8", 2 * MAX_MEMBERS),  # reports being dealt to two sources, and the side of each
        ("sides", "i8", 2 * MAX_MEMBERS),
        ("losers", "i8", MAX_MEMBERS),
        ("start_merit", "f8", MAX_STARTS),
        ("start_at", "f8", (MAX_STARTS, 2)),
        ("start_partners", "i8", (MAX_STARTS, 2)),
        ("compared", [("range_m", "f8"), ("rows", "f8", (3, 6))], MAX_MEMBERS),  # see fit/compared.py
        ("judged", REPORT, MAX_MEMBERS),  # a track's reports, and their ranges: see fit/kind.py
        ("judged_ranges_m", "f8", MAX_MEMBERS),
        ("ways", WAY, MAX_MEMBERS),  # this and the next are for fit/aloft.py
        ("way_sums", "f8", SUMS_SHAPE),
        ("point", "f8", 4),
        ("shot", _SHOT),
        ("front", "f8", 4),
        ("gradient", "f8", 4),
        ("air_shift", "f8", (3, 2)),
    ],
    align=True,
)

RADIO_LAW = ("delay_counts", "delivered", "num_delays", "median_delay_s", "usual_delay_s")
"""What is learned of the radio."""
DIRECTIONS = ("aimed_seen", "astray_seen")
"""The fields that say how often a direction points astray."""
RIFLES = ("shots_seen", "bullets_seen")
"""What is learned of the site's shots."""

# One step may revise every track that it gathers from or robs, and retract their events.
PROPOSALS_PER_STEP = 3 * MAX_MEMBERS + 8


class Memory(NamedTuple):
    scratch: Record
    reports: Table
    """`REPORT` rows, slot for slot beside `heard`."""
    heard: Table
    holds: Ints
    """Slot for slot too: see holds.py."""
    tracks: Table
    spots: Table
    """Where each track is, slot for slot. Many fit in a cache line, so those far off need not be fetched."""
    drafts: Table
    """Tracks that hold no reports: the one being tried, the best so far, and those from LINE on."""
    runs: Table
    """Each lies in its serial's slot, for however long it lasts."""
    events: Table
    listeners: Table
    """By array."""
    entries: Table
    """The listeners' timelines. It has room for the busiest, but takes memory only as far as it is used."""
    degraded: Table
    """By region."""
    deadlines: Table
    """A heap, as long as `tracks`."""
    proposed: Table
    proposed_ids: Ints
    told: Table
    """The lines to take in this step, while it follows another locator."""
    told_ids: Ints


@kernel
def at(ring: Table, serial: int) -> Record:
    """Return the serial's slot, which holds another serial if this one is gone."""
    # An unsigned index spares the test for a negative one.
    return ring[np.uintp(serial & (len(ring) - 1))]


@inlined
def at_each(ring: Table, serials: Ints) -> Record:
    """Do the same for a vector of serials, or for one."""
    return ring[serials & (len(ring) - 1)]


@kernel
def is_listening(listener: Record) -> bool:
    """Return whether the array's reports would come and be used, so that their absence says something."""
    return bool(listener["reachable"] and listener["usable"] and not listener["unread"])

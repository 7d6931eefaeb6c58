"""The estimator's constants, by stage. Odds are natural logarithms, and a sigma is along one axis."""

import math
from dataclasses import dataclass

from soundfix.model.report import GUNSHOT_KIND


@dataclass(frozen=True, slots=True)
class ReportOptions:
    """How arrays report a sound, before any has been heard."""

    onset_sigma_s: float = 0.012
    least_onset_sigma_s: float = 0.006
    blur_sigma_s: float = 0.01
    """What a bang that is no shot adds to that, since its onset is less sharp."""
    azimuth_sigma_rad: float = 0.055
    """At the limit of earshot."""
    learned_log_sigma: float = 0.4
    """By so much, as a logarithm, a site's noise may differ from those two."""
    near_variance_share: float = 0.45
    """A direction's variance beside the sound, over that at the limit of earshot."""
    most_variance_share: float = 1.5
    steady_variance_share: float = 0.15
    """The part of a direction's variance that the shots of a volley share."""
    least_direction_sigma_rad: float = 0.015
    elevation_variance_ratio: float = 2.8
    """Arrays are wider than they are tall, so elevations are worse than azimuths."""
    path_wind_share: float = 0.3
    """The wind along one path differs from the sound's mean wind by this share of its strength."""
    detour_sigma_m: float = 3.0
    """Trunks, rocks and walls beside a sound lengthen all the paths that leave it on one side. That moves it
    by about so much for all its hearers alike, so no residual shows it and no number of them averages it."""
    right_label_share: float = 0.82
    direct_share: float = 0.9
    """Of the arrays that hear a sound, those that report its direct path."""
    aimed_share: float = 0.93
    """Of direct reports, those whose azimuth is not wild. As many of those have a sound elevation."""
    wild_elevation_sigma_rad: float = 0.4
    indirect_s: float = 0.3
    """An echo that is reported in place of the direct sound is about so late, and a crack so early."""
    echo_share: float = 0.7
    """Of such reports, those that are late."""
    half_range_m: float = 750.0
    """Half the arrays at this range report the usual sound."""
    half_range_log_sigma: float = 0.25
    other_half_range_log_sigma: float = 0.6
    """Of shots, and of other bangs and test sounds."""
    half_ranges_m: tuple[float, ...] = (300, 420, 540, 640, 740, 840, 950, 1100, 1300, 1600)
    """The loudnesses that are summed over."""


@dataclass(frozen=True, slots=True)
class PriorOptions:
    """A field is a tuple of its sigma and the distance over which it changes."""

    tie_margin: float = 1.2
    """On a tie's stated accuracy, which is only the phone's guess."""
    tie_dof: float = 4.0
    tie_field: tuple[float, float] = (1.5, 600.0)
    """Neighbours' fixes were taken under nearly one sky."""
    strain_field: tuple[float, float] = (40.0, 500.0)
    strain_share: float = 2e-4
    """In so few surveys, whole groups of ties are out alike, as when one crew used another datum."""
    seam_sigma_m: float = 35.0
    seam_log_odds: float = -3.9
    fewest_beside_seam: int = 6
    """That the ties on one side of a straight line share an offset of that size. Fewer are outvoted."""
    least_seam_m: float = 12.0
    """Paths that are longer than they seem can bend a map by up to this, however fine its ties are."""
    rehung_sigma_m: float = 15.0
    crew_shift_sigma_m: float = 16.0
    """A rehung array is first taken to be so far from where it was, and all of one round to be so far one
    way. With the margins of ellipses, the second comes to `SHARED_MOVE_SIGMA_M`."""
    round_s: float = 14 * 86_400.0
    visit_s: float = 2 * 3600.0
    """A tie that was taken at a crew's visit may be so much older than the array's next report."""
    altitude_per_horizontal: float = 2.0
    untied_sigma_m: float = 150.0
    compass_sigma_rad: float = 0.12
    free_heading_sigma_rad: float = 10.0
    tilt_sigma_rad: float = 0.17
    hanging_m: float = 4.0
    """Arrays hang so far above the ground on which sounds are made."""
    height_sigma_m: float = 3.0
    hills: tuple[tuple[float, float], ...] = ((22.0, 900.0), (3.0, 200.0))
    mountains: tuple[tuple[float, float], ...] = ((150.0, 900.0), (25.0, 300.0))
    slope_sigma: float = 0.25
    ground_shares: tuple[float, ...] = (0.9, 0.05, 0.05)
    """Of sites with hills alone, with a slope too, and with mountains too."""
    own_lag_sigmas_s: tuple[float, ...] = (0.03, 0.06, 0.1, 0.16, 0.3, 0.6, 1.2)
    own_lag_share: float = 0.7
    own_lag_log_sigma: float = 0.6
    """The likeliest of those is that share of what receipts suggest, give or take this logarithm."""
    lag_field_sigmas_s: tuple[tuple[float, float, float], ...] = (
        *((0, 0, 0), (0.05, 0.05, 0), (0.1, 0.15, 0)),
        *((0.3, 0.55, 0), (0.02, 0, 1.35)),
    )
    """A radio's lag may grow with the distance from its gateway, in steps or smoothly. Each row is over
    `lag_field_scales_m`."""
    lag_field_scales_m: tuple[float, float, float] = (450.0, 900.0, 1500.0)
    lag_field_shares: tuple[float, ...] = (0.3, 0.4, 0.24, 0.02, 0.04)
    true_lag_sigma_s: float = 0.002
    """Detectors with true clocks still differ in how soon they notice an onset."""
    speed_swing_mps: float = 1.5
    speed_sigma_mps: float = 0.5
    weather_s: float = 4 * 3600.0
    wind_sigmas_mps: tuple[float, ...] = (1.0, 2.0, 4.0, 7.0)
    wind_shares: tuple[float, ...] = (0.45, 0.3, 0.15, 0.1)
    wind_parts: tuple[float, float, float] = (0.3, 0.45, 0.25)
    """The shares of the wind's variance that prevail, that change with the weather, and that are gusts."""
    gale_sigma_mps: float = 7.0
    gale_share: float = 0.02
    gale_s: float = 3 * 3600.0
    """On a site with any of those winds, a gale may have risen within about this time."""
    wind_sharpness: float = 2.0
    """Times fit with about half the variance that their laws give, which would pass for proof of a calm."""
    free_place_sigma_m: float = 500.0
    free_time_sigma_s: float = 3.0
    """These two only keep a sound's fit solvable. Its odds are corrected for them."""
    clock_terms: int = 3
    """So many principal components of each clock's error are unknowns. A fit takes them in threes."""
    lead_memory_s: float = 6 * 3600.0
    """The error of a lead from receipts is renewed in about this time."""


@dataclass(frozen=True, slots=True)
class ClutterOptions:
    """The rate of reports that are of no new sound."""

    memory_s: float = 200.0
    first_gap_s: float = 7200.0
    """An array is first taken to break a silence once in this time."""
    gunshot_share: float = 0.3
    """Of such reports, those that are labelled as shots."""
    excitation: tuple[tuple[float, float], ...] = ((0.6, 0.4), (0.06, 6.0), (0.008, 50.0))
    """A report raises its array's rate by each of these, in hertz, for about so many seconds."""
    same_direction_share: float = 0.4
    same_direction_sigma_rad: float = 0.15
    gunshot_after: tuple[float, float] = (0.15, 0.75)
    """The chance that the next report is labelled as a shot, after another label and after that one."""
    retrigger_s: float = 0.8
    retrigger_rad: float = 0.35
    """A report that follows another within these may be its detector firing again."""
    spell_s: float = 7.0
    """The rate of a spell that has only just begun is counted over so long on either side."""
    spell_gunshot_share: float = 0.4
    echo_hz: float = 0.3
    echoes_last_s: float = 5.0
    silent_s: float = 2000.0
    """An array that has sent nothing for so long may be off, so its silence says nothing."""
    most_detections: int = 20_000


@dataclass(frozen=True, slots=True)
class SearchOptions:
    """The grid search that proposes a sound."""

    sounds_hz_per_m2: float = 2e-11
    other_kind_log_odds: float = -6.0
    """Against a bang that is not labelled as a shot, since most such reports are of lasting sounds."""
    cell_m: float = 40.0
    step_s: float = 0.05
    blur_s: float = 0.045
    """The error of a time of flight from the middle of a cell, in unknown air."""
    beyond_m: float = 550.0
    """Sounds are sought so far from the nearest array."""
    radius_m: float = 1300.0
    """In a site of several patches, one search covers so much ground."""
    earliest_s: float = 2.5
    """A sound is sought so long before a report."""
    latest_s: float = 4.5
    """Its other reports are made within this time after that one."""
    least_surprise: float = 16.0
    """Reports whose best fit could give no more than these odds are not searched."""
    coarse_reports: int = 60
    coarse_stride: int = 7
    coarse_blur_s: float = 0.08
    coarse_log_odds: float = -8.0
    """Among that many reports, every so many cells are tried first, and must give these odds."""
    sure_gain_s: float = 30.0
    """A report is surprising if its label is so many times likelier than its rate of clutter."""
    least_log_odds: float = -4.0
    """A proposal with lower odds is not worth a joint fit."""

    def log_rate(self, kind: int) -> float:
        return math.log(self.sounds_hz_per_m2) + self.other_kind_log_odds * (kind != GUNSHOT_KIND)


@dataclass(frozen=True, slots=True)
class VolleyOptions:
    """Several shots from one spot, whose gaps each array times on its own clock."""

    gap_sigma_s: float = 0.005
    loose_gap_sigma_s: float = 0.02
    loose_share: float = 0.1
    heard_again_share: float = 0.75
    least_gap_s: float = 0.04
    longest_gap_s: float = 4.0
    shot_log_odds: float = -6.0
    """Of one more shot at a given moment."""
    least_log_odds: float = 8.0
    retrigger_scatter: float = 1 / 6
    """A detector fires again after a delay that varies by this share, where a gun's gaps agree exactly."""
    retrigger_log_odds: float = -7.0
    fastest_gun_s: float = 0.24
    fast_log_odds: float = 3.0
    """Shorter gaps than that favour retriggers by so much."""


@dataclass(frozen=True, slots=True)
class AssociationOptions:
    """How the ways of matching reports with a sound are weighed, and when a sound is believed."""

    beam_width: int = 250
    beam_log_odds: float = 9.0
    """A hypothesis that is so far behind the best is dropped."""
    noise_factor: float = 1.5
    """The beam's filters are Gaussian, so this factor on a variance stands for the heavy tails."""
    least_chance: float = 0.2
    """A report with less chance of being direct has no say in the fit."""
    fewest_hearers: int = 3
    accepted_log_odds: float = 3.0
    among_arrays_m: float = 350.0
    outside_share: float = 0.1
    """Sounds farther than that from every array are only so frequent."""
    ellipse_margin: float = 1.35
    """On the axes of a sound's ellipse, for what the model leaves out."""
    bend_m: float = 150.0
    """A long ellipse is curved with about this radius, so it is widened to hold its ends."""


@dataclass(frozen=True, slots=True)
class RivalOptions:
    """What else makes reports that fit a point: thunder, aircraft, engines and detectors that fire twice."""

    log_odds: float = -3.0
    labels_of_bangs: tuple[float, float] = (12.0, 2.3)
    labels_of_others: tuple[float, float] = (1.0, 1.5)
    """Beta laws of the share of a sound's reports that have the label of its kind."""
    level_sigma_rad: float = 0.06
    steep_sigma_rad: float = 0.15
    elevation_sigma_rad: float = 0.2
    """The mean elevation of a sound on the ground varies by the first two, and one report's by this."""
    storm_s: float = 600.0
    storm_log_odds: float = 3.0
    thunder_log_odds: float = 5.0
    thunder_hearers: int = 9
    """A sound overhead with those odds and so many hearers begins a storm, which favours more thunder."""
    other_kind_share: float = 0.7
    """A bang that is not labelled as a shot must explain this share of the arrays that broke a silence."""
    loud_half_ranges: tuple[float, ...] = (1.4, 1.7, 2.0)
    least_share: float = 0.55
    sign_log_odds: float = 3.0
    """These signs each favour a rival by this: a place outside the arrays, a reach of each of so many usual
    half ranges, and direct reports from less than that share of the arrays that broke a silence."""
    plain_share: float = 0.75
    """Its reach is no such sign if this share of the arrays that report then hear it directly as a shot."""
    retrigger_shares: tuple[float, float] = (0.15, 0.8)
    """The share of reports that closely follow another: of a new sound, and of retriggers."""


@dataclass(frozen=True, slots=True)
class FaultOptions:
    """Changes of an array's heading, lag or place."""

    change_chance: float = math.exp(-5)
    """That an array changes between two sounds."""
    rebooted_chance: float = 0.1
    """The same, if it has rebooted between them."""
    usual_misfit_share: float = 0.15
    """If more of its neighbours' newest reports misfit, the excess is added to that chance."""
    rehung_share: float = 0.3
    """Of arrays that reboot with all their neighbours, those that face another way afterwards."""
    withheld_chance: float = 0.2
    """A heading that is wrong with more chance is not given to the locators."""
    most_sounds: int = 12
    time_sigma_s: float = 0.025
    bearing_sigma_rad: float = 0.11
    other_run_sigma_s: float = 0.1
    lag_sigma_s: float = 0.15
    same_lag_share: float = 0.7
    same_lag_s: float = 0.07
    same_heading_rad: float = 0.25
    same_place_m: float = 70.0
    site_area_m2: float = 8e6
    """An array with no place may be anywhere in so much ground."""
    known_spot_share: float = 0.2
    """Of moved arrays, those that are hung where another's tie is."""
    sure_share: float = 0.95
    """A new place must have this share of all places' likelihood."""
    fewest_sounds: int = 3
    ahead_s: float = 20.0
    """With no reboot to date it, a change is put so long before the first sound that shows it."""
    shadowed_share: float = 0.15
    stray_share: float = 0.03
    """Of sounds, those that the ground hides from an array, and those beside which it reports a stray."""
    doubted_log_odds: float = 4.0
    suspected_log_odds: float = 0.5
    """An array is `unconfirmed` once sounds give the first odds on its being elsewhere, or the second if
    there is other cause to think so."""
    absent_log_odds: float = -9.0
    """That an array is not at its place, and cannot be found."""
    at_tie_m: float = 30.0
    """An array that sounds put so near to its own tie takes that tie back."""
    compasses_log_odds: float = -5.0
    """That a survey's compasses are of no use."""
    turned_log_odds: float = -9.0
    rehung_log_odds: float = -3.0
    """That most of a sound's hearers have been turned at once, without and with a reboot."""
    mirror_log_odds: float = 10.0


@dataclass(frozen=True, slots=True)
class GroupOptions:
    """Faults of many arrays at once. They are judged by bursts, which need not have been located."""

    burst_hearers: int = 7
    onset_hz: float = 0.08
    """A burst has so many arrays whose reports were expected at less than this rate."""
    crossing_s: float = 3.5
    """They report within this time of their median."""
    burst_gap_s: float = 60.0
    """Bursts that are nearer in time may have one cause."""
    most_bursts: int = 10
    explained_share: float = 0.7
    """A burst with fewer direct reports of a believed sound calls for a trial."""
    whole_share: float = 0.85
    """With fewer, some of its hearers may be behind a slower link."""
    cell_m: float = 60.0
    tried_cells: int = 400
    time_sigma_s: float = 0.08
    lag_sigma_s: float = 0.12
    testing_sounds: int = 4
    """An array's lag is taken to be known once it has pointed at so many sounds."""
    run_log_odds: float = -18.0
    longer_run_log_odds: float = -3.0
    """Of a run of arrays that each stand at the next one's place, and of a proven run's going on."""
    return_log_odds: float = -9.0
    """That some arrays stand at their ties after all, though sounds have put them elsewhere."""
    burst_log_odds: float = 6.0
    """Any one burst may mislead, as a volley with lost reports does. So the best says no more than this."""
    shortest_run: int = 3
    doubted_chance: float = 0.2
    sure_chance: float = 0.8
    """An array loses its place at the first chance of being in a run, and moves at the second."""
    smallest_group: int = 5
    misfits_to_move: int = 2
    """So many arrays can show a new link, or that they were moved, if each misfits so many bursts."""
    least_width_m: float = 40.0
    """Ties with a smaller sigma across their main axis stand in a line, where opposite slips fit alike."""
    end_log_odds: float = 2.0
    """That a run goes on to either end of its order."""
    disputing_log_odds: float = 6.0
    """A run that the bursts favour by so much, but do not prove, widens its arrays' ellipses."""
    trying_log_odds: float = -5.0
    """An explained burst that says more than this against every run calls for no trial of them all."""
    row_log_odds: float = -0.05
    crew_log_odds: float = 1.0
    """That a run takes in one more row of a file, or one more array of a crew's round."""
    crew_gap_s: float = 3 * 86_400.0
    """Reboots that are farther apart are not of one round."""
    shuffled_m: float = 300.0
    shuffled_log_odds: float = -12.0
    """Arrays that change spots in no order go about so far. Each one's choice of spot costs more besides."""
    search_gain_s: float = 3.0
    """A report that misfits costs a search about the logarithm of this over its sigma."""
    reach_m: float = 400.0
    """A burst is sought so far from its hearers."""
    misread_log_odds: float = -2.5
    """That a step of some leads has been put down to the wrong cause."""


@dataclass(frozen=True, slots=True)
class CrowdOptions:
    """Ground where sounds overlap, and the lessons that are taken from it."""

    span_s: float = 13.0
    """Of a lesson."""
    waiting_s: float = 8.0
    """Many reports wait so long for a trial to show that they are a crowd's."""
    fewest_reports: int = 60
    fewest_sounds: int = 4
    fewest_hearers: int = 6
    spot_m: float = 200.0
    least_share: float = 0.25
    """Ground is crowded if so many sounds with so many hearers, all so far apart, and the lesser ones
    explain that share of its reports."""
    aloft_rad: float = 0.45
    """A sound that most hearers put higher than this is not one of them."""
    retries_s: tuple[float, float] = (1.0, 60.0)
    """Ground that proved not to be is left to the grid search for a time that doubles between these."""
    crossing_s: float = 1.5
    """Most of a sound's reports are made within this time."""
    matched_share: float = 0.85
    """Of the arrays that hear a sound, those that the locator matches with it."""
    chance_share: float = 0.15
    """An array that is away from its place is matched only so often as one that is there."""
    proving_sounds: int = 3
    turned_log_odds: float = 4.0
    absent_log_odds: float = 12.0
    """An array is matched with no heading and a vague lag until so many sounds have borne those out, and from
    the first of these odds on its being away. If it then reaches the second, it is set aside."""
    most_sounds: int = 15
    teaching_sounds: int = 12
    """A lesson gives the fit at most the first of these, and teaches the detectors' laws from the second."""
    rest_share: float = 0.25
    rests_s: tuple[float, float] = (4.0, 60.0)
    """Ground rests for that share of the time for which it has been crowded, within these limits."""


@dataclass(frozen=True, slots=True)
class PatchOptions:
    """The size of one joint fit, which bounds what a sound costs."""

    most_arrays: int = 100
    most_sounds: int = 60
    lone_sounds: int = 15
    lone_s: float = 600.0
    """Those are the newest, but for so many which no other followed within this time."""
    inner_share: float = 0.75
    """Arrays beyond this share of a patch's radius keep what their own patches gave them."""
    whole_share: float = 0.8
    """So does a sound with less than this share of its hearers in the patch."""
    spot_m: float = 40.0
    sounds_per_spot: int = 3
    """Sounds from one spot share their paths' errors, so more would only seem to teach more."""
    borrowed_share: float = 0.5
    """Ground is fitted once this share of its arrays have come since its last fit."""
    longest_step_m: float = 120.0
    neighbours: int = 14
    """An array's own error is that against so many neighbours, which is about as many as hear a sound."""
    shared_margin: float = 2.0
    """On the variance that a fix inherits from the map."""


@dataclass(frozen=True, slots=True)
class ScheduleOptions:
    """When reports are examined, and when epochs are made."""

    settled_s: float = 4.0
    """A report is examined so long after its receipt, when the far arrays' have come too."""
    group_s: float = 3.0
    redated_s: float = 0.25
    """A report is examined again if its clock is corrected by more."""
    round_budget_s: float = 4.0
    """A round examines nothing more once it has cost so much."""
    busy_share: float = 0.1
    saved_budget_s: float = 20.0
    """Beyond so much work at once, examining takes only that share of the time. A site that is busy for
    longer needs its calibrator's time for the map from sounds."""
    most_waiting: int = 3000
    """Reports beyond the newest so many are passed over, as on a busy site."""
    learned_gap_s: float = 5.0
    young_gap_s: float = 10.0
    routine_gap_s: float = 1700.0
    """A clock's line stays good for half an hour."""
    urgent_gap_s: float = 30.0
    urgent_share: float = 0.1
    """While this share of the arrays wait for a clock, epochs come that often."""
    most_solutions: int = 12
    solved_after_s: float = 9.0
    solved_until_s: float = 6 * 3600.0
    fewest_solved: int = 4
    """Epochs offer the shots of so many of the newest sounds, between those ages, if so many heard them."""


@dataclass(frozen=True, slots=True)
class EstimatorOptions:
    reports: ReportOptions = ReportOptions()
    priors: PriorOptions = PriorOptions()
    clutter: ClutterOptions = ClutterOptions()
    search: SearchOptions = SearchOptions()
    volleys: VolleyOptions = VolleyOptions()
    association: AssociationOptions = AssociationOptions()
    rivals: RivalOptions = RivalOptions()
    faults: FaultOptions = FaultOptions()
    groups: GroupOptions = GroupOptions()
    crowds: CrowdOptions = CrowdOptions()
    patch: PatchOptions = PatchOptions()
    schedule: ScheduleOptions = ScheduleOptions()

"""An evidence file as HTML: a report to read or print, and the same facts as JSON for `soundfix verify`.

It loads nothing and runs nothing, so all that a reader sees is under the signature.
"""

import math
from collections.abc import Iterator
from datetime import UTC, datetime
from xml.etree.ElementTree import Element, tostring
from zoneinfo import ZoneInfo

import msgspec

from soundfix.evidence import seal
from soundfix.evidence.markup import table, tag
from soundfix.evidence.plot import plots
from soundfix.evidence.record import EpochNote, Evidence, Fix, Sound
from soundfix.evidence.solve import Fit
from soundfix.formats.exports import describe_plausibility, mark_words
from soundfix.formats.times import format_time
from soundfix.model.cautions import cautions_of
from soundfix.model.errors import InputError
from soundfix.model.location import Location, Position
from soundfix.site.feed.incidents import Incident

_DATA_START, _DATA_END = b'<script type="application/json" id="evidence">', b"</script>\n"
_STYLE = (
    "@page { margin: 15mm } body { font: 10pt/1.35 sans-serif; max-width: 190mm; margin: 1em auto } "
    "h2, h3, h4 { break-after: avoid } tr, figure { break-inside: avoid } figure { margin: 0 } "
    "table { border-collapse: collapse; width: 100%; font-size: 8pt; margin: 0.6em 0 } "
    "th, td { border-bottom: 1px solid #bbb; padding: 1pt 4pt; text-align: left } "
    "td { max-width: 60mm; overflow-wrap: break-word; unicode-bidi: isolate } "
    "svg { width: 49%; box-sizing: border-box; border: 1px solid #888 } svg + svg { margin-left: 2% }"
)
_TERMS = (
    "An array is a group of microphones, which reports when it heard a sound and from which direction. "
    "An incident is one or more sounds from one place. The ellipse is drawn to hold the true place 95 times "
    "in 100. An epoch is one version of the calibration: the arrays' places, orientations and clocks, and "
    "the air. A tie is a satellite fix of an array, which puts the map on the Earth. A residual is what an "
    "array reported, less what the given position predicts; after it stands the error that is usual for "
    "such a report. A report with large residuals counts for little. Times that end in Z are UTC."
)
_STEADY_LINK = "that the radio's delay was steady, since the reports do not say how long they waited"


def write(evidence: Evidence, secret: bytes) -> bytes:
    """Return the signed file."""
    title = f"Evidence for incident {evidence.incident.incident}"
    policy = "default-src 'none'; style-src 'unsafe-inline'"
    head = tag(
        "head",
        tag("meta", charset="utf-8"),
        tag("meta", http_equiv="Content-Security-Policy", content=policy),
        tag("title", title),
        tag("style", _STYLE),
    )
    body = tag("body", tag("h1", title), *_sections(evidence, seal.public_key(secret)))
    for element in body:
        element.tail = "\n"
    page = tostring(tag("html", head, body, lang="en"), "unicode", method="html").encode()
    data = msgspec.json.encode(evidence).replace(b"<", rb"\u003c")
    return seal.sign(b"<!doctype html>\n%s\n%s%s%s" % (page, _DATA_START, data, _DATA_END), secret)


def read(file: bytes) -> tuple[Evidence, str]:
    """Return the facts of a file whose signature holds, and the key that signed it. Raises `InputError`."""
    document, key = seal.check(file)
    try:
        data = document.rpartition(_DATA_START)[2].removesuffix(_DATA_END)
        return msgspec.json.decode(data, type=Evidence), key
    except msgspec.DecodeError as error:
        raise InputError(f"the file is signed, but this release cannot read it: {error}") from None


def _sections(evidence: Evidence, key: str) -> Iterator[Element]:
    incident = evidence.incident
    yield table(["Fact", "Value"], [row for row in _facts(evidence) if row[1]])
    fixes = [fix for fix in evidence.standing() if fix.observations and fix.line.frame == incident.frame]
    if incident.ellipse and fixes:
        # The most reports among those of the latest sounds, since a source may have moved on.
        fixes.sort(key=lambda fix: (_apart_m(fix.line, incident) > 0, -len(fix.observations)))
        caption = (
            f"Triangles are the arrays that heard sound {fixes[0].line.event}, and lines are the bearings "
            "that they reported. Dots are the incident's sounds. The right plot enlarges the ellipse."
        )
        yield tag("figure", *plots(incident, fixes), tag("figcaption", caption))
    yield tag("p", _TERMS)
    yield tag("h2", "Checking this file")
    yield tag("p", "It is signed with this key. Compare it with the one that the site has published.")
    yield tag("p", tag("code", key))
    yield tag(
        "p",
        "The command soundfix verify FILE --key KEY needs no network. It checks that no byte has changed, "
        "and solves each position again from the reports and the calibration in this file. It does not "
        "check the calibration itself, or what made the sound. A printout cannot be checked: keep the file.",
    )
    yield tag("h2", "Rangers' marks")
    marks = [
        (_moment(m.time), m.incident, m.by, word, m.note)
        for m, word in zip(evidence.marks, mark_words(msgspec.to_builtins(evidence.marks)), strict=True)
    ]
    yield table(["Time", "On", "By", "Mark", "Note"], marks) if marks else tag("p", "There are none.")
    yield tag("h2", "Calibration and ties")
    for note in evidence.epochs:
        yield from _epoch(note)
    yield tag("h2", "Sounds")
    for sound in evidence.sounds:
        yield from _sound(sound)


def _apart_m(line: Location, incident: Incident) -> float:
    """Return how far a sound lies beyond the reach of the incident's ellipse."""
    assert incident.ellipse
    places = ((each.x or 0.0, each.y or 0.0) for each in (line, incident))
    return math.dist(*places) - incident.ellipse.semi_major_m


def _facts(evidence: Evidence) -> Iterator[tuple[str, object]]:
    incident, name = evidence.incident, evidence.time_zone
    zone = UTC if name == "UTC" else ZoneInfo(name)

    def local(time_s: float | None) -> str | None:
        if time_s is None:
            return None
        return f"{datetime.fromtimestamp(time_s, zone).isoformat(' ', 'milliseconds')} ({name})"

    yield "Status", incident.status
    yield "Kind, as the arrays labelled it", incident.kind
    yield "That kind", describe_plausibility(msgspec.structs.asdict(incident))
    yield "Sounds", incident.events
    yield "First sound", local(incident.first_time)
    yield "Last sound", incident.events > 1 and local(incident.last_time)
    yield "Not before", local(incident.time_earliest)
    yield "Not after", local(incident.time_latest)
    yield "Those bounds assume", incident.steady_link_assumed and _STEADY_LINK
    yield "Position", _place(incident)
    yield "95% ellipse", _ellipse(incident)
    for caution in cautions_of(incident):
        yield f"Warning: {caution.brief}", caution.meaning
    yield "Warning: reports missing", evidence.missing_reports()
    yield "Map", incident.ellipse and incident.lat is None and "not tied to the Earth"
    if first := incident.as_published:
        yield "As published, before newer ties or a newer map", f"{_place(first)}; {_ellipse(first)}"
    yield "Rangers' verdict", evidence.verdict or "none"
    yield "This file was made", f"{local(evidence.made)} for {evidence.made_by}"
    yield "By", f"soundfix {evidence.release}"


def _moment(time_s: float) -> str:
    return format_time(time_s).replace("T", " ")


def _place(at: Incident | Location | Position) -> str | None:
    if at.x is None:
        return None
    metres = f"x {at.x:.1f} m, y {at.y:.1f} m in frame {at.frame}"
    return metres if at.lat is None else f"{at.lat:.6f}, {at.lon:.6f} (WGS 84); {metres}"


def _ellipse(at: Incident | Location | Position) -> str | None:
    if (ellipse := at.ellipse) is None:
        return None
    along = f"±{ellipse.semi_major_m:.1f} m along {ellipse.azimuth_deg:.0f}°"
    return f"{along}, ±{ellipse.semi_minor_m:.1f} m across"


def _epoch(note: EpochNote) -> Iterator[Element]:
    shown = f" These are the nearest {len(note.ties)}." if len(note.ties) < note.num_ties else ""
    since = _moment(note.published)
    yield tag("p", f"Epoch {note.epoch} came into force at {since}. Ties: {note.num_ties or 'none'}.{shown}")
    if note.ties:
        rows = (
            (
                array,
                f"{tie.lat:.6f}, {tie.lon:.6f}",
                f"{tie.accuracy_m:g} m",
                tie.time and _moment(tie.time),
                tie.rejected,
            )
            for array, tie in note.ties
        )
        yield table(["Array", "Fix", "Accuracy", "Taken", "Set aside because"], rows)


def _sound(sound: Sound) -> Iterator[Element]:
    yield tag("h3", f"Sound {sound.revisions[0].event}")
    rows = (
        (
            line.revision,
            _moment(line.published),
            ", ".join(
                filter(
                    None,
                    (
                        line.status,
                        line.kind,
                        line.sort,
                        line.incident,
                        *(each.brief for each in cautions_of(line)),
                    ),
                )
            ),
            line.time and _moment(line.time),
            _place(line),
            _ellipse(line),
            line.heard_by,
        )
        for line in sound.revisions
    )
    yield table(["Revision", "Published", "As", "Made at", "Position", "Ellipse", "Reports"], rows)
    if fix := sound.published:
        yield tag("h4", f"The reports of revision {fix.line.revision}, by epoch {fix.epoch}")
        yield from _reports(fix)
    if fix := sound.restated:
        yield tag("h4", f"The same by epoch {fix.epoch}, which puts it at {_place(fix.line)}")
        yield from _reports(fix)


def _reports(fix: Fix) -> Iterator[Element]:
    wind = "{:.1f} m/s along x and {:.1f} along y".format(*fix.wind_mps)
    moving = " The source moved, and these residuals do not allow for that." * (fix.line.sort == "moving")
    yield tag("p", f"The speed of sound was {fix.speed_mps:.1f} m/s, and the wind {wind}.{moving}")
    if fix.observations:
        header = [
            "Array",
            "Boot/ number",
            "Label",
            "Heard at",
            "Clock ahead, s",
            "Place: x, y, z, m",
            "Bearing from +y",
        ]
        residuals = ["Time residual, ms", "Azimuth residual, °", "Elevation residual, °"]
        yield table([*header, *residuals], _report_rows(fix))
    if fix.unplaced:
        names = ", ".join(f"{each.array} {each.boot}/{each.seq}" for each in fix.unplaced)
        yield tag("p", f"This epoch has no place for the arrays of these reports: {names}.")
    if fix.missing:
        names = ", ".join(f"{array} {boot}/{seq}" for array, boot, seq in fix.missing)
        yield tag("p", f"These reports could not be found: {names}.")


def _report_rows(fix: Fix) -> Iterator[list[object]]:
    fit, units = Fit(fix), (1000.0, math.degrees(1), math.degrees(1))
    columns = fit.bearings_rad, fit.published_residuals() * units, fit.sigmas * units
    for seen, bearing_rad, residuals, sigmas in zip(fix.observations, *columns, strict=True):
        report = seen.report
        heard_s = seen.clock and seen.clock.site_time_s(report.time)
        yield [
            report.array,
            f"{report.boot}/{report.seq}",
            report.kind,
            heard_s and format_time(heard_s).partition("T")[2],
            heard_s and f"{report.time - heard_s:.3f}",
            "{:.1f}, {:.1f}, {:.1f} ±{:.1f}".format(*seen.position_m, seen.position_sigma_m),
            None if math.isnan(bearing_rad) else f"{(90 - math.degrees(bearing_rad)) % 360:.1f}°",
            *(
                "not used" if math.isnan(sigma) else f"{residual:+.1f} ({sigma:.1f})"
                for residual, sigma in zip(residuals, sigmas, strict=True)
            ),
        ]

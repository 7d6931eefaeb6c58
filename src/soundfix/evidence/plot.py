"""An evidence file's two plots: the arrays with their bearings, and the ellipse from close by."""

import math
from collections.abc import Sequence
from xml.etree.ElementTree import Element

import numpy as np

from soundfix.evidence.markup import tag
from soundfix.evidence.record import Fix
from soundfix.evidence.solve import Fit
from soundfix.model.calibration import Frame
from soundfix.site.epochs.epoch import geolocate
from soundfix.site.feed.incidents import Incident

_HALF = 200  # half a plot's side, in its own units
_MARGIN = 1.2  # leaves room for the outermost array's name
_CLOSE_AXES = 2.5  # the close plot reaches this many semi-major axes from the centre
_PAST_THE_SOUND = 1.15  # a bearing is drawn a little too long, so that the crossings show
_RED, _BLUE = "#b00020", "#1f5fa8"


def plots(incident: Incident, fixes: Sequence[Fix]) -> list[Element]:
    """Return both plots of a located incident. The bearings are those of the first fix."""
    assert incident.ellipse
    offsets_m = Fit(fixes[0]).positions_m[:, :2] - np.array([incident.x, incident.y])
    close_m = _CLOSE_AXES * incident.ellipse.semi_major_m
    return [_plot(incident, fixes, half_m) for half_m in (_MARGIN * np.abs(offsets_m).max(), close_m)]


def _plot(incident: Incident, fixes: Sequence[Fix], half_m: float) -> Element:
    assert incident.ellipse and incident.x is not None and incident.y is not None
    centre_m, scale, fix = complex(incident.x, incident.y), _HALF / max(half_m, 1.0), fixes[0]

    def at(point_m: complex) -> tuple[float, float]:
        offset = (point_m - centre_m) * scale
        return round(offset.real, 1), round(-offset.imag, 1)

    parts, named = [], set()
    for seen, bearing_rad in zip(fix.observations, Fit(fix).bearings_rad.tolist(), strict=True):
        array_m = complex(*seen.position_m[:2])
        x, y = at(array_m)
        if not math.isnan(bearing_rad):
            length_m = _PAST_THE_SOUND * abs(centre_m - array_m) + _CLOSE_AXES * incident.ellipse.semi_major_m
            x2, y2 = at(array_m + length_m * complex(math.cos(bearing_rad), math.sin(bearing_rad)))
            parts.append(tag("line", x1=x, y1=y, x2=x2, y2=y2, stroke=_BLUE, stroke_width=0.5))
        if seen.report.array not in named:
            named.add(seen.report.array)
            parts.append(tag("path", d=f"M{x} {y - 4}l4 7h-8z"))
            parts.append(tag("text", seen.report.array, x=x, y=y + 12, text_anchor="middle"))
    for line in (each.line for each in fixes if each.line.frame == incident.frame):
        x, y = at(complex(line.x or 0.0, line.y or 0.0))
        parts.append(tag("circle", cx=x, cy=y, r=1.5, fill=_RED))
    north_deg = geolocate(Frame("", fix.origin_lat_lon), incident.x, incident.y)[2]
    ellipse, turn_deg = incident.ellipse, incident.ellipse.azimuth_deg + north_deg
    radii = {"rx": round(ellipse.semi_minor_m * scale, 2), "ry": round(ellipse.semi_major_m * scale, 2)}
    parts.append(tag("ellipse", **radii, transform=f"rotate({turn_deg:.1f})", fill="none", stroke=_RED))
    bar_m = 10 ** math.floor(math.log10(_HALF / scale))
    parts.append(tag("path", d=f"M{8 - _HALF} {_HALF - 8}h{bar_m * scale:.1f}", stroke="black"))
    up = "north" if fix.origin_lat_lon else "the map's +y, not north"
    parts.append(tag("text", f"{bar_m:g} m. Up is {up}.", x=8 - _HALF, y=_HALF - 13))
    return tag("svg", *parts, viewBox=f"{-_HALF} {-_HALF} {2 * _HALF} {2 * _HALF}", font_size=9)

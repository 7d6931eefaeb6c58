"""Histories that wrecked the map of release 0.6.0.

Run this module with that release installed to write each one's last epoch beside it.
"""

from pathlib import Path

from soundfix.store.schema.epochs import pack_calibration
from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S


def sawn():
    """A first saw had 26 of the 36 ties set aside."""
    return Weathered(7).wait(3 * HOUR_S).saw(240)


def stepped():
    """A sound was kept with its time from before a step was found, and its sightings with theirs after."""
    woods = Weathered(5).wait(3 * HOUR_S)
    woods.volley(8)
    woods.clocks = {array: (boot, offset_s + 18) for array, (boot, offset_s) in woods.clocks.items()}
    woods.wait(60).fire(100j)
    return woods.wait(6 * HOUR_S)


WRECKS = {"sawn": sawn, "stepped": stepped}

if __name__ == "__main__":
    for name, wreck in WRECKS.items():
        Path(__file__).with_name(f"{name}-0.6.0.epoch").write_bytes(pack_calibration(wreck().last, None))

"""A site with an incident, its evidence file, and `verify`."""

import dataclasses
import json

import numpy as np
import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from soundfix.model.calibration import JUDGED_TIE, NO_ROW
from tests.support.web import locating
from tests.support.web.arrays import run
from tests.support.web.scripted import ORIGIN, wait_for

NOTE = '</script><img src=x onerror="alert(1)"><!-- &amp; é'
OTHER_SECRET = bytes(32)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A real core has located one shot on a tied map, and a ranger has confirmed it."""
    untied, ties = locating.calibration(), np.array([(3, NO_ROW, *ORIGIN, 8.0, -np.inf)], JUDGED_TIE)
    frames = tuple(dataclasses.replace(frame, origin_lat_lon=ORIGIN) for frame in untied.frames)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(locating, "calibration", lambda: dataclasses.replace(untied, frames=frames, ties=ties))
        with locating.LocatingNode(tmp_path_factory.mktemp("node")) as node:
            node.reports = node.fire(40.0)
            wait_for(lambda: [event for event in node.events() if event["heard_by"] == len(node.reports)])
            node.incident = node.events()[0]["incident"]
            mark = json.dumps({"verdict": "confirmed", "note": NOTE})
            assert node.ask("PUT", f"/v1/incidents/{node.incident}/mark", mark).status == 200
            yield node


@pytest.fixture
def file(site, tmp_path):
    assert run(site, "evidence", site.incident, "--out", str(tmp_path / "shot.html")).exit_code == 0
    return tmp_path / "shot.html"


def verify(file, *options):
    return CliRunner().invoke(main, ["verify", str(file), *options])

"""A site that an earlier release stored opens whole.

Each archive holds one node's data folder: 24 simulated arrays, calibrated and tied, killed just after it had
acknowledged a report from the array `last`. Beside it is what that node had answered, and its tokens.
It also holds a backup which that release made, of all but the last report. From 0.5.0 on it
has marks, two sets of ties, a limited and a revoked token, a withdrawal and a retirement. From 0.6.0 on
it has segments of four earlier days, and a chain of five backups in two folders, in which two names recur.
"""

import itertools
import json
import shutil
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from soundfix.cluster.serving.census import LAPSE_S
from tests.support.cluster.folders import RESTORE_REAL, soundfix
from tests.support.cluster.sites import LOOPBACK_ONLY, eventually

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"]


def parsed(text):
    return [json.loads(line) for line in text.splitlines()]


def known_to(old, new):
    """Returns an answer without the fields that a later release has added."""
    if isinstance(old, dict) and isinstance(new, dict):
        return {name: known_to(old[name], new[name]) for name in old.keys() & new.keys()}
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return list(map(known_to, old, new))
    return new


def assert_kept(old, new):
    assert known_to(old, new) == old


def as_shown_to(role, line):
    """Byte for byte the same, but that everyone gets the count of its reports and only an admin the names."""
    if not (reports := json.loads(line.removeprefix("data: ")).get("reports")):
        return line
    names = ',"reports":' + json.dumps(reports, separators=(",", ":"))
    count = f',"heard_by":{len(reports)}'
    return line.replace(count, "").replace(names, count + (names if role == "admin" else ""))


@pytest.mark.parametrize(
    ("release", "backup"),
    [
        *itertools.product(RELEASES, [None, "backup.soundfix"]),
        *((each, "week2/tuesday.soundfix") for each in RELEASES[5:]),
    ],
)
def test_a_site_of_an_earlier_release_answers_as_it_did_and_goes_on(site, release, backup):
    is_backup = backup is not None
    site.up()
    site.kill(site.nodes[0])
    site.launcher.terminate()
    site.launcher.wait()
    shutil.rmtree(site.nodes[0]["dir"])
    shutil.unpack_archive(Path(__file__).with_name(f"site-{release}.tar.xz"), site.folder)
    given = json.loads((site.folder / "given.json").read_text())
    if is_backup:
        shutil.rmtree(site.nodes[0]["dir"])
        soundfix(*RESTORE_REAL, site.folder / backup, "--dir", site.folder, "--keep-tokens")
    site.up()
    (node,), site.tokens = site.nodes, given["tokens"]

    reports = parsed(site.call(node, "/v1/reports", "admin"))
    assert is_backup or reports.pop()["array"] == "last"
    assert_kept(parsed(given["answers"].pop("/v1/reports")), reports)
    for path, answer in given["answers"].items():
        assert_kept(parsed(answer), parsed(site.call(node, path, "admin")))
    assert len(json.loads(site.call(node, "/v1/ties", "admin"))["ties"]) == 8
    if "in_force" in given:
        tokens = json.loads(site.call(node, "/v1/tokens", "admin"))["tokens"]
        ids = {each["id"] for each in given["in_force"]}
        given["in_force"][0]["unplaced"] += not is_backup  # The array `last` came after that answer.
        # A day after a site was recorded, its unplaced names lapse one by one.
        for each in (each for each in given["in_force"] if each.get("unplaced")):
            if time.time() > reports[-1]["received"] + LAPSE_S + 3600:
                each["unplaced"] = 0
            elif time.time() > reports[-1]["received"] + LAPSE_S - 3600:
                del each["unplaced"]
        assert_kept(given["in_force"], [each for each in tokens if each["id"] in ids])
        site.tokens["revoked"] = given["revoked"]
        with pytest.raises(urllib.error.HTTPError, match="401") as refusal:
            site.call(node, "/v1/reports", "revoked", b"")
        refusal.value.close()
    for role in ("admin", "viewer"):
        headers = {"Authorization": f"Bearer {site.tokens[role]}"}
        request = urllib.request.Request(node["url"] + "/v1/feed?after=0", None, headers)
        with LOOPBACK_ONLY.open(request) as feed:
            lines = (line.decode() for line in feed if b'"revision"' in line)
            wanted = [as_shown_to(role, line) for line in given["feed"]]
            assert list(itertools.islice(lines, len(wanted))) == wanted
    # A client goes on from the cursor that it holds.
    held = json.loads(given["feed"][-2].removeprefix("data: "))["cursor"]
    with LOOPBACK_ONLY.open(
        urllib.request.Request(f"{node['url']}/v1/feed?after={held}", None, headers)
    ) as feed:
        assert next(line.decode() for line in feed if b'"revision"' in line) == wanted[-1]

    # The calibrator takes up the stored map: without the ties it has the same arrays, off the Earth.
    def placed():
        return [line for line in parsed(site.call(node, "/v1/calibration", "admin")) if "x" in line]

    assert len(placed()) == 24 and all("lat" in line for line in placed())
    site.call(node, "/v1/ties?empty=true", "admin", b"array,lat,lon,accuracy_m\n", "PUT")
    eventually(lambda: not any("lat" in line for line in placed()))
    assert len(placed()) == 24

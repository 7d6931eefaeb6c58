"""Three nodes give one summary, and evidence under a key that outlasts a restore."""

import json
import time

from tests.support.cluster.evidence_of_a_site import SOUNDFIX, run
from tests.support.cluster.folders import RESTORE_REAL
from tests.support.cluster.sites import eventually


def is_well_heard(event):
    return event["status"] == "located" and event["heard_by"] > 7


def test_each_node_and_a_restored_site_sign_evidence_that_is_solved_again(site, tmp_path):
    site.up("--nodes", "3")
    run("backup", tmp_path / "first", "--dir", site.folder)
    url, token = site.nodes[0]["url"], site.tokens["device"]
    player = site.start([*SOUNDFIX, "simulate", "grove", "--duration", "600", "--to", url, "--token", token])

    incidents = []
    while len(incidents) < 10:
        assert player.poll() is None, "the world ended before the site had calibrated itself"
        time.sleep(1)
        answer = eventually(lambda: site.call(site.nodes[0], "/v1/events?kind=gunshot", "admin"))
        incidents = [each["incident"] for each in json.loads(answer)["events"] if is_well_heard(each)]
    player.terminate()
    key, file = run("evidence", "--show-key", "--dir", site.folder).strip(), tmp_path / "evidence.html"
    for node, incident in zip(site.nodes, incidents, strict=False):
        run("evidence", incident, "--out", file, "--url", node["url"], "--token", site.tokens["admin"])
        assert "from its given position, inside" in run("verify", file, "--key", key)
    # The last reports may still be on their way, so the counts are compared until they have settled.
    count = ("summary", "--since", "2020-01-01", "--json", "--token", site.tokens["viewer"], "--url")
    (summary,) = eventually(
        lambda: len(found := {run(*count, node["url"]) for node in site.nodes}) == 1 and found
    )
    assert json.loads(summary)["verdicts"]["none"] >= len(set(incidents))

    site.launcher.terminate()
    site.launcher.wait()
    site.folder = tmp_path / "restored"
    run(*RESTORE_REAL, tmp_path / "first", "--dir", site.folder)
    site.up()
    assert run("evidence", "--show-key", "--dir", site.folder).strip() == key

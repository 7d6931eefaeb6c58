"""Real nodes notice a lost node and an old backup, and any of them tells the operator."""

import json

from click.testing import CliRunner

from soundfix.cli.main import main
from tests.support.cluster.sites import eventually


def test_a_lost_node_and_a_missing_backup_are_problems_until_they_are_mended(site, tmp_path):
    def run(*words):
        return CliRunner().invoke(main, [*map(str, words), "--dir", str(site.folder)])

    site.up("--nodes", "3")
    settings, lost = site.folder / "soundfix.toml", site.nodes[0]
    settings.write_text(settings.read_text().replace("# backup_days = 7", "backup_days = 1e-9"))
    site.kill(lost)
    eventually(lambda: (done := run("status")).exit_code == 3 and "The node n1 is down" in done.output)
    site.restart(lost)

    def of_lost():
        problems = json.loads(site.call(lost, "/v1/problems", "viewer"))["problems"]
        return [each["title"] for each in problems if not each["key"].startswith("disk/")]

    eventually(lambda: of_lost() == ["No backup has been taken: run `soundfix backup`"])
    assert run("backup", tmp_path / "backup", "--name", "n2").exit_code == 0
    eventually(lambda: of_lost()[0].startswith("The newest backup is of"))

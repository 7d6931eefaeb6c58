"""A command that writes makes no file out of an address."""

import pytest
from click.testing import CliRunner

from soundfix.cli.main import main
from tests.support.cluster.folders import add_reports


@pytest.mark.parametrize(
    "place",
    ["sftp://127.0.0.1/monday", "ranger@base:monday", "remote:backups/monday", "nas1:a", "10.0.0.2:a", "-"],
)
def test_a_backup_goes_only_to_a_local_path(tmp_path, monkeypatch, place):
    add_reports(tmp_path / "site" / "n1", 3)
    monkeypatch.chdir(tmp_path)
    for words in (["backup", place, "--dir", "site"], ["simulate", "grove", "--out", place]):
        refused = CliRunner().invoke(main, words)
        assert refused.exit_code == 2 and "path" in refused.stderr
    assert CliRunner().invoke(main, ["simulate", "grove", "--out", "s3://bucket/monday"]).exit_code == 2
    assert (
        "needs --credentials" in CliRunner().invoke(main, ["backup", "s3://bucket/a", "--dir", "site"]).stderr
    )
    assert [each.name for each in tmp_path.iterdir()] == ["site"]
    assert CliRunner().invoke(main, ["backup", "backup-2027-01-10T18:30", "--dir", "site"]).exit_code == 0

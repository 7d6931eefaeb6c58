"""A recovery that was cut short can be run again."""

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import SETTINGS_FILE
from tests.support.cluster.folders import add_reports, history_of, make_site, soundfix
from tests.support.cluster.restoring import kills_during


def test_a_recovery_that_was_killed_between_two_archives_finds_one_when_it_is_run_again(tmp_path, ports):
    def recover(folder):
        soundfix("recover", "--settings", folder / SETTINGS_FILE, "--from-archive", "n1")

    make_site(site := tmp_path / "site", ports)
    add_reports(site / "n1", 3)
    killed = kills_during(lambda: recover(site), site, tmp_path / "killed")
    between = [each for each in killed if not (each / "n1" / ARCHIVE_FILE).exists()]
    assert between
    for folder in between:
        recover(folder)
        assert history_of(folder / "n1").state.next_report_id == 3

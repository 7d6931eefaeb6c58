"""An incident's evidence file is whole, signed, and enough to solve its position again."""

import re
import stat
import time

import msgspec
import pytest
from playwright.sync_api import expect

from soundfix.cluster.gathering import gather
from soundfix.evidence import document, seal
from soundfix.evidence.solve import solve_again
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.errors import InputError
from soundfix.model.ids import number_of
from tests.support.store.segments import fresh
from tests.support.web import locating
from tests.support.web.arrays import run
from tests.support.web.evidence import NOTE, OTHER_SECRET, file, site, verify  # noqa: F401
from tests.support.web.map_page import PHONE, browser, visit  # noqa: F401
from tests.support.web.map_page import pytestmark as needs_browser
from tests.support.web.maps import Axes, adopt, beat, shot

# ruff: noqa: F811


@pytest.fixture
def key(site):
    return run(site, "evidence", "--show-key").stdout.strip()


def with_fix(evidence, fix):
    (sound,) = evidence.sounds
    return msgspec.structs.replace(evidence, sounds=[msgspec.structs.replace(sound, published=fix)])


def test_a_located_shot_is_solved_again_from_its_file(site, file, key):
    checked = verify(file, "--key", key.upper())
    assert checked.exit_code == 0 and "That is the key that you gave" in checked.stdout
    assert float(re.search(r"([\d.]+) m from its given position, inside", checked.stdout)[1]) < 0.3
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    evidence, _ = document.read(file.read_bytes())
    (sound,) = evidence.sounds
    assert {each.report.seq for each in sound.published.observations} == {
        each["seq"] for each in site.reports
    }
    assert [line.revision for line in sound.revisions] == list(range(1, site.events()[0]["revision"] + 1))
    assert ([mark.note for mark in evidence.marks], evidence.epochs[0].ties[0][0]) == ([NOTE], "a03")


def test_a_line_whose_ids_are_of_other_reports_gives_none_of_those_as_evidence(site, file, monkeypatch):
    """So it is with the lines that the other side of a split wrote, under release 0.6.0."""
    true_lists = PackedLines.report_id_lists
    shifted = lambda lines: [[each - 2 for each in ids] for ids in true_lists(lines)]  # noqa: E731
    monkeypatch.setattr(PackedLines, "report_id_lists", shifted)
    with fresh(path := site.service._archiver.path) as archive:
        _, sounds, _ = gather(archive, path, number_of(site.incident))
    evidence = msgspec.structs.replace(document.read(file.read_bytes())[0], sounds=sounds)
    file.write_bytes(document.write(evidence, OTHER_SECRET))
    (fix,) = document.read(file.read_bytes())[0].standing()
    shown = [each.report for each in fix.observations] + fix.unplaced
    assert len(fix.missing) == 2 and "Warning: reports missing" in file.read_text()
    assert sorted([*((each.array, each.boot, each.seq) for each in shown), *fix.missing]) == sorted(
        (each["array"], each["boot"], each["seq"]) for each in site.reports
    )
    assert "WARNING, reports missing" in verify(file).stdout


def test_the_solution_follows_the_reports_and_not_the_published_position(file):
    evidence, _ = document.read(file.read_bytes())
    fix, replace = evidence.sounds[0].published, msgspec.structs.replace
    moved = replace(fix, line=replace(fix.line, x=fix.line.x + 200))
    assert solve_again(moved).x == pytest.approx(locating.spot(40.0)[0], abs=1.0)
    wrong = replace(with_fix(evidence, moved), incident=replace(evidence.incident, x=moved.line.x))
    file.write_bytes(document.write(wrong, OTHER_SECRET))
    checked = verify(file)
    assert checked.exit_code == 3 and "OUTSIDE its 95% ellipse" in checked.stdout


def test_too_few_calibrated_reports_reproduce_nothing(file):
    evidence, _ = document.read(file.read_bytes())
    fix = evidence.sounds[0].published
    fix = msgspec.structs.replace(fix, observations=fix.observations[:1])
    file.write_bytes(document.write(with_fix(evidence, fix), OTHER_SECRET))
    checked = verify(file)
    assert checked.exit_code == 3 and "NOT reproduced" in checked.stdout


def test_any_altered_byte_fails_the_check(file, key):
    whole = file.read_bytes()
    for place in [*range(0, len(whole), 7), *range(len(whole) - 300, len(whole))]:
        with pytest.raises(InputError):
            document.read(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
    for altered in (whole.replace(b"confirmed", b"false", 1), whole + b"<p>x", b" " + whole, whole[:-1], b""):
        file.write_bytes(altered)
        checked = verify(file, "--key", key)
        assert (checked.exit_code, checked.stdout) == (1, "") and "signature" in checked.stderr


def test_a_file_that_was_signed_again_does_not_pass_for_the_site_s(file, key):
    altered = seal.check(file.read_bytes())[0].replace(b"confirmed", b"false")
    file.write_bytes(seal.sign(altered, OTHER_SECRET))
    checked = verify(file, "--key", key)
    assert checked.exit_code == 1 and "not signed with that key" in checked.stderr
    assert "HAS NOT BEEN CHECKED" in verify(file).stdout
    assert verify(file, "--key", "").exit_code == 2


def test_an_unknown_incident_leaves_no_file(site, tmp_path):
    refused = run(site, "evidence", "i999999", "--out", str(tmp_path / "none.html"))
    assert "no such incident" in refused.stderr and not list(tmp_path.iterdir())
    assert run(site, "evidence", "../ties").exit_code == 2


def test_a_retracted_incident_keeps_its_revisions(node, tmp_path):
    beat(node)
    adopt(node, axes := Axes("f1"))
    (line,) = node.publish(shot(node, axes, time=time.time()))
    node.publish(node.line(revises=line, status="retracted"))
    file = tmp_path / "gone.html"
    assert run(node, "evidence", line.incident, "--out", str(file)).exit_code == 0
    (sound,) = document.read(file.read_bytes())[0].sounds
    assert [each.status for each in sound.revisions] == ["located", "retracted"]
    assert "is retracted, so it has no position" in verify(file).stdout


# The browser runs an event loop on this thread from here on, so the commands are tested above.
@needs_browser
def test_an_admin_saves_the_file_from_the_page_and_a_note_stays_text(site, visit, browser, tmp_path):
    viewer = visit(site.url, f"token=viewer&incident={site.incident}", **PHONE)
    expect(viewer.locator("#facts")).to_contain_text(site.incident)
    expect(viewer.locator("#evidence")).to_be_hidden()
    page = visit(site.url, f"token=admin&incident={site.incident}", **PHONE)
    with page.expect_download() as download:
        page.tap("#evidence")
    download.value.save_as(file := tmp_path / download.value.suggested_filename)
    assert file.name == f"evidence-{site.incident}.html" and verify(file).exit_code == 0
    with browser.new_context(offline=True) as context:
        page = context.new_page()
        page.goto(file.as_uri())
        expect(page.get_by_role("cell", name=NOTE)).to_be_visible()
        assert (page.locator("img").count(), page.locator("svg ellipse").count()) == (0, 2)
        assert page.locator("svg").first.locator("line").count() == len(site.reports)

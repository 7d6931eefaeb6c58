"""An admin sees and sets how long reports are kept."""

import pytest

from tests.support.web.marks_ties_and_kinds import command


def test_the_command_shows_and_sets_the_limit(node):
    assert "kept for ever" in command(node, "retention").output
    assert "kept for 90 days" in command(node, "retention", "--days", "90").output
    state = node.ask("GET", "/v1/retention").json
    assert (state["days"], state["deleted_before"]) == (90, None) and state["free_bytes"] > 0
    assert "kept for ever" in command(node, "retention", "--forever").output
    assert node.ask("PUT", "/v1/retention", '{"days":1}', token="viewer").status == 403


@pytest.mark.parametrize("body", ["{}", '{"days":0}', '{"days":1.5}', '{"day":9}'])
def test_a_limit_that_is_no_whole_number_of_days_is_refused(node, body):
    assert node.ask("PUT", "/v1/retention", body).status == 400
    assert node.ask("GET", "/v1/retention").json["days"] is None

"""The operator's page, and its notes."""

from tests.support.web.marks_ties_and_kinds import incident

OPERATOR = "token=admin&view=operator"
RED, PURPLE = [255, 107, 94, 255], [67, 56, 110]


def notes(node, line):
    return [each["note"] for each in incident(node, line).get("marks", ()) if each["note"]]

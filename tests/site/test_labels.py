"""A core finds its recent and recalled reports without reading history, which would pause the feed."""

from unittest import mock

import numpy as np

from soundfix.feed.history import Revision
from soundfix.model.report import REPORT, Roster
from soundfix.site.storage.labels import Labels


def test_only_reports_that_are_neither_recent_nor_recalled_are_read_from_history():
    draw, reports = np.random.default_rng(1), np.zeros(30_000, REPORT)
    reports["id"] = reports["seq"] = np.arange(len(reports))
    labels = Labels(Roster(), history := mock.Mock(reports_with_ids=mock.Mock(wraps=reports.take)))
    own = reports[draw.random(len(reports)) < 0.3]
    for second, some in enumerate(np.array_split(own, 100)):
        labels.extend(some)
        labels.trim(float(second))
    labels.recall(recalled := draw.permutation(reports[:50]))
    labels.recall(reports[60:70])
    others = [int(own["id"][100]), int(np.setdiff1d(reports["id"], own["id"])[-1])]
    ids = draw.permutation([*own["id"][-2000:], *recalled["id"], 65, *others]).tolist()
    assert labels.reports(ids)["seq"].tolist() == ids
    assert [call.args[0].tolist() for call in history.reports_with_ids.mock_calls] == [others]


def test_an_old_line_s_arrays_are_known_without_reading_its_reports():
    reports = np.zeros(3, REPORT)
    reports["id"], reports["array"] = [4, 5, 6], [7, 2, 9]
    labels = Labels(Roster(), history := mock.Mock())
    assert labels.arrays_of(Revision(None, [4, 5, 6], labels.numbered(reports))).tolist() == [7, 2, 9]
    assert not history.mock_calls

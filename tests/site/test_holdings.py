import numpy as np

from soundfix.model.report import REPORT
from soundfix.site.border.holdings import Holdings
from soundfix.site.history import Batch
from soundfix.site.memory import MemoryHistory


def history_of(count):
    """Every other report is a copy from cell 2, which gave the ids from 1000 on twice."""
    reports = np.zeros(count, REPORT)
    reports["id"] = reports["received_s"] = reports["array_time_s"] = range(count)
    reports["home"][1::2], reports["home_id"][1::2] = 3, 1000 + np.arange(count // 2) % 1000
    return MemoryHistory(reports)


def test_a_loan_outlasts_its_page_and_its_leader():
    history = history_of(4000)
    history.receive_until(4000)
    holdings = Holdings(1, history)
    holdings.cover([4, 5, 6, 7])
    holdings.move(4, 2)
    holdings.move(5, 1)
    history.commit(Batch(0, 0.0, [], holders=holdings.take_changes()))
    for _ in range(100):
        holdings.age()
    for each in (holdings, Holdings(1, history)):
        assert each.find((2, 1002, 5.0)) == 5
        assert each.missing([4, 5, 6, 7]) == [4, 7]


def test_ids_that_a_restored_neighbour_gives_again_are_told_apart():
    history = history_of(4000)
    holdings = Holdings(1, history)
    holdings.hear(history.receive_until(3000))
    assert [holdings.find((2, 1002, time_s)) for time_s in (5.0, 2005.0, 9.0)] == [5, 2005, None]
    assert holdings.find((1, 3010, 77.0)) is None
    holdings.hear(history.receive_until(4000))
    assert holdings.missing([3002, 3003]) == [3003]
    for _ in range(100):
        holdings.age()

import numpy as np

from soundfix.model.report import REPORT
from soundfix.site.storage.memory import MemoryHistory


def test_reports_around_agrees_with_a_scan_of_what_has_been_received():
    rng = np.random.default_rng(0)
    reports = np.zeros(3000, REPORT)
    reports["id"], reports["received_s"] = np.arange(3000), np.sort(rng.uniform(0, 600, 3000))
    reports["array_time_s"] = reports["received_s"] + rng.normal(size=3000) * rng.choice([1, 10, 200], 3000)
    history = MemoryHistory(reports)
    for now_s in range(50, 650, 50):
        history.receive_until(now_s)
        for since_s in rng.uniform(-100, 700, 20):
            by_either = [
                (since_s <= reports[name]) & (reports[name] < since_s + 30)
                for name in ("received_s", "array_time_s")
            ]
            expected = np.flatnonzero(np.any(by_either, axis=0) & (reports["received_s"] <= now_s))
            assert history.reports_around(since_s, since_s + 30)["id"].tolist() == expected.tolist()

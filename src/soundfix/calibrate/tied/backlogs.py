"""Tells which receipts waited in a queue, and which clocks rest on nothing else.

A queue that drains makes a clock's lead gain with every receipt, so its newest receipt looks prompt however
late it is. Only a second one with the same lead, some time later, shows that the queue has gone.
"""

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table

QUEUED_S = 60.0
"""A report that is later than this was held up by an outage, and says nothing of the radio's usual delay."""

_AGREES_S = 3.0  # A receipt bears a lead out if it is no later than this and some spreads of the radio.
_AGREES_SPREADS = 3.0
_STEADY_S = 15.0  # In this time, a queue that drains at all gains more than that.
_NEAR_S = 10.0
_LEAST_QUEUED = 3  # So many queued receipts within `_NEAR_S` show that a queue was draining.


def are_queued(receipts: Table) -> Mask:
    """Return the `RECEIPT` rows that came far later than their runs' lines foretell."""
    return np.asarray(receipts["fitted_s"] - receipts["lead_s"] > QUEUED_S)


def rest_on_queues(receipts: Table, run: Ints, spread_s: float) -> Mask:
    """Return, by run, whether its lead comes from one moment, at which a queue may have been draining.

    `run` numbers each receipt's run from 0.
    """
    count, queued, received_s = int(run.max()) + 1, are_queued(receipts), receipts["received_s"]
    agrees = receipts["fitted_s"] - receipts["lead_s"] < _AGREES_S + _AGREES_SPREADS * spread_s
    first_s, last_s = np.full(count, np.inf), np.full(count, -np.inf)
    np.minimum.at(first_s, run[agrees], received_s[agrees])
    np.maximum.at(last_s, run[agrees], received_s[agrees])
    starts, stops = np.searchsorted(np.sort(received_s[queued]), [last_s - _NEAR_S, last_s + _NEAR_S])
    in_queue = (np.bincount(run, queued) > 0) | (stops - starts >= _LEAST_QUEUED)
    return np.asarray(in_queue & (last_s - first_s < _STEADY_S))

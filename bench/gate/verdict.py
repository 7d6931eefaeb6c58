"""Decides from the pooled tallies of one suite whether a change is worse than its parent."""

import numpy as np

NEVER_MORE = {
    "plain": ("silent", "gross", "rewritten", "places lost", "misplaced"),
    "hard": ("silent", "gross"),
    "quiet": ("silent", "gross"),
    "real": ("silent", "gross"),
    "order": ("silent", "misdated"),
    # Any change reorders a busy site's cold start, so only shares of its many shots can be compared.
    "busy": (),
}
"""For each suite, the counts that may not rise at all."""
SHARES = {
    "silent": "shots",
    "unalerted": "shots",
    "unlocated": "shots",
    "twins": "shots",
    "false alerts": "shots",
    "gross": "ellipses",
    "ghosts": "events",
}
"""The counts that may rise by `MOST_RISE` of what they are a share of."""
MOST_RISE, MOST_MISSES, MOST_RATIO = 0.002, 0.05, 1.1


def share(tally, name, of):
    return tally.counts[name] / max(tally.counts[of], 1)


def median_major_m(tally):
    return float(np.median(tally.majors_m or [0.0]))


def objections(suite, parent, change):
    """Return the names of the figures in which the change is worse."""
    worse = {name: change.counts[name] > parent.counts[name] for name in NEVER_MORE[suite]}
    for name, of in SHARES.items():
        worse.setdefault(name, share(change, name, of) > share(parent, name, of) + MOST_RISE)
    missed = [share(each, "missed", "ellipses") for each in (parent, change)]
    worse["missed"] = missed[1] > max(missed[0], MOST_MISSES)
    worse["semi-major"] = median_major_m(change) > MOST_RATIO * median_major_m(parent) > 0
    worse["CPU s"] = change.counts["CPU s"] > MOST_RATIO * parent.counts["CPU s"]
    worse["crashes"] = change.counts["crashes"] > 0
    return [name for name, is_worse in worse.items() if is_worse]

"""Which labels a run is given. A detector that does not know engines calls one now this, now that."""

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import FAMILIES

# This many labels are imagined to have been drawn as chance reports' are.
_IMAGINED_LABELS = 1.5
# A run's kind follows this many of its newest labels, and changes only to one that is this much commoner.
_LABELS_REMEMBERED, _CLEARLY = 200.0, 1.3


@kernel
def begin_labels(laws: Record, run: Record, seed: Record) -> None:
    for family in range(FAMILIES):
        run["labels"][family] = 0.0
    run["labels"][seed["family"]], run["kinds"][seed["family"]] = 1.0, seed["kind"]
    _set_odds(laws, run, 0.0)


@kernel
def learn_labels(laws: Record, memory: Memory, run: Record, news: float, kept: float) -> None:
    """Count this share of the members' labels, on top of the share `kept` of those counted before."""
    labels = run["labels"]
    for family in range(FAMILIES):
        labels[family] *= kept * (1 - news * run["count"] / _LABELS_REMEMBERED)
    for k in range(run["count"]):
        heard = at(memory.heard, run["members"][k])
        labels[heard["family"]] += news * run["gains"][k]
        run["kinds"][heard["family"]] = heard["kind"]
    # The members are about to be judged by these odds, and none may vouch for its own label.
    _set_odds(laws, run, 0.0 if kept else 0.7)


@kernel
def _set_odds(laws: Record, run: Record, own: float) -> None:
    labels, total = run["labels"], _IMAGINED_LABELS
    for family in range(FAMILIES):
        total += labels[family]
    for family in range(FAMILIES):
        per_chance = laws["label_odds"][1, family] / (1 - laws["wrong_label_share"])
        run["label_odds"][family] = (max(labels[family] - own, 0.0) * per_chance + _IMAGINED_LABELS) / (
            total - own
        )


@kernel
def keep_kind(laws: Record, run: Record, family: int) -> None:
    """Give the run this family, unless another's labels are clearly commoner."""
    for other in range(FAMILIES):
        if run["labels"][other] > _CLEARLY * run["labels"][family]:
            family = other
    run["family"], run["kind"] = family, run["kinds"][family]
    run["half_range_m"] = laws["half_range_m"][family] * run["loudness"]


@kernel
def share_labels(run: Record, other: Record) -> bool:
    """Return whether either run is often given the other's label."""
    return bool(max(run["label_odds"][other["family"]], other["label_odds"][run["family"]]) > 0.7)

"""The version of the stored format, and what this release must know to read the earlier ones.

| Format | Written by | What differs |
|---|---|---|
| 1 | 0.1.0 to 0.5.0 | Its log may hold `PlainBeat`, and `Reports` and `Put` that no guard protects. |
| 2 | 0.5.0 | From the setting `GUARDED_KEY` on, unguarded records are void. |
| 3 | 0.6.0 | Every record that a client causes is guarded. Later entries of earlier formats are void. |
| 4 | 0.7.0 | The state has a digest of what the entries did. Versions of ties jump after a restore. |
| 5 | 0.8.0 | Lines and calibrations have fields that 0.7.0 would misread or drop. Checkpoints have rows. |
| 6 | 0.9.0 | It has the records, settings and fields below, which 0.8.0 would refuse or ignore. |

In format 6, reports that are given back keep their first receipts, and changes of ties their first times.
Revocations, retention limits and restores record when they were made. Batches say when they closed, a mark
names its author's token, and a tool's place says whether it has still to look for sounds that ties moved.
A checkpoint keeps its debts and its suspects as ranges, and replicas share their certificates.
A token records when each of its limits was set, and its former limits to arrays are kept.

Releases do not run side by side. Every entry of the log and every archive names its format, and a release
refuses a later one. So the first entry that a node writes stops every node of an earlier release, and what
those still write counts for nothing.

An earlier format is met only in stored data: in archives, and in the last entries of a stopped node's log.
Those entries must be applied as their own release applied them, since another node may already have done so.
"""

FORMAT = 6
"""Of the log's entries and of the archive. Raise it whenever the last release would misread either."""

ALWAYS_GUARDED_FORMAT = 3
"""The first format that needs no `GUARDED_KEY`."""

DIGEST_FORMAT = 4
"""The first format whose entries enter `State.digest`."""

JUMPING_SETS_FORMAT = 4
"""The first format in which the versions of ties and of test sounds jump after a restore."""

GUARDED_KEY = "guarded"
"""The setting by which release 0.5.0 recorded that no node of an earlier release was left."""


class NewerFormat(Exception):
    """A newer release wrote this. Skipping it would make this node's history differ from the others'."""


def check_format(found: int, what: str) -> None:
    """Raise `NewerFormat` if this release cannot read that format."""
    if found > FORMAT:
        raise NewerFormat(
            f"{what} has format {found}, and this release reads only up to {FORMAT}: upgrade soundfix here"
        )

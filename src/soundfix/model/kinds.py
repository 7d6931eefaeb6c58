"""What a detector's label means. Classifiers and people spell the same few kinds in many ways."""

import functools
import re
import unicodedata

HEARTBEAT = "heartbeat"

# By their letters alone, in lower case. The synonyms are classes of AudioSet, ESC-50 and UrbanSound8K.
_OWN_KINDS = {
    HEARTBEAT: HEARTBEAT,
    "other": "other",
    **dict.fromkeys(["gunshot", "gunshots", "gunfire", "machinegun", "fusillade"], "gunshot"),
    **dict.fromkeys(["chainsaw", "chainsaws"], "chainsaw"),
}


@functools.lru_cache(1024)
def kind_of(label: str) -> str:
    """Return the service's own word for a label such as "Gunshot, gunfire". Any other is left as it is."""
    for synonym in re.split("[,;/(]|_and_", _folded(label)):
        if kind := _OWN_KINDS.get(re.sub(r"[\W_]", "", synonym)):
            return kind
    return label


@functools.lru_cache(1024)
def kind_key(label: str | None) -> str:
    """Return what two labels have in common if a filter for one should match the other."""
    return _folded(kind_of(label or "")).strip()


def _folded(label: str) -> str:
    """Full-width letters, and accents that are typed apart from their letters, make no other word."""
    return unicodedata.normalize("NFKC", label).casefold()

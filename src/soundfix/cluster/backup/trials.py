"""Keeps a trial from doing a real site's work. No later restore would heed what its admins took away."""

import contextlib

from soundfix.cluster.backup.stopped import UNREADABLE, read_history
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.cluster.files.settings import NodeSettings, Settings
from soundfix.model.errors import InputError


def check_trial(settings: Settings, node: NodeSettings) -> None:
    """Raise InputError if a node has a trial's history, and its settings have a broker or a tool."""
    is_misused = False
    with contextlib.suppress(*UNREADABLE):
        is_misused = (
            bool(settings.mqtt or settings.alerts) and read_history(node.dir / ARCHIVE_FILE).is_trial()
        )
    if is_misused:
        raise InputError(
            f"{node.dir} is from `restore --trial`, so take [[mqtt]] and [[alerts]] out of the settings. "
            "To make it the real site instead, run `soundfix backup FILE`, and then "
            "`soundfix restore FILE --real --replace`"
        )

"""What all of calibration's child processes have in common."""

import os
from collections.abc import Callable
from typing import Any, Protocol

from soundfix.cluster.roles.messages import Message, Prepare
from soundfix.cluster.roles.worker import Parent, run_child

NICENESS = 15
"""Calibration has only the time that reports and lines leave over."""


class Host(Protocol):
    """What a `Prepare` begins."""

    def run(self, request: Any, /) -> Message:
        """Return the answer to one request."""


def run_host(make: Callable[[Prepare, Parent], Host], niceness: int = NICENESS) -> None:
    """The whole life of a process that has one host."""

    def serve(parent: Parent) -> None:
        os.nice(niceness)
        while True:
            for message in parent.receive(None):
                if isinstance(message, Prepare):
                    host = make(message, parent)
                else:
                    parent.send(host.run(message))

    run_child(serve)

"""Work on the past that would hold the feed up. It runs on an executor, while the core takes small steps."""

from collections.abc import Callable, Generator
from concurrent.futures import Executor
from typing import TypeVar

from soundfix.calibrate.workers import Workers
from soundfix.feed.history import History
from soundfix.site.epochs.epoch import Epoch

Opener = Callable[[], History]
_Result = TypeVar("_Result")
Steps = Generator[bool, None, _Result]
"""Yields True after each step, and False while waiting."""


class Jobs:
    """A job is called with an opener of history and the present calibration, before its own arguments."""

    def __init__(self, history: History, executor: Executor, workers: Workers | None, epoch: Epoch) -> None:
        self.history, self._executor = history, executor
        self.workers = workers
        """Those among which a job may share a large site's association."""
        self.epoch = epoch
        """The present one."""

    def run(self, work: Callable[..., _Result], *arguments: object) -> Steps[tuple[_Result, Epoch] | None]:
        """Run a job, and again if a frame that it used has gone. Return None if it fails."""
        while True:
            epoch = self.epoch
            try:
                job = self._executor.submit(work, self.history.opener(), epoch.calibration, *arguments)
                while not job.done():
                    yield False
                if self.keeps(epoch):
                    return job.result(), epoch
            except Exception:  # the executor logs it
                yield True
                return None

    def keeps(self, epoch: Epoch) -> bool:
        """Return whether all the frames of an earlier epoch are still there."""
        return epoch.frame_names <= self.epoch.frame_names

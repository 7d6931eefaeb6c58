"""Makes one node's machine slow, as a crowded host does: all its processes stop, again and again."""

import contextlib
import os
import random
import signal
import threading
import time

BURST_S = (0.01, 0.07)


class Thief(contextlib.AbstractContextManager):
    """Takes a share of a process group's time, from a Unix time until it is closed."""

    def __init__(self, group, share, since_s):
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._steal, args=(group, share, since_s))
        self._thread.start()

    def close(self):
        self._closed.set()
        self._thread.join()

    def __exit__(self, *_):
        self.close()

    def _steal(self, group, share, since_s):
        rng, wait_s = random.Random(group), since_s - time.time()
        with contextlib.suppress(ProcessLookupError):
            while not self._closed.wait(wait_s):
                os.killpg(group, signal.SIGSTOP)
                time.sleep(rng.uniform(*BURST_S))
                os.killpg(group, signal.SIGCONT)
                wait_s = rng.uniform(*BURST_S) * (1 - share) / share

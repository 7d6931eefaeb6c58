"""Work for forked children, in a module that is quick for each to import."""

import os
import signal
import sys

import numpy as np
import psutil

from soundfix.cluster.helpers import Helper


def end(_, how):
    if how == "raises":
        raise ValueError("on purpose")
    if how == "aborts":
        os.kill(os.getpid(), signal.SIGTERM)
    if how == "exits":
        sys.exit(3)


def describe():
    own = psutil.Process()
    yield os.environ.get("SOUNDFIX_TEST"), os.getcwd(), os.umask(0), os.getpgrp(), own.cmdline()[0]
    yield own.num_fds()


def wait_for_ever(_):
    signal.pause()


def have_a_child(pipe):
    pipe.send((own := Helper(wait_for_ever)).process.pid)
    own.process.wait()


LOADS = []


def load():
    LOADS.append(np.random.random())


def count_loads():
    yield len(LOADS)


def draw():
    yield np.random.random()

"""Counts work in seconds of an ordinary machine, with no clock, so that a replay can be repeated."""

from enum import Enum

from soundfix.calibrate.workers import processes_for


class Task(Enum):
    """What one unit of each task costs, in seconds: about 1.5 times what one core of an AMD EPYC takes."""

    ROUND_ARRAY = 1e-5
    ASSOCIATE_REPORT = 2.2e-5
    UNAIMED_REPORT = 6e-4  # what matching one costs besides, on times alone
    PLAIN_REPORT = 2e-6
    LEARN_REPORT = 5e-6
    TRIAL = 1.5e-6
    JOINT_SOUND = 3e-3
    LINK_ARRAY = 7e-3
    LINK_PAIR = 2.5e-7
    HEADING_REPORT = 3e-5
    SOLVE_OBSERVATION = 3.1e-6  # for each iteration
    ASSESS_OBSERVATION = 1.2e-5
    FIT_REPORT = 2.3e-5
    VOTE = 1.2e-8
    INVERT = 6e-11  # for each cube of a dense matrix's size
    BEAM_STEP = 1e-6  # one hypothesis at one array
    SEARCH_PAIR = 6e-8  # one report against one cell or one other report


# The share of each task that workers do side by side.
_SHARED = {
    Task.ASSOCIATE_REPORT: 0.5,
    Task.LINK_ARRAY: 0.6,
    Task.LINK_PAIR: 0.9,
    Task.SOLVE_OBSERVATION: 0.6,
    Task.ASSESS_OBSERVATION: 0.6,
}


class Effort:
    """The work of one round. A large site is taken to have the workers that its size calls for."""

    def __init__(self, num_arrays: int = 0) -> None:
        self.spent_s = 0.0
        self._saved = 1 - 1 / processes_for(num_arrays)

    def spend(self, task: Task, units: float = 1.0) -> None:
        self.spent_s += float(task.value * units) * (1 - self._saved * _SHARED.get(task, 0.0))

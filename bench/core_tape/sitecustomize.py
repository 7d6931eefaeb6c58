"""With this folder on PYTHONPATH, each core writes what it receives to a tape in the folder CORE_TAPES."""

import os
import pickle
import runpy
import sys
import time


def record(folder):
    from soundfix.cluster.roles.messages import frame
    from soundfix.cluster.roles.worker import Parent
    from soundfix.store.archive.reader import Archive

    tape = open(f"{folder}/{os.getpid()}.tape", "wb", buffering=0)  # noqa: SIM115
    receive, essential, states = Parent.receive, Archive.essential, [[]]

    def taped_receive(parent, timeout_s):
        messages = receive(parent, timeout_s)
        tape.write(pickle.dumps((time.monotonic(), time.process_time(), b"".join(map(frame, messages)))))
        return messages

    def taped_essential(archive, table):
        if (rows := essential(archive, table)) != states[0] and table == "state":
            states[0] = rows
            tape.write(pickle.dumps(rows))
        return rows

    Parent.receive, Archive.essential = taped_receive, taped_essential


def run_module(module, run=runpy.run_module, **options):
    if module.endswith(".core_process") and options["run_name"] == "__main__":
        record(os.environ["CORE_TAPES"])
    return run(module, **options)


if "soundfix.cluster.fork_server" in sys.orig_argv:
    runpy.run_module = run_module

"""With this folder on PYTHONPATH, each core writes what it receives to a tape in the folder CORE_TAPES."""

import os
import pickle
import sys
import time


def record(folder):
    from soundfix.cluster.roles.messages import frame
    from soundfix.cluster.roles.worker import Parent
    from soundfix.store.archive import Archive

    tape = open(f"{folder}/{os.getpid()}.tape", "wb", buffering=0)  # noqa: SIM115
    receive, read_state, states = Parent.receive, Archive._state_block, [b""]

    def taped_receive(parent, timeout_s):
        messages = receive(parent, timeout_s)
        tape.write(pickle.dumps((time.monotonic(), time.process_time(), b"".join(map(frame, messages)))))
        return messages

    def taped_state(archive):
        if (block := read_state(archive)) != states[0]:
            states[0] = block
            tape.write(pickle.dumps(block))
        return block

    Parent.receive, Archive._state_block = taped_receive, taped_state


if any(".core_process" in word for word in sys.orig_argv) and "-m" in sys.orig_argv:
    record(os.environ["CORE_TAPES"])

"""Children are forked from one server, and behave as if their parents had started them as programs."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from contextlib import closing

import psutil
import pytest

from soundfix.cluster.forking import Forked
from soundfix.cluster.helpers import Helper, Stream
from soundfix.cluster.roles.worker import CALIBRATOR, WorkerEnded, start_process
from tests.support.cluster.forked_jobs import describe, end, have_a_child, wait_for_ever
from tests.support.cluster.logs import within_deadline
from tests.support.cluster.sites import eventually, group_is_gone
from tests.support.open_bugs import open_bug

JOBS = "tests.support.cluster.forked_jobs"


@pytest.mark.parametrize(("how", "code"), [("returns", 0), ("raises", 1), ("exits", 3), ("aborts", -15)])
def test_a_child_tells_how_it_ended_and_writes_to_its_parents_log(how, code, capfd):
    assert Forked("soundfix test", end, how).wait() == code
    assert ("ValueError: on purpose" in capfd.readouterr().err) == (how == "raises")


def test_a_child_has_its_parents_present_surroundings_and_none_of_its_siblings_sockets(tmp_path, monkeypatch):
    with closing(Stream(2, describe)) as first:
        _, num_files = first
        monkeypatch.setenv("SOUNDFIX_TEST", "later")
        monkeypatch.chdir(tmp_path)
        with contextlib.ExitStack() as stack:
            stack.callback(os.umask, os.umask(0o027))
            for _ in range(3):
                assert stack.enter_context(closing(Helper(wait_for_ever))).process.pid
            found = list(stack.enter_context(closing(Stream(2, describe))))
    assert found == [("later", str(tmp_path), 0o027, os.getpgrp(), "soundfix helper"), num_files]


def test_a_parent_whose_folder_has_been_deleted_still_has_children(tmp_path, monkeypatch):
    (folder := tmp_path / "gone").mkdir()
    monkeypatch.chdir(folder)
    folder.rmdir()
    assert Forked("soundfix test", end, "returns").wait() == 0


def test_a_paused_grandchild_ends_with_its_killed_parent():
    with closing(Helper(have_a_child)) as child:
        (grandchild := psutil.Process(child.receive())).suspend()
        os.kill(child.process.pid, signal.SIGKILL)
        eventually(lambda: not grandchild.is_running())


def test_a_child_that_is_killed_at_once_ends():
    for _ in range(20):
        (child := Forked("soundfix test", wait_for_ever)).kill()
        assert child.wait() == -signal.SIGKILL


def test_a_lost_server_takes_its_children_with_it_blames_no_report_and_is_replaced():
    async def lose():
        async with start_process(CALIBRATOR) as worker:
            psutil.Process(worker._child.pid).parent().kill()
            await worker.receive(None)

    with pytest.raises(WorkerEnded) as ended:
        asyncio.run(within_deadline(lose()))
    assert not ended.value.crashed
    eventually(lambda: Forked("soundfix test", end, "returns").wait() == 0)


def test_a_paused_server_is_woken_and_its_children_live_on():
    with closing(Helper(wait_for_ever)) as child:
        psutil.Process(child.process.pid).parent().suspend()
        assert Forked("soundfix test", end, "returns").wait() == 0
        assert child.process.poll() is None


def run_python(code, **options):
    command, environment = (
        [sys.executable, "-c", code],
        os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment, **options)


def test_a_server_loads_again_for_later_children():
    code = f"""if True:
        from soundfix.cluster.helpers import Stream
        from {JOBS} import count_loads
        from soundfix.cluster.forking import fork_server
        fork_server.start("{JOBS}")
        before = next(Stream(1, count_loads))
        fork_server.load_again()
        print(before, next(Stream(1, count_loads)))"""
    assert run_python(code).communicate()[0] == "1 2\n"


def test_children_draw_different_numbers():
    code = f"""if True:
        from soundfix.cluster.helpers import Stream
        from {JOBS} import draw
        from soundfix.cluster.forking import fork_server
        fork_server.start("{JOBS}")
        print(next(Stream(1, draw)) != next(Stream(1, draw)))"""
    assert run_python(code).communicate()[0] == "True\n"


def test_a_module_starts_though_its_parents_script_has_been_deleted():
    code = """if True:
        from soundfix.cluster.forking import fork_module
        __file__ = "/no/such/script"
        print(fork_module("soundfix.cluster.vitals", []).wait())"""
    assert run_python(code).communicate()[0] == "0\n"


def test_a_child_that_has_not_begun_is_killed_without_waiting_for_a_busy_server(tmp_path, monkeypatch):
    (tmp_path / "endless.py").write_text("from signal import pause as load")
    monkeypatch.syspath_prepend(tmp_path)
    code = """if True:
        import signal
        from soundfix.cluster.forking import Forked, fork_server
        signal.alarm(60)
        fork_server.start("endless")
        (child := Forked("soundfix test", print)).kill()
        print(child.wait())"""
    assert run_python(code).communicate()[0] == "-9\n"


@open_bug("Only a server that ends or is paused is noticed.")
def test_a_server_that_hangs_is_replaced(tmp_path, monkeypatch):
    """Only the first server hangs. A mend will have a time limit, which this test must then shorten."""
    (tmp_path / "hangs_once.py").write_text(
        """if True:
        import pathlib, signal
        def load():
            if not (mark := pathlib.Path(__file__).with_suffix(".hung")).exists():
                mark.touch()
                signal.pause()"""
    )
    monkeypatch.syspath_prepend(tmp_path)
    code = """if True:
        import signal
        from soundfix.cluster.forking import Forked, fork_server
        signal.alarm(5)
        fork_server.start("hangs_once")
        while Forked("soundfix test", len).wait():
            pass"""
    with run_python(code) as owner:
        assert owner.wait() == 0


def test_nobody_waits_for_a_server_that_cannot_start():
    code = """if True:
        from soundfix.cluster.forking import Forked, fork_server
        fork_server.start("no_such_module")
        print(Forked("soundfix test", print).wait())"""
    assert run_python(code).communicate()[0] == "-9\n"


def test_a_paused_server_and_its_paused_children_end_with_their_killed_owner():
    code = f"""if True:
        from {JOBS} import Helper, wait_for_ever
        print((child := Helper(wait_for_ever)).process.pid, flush=True)
        child.process.wait()"""
    with run_python(code, start_new_session=True) as owner:
        child = psutil.Process(int(owner.stdout.readline()))
        os.killpg(owner.pid, signal.SIGSTOP)
        eventually(lambda: child.status() == psutil.STATUS_STOPPED)
        owner.kill()
    eventually(lambda: group_is_gone(owner.pid))


def test_a_node_has_a_new_core_after_its_server_is_killed(site):
    def find_core():
        with contextlib.suppress(psutil.NoSuchProcess):
            own = psutil.Process(node["pid"]).children(recursive=True)
            return next((each for each in own if "core_process" in " ".join(each.cmdline())), None)

    site.up()
    (node,) = site.nodes
    core = eventually(find_core)
    core.parent().kill()
    eventually(lambda: find_core() not in (None, core) and not site.why_not_ready(node))
    site.report(node)
    site.assert_every_report_is_kept_once()

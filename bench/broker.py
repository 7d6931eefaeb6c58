"""A private MQTT broker for a benchmark."""

import contextlib
import getpass
import shutil
import socket
import subprocess

from bench.replicas import tools_path


@contextlib.contextmanager
def running_broker(folder, rules=""):
    """Give the port of a mosquitto on this machine, which queues any number of messages."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    usual = f"user {getpass.getuser()}\nmax_queued_messages 0\nset_tcp_nodelay true\n"
    (folder / "broker.conf").write_text(f"{usual}listener {port} 127.0.0.1\nallow_anonymous true\n{rules}")
    command = [shutil.which("mosquitto", path=tools_path()), "-c", folder / "broker.conf"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as broker:
        try:
            yield port
        finally:
            broker.kill()

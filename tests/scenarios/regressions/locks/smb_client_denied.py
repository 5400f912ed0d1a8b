"""After a lost file lock, a new process that opens the file with O_PATH first, as smbd does, can
write.

A process of node 0 holds a lock on scene.ma while the node is evicted and rejoins. Samba starts
only afterward, with the share of docs/gateways.md. A new client reads scene.ma and uploads another
file. smbd opens files with O_PATH first, which the daemon mistakes for a descriptor from before the
loss. A new local process repeats those calls, so the script also works without smbd and smbclient.
--control leaves out the lock.
"""

import errno
import fcntl
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from multiprocessing.synchronize import Event

from fault_cluster import Cluster, exit_with_verdict, write_file

IS_CONTROL = "--control" in sys.argv


def hold_lock(path: str, is_ready: Event) -> None:
    descriptor = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
    is_ready.set()
    time.sleep(240)


def reopen_and_write(directory: str) -> None:
    try:
        path_descriptor = os.open(f"{directory}/scene.ma", os.O_PATH)
        os.close(os.open(f"/proc/self/fd/{path_descriptor}", os.O_RDONLY))
        os.close(path_descriptor)
        write_file(f"{directory}/local_output", b"data")
    except OSError as error:
        os._exit(error.errno)


def run_smb_client(state_directory: str, share_path: str) -> str:
    os.mkdir(state_directory)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options = [
        "lock directory",
        "state directory",
        "cache directory",
        "pid directory",
        "private dir",
        "ncalrpc dir",
    ]
    lines = [
        "[global]",
        *(f"{option} = {state_directory}" for option in options),
        f"smb ports = {port}",
        "interfaces = 127.0.0.1",
        "bind interfaces only = yes",
        "map to guest = Bad User",
        "load printers = no",
        f"log file = {state_directory}/log",
        "[farm]",
        f"path = {share_path}",
        "read only = no",
        "oplocks = no",
        "guest ok = yes",
        "",
    ]
    config_path = f"{state_directory}/smb.conf"
    write_file(config_path, "\n".join(lines).encode())
    server = subprocess.Popen(
        ["smbd", "-F", "--no-process-group", "-s", config_path, "-l", state_directory],
        stdin=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        for _ in range(40):
            time.sleep(0.5)
            output = subprocess.run(
                [
                    "smbclient",
                    "-s",
                    config_path,
                    "-N",
                    "-p",
                    str(port),
                    "//127.0.0.1/farm",
                    "-c",
                    f"get scene.ma /dev/null; put {config_path} upload",
                ],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=60,
            ).stdout
            if "getting file" in output:
                return "".join(re.findall(r"NT_STATUS_\w+", output)) or "success"
        raise RuntimeError(f"smbclient did not read scene.ma: {output}")
    finally:
        os.killpg(server.pid, signal.SIGKILL)
        server.wait()


def run_test() -> int:
    with Cluster(3, arguments=("-o", "hard")) as cluster:
        os.chmod(cluster.directory, 0o755)
        os.chmod(cluster.get_path(0), 0o777)
        write_file(cluster.get_path(0, "scene.ma"), b"scene")
        is_ready = multiprocessing.Event()
        holder = multiprocessing.Process(
            target=hold_lock, daemon=True, args=(cluster.get_path(0, "scene.ma"), is_ready)
        )
        holder.start()
        if not is_ready.wait(20):
            raise RuntimeError("the holder did not open scene.ma")
        cluster.control_node(0, "pause")
        time.sleep(9)
        cluster.control_node(0, "resume")
        time.sleep(1)
        cluster.wait_until_healthy()
        job = multiprocessing.Process(
            target=reopen_and_write, args=(cluster.get_path(0),), daemon=True
        )
        job.start()
        job.join(40)
        actual = {"local": "success" if job.exitcode == 0 else errno.errorcode[job.exitcode]}
        if shutil.which("smbd") and shutil.which("smbclient"):
            actual["smb"] = run_smb_client(f"{cluster.directory}/samba", cluster.get_path(0))
        holder.kill()
    expected = dict.fromkeys(actual, "success")
    print(f"write of a new process after it read scene.ma: expected {expected}, actual {actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(run_test)

"""A process keeps its access if it reuses the ID of one that had lost a file lock.

The former holder exits, and the new process starts, while no daemon runs.
"""

import ctypes
import errno
import os
import signal
import struct
import subprocess

from fault_cluster import Cluster, exit_with_verdict, run_rollfs, write_file
from node_log import wait_for_log_line

SYS_CLONE3 = 435
HOLDER_SCRIPT = 'exec 9<"$0"; flock 9; echo ready; read line; exec 9<&-; echo closed; read line'


def fork_with_id(process_id: int) -> int:
    ids = ctypes.c_int(process_id)
    arguments = struct.pack("10Q", 0, 0, 0, 0, signal.SIGCHLD, 0, 0, 0, ctypes.addressof(ids), 1)
    result = ctypes.PyDLL(None, use_errno=True).syscall(SYS_CLONE3, arguments, len(arguments))
    assert result >= 0, f"clone3 with {process_id=} failed with errno={ctypes.get_errno()}"
    return result


def main() -> int:
    with Cluster(2, arguments=("-o", "hard")) as cluster:
        write_file(lock_path := cluster.get_path(1, "lock"), b"")
        command = ["sh", "-c", HOLDER_SCRIPT, lock_path]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert holder.stdout.readline() == "ready\n", "the holder did not start"
        run_rollfs("node", "evict", cluster.get_path(0), "node-1")
        wait_for_log_line(cluster, 1, b"has rejoined")
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "closed\n", "the holder did not close its descriptor"
        wait_for_log_line(cluster, 1, f"process {holder.pid} may no longer".encode())
        daemon_id = cluster.wait_until_healthy()[1]["pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        holder.communicate("\n")
        if fork_with_id(holder.pid) == 0:
            try:
                os.mkdir(cluster.get_path(1, "directory"))
            except OSError as error:
                os._exit(error.errno)
            os._exit(0)
        os.kill(daemon_id, signal.SIGKILL)
        error_code = os.waitstatus_to_exitcode(os.waitpid(holder.pid, 0)[1])
    print(f"mkdir: expected=success actual={errno.errorcode.get(error_code, 'success')}")
    return int(error_code != 0)


if __name__ == "__main__":
    exit_with_verdict(main)

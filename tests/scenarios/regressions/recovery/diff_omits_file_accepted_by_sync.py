"""`snapshot diff` lists a file that gives EIO in OLD and is readable in NEW.

A node dies while it appends to an fsynced log with durability=close, so the backup of snapshot
monday cannot read that file. `sync FILE` accepts its content, as the daemon's message advises.
After the incremental rsync of docs/backup.md, the copy must have the file. --control also touches
it.
"""

import os
import subprocess
import sys
import tempfile
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, read_file, run_rollfs

RSYNC_COMMAND = ["rsync", "-aHAXS", "--numeric-ids", "--modify-window=-1"]
INCREMENT_OPTIONS = ["--ignore-times", "--delete-missing-args", "--force", "--from0"]
JOB_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"confirmed" * 1000)
os.fsync(descriptor)
for _ in range(50):
    os.write(descriptor, b"deferred")
print(flush=True)
sys.stdin.read()
"""


def main() -> int:
    with ControlledCluster(2) as cluster, tempfile.TemporaryDirectory() as backup_directory:
        mountpoint = cluster.get_path(0)
        os.mkdir(f"{mountpoint}/renders")
        os.setxattr(f"{mountpoint}/renders", "user.rollfs.durability", b"close")
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_path(1, "renders/log")]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        time.sleep(0.5)
        cluster.control_node(1, "kill")
        job.communicate()
        cluster.control_node(1, "start")
        cluster.wait_until_healthy()
        run_rollfs("snapshot", "create", mountpoint, "monday")
        command = [*RSYNC_COMMAND, f"{mountpoint}/.snapshots/monday/", backup_directory]
        if subprocess.run(command, capture_output=True).returncode != 23:  # A partial transfer.
            return 2

        subprocess.run(["sync", f"{mountpoint}/renders/log"], capture_output=True)
        if "--control" in sys.argv:
            os.utime(f"{mountpoint}/renders/log")
        run_rollfs("snapshot", "create", mountpoint, "tuesday")
        changes = subprocess.check_output(
            [BINARY, "snapshot", "diff", mountpoint, "monday", "tuesday", "--format", "rsync"]
        )
        source = f"{mountpoint}/.snapshots/tuesday/"
        command = [*RSYNC_COMMAND, *INCREMENT_OPTIONS, "--files-from=-", source, backup_directory]
        subprocess.run(command, input=changes, check=True)
        expected = read_file(f"{source}renders/log")
        copy_path = f"{backup_directory}/renders/log"
        actual = read_file(copy_path) if os.path.exists(copy_path) else None
    print(f"changes={changes}")
    print(f"size of the copied log: expected={len(expected)} actual={actual and len(actual)}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)

"""A container's bind follows remote renames and chowns, also after `umount` on the host.

A job in its own mount namespace has a bind of node 0, its working directory in `job`, a tmpfs on
`job/scratch`, and a descriptor of `job`. The host unmounts node 0, which docs/containers.md
permits. Node 1 then renames `job` and gives it to a user. --control omits the umount.
"""

import json
import os
import subprocess
import sys
import tempfile
import time

from fault_cluster import Cluster, exit_with_verdict

USER_ID = 1001
JOB_SOURCE = """
import json, os, subprocess, sys
source, bind, user_id = sys.argv[1:]
subprocess.run(["mount", "--bind", source, bind], check=True)
os.chdir(f"{bind}/job")
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "scratch"], check=True)
open("scratch/marker", "w").close()
descriptor = os.open(".", os.O_RDONLY)
print(flush=True)
input()
def get_result(operation):
    try:
        return operation()
    except OSError as error:
        return error.strerror
os.seteuid(int(user_id))
results = {"fchmod": get_result(lambda: os.fchmod(descriptor, 0o775))}
os.path.exists(f"{bind}/job")
results["getcwd"] = get_result(lambda: os.path.basename(os.getcwd()))
results["scratch"] = get_result(lambda: os.listdir("scratch"))
print(json.dumps(results), flush=True)
"""


def main() -> int:
    with Cluster(2) as cluster, tempfile.TemporaryDirectory() as bind:
        os.makedirs(cluster.get_path(1, "job/scratch"))
        command = ["unshare", "--mount", "--propagation", "private", sys.executable, "-c"]
        command += [JOB_SOURCE, cluster.get_path(0), bind, str(USER_ID)]
        job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if not job.stdout.readline():
            return 2
        if (
            "--control" not in sys.argv
            and subprocess.run(["umount", cluster.get_path(0)]).returncode
        ):
            job.kill()
            return 0  # A refusal is acceptable.
        time.sleep(2)
        os.rename(cluster.get_path(1, "job"), cluster.get_path(1, "renamed"))
        os.chown(cluster.get_path(1, "renamed"), USER_ID, USER_ID)
        actual = json.loads(job.communicate("\n", timeout=60)[0])
    expected = {"fchmod": None, "getcwd": "renamed", "scratch": ["marker"]}
    print(f"expected={expected} actual={actual}")
    return int(actual != expected)


if __name__ == "__main__":
    exit_with_verdict(main)

"""A running program keeps ETXTBSY after the exit of a job that has seen a return to 1.3.1.
--control ends that job before the new one starts.
"""

import errno
import os
import shutil
import subprocess
import sys
import time

from fault_cluster import BINARY, ControlledCluster, exit_with_verdict, run_rollfs
from releases import PREVIOUS_BINARY

IS_CONTROL = "--control" in sys.argv


def end_job(job: subprocess.Popen[bytes]) -> None:
    job.kill()
    job.wait()
    time.sleep(1)  # RELEASE is asynchronous.


def main() -> int:
    release = PREVIOUS_BINARY
    with ControlledCluster(2) as cluster:
        program = shutil.copy("/bin/sleep", cluster.get_path(1, "sleep"))
        old_job = subprocess.Popen([program, "300"])
        run_rollfs("upgrade", "rollback", cluster.get_path(0))
        for binary in (release, BINARY):
            run_rollfs("upgrade", "node", cluster.get_path(1), "--binary", binary)
        run_rollfs("upgrade", "finalize", cluster.get_path(0))
        if IS_CONTROL:
            end_job(old_job)
        new_job = subprocess.Popen([program, "300"])
        end_job(old_job)
        error_code = None
        try:
            os.close(os.open(cluster.get_path(0, "sleep"), os.O_WRONLY))
        except OSError as error:
            error_code = error.errno
        end_job(new_job)
    print(f"expected errno {errno.ETXTBSY}, actual {error_code}")
    return int(error_code != errno.ETXTBSY)


if __name__ == "__main__":
    exit_with_verdict(main)

"""A running program without execute bits keeps ETXTBSY through a rejoin of its node.
--control keeps the execute bits.
"""

import errno
import os
import shutil
import subprocess
import sys
import time

from fault_cluster import ControlledCluster, exit_with_verdict

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with ControlledCluster(2) as cluster:
        program = shutil.copy("/bin/sleep", cluster.get_path(1, "sleep"))
        job = subprocess.Popen([program, "300"])
        os.chmod(program, 0o700 if IS_CONTROL else 0o600)
        cluster.control_node(1, "crash")
        cluster.wait_until_healthy()
        time.sleep(2)
        error_code = None
        try:
            os.close(os.open(cluster.get_path(0, "sleep"), os.O_WRONLY))
        except OSError as error:
            error_code = error.errno
        job.kill()
        job.wait()
    print(f"expected errno {errno.ETXTBSY}, actual {error_code}")
    return int(error_code != errno.ETXTBSY)


if __name__ == "__main__":
    exit_with_verdict(main)

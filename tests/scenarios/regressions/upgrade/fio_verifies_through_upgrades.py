"""fio verifies its data without an error while its node is upgraded live.

One job runs for each of ENGINES. --crash crashes the daemon instead. A crash loses the stores of a
mapping, so it omits that engine.
"""

import json
import signal
import subprocess
import sys
import time

from fault_cluster import BINARY, Cluster, exit_with_verdict, run_rollfs

IS_CRASH = "--crash" in sys.argv
ENGINES = ["psync", "libaio", "io_uring"] + ([] if IS_CRASH else ["mmap"])
UPGRADE_COUNT = 20
OPTIONS = [
    *("--rw=randwrite", "--bs=4k", "--size=1M", "--iodepth=4", "--loops=1000000"),
    *("--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0", "--output-format=json"),
]


def main() -> int:
    with Cluster(2) as cluster:
        command = ["fio", f"--directory={cluster.get_path(0)}", *OPTIONS]
        for engine in ENGINES:
            command += [f"--name={engine}", f"--ioengine={engine}"]
        fio = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(2)
            for _ in range(UPGRADE_COUNT):
                if IS_CRASH:
                    cluster.control_node(0, "crash")
                else:
                    run_rollfs("upgrade", "node", cluster.get_path(0), "--binary", BINARY)
                cluster.wait_until_healthy()
                time.sleep(0.5)
            time.sleep(2)
            fio.send_signal(signal.SIGINT)
            output = fio.communicate(timeout=60)[0]
        finally:
            fio.kill()
    jobs = json.loads(output[output.index("{") :])["jobs"]
    errors = {job["jobname"]: job["error"] for job in jobs}
    print(f"errno of each job: expected=0 actual={errors}")
    if any(errors.values()):
        return 1
    return 0 if all(job["write"]["io_bytes"] > 0 for job in jobs) else 2


if __name__ == "__main__":
    exit_with_verdict(main)

"""Large reads and writes that wait for an isolated node do not block other calls of their node."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import MIB, ControlledCluster, exit_with_verdict, write_file

FILE_COUNT = 160  # Either kind of call alone exceeds the request memory.


def main() -> int:
    with ControlledCluster(3) as cluster, ThreadPoolExecutor(2 * FILE_COUNT) as pool:
        statuses = cluster.wait_until_healthy()
        # No view shows that the coordinator is unreachable.
        holder = [status["is_coordinator"] for status in statuses].index(True)
        node = (holder + 1) % 3
        files = []
        for name in map(str, range(FILE_COUNT)):
            files.append(os.open(cluster.get_path(node, name), os.O_RDWR | os.O_CREAT))
            os.chmod(cluster.get_path(holder, name), 0o666)  # Takes its lock.
        write_file(cluster.get_path(node, "private"), b"data")
        private = os.open(cluster.get_path(node, "private"), os.O_RDONLY)
        cluster.control_node(holder, "isolate")
        data = bytes(MIB)
        calls = [pool.submit(os.pread, file, MIB, 0) for file in files]
        calls += [pool.submit(os.pwrite, file, data, 0) for file in files]
        time.sleep(1)
        results = [os.pread(private, size, 0) for size in (4, MIB)]
        member_count = len((cluster.get_status(node) or {})["members"])
        cluster.inject_fault("heal")
        for call in calls:
            call.result()
        for file in [private, *files]:
            os.close(file)
    print(f"expected both reads while 3 members remain, actual {results} with {member_count}")
    return int(results != [b"data"] * 2 or member_count != 3)


if __name__ == "__main__":
    exit_with_verdict(main)

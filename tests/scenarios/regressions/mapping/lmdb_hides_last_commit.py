"""LMDB shows a committed row, and accepts writers, if the writer's node dies just after a commit.

Node 1 keeps the environment open. The writer on node 0 is outside any transaction when it and its
node are killed. --control waits 2 s before the kill.
"""

import os
import select
import signal
import subprocess
import sys
import time

from fault_cluster import Cluster, exit_with_verdict

ROW_COUNT, ROUND_COUNT, TIMEOUT = 21, 4, 35
SOURCE = r"""
#include <err.h>
#include <lmdb.h>
#include <stdio.h>

static void check_result(int code) {
  if (code != 0) errx(1, "%s", mdb_strerror(code));
}

// Executes the lines "put BEGIN END" and "get BEGIN END". Prints each key that it commits or finds.
int main(int argument_count, char **arguments) {
  setbuf(stdout, NULL);
  MDB_env *environment;
  check_result(mdb_env_create(&environment));
  check_result(mdb_env_set_mapsize(environment, 64 << 20));
  check_result(mdb_env_open(environment, arguments[1], 0, 0644));
  char command[4];
  for (int index, end; scanf("%3s %d %d", command, &index, &end) == 3;) {
    for (; index < end; ++index) {
      MDB_txn *transaction;
      MDB_dbi database;
      unsigned flags = command[0] == 'p' ? 0 : MDB_RDONLY;
      MDB_val key = {sizeof(index), &index}, value = key;
      check_result(mdb_txn_begin(environment, NULL, flags, &transaction));
      check_result(mdb_dbi_open(transaction, NULL, 0, &database));
      int code = command[0] == 'p' ? mdb_put(transaction, database, &key, &value, 0)
                                   : mdb_get(transaction, database, &key, &value);
      check_result(mdb_txn_commit(transaction));
      if (code == 0) printf("%d\n", index);
    }
  }
}
"""


def start_client(cluster: Cluster, node: int, command: str) -> subprocess.Popen[bytes]:
    client = subprocess.Popen(
        [f"{cluster.directory}/client", cluster.get_path(node, "database")],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    client.stdin.write(f"{command}\n".encode())
    return client


def has_violation() -> bool:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        os.mkdir(cluster.get_path(1, "database"))
        survivor = start_client(cluster, 1, "put -1 0")
        survivor.stdout.readline()
        daemon_id = cluster.get_status(0)["pid"]
        writer = start_client(cluster, 0, f"put 0 {ROW_COUNT}")
        keys = {int(writer.stdout.readline()) for _ in range(ROW_COUNT)}
        time.sleep(2 if "--control" in sys.argv else 0)
        os.kill(daemon_id, signal.SIGSTOP)  # Takes effect sooner than the command.
        cluster.control_node(0, "kill")
        writer.kill()
        reader = start_client(cluster, 2, f"get 0 {ROW_COUNT}")
        missing_keys = keys - set(map(int, reader.communicate(timeout=60)[0].split()))
        survivor.stdin.write(b"put -2 -1\n")
        is_writer_blocked = not select.select([survivor.stdout], [], [], TIMEOUT)[0]
        survivor.kill()
        survivor.wait(TIMEOUT)
    print(f"expected no missing key and no blocked writer: {missing_keys=} {is_writer_blocked=}")
    return bool(missing_keys) or is_writer_blocked


def main() -> int:
    return int(any(has_violation() for _ in range(ROUND_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)

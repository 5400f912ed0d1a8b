"""LMDB keeps its committed transactions when the writer's node dies beside an open environment.

Node 1 keeps the environment open. Node 0 commits rows and is killed, once after 2 s and once in the
middle of its transactions. Node 1 then tries to commit a row. In the second case it may wait for
the mutex of the dead writer, and is killed. A new environment on node 2 must have every row.
"""

import os
import select
import subprocess
import time

from fault_cluster import Cluster, exit_with_verdict

IDLE_ROW_COUNT, MAX_ROW_COUNT, KILL_DELAY, COMMIT_TIMEOUT, MUTEX_TIMEOUT = 51, 4000, 2, 60, 10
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
      MDB_val key = {sizeof(index), &index}, value = key;
      check_result(mdb_txn_begin(environment, NULL, 0, &transaction));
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


def count_lost_rows(is_idle: bool) -> int:
    with Cluster(3) as cluster:
        command = ["cc", "-xc", "-", "-llmdb", "-o", f"{cluster.directory}/client"]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        os.mkdir(cluster.get_path(1, "database"))
        survivor = start_client(cluster, 1, "put -1 0")
        keys = {int(survivor.stdout.readline())}
        writer = start_client(cluster, 0, f"put 0 {IDLE_ROW_COUNT if is_idle else MAX_ROW_COUNT}")
        keys.update(int(writer.stdout.readline()) for _ in range(IDLE_ROW_COUNT))
        time.sleep(KILL_DELAY if is_idle else 0)
        cluster.control_node(0, "kill")
        writer.kill()
        keys.update(map(int, writer.communicate()[0].split()))
        survivor.stdin.write(b"put -2 -1\n")
        timeout = COMMIT_TIMEOUT if is_idle else MUTEX_TIMEOUT
        if select.select([survivor.stdout], [], [], timeout)[0] or is_idle:
            keys.add(-2)
        survivor.kill()
        survivor.wait(COMMIT_TIMEOUT)
        reader = start_client(cluster, 2, f"get -2 {max(keys) + 1}")
        return len(keys - set(map(int, reader.communicate(timeout=COMMIT_TIMEOUT)[0].split())))


def main() -> int:
    loss_counts = [count_lost_rows(is_idle) for is_idle in (True, False)]
    print(f"lost rows with an idle and a busy writer: expected=[0, 0] actual={loss_counts}")
    return int(any(loss_counts))


if __name__ == "__main__":
    exit_with_verdict(main)

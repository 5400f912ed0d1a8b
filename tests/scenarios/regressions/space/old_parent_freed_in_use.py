"""A removed directory stays usable for its holders while a file that was moved out of it is open.

Node 0 has VARIANT/log open. Node 1 moves the file out and removes the tree.
--control closes the files first.
"""

import ctypes
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, exit_with_verdict

CLONE_FS = 0x200


def enter_directory(path: str) -> None:
    assert ctypes.CDLL(None).unshare(CLONE_FS) == 0, "unshare(CLONE_FS) failed"
    os.chdir(path)


def main() -> int:
    errors = {}
    with Cluster(2) as cluster, ThreadPoolExecutor(1) as thread:
        local, remote, bind = cluster.get_path(0), cluster.get_path(1), f"{cluster.directory}/bind"
        variants, logs = ("parent", "bind", "thread"), []
        for variant in variants:
            os.makedirs(f"{local}/{variant}/work")
            logs.append(open(f"{local}/{variant}/log", "wb"))
        os.mkdir(bind)
        subprocess.run(["mount", "--bind", f"{local}/bind", bind], check=True)
        thread.submit(enter_directory, f"{local}/thread").result()
        os.chdir(f"{local}/parent/work")
        for variant, log in zip(variants, logs, strict=True):
            if "--control" in sys.argv:
                log.close()
            os.rename(f"{remote}/{variant}/log", f"{remote}/{variant}.log")
            os.rmdir(f"{remote}/{variant}/work")
            os.rmdir(f"{remote}/{variant}")
        time.sleep(12)
        for variant, call in {
            "parent": lambda: open("../../parent.log", "rb").close(),
            "bind": lambda: os.stat(bind),
            "thread": lambda: thread.submit(os.stat, ".").result(),
        }.items():
            try:
                call()
            except OSError as error:
                errors[variant] = error.strerror
        subprocess.run(["umount", "--no-canonicalize", bind])
        for log in logs:
            log.close()
    print(f"errors: expected none, actual {errors or 'none'}")
    return int(bool(errors))


if __name__ == "__main__":
    exit_with_verdict(main)

#!/usr/bin/env python3
"""Keep unlinked files open on every mount until SIGTERM, and then verify and overwrite them.

Each file is open on two neighboring mounts. The JSON report lists each descriptor that failed, with
the index of its mount.
"""

import argparse
import json
import os
import random
import signal
import sys
from dataclasses import dataclass

FILE_SIZES = (100, 40_000, 3_000_000)


@dataclass
class Orphan:
    content: bytes
    descriptors: dict[int, int]  # By the index of the mount.


def create_orphan(mounts: list[str], index: int, size: int) -> Orphan:
    name = f"held-orphan-{index}-{size}"
    orphan = Orphan(random.randbytes(size), {})
    for node in (index, (index + 1) % len(mounts)):
        orphan.descriptors[node] = os.open(f"{mounts[node]}/{name}", os.O_CREAT | os.O_RDWR)
    os.unlink(f"{mounts[index]}/{name}")
    os.pwrite(orphan.descriptors[index], orphan.content, 0)
    return orphan


def check_descriptor(orphan: Orphan, descriptor: int) -> str | None:
    """Return the failure, if any. Writes new content, which the next descriptor must read."""
    try:
        if os.pread(descriptor, len(orphan.content) + 1, 0) != orphan.content:
            return "wrong data"
        if os.fstat(descriptor).st_nlink != 0:
            return "wrong link count"
        content = random.randbytes(len(orphan.content) + 1)
        os.pwrite(descriptor, content, 0)
        orphan.content = content
        os.fsync(descriptor)
    except OSError as error:
        return str(error)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mounts", required=True, help="A,B,...; at least two")
    mounts = parser.parse_args().mounts.split(",")
    orphans = [
        create_orphan(mounts, index, size) for index in range(len(mounts)) for size in FILE_SIZES
    ]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    print(f"holding {len(orphans)} orphans", file=sys.stderr, flush=True)
    signal.sigwait([signal.SIGTERM])
    failures = [
        {"node": node, "failure": failure}
        for orphan in orphans
        for node, descriptor in orphan.descriptors.items()
        if (failure := check_descriptor(orphan, descriptor))
    ]
    print(json.dumps({"orphan_count": len(orphans), "failures": failures}))


if __name__ == "__main__":
    main()

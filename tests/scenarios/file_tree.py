"""A directory with each kind of file, and its description for comparisons."""

import hashlib
import os
import random
import stat

from fault_cluster import KIB, read_file

FILES_PER_DIRECTORY = 100
STAT_FIELDS = ("st_ino", "st_mode", "st_nlink", "st_size", "st_mtime_ns", "st_ctime_ns")


def fill_directory(path: str, seed: int) -> None:
    generator = random.Random(seed)
    os.mkdir(path)
    for index in range(FILES_PER_DIRECTORY):
        with open(f"{path}/{index}", "wb", buffering=0) as file:
            file.write(generator.randbytes(generator.randrange(16 * KIB)))
    with open(f"{path}/sparse", "wb", buffering=0) as file:
        for index in range(16 + seed % 4):  # An inode holds 18 extents.
            os.pwrite(file.fileno(), generator.randbytes(100), index * 8 * KIB)
    os.setxattr(f"{path}/0", "user.shot", generator.randbytes(20))
    os.link(f"{path}/1", f"{path}/link")
    os.symlink("2", f"{path}/symlink")
    os.mkfifo(f"{path}/fifo")


def describe_file(path: str) -> tuple[object, ...]:
    status = os.lstat(path)
    fields = tuple(getattr(status, field) for field in STAT_FIELDS)
    if stat.S_ISDIR(status.st_mode):
        return fields, {name: describe_file(f"{path}/{name}") for name in os.listdir(path)}
    if stat.S_ISREG(status.st_mode):
        xattrs = {name: os.getxattr(path, name) for name in os.listxattr(path)}
        return fields, xattrs, hashlib.sha256(read_file(path)).digest()
    return fields, os.readlink(path) if stat.S_ISLNK(status.st_mode) else None

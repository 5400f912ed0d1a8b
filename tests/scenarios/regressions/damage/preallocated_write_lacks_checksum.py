"""On disk format 2, damage to newly written data gives EIO, also if the volume was full.

A job preallocates 700 files, another fills the volume, and the first then writes its files. One bit
in each of the last files is flipped. --converted instead overwrites files from format 1 on a full,
converted volume. --control leaves free space.
"""

import contextlib
import os
import sys

from disk_image import BLOCK_SIZE, CHUNK_SIZE, access_image, flip_bit
from fault_cluster import (
    BINARY,
    KIB,
    MIB,
    Cluster,
    exit_with_verdict,
    read_file,
    write_file,
)
from releases import FORMAT_1_ARGUMENTS, convert_offline

IS_CONVERTED, TAG, DAMAGED_COUNT = "--converted" in sys.argv, b"damage me", 20
VOLUME_SIZE, FILE_SIZE, FILE_COUNT = 384 * MIB, 384 * KIB, 700


def damage_tagged_blocks(cluster: Cluster) -> None:
    for start in range(0, VOLUME_SIZE, CHUNK_SIZE):
        chunk = access_image(cluster, start, CHUNK_SIZE)
        for position in range(0, CHUNK_SIZE, BLOCK_SIZE):
            if chunk.startswith(TAG, position):
                flip_bit(cluster, start + position + 100)


def main(old_binary: str | None = None) -> int:
    arguments = ["--disk-latency", "0us", *(FORMAT_1_ARGUMENTS if IS_CONVERTED else ())]
    arguments += ["--binary", old_binary] if old_binary else []
    with Cluster(1, str(VOLUME_SIZE), arguments) as cluster:
        paths = [cluster.get_path(0, f"frame{index}") for index in range(FILE_COUNT)]
        for path in paths:
            with open(path, "wb", 0) as file:
                if IS_CONVERTED:
                    file.write(b"o" * FILE_SIZE)
                else:
                    os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
        if old_binary:
            cluster.control_node(0, "stop")
            cluster.control_node(0, "start", "--binary", BINARY)
        if IS_CONVERTED:
            convert_offline(cluster)
        with open(cluster.get_path(0, "filler"), "wb", 0) as filler:
            for size in () if "--control" in sys.argv else (MIB, BLOCK_SIZE):
                with contextlib.suppress(OSError):
                    while True:
                        filler.write(b"f" * size)
        data, tagged_paths = TAG.ljust(FILE_SIZE, b"n"), paths[-DAMAGED_COUNT:]
        try:
            for path in paths:
                write_file(path, data if path in tagged_paths else b"n" * FILE_SIZE, "r+b")
        except OSError as error:
            print(f"the write was refused: {error}")
            return 0
        missing_protections = cluster.get_status(0)["missing_protections"]
        cluster.control_node(0, "stop")
        damage_tagged_blocks(cluster)
        cluster.control_node(0, "start")
        wrong_count = 0
        for path in tagged_paths:
            with contextlib.suppress(OSError):
                wrong_count += read_file(path) != data
    print(f"{missing_protections=}")
    print(f"damaged files read without an error: expected=0 actual={wrong_count}/{DAMAGED_COUNT}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main)

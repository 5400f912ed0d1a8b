#!/usr/bin/env python3
"""Measure first lookups or creations in a tree that `rollfs bench populate` has filled.

Prints the median latency in the large directory and in the tree, in ms. Mount the volume again
before each run. No directory of the tree is used twice, and the large directory gets so few samples
that its buckets seldom are, so a small volume gains little from its cache.
"""

import argparse
import os
import random
import statistics
import time

FILES_PER_DIRECTORY = 1000
DIRECTORIES_PER_PARENT = 200
LARGE_SAMPLE_COUNT = 25
TREE_SAMPLE_COUNT = 300


def measure_median(operation: str, paths: list[str]) -> float:
    """Return the median latency in ms of a lookup of each path, or of a creation beside it."""
    latencies: list[float] = []
    created_paths: list[str] = []
    for path in paths:
        start_time = time.perf_counter()
        if operation == "lookup":
            os.stat(path)
        else:
            created_paths.append(f"{path}.new")
            os.close(os.open(created_paths[-1], os.O_CREAT | os.O_EXCL | os.O_WRONLY))
        latencies.append(time.perf_counter() - start_time)
    for path in created_paths:
        os.unlink(path)
    return 1000 * statistics.median(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operation", choices=["lookup", "create"])
    parser.add_argument("root", help="the directory that contains 'large' and 'tree'")
    parser.add_argument("--files", type=int, default=400_000)
    parser.add_argument("--large-directory-files", type=int, default=10_000)
    arguments = parser.parse_args()

    large_paths = [
        f"{arguments.root}/large/{index}"
        for index in random.sample(range(arguments.large_directory_files), LARGE_SAMPLE_COUNT)
    ]
    directory_count = (arguments.files - arguments.large_directory_files) // FILES_PER_DIRECTORY
    tree_paths = [
        f"{arguments.root}/tree/{index // DIRECTORIES_PER_PARENT}/{index}/"
        f"{index * FILES_PER_DIRECTORY + random.randrange(FILES_PER_DIRECTORY)}"
        for index in random.sample(range(directory_count), TREE_SAMPLE_COUNT)
    ]
    for name, paths in [("large", large_paths), ("tree", tree_paths)]:
        print(f"{arguments.operation}_{name} {measure_median(arguments.operation, paths):.2f}")


if __name__ == "__main__":
    main()

"""After the death of a node in msync, a mapped file holds a prefix of its stores.

A round shows the fault only if the kill hits a write-back, so there are several.
"""

import importlib
import sys

from fault_cluster import exit_with_verdict

ROUND_COUNT = 1 if "--control" in sys.argv else 12


def main() -> int:
    if "--control" not in sys.argv:
        sys.argv.append("--msync")
    scenario = importlib.import_module("regressions.mapping.crash_tears_large_mapping")
    return int(any(scenario.main() for _ in range(ROUND_COUNT)))


if __name__ == "__main__":
    exit_with_verdict(main)

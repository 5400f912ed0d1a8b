"""A contended rename of an uninspectable caller succeeds or gives ENOENT."""

from fault_cluster import exit_with_verdict
from limits.uninspectable_contended_renames import run_contended_renames


def main() -> int:
    counts = run_contended_renames()[1]
    print(f"results: expected neither ESTALE nor EEXIST, actual {dict(counts)}")
    return int(counts["ESTALE"] + counts["EEXIST"] > 0)


if __name__ == "__main__":
    exit_with_verdict(main)

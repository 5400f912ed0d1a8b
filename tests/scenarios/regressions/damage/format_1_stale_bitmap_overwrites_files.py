"""The conversion refuses a volume of format 1 whose bitmaps and group headers have reverted.

It would give them valid checksums. After the repair that it names, new files spare the old ones.
"""

from disk_image import get_disk_url
from fault_cluster import Cluster, exit_with_verdict, run_rollfs
from regressions.damage.stale_bitmap_overwrites_files import check_new_file, revert_bitmaps
from releases import FORMAT_1_ARGUMENTS, convert_offline


def main() -> int:
    with Cluster(1, "64M", FORMAT_1_ARGUMENTS) as cluster:
        revert_bitmaps(cluster)
        error = run_rollfs("upgrade", "convert", get_disk_url(cluster), check=False).stderr
        print(f"expected a refusal that names fsck, actual {error!r}")
        run_rollfs("fsck", get_disk_url(cluster), "--repair")
        convert_offline(cluster)
        return check_new_file(cluster) or int("fsck --repair" not in error)


if __name__ == "__main__":
    exit_with_verdict(main)

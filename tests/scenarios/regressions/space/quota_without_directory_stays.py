"""The quota of a tree can be deleted by its ID, with or without its top directory."""

import json
import os

from fault_cluster import Cluster, exit_with_verdict, run_rollfs


def list_limited_projects(mountpoint: str) -> list[int]:
    quotas = json.loads(run_rollfs("quota", "list", mountpoint, "--json").stdout)["quotas"]
    return [quota["id"] for quota in quotas if quota["max_bytes"] is not None]


def main() -> int:
    with Cluster(2) as cluster:
        root = cluster.get_path(0)
        for name in ("kept", "removed"):
            os.mkdir(f"{root}/{name}")
            run_rollfs("quota", "set", root, "--path", name, "--capacity", "8K")
        with open(f"{root}/removed/file", "wb", buffering=0) as file:  # Keeps the project in use.
            os.unlink(file.name)
            os.rmdir(f"{root}/removed")
            project_ids = list_limited_projects(root)
            assert len(project_ids) == 2, f"{project_ids=} lacks a quota"
            for project_id in project_ids:
                run_rollfs("quota", "delete", root, "--project", project_id, check=False)
            if remaining_ids := list_limited_projects(cluster.get_path(1)):
                print(f"quotas after the deletion: expected=[] actual={remaining_ids}")
                return 1
            file.write(bytes(65536))
        assert run_rollfs("quota", "delete", root, "--project", 99, check=False).returncode != 0
        run_rollfs("quota", "check", root)
    assert cluster.fsck_result and cluster.fsck_result.returncode == 0, cluster.fsck_result
    return 0


if __name__ == "__main__":
    exit_with_verdict(main)

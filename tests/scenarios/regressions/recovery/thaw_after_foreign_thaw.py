"""`thaw` fails, and ends no freeze, if another job has thawed and frozen the volume meanwhile."""

from fault_cluster import ControlledCluster, exit_with_verdict, run_rollfs


def run_scenario() -> int:
    with ControlledCluster(2) as cluster:

        def run_in_other_job(command: str) -> int:
            arguments = (command, cluster.get_path(1))
            return cluster.controller.apply(run_rollfs, arguments, {"check": False}).returncode

        run_rollfs("freeze", cluster.get_path(0))
        assert run_in_other_job("thaw") == run_in_other_job("freeze") == 0
        first_status = run_rollfs("thaw", cluster.get_path(0), check=False).returncode
        statuses = [first_status, run_in_other_job("thaw")]
    print(f"exit statuses of the thaws of both jobs: expected [1, 0], actual {statuses}")
    return int(statuses != [1, 0])


if __name__ == "__main__":
    exit_with_verdict(run_scenario)

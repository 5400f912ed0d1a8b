"""Runs `rollfs snapshot send` and `rollfs snapshot receive` with the stream in memory."""

import os
import subprocess

from fault_cluster import BINARY, CommandResult


def send_snapshot(mountpoint: str, name: str, *options: str, expected_status: int = 0) -> bytes:
    command = [BINARY, "snapshot", "send", mountpoint, name, *options]
    result = subprocess.run(command, capture_output=True, timeout=150)
    assert result.returncode == expected_status, result.stderr
    return result.stdout


def receive_stream(
    directory: str, stream: bytes, *options: str, check: bool = True
) -> CommandResult:
    command = [BINARY, "snapshot", "receive", directory, *options]
    result = subprocess.run(command, input=stream, capture_output=True, timeout=150)
    assert not check or result.returncode == 0, result.stderr
    return CommandResult(
        command, result.returncode, *map(os.fsdecode, (result.stdout, result.stderr))
    )


def list_snapshots(mountpoint: str) -> list[str]:
    return sorted(os.listdir(f"{mountpoint}/.snapshots"))

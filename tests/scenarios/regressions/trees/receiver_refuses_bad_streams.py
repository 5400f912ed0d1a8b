"""The receiver refuses wrong bases and invalid streams, and changes nothing outside its directory.

The invalid streams come from an independent encoder of docs/design/replication.md.
"""

import os
import stat
import struct

from fault_cluster import Cluster, read_file, run_rollfs, write_file
from snapshot_transfer import list_snapshots, receive_stream, send_snapshot
from tree_comparison import assert_failure, assert_same_tree, describe_tree

CREATE, LINK, RENAME, REMOVE, RESIZE, WRITE, PUNCH_HOLE, SET_ATTRIBUTES = range(1, 9)


def compute_crc32c(data: bytes, checksum: int) -> int:
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def encode_text(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def encode_operation(kind: int, path: str, argument: str = "", mode: int = 0) -> bytes:
    frame = bytes([kind]) + encode_text(path) + encode_text(argument) + struct.pack("<QQ", 0, 0)
    if kind in (CREATE, SET_ATTRIBUTES):
        frame += struct.pack("<IIIqIqIBI", mode, 7, 8, 1, 2, 3, 4, 0, 0)
    return frame + (b"data" if kind == WRITE else b"")


def encode_stream(name: str, *operations: bytes, version: int = 1) -> bytes:
    header = encode_text(name) + struct.pack("<qI", 5, 6) + encode_text("") + bytes(12)
    stream, checksum = b"rollfs-send\n" + struct.pack("<I", version), 0
    for frame in (header, encode_operation(REMOVE, ""), *operations, b""):
        size = struct.pack("<I", len(frame))
        checksum = compute_crc32c(size + frame, checksum)
        stream += size + struct.pack("<I", checksum) + frame
    return stream


def check_escapes(root: str) -> None:
    outside, directory = f"{root}/outside", f"{root}/jail"
    os.mkdir(outside)
    write_file(f"{outside}/file", b"original")
    expected = describe_tree(outside)
    prefix = (
        encode_operation(CREATE, "directory", outside, stat.S_IFLNK),
        encode_operation(CREATE, "link", f"{outside}/file", stat.S_IFLNK),
        encode_operation(CREATE, "fifo", "", stat.S_IFIFO),
    )
    for path in ("../outside/file", f"{outside}/file", "directory/file", "..", "a//b"):
        for operation in (
            encode_operation(CREATE, f"{path}/../new", mode=stat.S_IFREG),
            encode_operation(CREATE, f"{path}2/new", mode=stat.S_IFDIR),
            encode_operation(LINK, "new", path),
            encode_operation(RENAME, "new", path),
            encode_operation(RENAME, path, "fifo"),
            encode_operation(SET_ATTRIBUTES, path, mode=0o777),
            *(encode_operation(kind, path) for kind in (REMOVE, RESIZE, WRITE)),
        ):
            stream = encode_stream("bad", *prefix, operation)
            assert_failure(receive_stream(directory, stream, check=False), "unfinished")
    for path in ("link", "fifo"):
        stream = encode_stream("bad", *prefix, encode_operation(WRITE, path))
        assert_failure(receive_stream(directory, stream, check=False), "regular file")
    valid_operations = (
        encode_operation(SET_ATTRIBUTES, "link", mode=stat.S_IFREG | 0o777),
        encode_operation(REMOVE, "directory"),
        encode_operation(CREATE, "file", mode=stat.S_IFREG),
        encode_operation(WRITE, "file"),
    )
    receive_stream(directory, encode_stream("valid", *prefix, *valid_operations))
    assert read_file(f"{directory}/file") == b"data" and os.lstat(f"{directory}/link").st_uid == 7
    assert describe_tree(outside) == expected and list_snapshots(root) == ["valid"]
    result = receive_stream(directory, encode_stream("new", version=2), check=False)
    assert_failure(result, "version 2")


def check_bases(source: str, root: str) -> None:
    for show in ("alpha", "beta"):
        os.mkdir(f"{source}/{show}")
        write_file(f"{source}/{show}/frame", os.urandom(9000))
    run_rollfs("snapshot", "create", source, "monday")
    full, replica = send_snapshot(source, "monday", "--path", "alpha"), f"{root}/alpha"
    assert_failure(receive_stream(f"{root}/outside", full, check=False), "empty directory")
    receive_stream(replica, full)
    receive_stream(replica, full)
    assert_failure(receive_stream(f"{root}/second", full, check=False), "--name")
    write_file(f"{source}/alpha/frame", b"more", "ab")
    run_rollfs("snapshot", "create", source, "tuesday")
    increment = send_snapshot(source, "tuesday", "--from", "monday", "--path", "alpha")
    assert_failure(receive_stream(f"{root}/outside", increment, check=False), "wrong base")
    other = send_snapshot(source, "tuesday", "--from", "monday", "--path", "beta")
    assert_failure(receive_stream(replica, other, check=False), "wrong base")
    damaged_streams = [increment + b"x", increment[:-8], b""]
    for offset in range(0, len(increment), 61):
        damaged_streams.append(bytearray(increment))
        damaged_streams[-1][offset] ^= 1
    for stream in damaged_streams:
        assert_failure(receive_stream(replica, stream, check=False), "invalid stream")
    assert "tuesday" not in list_snapshots(root)
    receive_stream(replica, increment)
    assert_same_tree(f"{source}/alpha", replica)

    run_rollfs("snapshot", "destroy", source, "tuesday")
    for name in ("tuesday", "wednesday"):
        run_rollfs("snapshot", "create", source, name)
    increment = send_snapshot(source, "wednesday", "--from", "tuesday", "--path", "alpha")
    assert_failure(receive_stream(replica, increment, check=False), "wrong base")


def main() -> None:
    with Cluster(1) as source, Cluster(1) as target:
        check_escapes(target.get_path(0))
        check_bases(source.get_path(0), target.get_path(0))


if __name__ == "__main__":
    main()

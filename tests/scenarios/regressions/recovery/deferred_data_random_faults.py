"""With `durability=close`, each byte is right or gives EIO, and confirmed data is always right.

In each round, node 1 changes many files at random: by writes, truncations, copies and mappings,
beside other nodes that read and append. Some files are unlinked or sealed. The node is then killed
or evicted, or its daemon crashes. All ways to read a file must agree, each repair of the manual
must work, and no snapshot may ever change. ROLLFS_SEED selects the calls.
"""

import contextlib
import errno
import os
import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from fault_cluster import KIB, MIB, ControlledCluster, exit_with_verdict, run_rollfs, write_file
from shared_mapping import map_file, unmap_file
from uncommitted_changes import evict_node, get_error

WRITER, FILE_COUNT, MAX_CALL_COUNT = 1, 40, 12
FAULTS = ("crash", "kill", "evict", "crash")
SEED = int(os.environ.get("ROLLFS_SEED", "1"))
generator = random.Random(SEED)
SOURCE = generator.randbytes(3 * MIB)

# The bytes before the end of a file or an error, and whether that was EIO.
Observation = tuple[bytes, bool]


@dataclass
class File:
    name: str
    descriptor: int
    content: bytearray = field(default_factory=bytearray)
    confirmed_size: int = 0
    is_linked: bool = True
    is_sealed: bool = False
    calls: list[str] = field(default_factory=list)

    def apply_write(self, offset: int, data: bytes) -> None:
        self.content = self.content.ljust(offset, b"\0")
        self.content[offset : offset + len(data)] = data

    def confirm_content(self) -> None:
        self.confirmed_size = len(self.content)


def generate_data() -> bytes:
    return generator.randbytes(generator.randint(1, 9 * KIB))


class Writer:
    """Each method makes one change of a file, and applies it to the model."""

    def __init__(self, cluster: ControlledCluster) -> None:
        self.cluster = cluster

    def append_data(self, file: File) -> None:
        self.write_data(file, len(file.content))

    def write_data(self, file: File, offset: int | None = None) -> None:
        offset = generator.randint(0, len(file.content) + KIB) if offset is None else offset
        data = generate_data()
        assert os.pwrite(file.descriptor, data, offset) == len(data)
        file.apply_write(offset, data)

    def resize_file(self, file: File) -> None:
        size = generator.choice([0, generator.randint(0, len(file.content) + 9 * KIB)])
        os.ftruncate(file.descriptor, size)
        file.content = file.content[:size].ljust(size, b"\0")
        file.confirmed_size = min(file.confirmed_size, size)

    def copy_data(self, file: File) -> None:
        size, offset = generator.randint(1, len(SOURCE)), len(file.content)
        with open(self.cluster.get_path(WRITER, "source"), "rb") as source:
            size = os.copy_file_range(source.fileno(), file.descriptor, size, 0, offset)
        file.apply_write(offset, SOURCE[:size])

    def store_data(self, file: File) -> None:
        if file.content:
            data = generate_data()[: len(file.content)]
            mapping = map_file(file.descriptor, len(data))
            mapping[:] = data
            unmap_file(mapping)
            file.apply_write(0, data)
            file.confirmed_size = max(file.confirmed_size, len(data))

    def synchronize_file(self, file: File) -> None:
        os.fsync(file.descriptor)
        file.confirm_content()

    def read_remotely(self, file: File) -> None:
        if file.is_linked:
            assert read_by_call(self.cluster.get_path(2, file.name)) == (file.content, False)
            file.confirm_content()

    def append_in_turn(self, file: File) -> None:
        """A write server applies these appends."""
        if file.is_linked:
            paths = [self.cluster.get_path(node, file.name) for node in (0, WRITER)]
            descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
            for descriptor in descriptors * 3 + descriptors[:1]:
                data = generate_data()
                os.write(descriptor, data)
                file.content += data
            for descriptor in reversed(descriptors):
                os.close(descriptor)
            file.confirm_content()

    def unlink_file(self, file: File) -> None:
        if file.is_linked:
            os.unlink(self.cluster.get_path(WRITER, file.name))
            file.is_linked = False

    def seal_file(self, file: File) -> None:
        os.close(file.descriptor)
        os.setxattr(self.cluster.get_path(WRITER, file.name), "system.rollfs.seal", b"sealed")
        file.is_sealed = True
        file.confirm_content()

    def create_file(self, name: str) -> File:
        access_mode = generator.choice([os.O_RDWR, os.O_WRONLY])
        file = File(name, os.open(self.cluster.get_path(WRITER, name), access_mode | os.O_CREAT))
        changes = [self.append_data] * 6 + [self.write_data, self.resize_file] * 2
        changes += [self.synchronize_file, self.read_remotely, self.append_in_turn]
        is_readable = access_mode == os.O_RDWR
        changes += [self.store_data, self.unlink_file] if is_readable else [self.copy_data]
        for change in generator.choices(changes, k=generator.randint(0, MAX_CALL_COUNT)):
            file.calls.append(change.__name__)
            change(file)
        if file.is_linked and generator.random() < 0.1:
            self.seal_file(file)
        return file


def read_chunks(path: str, read_chunk: Callable[[int, int], bytes]) -> Observation:
    data = b""
    try:
        with open(path, "rb", buffering=0) as file:
            while chunk := read_chunk(file.fileno(), len(data)):
                data += chunk
    except OSError as error:
        assert error.errno == errno.EIO, f"{path}: {error}"
        return data, True
    return data, False


def read_by_call(path: str) -> Observation:
    return read_chunks(path, lambda descriptor, offset: os.pread(descriptor, MIB, offset))


def read_by_sendfile(path: str) -> Observation:
    with open(os.memfd_create("copy"), "rb") as copy:

        def send_chunk(descriptor: int, offset: int) -> bytes:
            size = os.sendfile(copy.fileno(), descriptor, offset, MIB)
            return os.pread(copy.fileno(), size, offset)

        return read_chunks(path, send_chunk)


def check_file(file: File, path: str) -> list[str]:
    data, has_error = read_by_call(path)
    sent_data, has_send_error = read_by_sendfile(path)
    violations = {
        "wrong data": not file.content.startswith(data) or not data.startswith(sent_data),
        "silent loss": not has_error and data != file.content,
        "confirmed data is unreadable": len(data) < file.confirmed_size,
        "sendfile differs from read": has_send_error != has_error,
        "the size hides the loss": has_error and os.stat(path).st_size <= len(data),
    }
    return [f"{path} after {file.calls}: {text}" for text, holds in violations.items() if holds]


def check_orphan(file: File) -> list[str]:
    with contextlib.suppress(OSError):
        if os.pread(file.descriptor, len(file.content) + 1, 0) == file.content:
            return []
    return [f"the unlinked file {file.name} is lost after {file.calls}"]


def repair_file(file: File, path: str) -> list[str]:
    method = generator.choice(["truncation", "overwrite", "sync"])
    if method == "overwrite":  # Fails at its close, and needs a truncation instead.
        descriptor = os.open(path, os.O_WRONLY)
        os.write(descriptor, bytes(os.stat(path).st_size + 1))
        if get_error(os.close, descriptor) != errno.EIO or not read_by_call(path)[1]:
            return [f"{path} hides its loss after an overwrite"]
    if method == "sync":
        with open(path, "rb") as reader:
            is_repaired = get_error(os.fsync, reader.fileno()) == errno.EIO
        is_repaired &= not read_by_call(path)[1]
    else:
        data = generator.randbytes(os.stat(path).st_size + 1)
        get_error(write_file, path, data)
        is_repaired = read_by_call(path) == (data, False)
    is_repaired &= get_error(os.rename, path, f"{path}.repaired") == 0
    return [] if is_repaired else [f"{path} is not repaired by {method}"]


def inject_fault(cluster: ControlledCluster, fault: str, daemon_pid: int) -> None:
    if fault == "crash":
        os.kill(daemon_pid, signal.SIGKILL)
    elif fault == "kill":
        os.killpg(os.getpgid(daemon_pid), signal.SIGKILL)
        cluster.control_node(WRITER, "kill")
    else:
        cluster.control_node(WRITER, "disconnect-disk")
        evict_node(cluster, WRITER)
        cluster.control_node(WRITER, "reconnect-disk")


def run_round(cluster: ControlledCluster, name: str, fault: str) -> tuple[list[str], int]:
    """Returns the violations, and the number of marked files."""
    daemon_pid = cluster.wait_until_healthy()[WRITER]["pid"]
    assert os.getpgid(daemon_pid) != os.getpgid(0), "the writer has no process group of its own"
    os.mkdir(cluster.get_path(WRITER, name))
    writer = Writer(cluster)
    files = [writer.create_file(f"{name}/{index}") for index in range(FILE_COUNT)]
    open_files = [file for file in files if not file.is_sealed]
    time.sleep(0.3)
    for file in generator.sample(open_files, len(open_files) // 2):
        for _ in range(generator.randint(1, 3)):
            writer.append_data(file)
    inject_fault(cluster, fault, daemon_pid)

    violations = []
    for file in open_files:
        if not file.is_linked and fault != "kill":
            violations += check_orphan(file)
        if get_error(os.close, file.descriptor) == 0 and fault != "kill":
            file.confirm_content()
    if fault == "kill":
        cluster.control_node(WRITER, "start")
    cluster.wait_until_healthy()
    run_rollfs("snapshot", "create", cluster.get_path(0), name)
    marked_count = 0
    for file in [file for file in files if file.is_linked]:
        path = cluster.get_path(generator.randrange(3), file.name)
        snapshot_name = f".snapshots/{name}/{file.name}"
        violations += check_file(file, path) + check_file(file, cluster.get_path(0, snapshot_name))
        observation = read_by_call(path)
        if observation[1]:
            marked_count += 1
            violations += repair_file(file, path)
            run_rollfs("snapshot", "create", cluster.get_path(0), f"{name}-{marked_count}")
        for node in range(3):
            if read_by_call(cluster.get_path(node, snapshot_name)) != observation:
                violations.append(f"{snapshot_name} differs from the file on node {node}")
    return violations, marked_count


def main() -> int:
    violations, marked_count = [], 0
    with ControlledCluster(3, "2G", ["-o", "durability=close"]) as cluster:
        write_file(cluster.get_path(0, "source"), SOURCE)
        for index, fault in enumerate(FAULTS):
            new_violations, count = run_round(cluster, f"{fault}-{index}", fault)
            violations += new_violations
            marked_count += count
    print(f"seed={SEED} marked_count={marked_count}", *violations, sep="\n")
    assert marked_count > 0, "no fault has marked a file"
    assert cluster.fsck_result is not None
    return int(bool(violations) or cluster.fsck_result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(main)

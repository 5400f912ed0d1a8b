"""State that a mount must keep through a live upgrade, a restart of its daemon and a rejoin.

Each check has three steps between its yields: it sets up its state on node 0, makes a change on
node 1, and asserts. The second step uses neither node 0, which can be absent, nor a child process.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import struct
import subprocess
import termios
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from fault_cluster import KIB, MIB, ControlledCluster, get_time, read_file, run_rollfs, write_file

TIMEOUT = 60
AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400
LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass
class Paths:
    """One empty directory, through node 0 and through node 1."""

    local: str
    remote: str
    mountpoint: str


Check = Callable[[Paths], Iterator[None]]
Event = Callable[[ControlledCluster], object]
CHECKS: list[Check] = []


def register_check(check: Check) -> Check:
    CHECKS.append(check)
    return check


def get_error(function: Callable[..., object], *arguments: object) -> int:
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def link_descriptor(descriptor: int, path: str) -> None:
    source = f"/proc/self/fd/{descriptor}".encode()
    assert LIBC.linkat(AT_FDCWD, source, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW) == 0


def wait_until(condition: Callable[[], bool]) -> bool:
    deadline = get_time() + TIMEOUT
    while not condition():
        if get_time() > deadline:
            return False
        time.sleep(0.1)
    return True


@register_check
def check_partial_listing(paths: Paths) -> Iterator[None]:
    names = {f"{index:0200}" for index in range(400)}
    for name in names:
        os.mknod(f"{paths.remote}/{name}")
    with os.scandir(paths.local) as entries:
        listed_names = [next(entries).name]
        yield
        yield
        listed_names += [entry.name for entry in entries]
    assert sorted(listed_names) == sorted(names)


@register_check
def check_cached_names(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/old", b"data")
    assert os.path.exists(f"{paths.local}/old") and not os.path.exists(f"{paths.local}/new")
    yield
    os.rename(f"{paths.remote}/old", f"{paths.remote}/new")
    yield
    assert not os.path.exists(f"{paths.local}/old") and read_file(f"{paths.local}/new") == b"data"


@register_check
def check_working_directory(paths: Paths) -> Iterator[None]:
    os.makedirs(f"{paths.remote}/old/inner")
    command = ["sh", "-c", "read line; /bin/pwd"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=f"{paths.local}/old/inner", text=True, **pipes) as shell:
        yield
        os.rename(f"{paths.remote}/old", f"{paths.remote}/new")
        yield
        assert shell.communicate("\n")[0] == f"{paths.local}/new/inner\n"


@register_check
def check_mount_below_directory(paths: Paths) -> Iterator[None]:
    os.makedirs(f"{paths.remote}/old/inner")
    subprocess.run(["mount", "-t", "tmpfs", "none", f"{paths.local}/old/inner"], check=True)
    yield
    os.rename(f"{paths.remote}/old", f"{paths.remote}/new")
    yield
    subprocess.run(["umount", f"{paths.local}/new/inner"], check=True)


@register_check
def check_temporary_file(paths: Paths) -> Iterator[None]:
    with open(os.open(paths.local, os.O_TMPFILE | os.O_RDWR), "wb", 0) as file:
        file.write(b"data")
        yield
        yield
        link_descriptor(file.fileno(), f"{paths.local}/file")
    assert read_file(f"{paths.remote}/file") == b"data"


@register_check
def check_running_program(paths: Paths) -> Iterator[None]:
    shutil.copy("/bin/cat", f"{paths.remote}/program")
    with subprocess.Popen([f"{paths.local}/program"], stdin=subprocess.PIPE) as program:
        yield
        yield
        assert get_error(write_file, f"{paths.remote}/program", b"") == errno.ETXTBSY
    assert program.returncode == 0
    assert wait_until(lambda: get_error(write_file, f"{paths.remote}/program", b"") == 0)


@register_check
def check_writer_of_program(paths: Paths) -> Iterator[None]:
    shutil.copy("/bin/true", f"{paths.remote}/program")
    with open(f"{paths.local}/program", "r+b"):
        yield
        yield
        assert get_error(subprocess.call, [f"{paths.remote}/program"]) == errno.ETXTBSY
    assert wait_until(lambda: get_error(subprocess.call, [f"{paths.remote}/program"]) == 0)


@register_check
def check_shared_mapping(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", bytes(2 * mmap.PAGESIZE))
    with open(f"{paths.local}/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:4] == bytes(4)
        yield
        write_file(f"{paths.remote}/file", b"data", "r+b")
        yield
        assert mapping[:4] == b"data"
        mapping[4:8] = b"more"
        assert read_file(f"{paths.remote}/file")[:8] == b"datamore"


@register_check
def check_cached_size(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", b"data")
    with open(f"{paths.local}/file", "rb", 0) as file, open(os.devnull, "wb") as sink:
        assert os.sendfile(sink.fileno(), file.fileno(), 0, KIB) == 4
        yield
        write_file(f"{paths.remote}/file", b"more", "ab")
        yield
        assert fcntl.ioctl(file, termios.FIONREAD, bytes(4)) == struct.pack("i", 8)
        assert os.sendfile(sink.fileno(), file.fileno(), 0, KIB) == 8
        os.truncate(f"{paths.remote}/file", 2)
        assert os.sendfile(sink.fileno(), file.fileno(), 0, KIB) == 2


@register_check
def check_truncated_mapping(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", b"data")
    with (
        open(f"{paths.local}/file", "rb", 0) as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping,
    ):
        assert mapping[:] == b"data"
        yield
        os.truncate(f"{paths.remote}/file", 2)
        yield
        assert mapping[:] == b"da\0\0"
        assert fcntl.ioctl(file, termios.FIONREAD, bytes(4)) == struct.pack("i", 2)


@register_check
def check_directory_permissions(paths: Paths) -> Iterator[None]:
    os.mkdir(f"{paths.remote}/inner")
    os.chmod(f"{paths.remote}/inner", 0o777)
    command = ["sh", "-c", "touch first && echo && read line && touch second"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, cwd=f"{paths.local}/inner", user=1000, **pipes) as shell:
        assert shell.stdout and shell.stdout.readline() == b"\n"
        yield
        os.chmod(f"{paths.remote}/inner", 0o755)
        yield
        shell.communicate(b"\n")
    assert os.listdir(f"{paths.remote}/inner") == ["first"]


@register_check
def check_replaced_program(paths: Paths) -> Iterator[None]:
    shutil.copy("/bin/false", f"{paths.remote}/program")
    assert subprocess.call([f"{paths.local}/program"]) == 1
    yield
    assert wait_until(lambda: get_error(shutil.copy, "/bin/true", f"{paths.remote}/program") == 0)
    yield
    assert subprocess.call([f"{paths.local}/program"]) == 0


@register_check
def check_removed_directory(paths: Paths) -> Iterator[None]:
    os.mkdir(f"{paths.remote}/inner")
    descriptor = os.open(f"{paths.local}/inner", os.O_RDONLY)
    yield
    os.rmdir(f"{paths.remote}/inner")
    os.mkdir(f"{paths.remote}/inner")
    yield
    assert get_error(lambda: os.mknod("old", dir_fd=descriptor)) == errno.ENOENT
    os.close(descriptor)
    os.mknod(f"{paths.local}/inner/new")
    assert os.listdir(f"{paths.remote}/inner") == ["new"]


@register_check
def check_append_position(paths: Paths) -> Iterator[None]:
    with open(f"{paths.local}/file", "ab", 0) as file:
        file.write(b"1")
        yield
        write_file(f"{paths.remote}/file", b"2", "ab")
        yield
        file.write(b"3")
        assert file.tell() == 3 and read_file(f"{paths.remote}/file") == b"123"


@register_check
def check_cached_permissions(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", b"data")
    os.chmod(f"{paths.remote}/file", 0o644)
    command = ["cat", "/proc/self/fd/0"]
    with open(f"{paths.local}/file", "rb") as file:
        assert subprocess.check_output(command, stdin=file, user=1000) == b"data"
        yield
        os.chmod(f"{paths.remote}/file", 0o600)
        yield
        assert subprocess.run(command, stdin=file, user=1000, capture_output=True).returncode != 0


@register_check
def check_link_count(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/first", b"data")
    with open(f"{paths.local}/first", "rb") as file:
        yield
        os.link(f"{paths.remote}/first", f"{paths.remote}/second")
        yield
        os.unlink(f"{paths.local}/first")
        link_descriptor(file.fileno(), f"{paths.local}/third")
        assert os.fstat(file.fileno()).st_nlink == 2


@register_check
def check_lock_waiter(paths: Paths) -> Iterator[None]:
    with open(f"{paths.remote}/file", "wb") as holder, open(f"{paths.local}/file", "wb") as waiter:
        fcntl.flock(holder, fcntl.LOCK_EX)
        errors: list[int] = []
        thread = threading.Thread(
            target=lambda: errors.append(get_error(fcntl.flock, waiter, fcntl.LOCK_EX)), daemon=True
        )
        thread.start()
        yield
        assert errors == []
        fcntl.flock(holder, fcntl.LOCK_UN)
        yield
        thread.join(TIMEOUT)
        assert errors == [0]
        assert get_error(fcntl.flock, holder, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN


@register_check
def check_semaphore_waiter(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", bytes(mmap.PAGESIZE))
    with contextlib.ExitStack() as stack:
        semaphores = []
        for directory in (paths.local, paths.remote):
            file = stack.enter_context(open(f"{directory}/file", "r+b"))
            semaphores.append(ctypes.byref(ctypes.c_char.from_buffer(mmap.mmap(file.fileno(), 0))))
        LIBC.sem_init(semaphores[1], 1, 0)
        thread = threading.Thread(target=LIBC.sem_wait, args=(semaphores[0],), daemon=True)
        thread.start()
        time.sleep(0.5)
        read_file(f"{paths.remote}/file")  # Writes the store of the waiter back.
        yield
        LIBC.sem_post(semaphores[1])
        yield
        thread.join(TIMEOUT)
        assert not thread.is_alive()


@register_check
def check_seal_on_close(paths: Paths) -> Iterator[None]:
    run_rollfs("seal", "--on-close", paths.remote)
    with open(f"{paths.local}/file", "wb", 0) as file:
        file.write(b"data")
        yield
        yield
    assert wait_until(lambda: get_error(os.truncate, f"{paths.remote}/file", 4) == errno.EPERM)


@register_check
def check_directory_durability(paths: Paths) -> Iterator[None]:
    os.setxattr(paths.remote, "user.rollfs.durability", b"close")
    with open(f"{paths.local}/file", "wb", 0) as file:
        file.write(b"data")
        os.fsync(file.fileno())
        yield
        yield
        file.write(b"more")
        assert read_file(f"{paths.remote}/file") == b"datamore"


@register_check
def check_quota_of_scratch_file(paths: Paths) -> Iterator[None]:
    run_rollfs("quota", "set", paths.mountpoint, "--path", paths.local, "--capacity", "1M")
    with open(f"{paths.local}/scratch", "w+b", 0) as file:
        os.unlink(file.name)
        file.write(b"x" * (768 * KIB))
        yield
        yield
        run_rollfs("quota", "get", paths.mountpoint, "--path", paths.local)  # Merges the usage.
        assert get_error(write_file, f"{paths.remote}/file", bytes(768 * KIB)) == errno.EDQUOT
        assert os.pread(file.fileno(), MIB, 0) == b"x" * (768 * KIB)
    assert wait_until(lambda: get_error(write_file, f"{paths.remote}/file", bytes(768 * KIB)) == 0)


@register_check
def check_removal_of_cached_file(paths: Paths) -> Iterator[None]:
    run_rollfs("quota", "set", paths.mountpoint, "--path", paths.local, "--inodes", "3")
    for name in ("early", "late"):
        write_file(f"{paths.remote}/{name}", b"data")
    read_file(f"{paths.local}/late")
    with open(f"{paths.local}/early", "rb") as file:
        os.unlink(f"{paths.remote}/early")
        yield
        os.unlink(f"{paths.remote}/late")
        yield
        assert file.read() == b"data"
    for name in ("first", "second"):
        assert wait_until(lambda name=name: get_error(os.mknod, f"{paths.remote}/{name}") == 0)


@register_check
def check_snapshot_descriptor(paths: Paths) -> Iterator[None]:
    write_file(f"{paths.remote}/file", b"old")
    assert wait_until(
        lambda: not run_rollfs("snapshot", "create", paths.mountpoint, "s", check=False).returncode
    )
    relative_path = os.path.relpath(paths.local, paths.mountpoint)
    with open(f"{paths.mountpoint}/.snapshots/s/{relative_path}/file", "rb", 0) as file:
        yield
        yield
        write_file(f"{paths.local}/file", b"new")
        assert file.read() == b"old"
    run_rollfs("snapshot", "destroy", paths.mountpoint, "s")


def advance_checks(runs: dict[str, Iterator[None]]) -> list[str]:
    """Runs each check up to its next yield. Returns the names of those that fail."""
    failed_names = []
    for name, run in runs.items():
        try:
            next(run, None)
        except (AssertionError, OSError, subprocess.CalledProcessError):
            traceback.print_exc()
            failed_names.append(name)
    return failed_names


def check_state_across(start_event: Event, finish_event: Event = lambda _: None) -> int:
    """Node 1 makes its changes between the two calls. Returns 1 if a check fails."""
    with ControlledCluster(2) as cluster:
        runs = {}
        for check in CHECKS:
            local, remote = (cluster.get_path(node, check.__name__) for node in (0, 1))
            os.mkdir(local)
            runs[check.__name__] = check(Paths(local, remote, cluster.get_path(0)))
            next(runs[check.__name__])
        start_event(cluster)
        failed_names = advance_checks(runs)
        finish_event(cluster)
        failed_names += advance_checks(runs)
    print(f"failed checks: expected=[] actual={failed_names}")
    return int(bool(failed_names))

#!/usr/bin/env python3
"""The backing store of the target in san-test.sh: an NBD server that can hold one write.

Files in CONTROL_DIRECTORY control it. `hold` contains a key of SELECTORS. The store renames it to
`held` when it holds the first matching write, and executes that write once `held` is renamed to
`release`, which it then removes.
"""

import argparse
import asyncio
import os
import struct
from collections.abc import Callable
from pathlib import Path

MARKER = b"LATE"
POLL_INTERVAL_SECONDS = 0.05

# The fixed newstyle handshake and the simple replies of the NBD protocol.
GREETING = b"NBDMAGICIHAVEOPT" + struct.pack(">H", 0b11)  # FIXED_NEWSTYLE, NO_ZEROES
CLIENT_FLAGS = struct.Struct(">I")
OPTION = struct.Struct(">8xII")
OPTION_REPLY = struct.Struct(">QIII")
OPTION_REPLY_MAGIC = 0x3E889045565A9
OPTION_EXPORT_NAME = 1
ERROR_UNSUPPORTED = 2**31 + 1
EXPORT = struct.Struct(">QH")
EXPORT_FLAGS = 0b1101  # HAS_FLAGS, SEND_FLUSH, SEND_FUA
REQUEST = struct.Struct(">6xHQQI")
REPLY = struct.Struct(">I4xQ")
REPLY_MAGIC = 0x67446698
COMMAND_READ, COMMAND_WRITE = 0, 1

# The low byte of the type, and the disk offset. See docs/design/disk-format.md#envelope.
ENVELOPE = struct.Struct("<4xB11xQ")
INODE_TYPE = 8

SELECTORS: dict[str, Callable[[int, bytes], bool]] = {
    "data": lambda _, data: data.startswith(MARKER),
    "inode": lambda offset, data: (
        ENVELOPE.unpack_from(data) == (INODE_TYPE, offset) and MARKER in data
    ),
}


class HoldingStore:
    def __init__(self, image_path: Path, control_directory: Path) -> None:
        self.image = os.open(image_path, os.O_RDWR)
        self.control_directory = control_directory

    async def serve_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        await self.negotiate_export(reader, writer)
        try:
            async with asyncio.TaskGroup() as held_writes:
                while True:
                    await self.serve_request(reader, writer, held_writes)
        except* (asyncio.IncompleteReadError, ConnectionError):
            writer.close()

    async def negotiate_export(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writer.write(GREETING)
        await reader.readexactly(CLIENT_FLAGS.size)
        while True:
            option, size = OPTION.unpack(await reader.readexactly(OPTION.size))
            await reader.readexactly(size)
            if option == OPTION_EXPORT_NAME:
                break
            writer.write(OPTION_REPLY.pack(OPTION_REPLY_MAGIC, option, ERROR_UNSUPPORTED, 0))
        writer.write(EXPORT.pack(os.fstat(self.image).st_size, EXPORT_FLAGS))

    async def serve_request(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        held_writes: asyncio.TaskGroup,
    ) -> None:
        command, cookie, offset, size = REQUEST.unpack(await reader.readexactly(REQUEST.size))
        reply = REPLY.pack(REPLY_MAGIC, cookie)
        if command == COMMAND_READ:
            reply += os.pread(self.image, size, offset)
        elif command == COMMAND_WRITE:
            data = await reader.readexactly(size)
            if self.start_hold(offset, data):
                task = held_writes.create_task(self.write_after_release(offset, data))
                task.add_done_callback(lambda _: writer.write(reply))
                return
            os.pwrite(self.image, data, offset)
        writer.write(reply)

    def start_hold(self, offset: int, data: bytes) -> bool:
        """Return True, and create `held`, if `hold` selects the write of `data` at `offset`."""
        request_path = self.control_directory / "hold"
        selector = request_path.exists() and SELECTORS.get(request_path.read_text().strip())
        if not selector or not selector(offset, data):
            return False
        request_path.rename(self.control_directory / "held")
        return True

    async def write_after_release(self, offset: int, data: bytes) -> None:
        release_path = self.control_directory / "release"
        while not release_path.exists():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        os.pwrite(self.image, data, offset)
        release_path.unlink()


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("socket_path", "image_path", "control_directory"):
        parser.add_argument(name, type=Path, metavar=name.upper())
    arguments = parser.parse_args()
    store = HoldingStore(arguments.image_path, arguments.control_directory)
    server = await asyncio.start_unix_server(store.serve_client, arguments.socket_path)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main())

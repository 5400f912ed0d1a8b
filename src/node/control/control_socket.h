// How a daemon publishes the control socket of a mount, and how a client finds it.
//
// The socket has an abstract name, which ends with its last descriptor and needs no directory. The
// name is derived from the canonical path of the mountpoint. Any local user can bind any abstract
// name, so a name proves nothing: a listener counts only if it belongs to root, to the caller or to
// the owner of the mount. If another user holds the name, the daemon appends a random suffix, and
// clients find that in /proc/net/unix.
//
// No function sends a request to a filesystem that is mounted at `mountpoint`.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace rollfs {

// Returns a non-blocking listening socket. `mountpoint` need not be mounted yet. Fails with
// EADDRINUSE if another daemon serves it.
Result<FileDescriptor> open_control_listener(const std::filesystem::path& mountpoint);

// Returns a non-blocking connection, without waiting. Fails with ECONNREFUSED if no daemon serves
// `mountpoint`, and with EAGAIN if that is undecided because the backlog of a listener is full.
Result<FileDescriptor> connect_to_control_listener(const std::filesystem::path& mountpoint);

// A container can have the mount at another path, so each daemon also listens under a name with the
// device number. It always has a suffix, since a live upgrade does not pass this listener on.
Result<FileDescriptor> open_device_listener(dev_t device_number);
// As connect_to_control_listener(), for the filesystem that contains `path`.
Result<FileDescriptor> connect_to_device_listener(const std::filesystem::path& path);

// Returns the user of the process at the other end of `socket`.
Result<uid_t> get_peer_user_id(int socket);

}  // namespace rollfs

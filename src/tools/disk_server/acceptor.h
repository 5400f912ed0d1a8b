// Accepts and authenticates the connections of the disk server.
#pragma once

#include <functional>

#include "disk/handshake.h"

namespace rollfs {

// Receives a connection whose client waits for the response to `login`.
using LoginHandler =
    std::function<void(std::unique_ptr<Connection> connection, VerifiedDiskLogin login)>;

// Runs until it is cancelled.
Task<> accept_disk_connections(Environment environment, std::unique_ptr<Listener> listener,
                               DiskAccessKey key, LoginHandler handle_login);

}  // namespace rollfs

// The daemon's end of the control socket of a mount.
#pragma once

#include <filesystem>
#include <memory>

#include "node/node.h"
#include "runtime/reactor.h"

namespace rollfs {

// Answers the requests of node/control_client.h until it is destroyed. It serves only root and the
// user that the daemon runs as.
class ControlServer {
 public:
  // `mountpoint` need not be mounted yet. Fails with EADDRINUSE if another daemon serves it.
  static Result<std::unique_ptr<ControlServer>> create(Reactor& reactor, Node& node,
                                                       const std::filesystem::path& mountpoint);
  virtual ~ControlServer() = default;
};

}  // namespace rollfs

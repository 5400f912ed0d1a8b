// Opens the shared disk by its URL or its path.
#pragma once

#include <memory>
#include <string>

#include "disk/block_device.h"
#include "runtime/environment.h"

namespace rollfs {

struct DeviceOptions {
  // Selects this initiator as the target of an injected fault. Need not be unique.
  std::string label;
  // The file with the access key of the server. If empty, ROLLFS_DISK_KEY_FILE names it; if that
  // is unset too, the server must not require a key.
  std::string key_file;
  // If false, EIO from the stand-in is final after 10 attempts, also if every command fails.
  bool waits_for_repair = true;
};

inline bool is_disk_url(std::string_view location) {
  return location.find("://") != std::string_view::npos;
}

// Opens tcp://HOST:PORT[+HOST:PORT...] as a new initiator. Fails if a server refuses the connection
// or does not answer in 5 s. Afterward the device reconnects and reissues its commands for as long
// as it exists, and retries transient I/O errors a bounded number of times before it reports EIO.
// Opens a path as open_kernel_device() describes.
//
// Only the thread of `environment` may use the device. Cancel its commands before destroying it.
Task<Result<std::unique_ptr<BlockDevice>>> open_block_device(Environment environment,
                                                             std::string location,
                                                             DeviceOptions options);

}  // namespace rollfs

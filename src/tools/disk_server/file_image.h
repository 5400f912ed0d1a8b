// A sparse disk image in a directory of the host.
#pragma once

#include <filesystem>
#include <memory>

#include "runtime/random.h"
#include "tools/disk_server/image.h"

namespace rollfs {

// Opens the image in `directory`, or creates it. Fails if it has another geometry, or if another
// server has it open. The result is thread-safe.
Result<std::unique_ptr<Image>> open_file_image(const std::filesystem::path& directory,
                                               ImageGeometry geometry, Random& random);
Result<uint64_t> read_file_image_size(const std::filesystem::path& directory);

}  // namespace rollfs

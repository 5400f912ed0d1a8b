// A sparse disk image in a directory of the host.
#pragma once

#include <filesystem>
#include <memory>

#include "disk_server/image.h"
#include "runtime/random.h"

namespace rollfs {

// Opens the image in `directory`, or creates it. Fails if it has another geometry, or if another
// server has it open. The result is thread-safe.
Result<std::unique_ptr<Image>> open_file_image(const std::filesystem::path& directory,
                                               ImageGeometry geometry, Random& random);

}  // namespace rollfs

// The paths and sizes of a set of numbered, mostly empty files.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/units.h"
#include "tools/bench/bench_random.h"

namespace rollfs {

// Nothing depends on a seed, so that a later run can verify a kept tree. The data of a file is the
// pattern whose key is its index.
struct FileLayout {
  enum class Shape : uint8_t {
    kFlat,  // All files are directly in `root`.
    kTree,  // Two further levels of directories.
  };

  static constexpr uint64_t kFilesPerDirectory = 1000;
  static constexpr uint64_t kFilesPerParent = 200 * kFilesPerDirectory;
  static constexpr uint64_t kNonEmptyFileInterval = 100;

  std::string root;
  uint64_t file_count = 0;
  Shape shape = Shape::kFlat;

  static uint64_t get_file_size(uint64_t index) {
    return index % kNonEmptyFileInterval == 0 ? 1 + (derive_key(0, index) % (4 * kKiB)) : 0;
  }

  [[nodiscard]] std::string get_directory(uint64_t index) const {
    return shape == Shape::kFlat
               ? root
               : fmt::format("{}/{}/{}", root, index / kFilesPerParent, index / kFilesPerDirectory);
  }

  [[nodiscard]] std::string get_path(uint64_t index) const {
    return fmt::format("{}/{}", get_directory(index), index);
  }
};

// The two sets of `rollfs bench populate`. Requires `large_count` < `file_count`.
struct PopulatedLayouts {
  PopulatedLayouts(uint64_t file_count, uint64_t large_count)
      : large{"large", large_count, FileLayout::Shape::kFlat},
        tree{"tree", file_count - large_count, FileLayout::Shape::kTree} {}

  FileLayout large;
  FileLayout tree;
};

}  // namespace rollfs

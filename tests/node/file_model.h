// The sequential specification of the data of one file.
#pragma once

#include <vector>

#include "node/history.h"

namespace rollfs {

// A change is durable when it takes effect, so a crash undoes nothing that any call has seen.
class FileModel {
 public:
  // Returns false if `operation` cannot have its recorded result in this state.
  bool apply_operation(const Operation& operation);

  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const FileModel&) const = default;

 private:
  // The bytes [offset, end) of the file equal those of the data pool from `pool_offset`.
  struct Segment {
    uint64_t offset = 0;
    uint64_t end = 0;
    uint64_t pool_offset = 0;

    auto operator<=>(const Segment&) const = default;
  };

  struct Contents {
    uint64_t size = 0;
    std::vector<Segment> segments;  // Sorted and disjoint. The gaps hold zeros.

    void clear_range(uint64_t offset, uint64_t end);
    void write_segment(Segment segment);
    [[nodiscard]] uint32_t compute_range_checksum(uint64_t offset, uint64_t end) const;
    auto operator<=>(const Contents&) const = default;
  };

  Contents contents_;
};

}  // namespace rollfs

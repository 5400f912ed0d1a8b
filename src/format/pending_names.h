// A record of a slot table with names that are not in their buckets yet.
#pragma once

#include "format/directory.h"

namespace rollfs {

struct PendingName {
  InodeId parent;
  BucketEntry entry;

  bool operator==(const PendingName&) const = default;
};

size_t get_encoded_pending_name_size(std::string_view name, uint32_t file_type);
Bytes encode_pending_names(const std::vector<PendingName>& names);
Result<std::vector<PendingName>> decode_pending_names(const Metadata& metadata,
                                                      const Superblock& superblock);

}  // namespace rollfs

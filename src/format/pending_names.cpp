#include "format/pending_names.h"

#include <sys/stat.h>

namespace rollfs {
namespace {

// The name follows.
struct DiskPendingName {
  Le64 parent_number;
  Le32 parent_generation;
  Le64 inode_number;
  Le32 generation;
  uint8_t name_length;
};
static_assert(sizeof(DiskPendingName) == 25);

}  // namespace

size_t get_encoded_pending_name_size(std::string_view name) {
  return sizeof(DiskPendingName) + name.size();
}

Bytes encode_pending_names(const std::vector<PendingName>& names) {
  Bytes payload;
  for (const auto& [parent, entry] : names) {
    append_packed(payload,
                  DiskPendingName{parent.number, parent.generation, entry.inode.number,
                                  entry.inode.generation, static_cast<uint8_t>(entry.name.size())});
    append_bytes(payload, as_bytes(entry.name));
  }
  return payload;
}

Result<std::vector<PendingName>> decode_pending_names(const Metadata& metadata,
                                                      const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kPendingNames));
  std::vector<PendingName> names;
  for (ByteReader reader(metadata.payload); !reader.is_complete();) {
    const auto encoded = reader.read<DiskPendingName>();
    const std::string_view name = as_text(reader.read_bytes(encoded.name_length));
    if (!is_valid_name(name) || !superblock.is_valid_record(encoded.parent_number) ||
        !superblock.is_valid_record(encoded.inode_number)) {
      return make_error(kErrorCorrupt, "malformed pending name at index {}", names.size());
    }
    names.push_back({{encoded.parent_number, encoded.parent_generation},
                     {.hash = hash_name(name, superblock),
                      .name = std::string(name),
                      .inode = {encoded.inode_number, encoded.generation},
                      .file_type = S_IFREG}});
  }
  return names;
}

}  // namespace rollfs

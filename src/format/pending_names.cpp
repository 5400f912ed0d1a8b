#include "format/pending_names.h"

#include <dirent.h>
#include <sys/stat.h>

namespace rollfs {
namespace {

// The name of a regular file follows. For any other file, `name_length` is 0, which releases
// before 1.4.0 reject, and a DiskTypedName precedes the name.
struct DiskPendingName {
  Le64 parent_number;
  Le32 parent_generation;
  Le64 inode_number;
  Le32 generation;
  uint8_t name_length;
};
static_assert(sizeof(DiskPendingName) == 25);

struct DiskTypedName {
  uint8_t file_type;  // As d_type.
  uint8_t name_length;
};

}  // namespace

size_t get_encoded_pending_name_size(std::string_view name, uint32_t file_type) {
  return sizeof(DiskPendingName) + (S_ISREG(file_type) ? 0 : sizeof(DiskTypedName)) + name.size();
}

Bytes encode_pending_names(const std::vector<PendingName>& names) {
  Bytes payload;
  for (const auto& [parent, entry] : names) {
    const auto name_length = static_cast<uint8_t>(entry.name.size());
    const bool is_typed = !S_ISREG(entry.file_type);
    append_packed(payload,
                  DiskPendingName{parent.number, parent.generation, entry.inode.number,
                                  entry.inode.generation, is_typed ? uint8_t{0} : name_length});
    if (is_typed) {
      append_packed(payload,
                    DiskTypedName{static_cast<uint8_t>(IFTODT(entry.file_type)), name_length});
    }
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
    const bool is_typed = encoded.name_length == 0;
    const DiskTypedName typed =
        is_typed ? reader.read<DiskTypedName>() : DiskTypedName{DT_REG, encoded.name_length};
    const uint32_t file_type = DTTOIF(typed.file_type);
    const std::string_view name = as_text(reader.read_bytes(typed.name_length));
    if (!is_valid_name(name) || file_type > S_IFMT || is_typed == S_ISREG(file_type) ||
        !superblock.is_valid_record(encoded.parent_number) ||
        !superblock.is_valid_record(encoded.inode_number)) {
      return make_error(kErrorCorrupt, "malformed pending name at index {}", names.size());
    }
    names.push_back({{encoded.parent_number, encoded.parent_generation},
                     {.hash = hash_name(name, superblock),
                      .name = std::string(name),
                      .inode = {encoded.inode_number, encoded.generation},
                      .file_type = file_type}});
  }
  return names;
}

}  // namespace rollfs

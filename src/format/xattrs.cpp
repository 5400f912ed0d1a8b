#include "format/xattrs.h"

#include <algorithm>

#include "format/acl.h"

namespace rollfs {
namespace {

// Followed by the name and the value.
struct DiskXattrHeader {
  uint8_t name_size;
  Le16 value_size;
};
static_assert(sizeof(DiskXattrHeader) == 3);

}  // namespace

bool is_valid_xattr_name(std::string_view name) {
  constexpr auto kPrefixes =
      std::to_array<std::string_view>({"user.", kTrustedXattrPrefix, "security."});
  const bool has_prefix = std::ranges::any_of(kPrefixes, [name](std::string_view prefix) {
    return name.size() > prefix.size() && name.starts_with(prefix);
  });
  return (has_prefix || is_acl_name(name)) && name.size() <= kMaxNameLength &&
         name.find('\0') == std::string_view::npos;
}

Result<> check_xattrs_size(const Xattrs& xattrs) {
  size_t size = 0;
  for (const auto& [name, value] : xattrs) {
    size += sizeof(DiskXattrHeader) + name.size() + value.size();
  }
  if (size > kBlockSize - kEnvelopeSize) {
    return make_error(ENOSPC);
  }
  return {};
}

Metadata encode_xattrs(const Xattrs& xattrs) {
  Metadata block{.type = MetadataType::kXattrBlock};
  for (const auto& [name, value] : xattrs) {
    append_packed(block.payload, DiskXattrHeader{static_cast<uint8_t>(name.size()),
                                                 static_cast<uint16_t>(value.size())});
    append_bytes(block.payload, as_bytes(std::string_view(name)));
    append_bytes(block.payload, as_bytes(std::string_view(value)));
  }
  return block;
}

Result<Xattrs> decode_xattrs(const Metadata& block) {
  TRY(check_type(block, MetadataType::kXattrBlock));
  Xattrs xattrs;
  for (ByteReader reader(block.payload); xattrs.empty() || !reader.is_complete();) {
    const auto header = reader.read<DiskXattrHeader>();
    const std::string_view name = as_text(reader.read_bytes(header.name_size));
    const std::string_view value = as_text(reader.read_bytes(header.value_size));
    if (reader.has_failed() || !is_valid_xattr_name(name) ||
        (!xattrs.empty() && name <= xattrs.rbegin()->first) ||
        (is_acl_name(name) && !Acl::decode(value))) {
      return make_error(kErrorCorrupt, "malformed extended attribute at index {}", xattrs.size());
    }
    xattrs.emplace(name, value);
  }
  return xattrs;
}

}  // namespace rollfs

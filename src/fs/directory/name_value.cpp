#include "fs/directory/name_value.h"

#include <sodium.h>

namespace rollfs {
namespace {

constexpr uint8_t kNameValueLayout = 1;

using NameDigest = std::array<unsigned char, crypto_generichash_blake2b_BYTES>;

struct WireNameValue {
  uint8_t layout;
  Le64 inode_number;
  Le32 generation;
  Le64 inode_version;
  Le64 parent_number;
  NameDigest name_digest;
};
static_assert(sizeof(WireNameValue) == 61);

NameDigest compute_digest(std::string_view name) {
  NameDigest digest{};
  crypto_generichash_blake2b(digest.data(), digest.size(),
                             reinterpret_cast<const unsigned char*>(name.data()), name.size(),
                             nullptr, 0);
  return digest;
}

}  // namespace

LockValue encode_name_value(const PendingName& name, uint64_t inode_version) {
  const InodeId inode = name.entry.inode;
  const WireNameValue encoded{kNameValueLayout,   inode.number,
                              inode.generation,   inode_version,
                              name.parent.number, compute_digest(name.entry.name)};
  return LockValue(as_bytes(encoded));
}

std::optional<NameValue> decode_name_value(const LockValue& value, InodeId parent,
                                           std::string_view name) {
  const auto encoded = ByteReader(value).read<WireNameValue>();
  if (encoded.layout != kNameValueLayout || encoded.parent_number != parent.number ||
      encoded.name_digest != compute_digest(name)) {
    return std::nullopt;
  }
  return NameValue{{encoded.inode_number, encoded.generation}, encoded.inode_version};
}

}  // namespace rollfs

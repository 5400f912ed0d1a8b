// The extended attributes of one inode, which share one block.
#pragma once

#include "format/sector.h"

namespace rollfs {

inline constexpr std::string_view kCapabilitiesXattr = "security.capability";
inline constexpr std::string_view kTrustedXattrPrefix = "trusted.";

// True for a name of the user, trusted or security namespace, and for the names of the two ACLs.
bool is_valid_xattr_name(std::string_view name);

// Fails with ENOSPC if the encoding of `xattrs` exceeds a block.
Result<> check_xattrs_size(const Xattrs& xattrs);

// `xattrs` is not empty.
Metadata encode_xattrs(const Xattrs& xattrs);
Result<Xattrs> decode_xattrs(const Metadata& block);

}  // namespace rollfs

#include "fsck/xattr_check.h"

#include <sys/stat.h>

#include "format/acl.h"
#include "format/xattrs.h"

namespace rollfs {

Result<> check_acl(std::string_view name, std::string_view value, uint32_t mode) {
  const Acl acl = TRY(Acl::decode(value));
  if (name == kDefaultAclXattr ? !S_ISDIR(mode) : acl.get_permissions() != (mode & ACCESSPERMS)) {
    return make_error(kErrorCorrupt, "{} does not match the mode {:#o}", name, mode);
  }
  return {};
}

Task<Result<Xattrs>> read_xattr_block(const CheckContext& context, BlockPointer block) {
  const Metadata metadata = CO_TRY(co_await context.reader.read_block(block));
  co_return decode_xattrs(metadata);
}

Task<Result<>> check_xattr_block(CheckContext& context, RecordNumber number, InodeFields fields) {
  context.claim_units(UnitKind::kBlock, fields.xattr_block, 1, Owner::from_inode(number));
  const Xattrs xattrs =
      CO_TRY(co_await read_xattr_block(context, {fields.xattr_block, fields.xattr_checksum}));
  for (const auto& [name, value] : xattrs) {
    if (!is_acl_name(name)) {
      continue;
    }
    if (!context.superblock.has_acls) {
      context.add_problem("inode {}: it has {}, but the volume has no ACLs", number, name);
    }
    if (const Result<> result = check_acl(name, value, fields.mode); !result) {
      context.add_problem("inode {}: {}", number, result.error().to_string());
    }
  }
  co_return {};
}

}  // namespace rollfs

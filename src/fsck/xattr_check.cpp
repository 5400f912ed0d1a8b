#include "fsck/xattr_check.h"

#include <sys/stat.h>

#include "format/acl.h"
#include "format/xattrs.h"

namespace rollfs {

Task<Result<>> check_xattr_block(CheckContext& context, RecordNumber number, InodeFields fields) {
  context.claim_units(UnitKind::kBlock, fields.xattr_block, 1, Owner::from_inode(number));
  const Metadata block = CO_TRY(co_await context.reader.read_block(fields.xattr_block));
  const Xattrs xattrs = CO_TRY(decode_xattrs(block));
  for (const auto& [name, value] : xattrs) {
    if (!is_acl_name(name)) {
      continue;
    }
    const Acl acl = CO_TRY(Acl::decode(value));
    if (!context.superblock.has_acls) {
      context.add_problem("inode {}: it has {}, but the volume has no ACLs", number, name);
    }
    if (name == kDefaultAclXattr ? !S_ISDIR(fields.mode)
                                 : acl.get_permissions() != (fields.mode & ACCESSPERMS)) {
      context.add_problem("inode {}: {} does not match the mode {:#o}", number, name, fields.mode);
    }
  }
  co_return {};
}

}  // namespace rollfs

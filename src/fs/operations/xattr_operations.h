// Reading and changing extended attributes, and the rules that tie them to the rest of a file.
#pragma once

#include "fs/directory/directory_cache.h"
#include "fs/inode/deferred_writes.h"
#include "fs/inode/inode_cache.h"
#include "fs/space/space_manager.h"

namespace rollfs {

class XattrOperations {
 public:
  XattrOperations(Volume& volume, SpaceManager& space, InodeCache& inodes,
                  DirectoryCache& directories, DeferredWrites& deferred_writes)
      : volume_(volume),
        space_(space),
        inodes_(inodes),
        directories_(directories),
        deferred_writes_(deferred_writes) {}

  Task<Result<Xattrs>> read_xattrs(InodeId id);
  Task<Result<AccessRules>> read_access_rules(InodeId id);
  Task<Result<>> change_xattr(InodeId id, XattrChange change);

 private:
  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  DirectoryCache& directories_;
  DeferredWrites& deferred_writes_;
};

// Requires the loaded attributes if the volume may have ACLs.
AccessRules get_access_rules(const Volume& volume, const Inode& inode);
// Loads what that needs. `inode` is locked.
Task<Result<>> run_access_check(const Volume& volume, Inode& inode, const AccessCheck& check);

// Removes the file capabilities, ahead of a change of the data or the owner. Requires the kInode
// lock in EX. Also loads the attributes.
Task<Result<>> remove_capabilities(Inode& inode, SpaceManager& space);

// Copies the permission bits of the mode to the access ACL, if there is one. Requires the loaded
// attributes, and a reservation from SpaceManager::reserve() if there are any.
void apply_mode_to_acl(Inode& inode);

// Restricts the mode of `file` by the default ACL of `parent`, whose attributes are loaded, or else
// by the umask. Returns the ACLs that the file inherits.
Xattrs inherit_permissions(const Inode& parent, NewFile& file);

}  // namespace rollfs

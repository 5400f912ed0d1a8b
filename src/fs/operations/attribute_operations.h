// Reading and changing the attributes of files and directories.
#pragma once

#include "fs/inode/file_data.h"
#include "fs/policy/directory_sharing.h"

namespace rollfs {

// These two turn the attributes of a directory's inode into those of the directory.
void apply_index_fields(Attributes& attributes, const DirectoryIndexFields& index);
void apply_shared_time(Attributes& attributes, const DirectoryIndexFields& index, Timestamp time);

class AttributeOperations {
 public:
  AttributeOperations(Volume& volume, SpaceManager& space, InodeCache& inodes, FileData& files,
                      DirectoryCache& directories, DirectoryTimes& times, DirectorySharing& sharing,
                      QuotaManager& quotas)
      : volume_(volume),
        space_(space),
        inodes_(inodes),
        files_(files),
        directories_(directories),
        times_(times),
        sharing_(sharing),
        quotas_(quotas) {}

  // The result can be provisional.
  Task<Result<Attributes>> get_attributes(InodeId id);
  Task<Result<Attributes>> get_exact_attributes(InodeId id);
  Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes);
  // Replaces set_attributes() if an earlier incarnation has committed the change.
  Task<Result<Attributes>> finish_applied_change(InodeId id);

  // `directory` is the index of `inode`, or null if that is not a directory. It is not shared.
  static Attributes make_attributes(const Inode& inode, const Directory* directory);

 private:
  struct LockedFile {
    LockedDirectory directory;  // Empty unless the file is a directory.
    LockedInode inode;
  };

  Task<Result<LockedFile>> lock_file(InodeId id, LockMode index_mode, LockMode inode_mode);
  Task<Result<LockedFile>> lock_directory(InodeId id, LockMode index_mode, LockMode inode_mode);
  Task<Result<Attributes>> read_remotely(InodeId id);
  Task<Result<Attributes>> read_under_lock(InodeId id);
  Task<Result<Attributes>> lock_and_report(InodeId id);
  Task<Result<Attributes>> lock_times_and_report(LockedFile file);
  Task<Result<Attributes>> query_and_report(InodeId id);
  // Requires DirectoryTimes::lock_for_reading() for a directory.
  Attributes report_attributes(const LockedFile& file);
  // Reserves the charge of `inode` for the owners that `changes` gives it.
  Task<Result<QuotaReservation>> prepare_owners(const Inode& inode,
                                                const AttributeChanges& changes);
  // Returns the reservation for an update of the access ACL, if `changes` can need one.
  Task<Result<Reservation>> prepare_xattrs(Inode& inode, const AttributeChanges& changes);

  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  FileData& files_;
  DirectoryCache& directories_;
  DirectoryTimes& times_;
  DirectorySharing& sharing_;
  QuotaManager& quotas_;
  std::set<RecordNumber> provisional_directories_;  // Their last report was in a term.
};

}  // namespace rollfs

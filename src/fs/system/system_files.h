// Reads and replaces the system files of a volume with format 2.
#pragma once

#include <map>

#include "fs/space/space_manager.h"
#include "wal/system_file_reader.h"

namespace rollfs {

// A damaged file without a copy counts as empty, and its next update leaks the blocks from the
// damaged one on. The caller may hold any lock but kSpace, kGroup and kGrowth.
class SystemFiles : private LockHooks {
 public:
  SystemFiles(Volume& volume, SpaceManager& space);

  // The content stays cached until another node changes a file.
  Task<Result<Bytes>> read_file(SystemFile file);
  // Atomically and durably replaces the content with the result of `change_content`, also on a full
  // volume. Fails with EFBIG if that exceeds kMaxSystemFileSize.
  Task<Result<>> update_file(SystemFile file,
                             std::function<Result<Bytes>(ByteSpan)> change_content);
  // The same with the result of `make_content`, of at most `max_size` bytes. That runs in the
  // transaction of the change, and may allocate `block_count` blocks.
  Task<Result<>> replace_file(SystemFile file, size_t max_size, uint64_t block_count,
                              std::function<Bytes(Reservation&)> make_content);
  // Reads every file from the disk, and writes the damaged ones again, from the cache or empty.
  Task<Result<>> scrub_files();
  // Makes a file whose copies are all damaged empty for all members, also if its blocks become
  // readable again. Those leak. Needs no space. Fails with kErrorCorrupt if only its pointer is
  // lost.
  Task<Result<>> discard_if_damaged(SystemFile file);

 private:
  struct StoredFile {
    SectorPtr sector;  // Null if the system record is damaged.
    SystemRecord record;
    SystemFileContent content;
  };

  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  Task<Result<StoredFile>> load_file(SystemFile file);
  Task<Result<>> store_file(SystemFile file, StoredFile stored, size_t max_size,
                            uint64_t block_count, std::function<Bytes(Reservation&)> make_content);
  void store_pointers(const StoredFile& stored);
  BlockPointer replace_blocks(const std::vector<BlockNumber>& old_blocks, ByteSpan bytes,
                              Reservation& reservation);

  Volume& volume_;
  SpaceManager& space_;
  std::map<SystemFile, Bytes> cached_files_;
};

}  // namespace rollfs

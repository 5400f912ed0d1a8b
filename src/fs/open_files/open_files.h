// What nodes must know of each other's open files: their sizes, permissions and uses.
#pragma once

#include <set>

#include "fs/open_files/data_pusher.h"
#include "fs/open_files/page_retention.h"
#include "fs/open_files/permission_exchange.h"
#include "fs/open_files/size_exchange.h"
#include "fs/open_files/use_exclusion.h"

namespace rollfs {

// A node that has a file open either holds its kInode lock, so that no other node changes the file,
// or watches that lock. Owns the open-file channel. See docs/design/open-files.md.
class OpenFiles {
 public:
  OpenFiles(Volume& volume, Transport& transport, InodeCache& inodes, ReferenceTable& references);
  OpenFiles(const OpenFiles&) = delete;
  OpenFiles& operator=(const OpenFiles&) = delete;
  ~OpenFiles() { transport_.set_handler(Channel::kOpenFile, nullptr); }

  SizeExchange& get_sizes() { return sizes_; }
  [[nodiscard]] const SizeExchange& get_sizes() const { return sizes_; }
  PermissionExchange& get_permissions() { return permissions_; }
  UseExclusion& get_uses() { return uses_; }
  DataPusher& get_pusher() { return pusher_; }
  PageRetention& get_pages() { return pages_; }

  // Call it after a live upgrade, before the lock client can evict a lock.
  void restore_watches();
  // Requests of other nodes wait for this call. Restores the files that a predecessor had open.
  void start();
  // Follows the end of all references.
  void stop();
  void handle_view_change();

  // The part of the downconversion of a kInode lock that follows the commit.
  Task<Result<>> prepare_downconversion(RecordNumber number, LockMode target_mode);
  void record_close(InodeId id);
  // See Filesystem::is_unwatched_file().
  [[nodiscard]] bool is_unwatched(InodeId id) const;
  // Starts to read the sizes and to take the locks of all open files.
  void restore_files();
  // The same for one file after a rejoin. Returns when the cached size is at least the real one.
  Task<> restore_file(InodeId id);
  // Returns at once.
  void start_restoring(const std::vector<InodeId>& files);

 private:
  Result<> receive_message(NodeId sender, ByteSpan encoded_message);
  Task<> answer_request(NodeId sender, OpenFileMessage request, InodeId file);
  Task<> refresh_after_recoveries();
  Task<> restore_queued_files();
  [[nodiscard]] bool is_open(InodeId id) const;

  Volume& volume_;
  Transport& transport_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  WatcherClient client_;
  SizeRelay relay_{volume_, transport_, client_};
  WatchSet watches_{volume_};
  SizeExchange sizes_;
  UseExclusion uses_;
  PageRetention pages_{volume_, inodes_, references_, watches_};
  PermissionExchange permissions_{volume_, transport_, references_, client_};
  DataPusher pusher_{volume_, transport_};
  bool is_running_ = false;
  std::shared_ptr<const View> previous_view_;  // As of the last handle_view_change().
  std::set<InodeId> queued_files_;
  std::set<uint64_t> unanswered_request_ids_;  // Their senders keep repeating them.
  WaitQueue view_changed_;
  TaskScope refresh_task_{volume_.get_loop()};
  TaskScope restore_tasks_;
  TaskScope request_tasks_;
};

}  // namespace rollfs

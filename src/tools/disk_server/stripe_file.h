// One sparse host file of an image, with group commit.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "tools/disk_server/image.h"

namespace rollfs {

// Transfer the whole span, or fail with an error that names `path`.
Result<> read_exactly(int descriptor, const std::string& path, uint64_t offset,
                      MutableByteSpan output);
Result<> write_exactly(int descriptor, const std::string& path, uint64_t offset, ByteSpan data);

// Thread-safe.
class StripeFile {
 public:
  StripeFile(std::string path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  Result<> read(uint64_t offset, MutableByteSpan output);
  Result<> write(uint64_t offset, ByteSpan data);
  Result<> discard(ImageRange range);
  // Durable on return.
  Result<> resize(uint64_t size);

  // One fdatasync on the thread of this file serves all the calls that arrived during the previous
  // one. After a failure every sync fails, because the kernel reports a lost write only once.
  void start_sync(Image::SyncCallback on_complete);

 private:
  void run_syncs(const std::stop_token& stop_token);

  std::string path_;
  FileDescriptor file_;
  std::atomic<bool> is_dirty_ = true;  // An earlier server may have left unsynced writes.
  std::mutex mutex_;
  std::condition_variable_any sync_requested_;
  std::vector<Image::SyncCallback> sync_callbacks_;
  std::jthread sync_thread_;  // Started by the first start_sync().
};

}  // namespace rollfs

#include "tools/disk_server/stripe_file.h"

#include <fcntl.h>

#include <future>

namespace rollfs {

Result<> read_exactly(int descriptor, const std::string& path, uint64_t offset,
                      MutableByteSpan output) {
  for (size_t position = 0; position < output.size();) {
    const ssize_t size =
        ::pread(descriptor, &output[position], output.size() - position, offset + position);
    if (size < 0) {
      return make_system_error("read {} at offset {}", path, offset + position);
    }
    if (size == 0) {
      return make_error(EIO, "{} ends at offset {}", path, offset + position);
    }
    position += size;
  }
  return {};
}

Result<> write_exactly(int descriptor, const std::string& path, uint64_t offset, ByteSpan data) {
  for (size_t position = 0; position < data.size();) {
    const ssize_t size =
        ::pwrite(descriptor, &data[position], data.size() - position, offset + position);
    if (size < 0) {
      // To an initiator, a full host filesystem is a failing disk, not a full volume.
      Failure failure = make_system_error("write {} at offset {}", path, offset + position);
      failure.value().code = EIO;
      return failure;
    }
    position += size;
  }
  return {};
}

Result<> StripeFile::read(uint64_t offset, MutableByteSpan output) {
  return read_exactly(file_.get(), path_, offset, output);
}

Result<> StripeFile::write(uint64_t offset, ByteSpan data) {
  Result<> result = write_exactly(file_.get(), path_, offset, data);
  is_dirty_ = true;  // Only now, or a concurrent sync could clear it without covering the write.
  return result;
}

Result<> StripeFile::discard(ImageRange range) {
  if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset,
                  range.size) != 0) {
    return make_system_error("discard {} bytes of {} at offset {}", range.size, path_,
                             range.offset);
  }
  return {};
}

Result<> StripeFile::resize(uint64_t size) {
  if (::ftruncate(file_.get(), static_cast<off_t>(size)) != 0) {
    return make_system_error("resize {} to {} bytes", path_, size);
  }
  // Through the sync thread, which must see every error that the kernel reports only once.
  is_dirty_ = true;
  const auto synced = std::make_shared<std::promise<Result<>>>();
  std::future<Result<>> outcome = synced->get_future();
  start_sync([synced](Result<> result) { synced->set_value(std::move(result)); });
  return outcome.get();
}

void StripeFile::start_sync(Image::SyncCallback on_complete) {
  const std::scoped_lock lock(mutex_);
  if (!sync_thread_.joinable()) {
    sync_thread_ =
        std::jthread([this](const std::stop_token& stop_token) { run_syncs(stop_token); });
  }
  sync_callbacks_.push_back(std::move(on_complete));
  sync_requested_.notify_one();
}

void StripeFile::run_syncs(const std::stop_token& stop_token) {
  Result<> result;
  while (true) {
    std::unique_lock lock(mutex_);
    if (!sync_requested_.wait(lock, stop_token, [&] { return !sync_callbacks_.empty(); })) {
      return;
    }
    const std::vector<Image::SyncCallback> callbacks = std::exchange(sync_callbacks_, {});
    lock.unlock();
    if (result && is_dirty_.exchange(false) && ::fdatasync(file_.get()) != 0) {
      result = make_system_error("sync {}", path_);
    }
    for (const Image::SyncCallback& callback : callbacks) {
      callback(result);
    }
  }
}

}  // namespace rollfs

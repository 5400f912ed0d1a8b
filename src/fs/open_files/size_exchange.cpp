#include "fs/open_files/size_exchange.h"

#include "base/probe.h"
#include "fs/open_files/watch_set.h"
#include "runtime/continuation.h"

namespace rollfs {

std::optional<SizeChange> SizeExchange::record_change(const LockedInode& inode,
                                                      std::optional<uint64_t> old_size) {
  const InodeId id = inode->get_id();
  const VersionedSize size = get_size(*inode);
  if (latest_sizes_.contains(id.number)) {
    record_size(id, size);
  }
  WatcherList watchers = inode.guard.get_watchers();
  if (!watchers) {
    return std::nullopt;
  }
  // The call that has set the size may not have returned yet, but this one depends on it.
  std::optional<uint64_t>& published_size = published_sizes_[id.number];
  if (size.size == old_size && size.size == published_size) {
    return std::nullopt;
  }
  published_size.reset();
  // Other nodes can read the new size while the call waits, so this kernel must not report the old.
  volume_.kernel_cache.invalidate_attributes(id);
  SizeChange change{{id, size, size.size < old_size}, std::move(watchers)};
  change.is_repeated = size.size == old_size;
  if (!change.update.has_shrunk) {
    list_appenders_(id, change.skipped_nodes);
  }
  return change;
}

Task<> SizeExchange::publish_change(SizeChange change) {
  if (change.is_repeated) {
    change.skipped_nodes.clear();
  } else if (!change.update.has_shrunk) {
    list_appenders_(change.update.file, change.skipped_nodes);
  }
  const bool reaches_all_watchers = change.skipped_nodes.empty();
  co_await relay_.send_update(change.update, std::move(change.watchers),
                              std::move(change.skipped_nodes));
  if (const auto found = published_sizes_.find(change.update.file.number);
      found != published_sizes_.end() && reaches_all_watchers) {
    found->second = change.update.size.size;
  }
}

// A crash must not undo a size that another kernel has, so this commit is never deferred.
Task<Result<>> SizeExchange::commit_change(LockedInode inode, std::optional<SizeChange> change) {
  if (change) {
    CO_TRY(co_await volume_.log.commit());
    inode = {};
    if (change->is_awaited) {
      co_await publish_change(std::move(*change));
    } else {
      publications_.spawn_inline(publish_change(std::move(*change)));
    }
  }
  co_return {};
}

Task<Result<>> SizeExchange::republish_size(InodeId id) {
  count_probe("fs.size_republished");
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  std::optional<SizeChange> change = record_change(inode, std::nullopt);
  co_return co_await commit_change(std::move(inode), std::move(change));
}

void SizeExchange::start_tracking(InodeId id) {
  latest_sizes_.try_emplace(id.number);
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number)) {
    record_size(id, get_size(*inode));
  }
}

uint64_t SizeExchange::record_size(InodeId id, VersionedSize size) {
  if (volume_.kernel_cache.get_open_counts(id).total == 0) {
    return size.size;
  }
  std::optional<VersionedSize>& latest = latest_sizes_[id.number];
  if (!latest || size.version >= latest->version) {
    latest = size;
  }
  return latest->size;
}

bool SizeExchange::try_record_newest_size(InodeId id, VersionedSize size) {
  const auto found = latest_sizes_.find(id.number);
  if (found == latest_sizes_.end() ||
      size.version < found->second.value_or(VersionedSize{.version = UINT64_MAX}).version) {
    return false;
  }
  found->second = size;
  return true;
}

// Takes no lock: a sender with dirty pages keeps the lock until its truncation has returned.
Task<bool> SizeExchange::accept_update(SizeUpdate update) {
  const InodeId id = update.file;
  if (update.has_shrunk) {
    forget_published_size(id.number);
  }
  if (update.is_from_server) {
    served_files_.insert(id.number);
  }
  const bool has_version = latest_sizes_.contains(id.number);
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number); inode && !has_version) {
    record_size(id, get_size(*inode));
  }
  co_await volume_.kernel_cache.update_size(id, record_size(id, update.size), update.has_shrunk);
  co_return has_version;
}

Task<Result<>> SizeExchange::refresh_size(InodeId id, bool may_have_shrunk) {
  count_probe("fs.size_refreshed");
  const uint64_t size = CO_TRY(co_await read_and_record_size(id));
  co_await volume_.kernel_cache.update_size(id, size, may_have_shrunk);
  co_return {};
}

void SizeExchange::start_size_refresh(InodeId id) {
  publications_.spawn(
      then(refresh_size(id, /*may_have_shrunk=*/false), [](const Result<>&) { return Task<>(); }));
}

Task<Result<uint64_t>> SizeExchange::read_and_record_size(InodeId id) {
  return and_then(inodes_.lock(id, LockMode::kProtectedRead), [this, id](const LockedInode& inode) {
    record_size(id, get_size(*inode));
    return inode->get_fields().size;
  });
}

Task<Result<std::optional<uint64_t>>> SizeExchange::read_size(InodeId id) {
  if (latest_sizes_.contains(id.number)) {
    return and_then(read_and_record_size(id), [](uint64_t size) { return std::optional(size); });
  }
  return and_then(inodes_.read_stat_fields(id),
                  [](const InodeFields& fields) { return std::optional(fields.size); });
}

std::optional<uint64_t> SizeExchange::find_latest_size(InodeId id) const {
  const auto found = latest_sizes_.find(id.number);
  if (found == latest_sizes_.end()) {
    return std::nullopt;
  }
  const std::optional<VersionedSize>& latest = found->second;
  return latest ? std::optional(latest->size) : std::nullopt;
}

}  // namespace rollfs

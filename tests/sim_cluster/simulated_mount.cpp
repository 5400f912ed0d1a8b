#include "sim_cluster/simulated_mount.h"

#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// Keeps the memory of a long simulation bounded.
constexpr size_t kMaxRecordedCallCount = 10'000;

void record_call(std::vector<InodeId>& calls, InodeId id) {
  if (calls.size() < kMaxRecordedCallCount) {
    calls.push_back(id);
  }
}

}  // namespace

uint64_t SimulatedMount::get_reference_count(InodeId id) const {
  const auto reference = references_.find(id);
  return reference == references_.end() ? 0 : reference->second.count;
}

int SimulatedMount::get_reference_error(InodeId id) const {
  const auto reference = references_.find(id);
  return reference == references_.end() ? 0 : reference->second.error_code;
}

Task<> SimulatedMount::wait_until_attached() {
  while (!is_serving_ || is_paused_) {
    co_await attached_.wait();
  }
}

Task<> SimulatedMount::drain_calls() {
  is_serving_ = false;
  co_await calls_.join();
}

Task<Result<>> SimulatedMount::pause_calls() {
  is_paused_ = true;
  co_await calls_.join();
  co_return {};
}

void SimulatedMount::resume_calls() {
  is_paused_ = false;
  attached_.notify_all();
}

void SimulatedMount::replace_daemon(const std::function<void()>& destroy_predecessor) {
  CHECK(calls_.get_task_count() == 0 && file_lock_tasks_.get_task_count() == 0);
  is_replacing_daemon_ = true;
  destroy_predecessor();
  is_replacing_daemon_ = false;
  filesystem_ = nullptr;
  file_locks_ = nullptr;
}

void SimulatedMount::resume_filesystem(Filesystem& filesystem) {
  filesystem_ = &filesystem;
  for (const auto& [id, count] : std::exchange(deferred_drops_, {})) {
    filesystem.drop_references(id, count);
  }
}

Task<> SimulatedMount::attach_filesystem(Filesystem& filesystem) {
  filesystem_ = &filesystem;
  std::vector<InodeId> inodes;
  for (const auto& [id, reference] : references_) {
    if (reference.error_code == 0) {
      inodes.push_back(id);
    }
  }
  for (const InodeId id : inodes) {
    const Result<> result = co_await filesystem.add_reference(id);
    const auto reference = references_.find(id);
    if (reference == references_.end()) {
      if (result) {
        filesystem.drop_references(id, 1);
      }
    } else if (result) {
      count_probe("mount.reference_retaken");
      reference->second.held_count = 1;
    } else {
      count_probe("mount.reference_stale");
      reference->second.error_code = result.error().code;
    }
  }
  is_serving_ = true;
  attached_.notify_all();
}

void SimulatedMount::detach_filesystem(const std::vector<InodeId>& lost_files) {
  if (is_replacing_daemon_) {
    return;
  }
  is_serving_ = false;
  deferred_drops_.clear();
  ++detach_count_;
  calls_.cancel_all();
  file_lock_tasks_.cancel_all();
  file_locks_ = nullptr;
  filesystem_ = nullptr;
  for (auto& [id, reference] : references_) {
    reference.held_count = 0;
  }
  for (const InodeId id : lost_files) {
    if (const auto reference = references_.find(id); reference != references_.end()) {
      count_probe("mount.file_lost");
      reference->second.error_code = EIO;
    }
  }
}

void SimulatedMount::invalidate_attributes(InodeId id) {
  record_call(kernel_cache_calls_.invalidated_attributes, id);
}

Task<> SimulatedMount::invalidate_pages(InodeId id) {
  record_call(kernel_cache_calls_.invalidated_pages, id);
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_name(InodeId id) {
  record_call(kernel_cache_calls_.revoked_names, id);
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_attributes(InodeId id) {
  invalidate_attributes(id);
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_entries(InodeId directory) {
  record_call(kernel_cache_calls_.revoked_entries, directory);
  co_await yield_to_loop();
}

void SimulatedMount::drop_idle_references(InodeId id) {
  record_call(kernel_cache_calls_.dropped_idle_references, id);
}

void SimulatedMount::record_reference(InodeId id) {
  Reference& reference = references_[id];
  ++reference.count;
  ++reference.held_count;
}

void SimulatedMount::drop_references(InodeId id, uint64_t count) {
  if (id == kRootInode) {
    return;
  }
  const auto entry = references_.find(id);
  CHECK(entry != references_.end() && entry->second.count >= count);
  Reference& reference = entry->second;
  reference.count -= count;
  const uint64_t excess_count =
      reference.held_count - std::min(reference.held_count, reference.count);
  reference.held_count -= excess_count;
  if (reference.count == 0) {
    references_.erase(entry);
  }
  if (excess_count > 0 && filesystem_ == nullptr) {
    deferred_drops_.emplace_back(id, excess_count);
  } else if (excess_count > 0) {
    filesystem_->drop_references(id, excess_count);
  }
}

template <typename T>
Task<Result<T>> SimulatedMount::forward_call(std::vector<InodeId> inodes, Operation<T> operation) {
  const bool is_held_back = is_paused_;
  const uint64_t detach_count = detach_count_;
  co_await wait_until_attached();
  if (is_held_back && detach_count_ != detach_count) {
    count_probe("mount.held_call_interrupted");
    co_return make_error(kErrorInterrupted, "the incarnation ended while the call was held back");
  }
  for (const InodeId id : inodes) {
    CHECK(id == kRootInode || references_.contains(id));
    if (const int error_code = get_reference_error(id); error_code != 0) {
      co_return make_error(error_code);
    }
  }
  const auto completion = std::make_shared<Completion<Result<T>>>();
  calls_.spawn_inline(run_call<T>(std::move(operation), completion));
  co_return co_await completion->take_value();
}

template <typename T>
Task<> SimulatedMount::run_call(Operation<T> operation,
                                std::shared_ptr<Completion<Result<T>>> completion) {
  const ScopeExit report_interruption([&] {
    if (!completion->has_value()) {
      count_probe("mount.call_interrupted");
      completion->set_value(make_error(kErrorInterrupted, "the incarnation ended during the call"));
    }
  });
  Result<T> result = co_await operation(*filesystem_);
  while (loop_.get_time() >= backend_->get_lease_expiry()) {
    count_probe("mount.lease_lapsed");
    co_await backend_->wait_for_lease_renewal();
  }
  if constexpr (std::is_same_v<T, Entry>) {
    if (result) {
      record_reference(result->attributes.id);
    }
  }
  completion->set_value(std::move(result));
}

Task<Result<Entry>> SimulatedMount::lookup(InodeId parent, std::string_view name) {
  return forward_call<Entry>({parent}, [parent, name = std::string(name)](Filesystem& filesystem) {
    return filesystem.lookup(parent, name);
  });
}

Task<Result<>> SimulatedMount::add_reference(InodeId id) {
  CO_TRY(co_await forward_call<void>(
      {}, [id](Filesystem& filesystem) { return filesystem.add_reference(id); }));
  CHECK(is_serving_);
  record_reference(id);
  co_return {};
}

Task<Result<Attributes>> SimulatedMount::get_attributes(InodeId id) {
  return forward_call<Attributes>(
      {id}, [id](Filesystem& filesystem) { return filesystem.get_attributes(id); });
}

Task<Result<Attributes>> SimulatedMount::set_attributes(InodeId id, AttributeChanges changes) {
  return forward_call<Attributes>({id}, [id, changes](Filesystem& filesystem) {
    return filesystem.set_attributes(id, changes);
  });
}

Task<Result<Xattrs>> SimulatedMount::read_xattrs(InodeId id) {
  return forward_call<Xattrs>({id},
                              [id](Filesystem& filesystem) { return filesystem.read_xattrs(id); });
}

Task<Result<>> SimulatedMount::change_xattr(InodeId id, XattrChange change) {
  return forward_call<void>({id}, [id, change = std::move(change)](Filesystem& filesystem) {
    return filesystem.change_xattr(id, change);
  });
}

Task<Result<Entry>> SimulatedMount::create(InodeId parent, std::string_view name, NewFile file) {
  return forward_call<Entry>(
      {parent}, [parent, name = std::string(name), file = std::move(file)](Filesystem& filesystem) {
        return filesystem.create(parent, name, file);
      });
}

Task<Result<Entry>> SimulatedMount::create_temporary_file(InodeId parent, NewFile file) {
  return forward_call<Entry>({parent}, [parent, file = std::move(file)](Filesystem& filesystem) {
    return filesystem.create_temporary_file(parent, file);
  });
}

Task<Result<Entry>> SimulatedMount::link(InodeId id, InodeId parent, std::string_view name) {
  return forward_call<Entry>({id, parent},
                             [id, parent, name = std::string(name)](Filesystem& filesystem) {
                               return filesystem.link(id, parent, name);
                             });
}

Task<Result<>> SimulatedMount::unlink(InodeId parent, std::string_view name) {
  return forward_call<void>({parent}, [parent, name = std::string(name)](Filesystem& filesystem) {
    return filesystem.unlink(parent, name);
  });
}

Task<Result<>> SimulatedMount::remove_directory(InodeId parent, std::string_view name) {
  return forward_call<void>({parent}, [parent, name = std::string(name)](Filesystem& filesystem) {
    return filesystem.remove_directory(parent, name);
  });
}

Task<Result<>> SimulatedMount::rename(InodeId source_parent, std::string_view source_name,
                                      InodeId target_parent, std::string_view target_name,
                                      RenameMode mode) {
  return forward_call<void>({source_parent, target_parent},
                            [source_parent, source_name = std::string(source_name), target_parent,
                             target_name = std::string(target_name), mode](Filesystem& filesystem) {
                              return filesystem.rename(source_parent, source_name, target_parent,
                                                       target_name, mode);
                            });
}

Task<Result<std::vector<DirectoryEntry>>> SimulatedMount::read_directory(InodeId id,
                                                                         uint64_t cookie,
                                                                         size_t max_count) {
  return forward_call<std::vector<DirectoryEntry>>(
      {id}, [id, cookie, max_count](Filesystem& filesystem) {
        return filesystem.read_directory(id, cookie, max_count);
      });
}

Task<Result<BufferList>> SimulatedMount::read(InodeId id, uint64_t offset, size_t size) {
  return forward_call<BufferList>({id}, [id, offset, size](Filesystem& filesystem) {
    return filesystem.read(id, offset, size);
  });
}

Task<Result<>> SimulatedMount::write(InodeId id, uint64_t offset, ByteSpan data,
                                     WriteOptions options) {
  return forward_call<void>(
      {id}, [id, offset, data = Buffer::copy_from(data), options](Filesystem& filesystem) {
        return filesystem.write(id, offset, data.get_span(), options);
      });
}

Task<Result<uint64_t>> SimulatedMount::seek(InodeId id, uint64_t offset, SeekTarget target) {
  return forward_call<uint64_t>({id}, [id, offset, target](Filesystem& filesystem) {
    return filesystem.seek(id, offset, target);
  });
}

Task<Result<>> SimulatedMount::change_range(InodeId id, RangeChange change) {
  return forward_call<void>(
      {id}, [id, change](Filesystem& filesystem) { return filesystem.change_range(id, change); });
}

Task<Result<>> SimulatedMount::synchronize(InodeId id) {
  return forward_call<void>({id},
                            [id](Filesystem& filesystem) { return filesystem.synchronize(id); });
}

Task<Result<SpaceUsage>> SimulatedMount::get_space_usage() {
  return forward_call<SpaceUsage>(
      {}, [](Filesystem& filesystem) { return filesystem.get_space_usage(); });
}

}  // namespace rollfs

#include "sim_cluster/simulated_mount.h"

#include <sys/stat.h>

#include "base/probe.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {
namespace {

// Keeps the memory of a long simulation bounded.
constexpr size_t kMaxRecordedCallCount = 10'000;
constexpr Duration kKillPollInterval = 100ms;

void record_call(std::vector<InodeId>& calls, InodeId id) {
  if (calls.size() < kMaxRecordedCallCount) {
    calls.push_back(id);
  }
}

template <typename Arguments>
Arguments add_receipt(Arguments arguments, ChangeReceipt* receipt) {
  arguments.receipt = receipt;
  return arguments;
}

Task<Result<Entry>> reference_inode(InodeId id, Filesystem& filesystem) {
  CO_TRY(co_await filesystem.add_reference(id));
  co_return Entry{.attributes = {.id = id}};
}

}  // namespace

class SimulatedMount::Call : public ScheduledRequest {
 public:
  virtual ~Call() = default;

  virtual Task<> execute(SimulatedMount& mount) = 0;
  virtual void fail(int error_code) = 0;

  uint64_t number = 0;
  CallDescription description;
  TimePoint start_time;
  TimePoint wake_time;
  uint64_t detach_count = 0;
  std::optional<InodeId> entry_inode;  // Referenced for a result that the caller does not have.
};

template <typename T>
class SimulatedMount::TypedCall final : public Call {
 public:
  explicit TypedCall(Operation<T> operation) : operation_(std::move(operation)) {}

  Task<> execute(SimulatedMount& mount) override {
    Result<T> result = co_await operation_(*mount.filesystem_);
    if constexpr (std::is_same_v<T, Entry>) {
      if (result) {
        entry_inode = result->attributes.id;
        mount.record_reference(*entry_inode);
      }
    }
    const bool is_current = co_await mount.scheduler_.confirm_lease();
    if (state == RequestState::kAbandoned) {
      co_return;
    }
    entry_inode.reset();
    if (is_current && mount.kernel_cache_ && !mount.is_paused_) {
      store_result(mount, result);
    }
    completion.set_value(std::move(result));
  }

  void fail(int error_code) override { completion.set_value(make_error(error_code)); }

  Completion<Result<T>> completion;

 private:
  void store_result(SimulatedMount& mount, const Result<T>& result) {
    if constexpr (std::is_same_v<T, Entry> || std::is_same_v<T, Attributes>) {
      wake_time = mount.loop_.get_time() + (is_repeatable ? mount.choose_caller_delay() : 0s);
      const KernelCacheModel::Lifetime lifetime{wake_time, mount.backend_->get_lease_expiry()};
      if constexpr (std::is_same_v<T, Entry>) {
        mount.store_entry(*this, result, lifetime);
      } else if (result) {
        mount.kernel_cache_->store_attributes(*result, lifetime);
      }
    }
  }

  Operation<T> operation_;
};

SimulatedMount::SimulatedMount(EventLoop& loop, Random& random, SimulatedMountOptions options)
    : loop_(loop),
      random_(random),
      has_writable_references_(options.has_writable_references),
      scheduler_(loop, *this,
                 {.timeout = options.request_timeout, .unknown_outcome_code = kErrorInterrupted}),
      supervision_(loop),
      background_tasks_(loop),
      file_lock_tasks_(loop) {
  if (options.has_kernel_cache) {
    kernel_cache_.emplace(loop,
                          KernelCacheModel::Options{
                              .add_reference = [this](InodeId id) { ++references_.at(id).count; },
                              .drop_reference = [this](InodeId id) { drop_references(id, 1); },
                              .ignored_callback = options.ignored_callback});
  }
}

void SimulatedMount::set_backend(MountBackend& backend) {
  backend_ = &backend;
  scheduler_.set_backend(backend);
  supervision_.cancel_all();
  supervision_.spawn_inline(scheduler_.supervise_requests());
}

uint64_t SimulatedMount::get_reference_count(InodeId id) const {
  const auto reference = references_.find(id);
  return reference == references_.end() ? 0 : reference->second.count;
}

std::vector<InodeId> SimulatedMount::list_snapshot_inodes() const {
  std::vector<InodeId> ids;
  for (const auto& [id, reference] : references_) {
    if (is_snapshot_inode(id) && !reference.is_freed) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<RecordNumber> SimulatedMount::list_references() const {
  std::vector<RecordNumber> numbers;
  for (const auto& [id, reference] : references_) {
    if (!reference.is_freed) {
      numbers.push_back(id.number);
    }
  }
  for (const auto& [number, call] : calls_) {
    if (may_have_effect(call->receipt)) {
      numbers.push_back(call->receipt->inode.number);
      numbers.push_back(call->receipt->forwarded_write.receipt_file.number);
    }
  }
  return numbers;
}

int SimulatedMount::get_reference_error(InodeId id) const {
  const auto reference = references_.find(id);
  if (reference == references_.end()) {
    return 0;
  }
  const int error_code = reference->second.error_code;
  return error_code == 0 && is_serving_ && needs_reference(id) ? EIO : error_code;
}

Task<> SimulatedMount::wait_until_attached() {
  while (!is_serving_ || is_paused_) {
    co_await attached_.wait();
  }
}

Task<> SimulatedMount::drain_calls() {
  is_serving_ = false;
  scheduler_.set_paused(true);
  co_await scheduler_.join();
}

Task<Result<>> SimulatedMount::pause_calls() {
  if (restorer_ && !restorer_->is_finished()) {
    co_return make_error(EBUSY, "the references are not restored");
  }
  is_paused_ = true;
  scheduler_.set_paused(true);
  if (kernel_cache_) {
    kernel_cache_->restrict_caching();
  }
  co_await scheduler_.join();
  co_return {};
}

void SimulatedMount::resume_calls() {
  is_paused_ = false;
  scheduler_.set_paused(false);
  attached_.notify_all();
}

Task<> SimulatedMount::kill_callers() {
  const auto killed_calls = calls_;
  for (bool has_waiting_caller = true; has_waiting_caller;) {
    has_waiting_caller = false;
    for (const auto& [number, call] : killed_calls) {
      if (calls_.contains(number) && call->state != RequestState::kAbandoned) {
        has_waiting_caller = true;
        scheduler_.try_abandon_request(*call, EINTR);
      }
    }
    co_await sleep_for(loop_, kKillPollInterval);
  }
}

void SimulatedMount::replace_daemon(const std::function<void()>& destroy_predecessor) {
  CHECK(!scheduler_.has_running_requests() && file_lock_tasks_.get_task_count() == 0);
  scheduler_.detach_filesystem();
  restorer_.reset();
  is_replacing_daemon_ = true;
  destroy_predecessor();
  is_replacing_daemon_ = false;
  filesystem_ = nullptr;
  file_locks_ = nullptr;
}

void SimulatedMount::resume_filesystem(Filesystem& filesystem) {
  filesystem_ = &filesystem;
  for (const InodeId id : std::exchange(deferred_drops_, {})) {
    filesystem.drop_references(id, 1);
  }
  scheduler_.attach_filesystem();
}

Task<> SimulatedMount::attach_filesystem(Filesystem& filesystem) {
  filesystem_ = &filesystem;
  co_await restorer_.emplace(loop_, filesystem, static_cast<KnownInodes&>(*this))
      .wait_until_protected();
  is_serving_ = true;
  scheduler_.attach_filesystem();
  attached_.notify_all();
}

void SimulatedMount::detach_filesystem(const std::vector<InodeId>& lost_files) {
  if (is_replacing_daemon_) {
    return;
  }
  is_serving_ = false;
  deferred_drops_.clear();
  ++detach_count_;
  scheduler_.detach_filesystem();
  restorer_.reset();
  file_lock_tasks_.cancel_all();
  file_locks_ = nullptr;
  filesystem_ = nullptr;
  for (auto& [id, reference] : references_) {
    reference.is_held = false;
  }
  scheduler_.reset_requests();
  if (kernel_cache_) {
    kernel_cache_->clear();
  }
  for (const InodeId id : lost_files) {
    lost_files_.insert(id);
    if (const auto reference = references_.find(id); reference != references_.end()) {
      count_probe("mount.file_lost");
      reference->second.error_code = EIO;
    }
  }
}

bool SimulatedMount::needs_reference(InodeId id) const {
  const auto found = references_.find(id);
  return found != references_.end() && !found->second.is_held && !found->second.is_freed;
}

std::vector<InodeId> SimulatedMount::list_unreferenced_inodes() const {
  std::vector<InodeId> ids;
  for (const auto& [id, reference] : references_) {
    if (needs_reference(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

void SimulatedMount::mark_freed(InodeId id) {
  Reference& reference = references_.at(id);
  reference.is_freed = true;
  if (reference.error_code == 0) {
    reference.error_code = ESTALE;
  }
}

void SimulatedMount::invalidate_attributes(InodeId id) {
  record_call(kernel_cache_calls_.invalidated_attributes, id);
  if (kernel_cache_) {
    kernel_cache_->invalidate_attributes(id);
  }
}

Task<> SimulatedMount::invalidate_pages(InodeId id) {
  files_with_pages_.erase(id);
  record_call(kernel_cache_calls_.invalidated_pages, id);
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_name(InodeId id) {
  record_call(kernel_cache_calls_.revoked_names, id);
  if (std::exchange(blocks_next_revocation_, false)) {
    co_await sleep_for(loop_, 24h);
  }
  if (kernel_cache_) {
    co_await kernel_cache_->revoke_name(id);
  }
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_attributes(InodeId id) {
  record_call(kernel_cache_calls_.invalidated_attributes, id);
  if (kernel_cache_) {
    co_await kernel_cache_->revoke_attributes(id);
  }
  co_await yield_to_loop();
}

Task<> SimulatedMount::revoke_entries(InodeId directory) {
  record_call(kernel_cache_calls_.revoked_entries, directory);
  if (kernel_cache_) {
    co_await kernel_cache_->revoke_entries(directory);
  }
  co_await yield_to_loop();
}

void SimulatedMount::drop_idle_references(InodeId id) {
  record_call(kernel_cache_calls_.dropped_idle_references, id);
  if (kernel_cache_) {
    background_tasks_.spawn(drop_cached_names(id));
  }
}

Task<> SimulatedMount::drop_cached_names(InodeId id) {
  if (kernel_cache_) {
    kernel_cache_->drop_idle_references(id);
  }
  co_return;
}

void SimulatedMount::record_reference(InodeId id) {
  Reference& reference = references_[id];
  ++reference.count;
  if (std::exchange(reference.is_held, true)) {
    filesystem_->drop_references(id, 1);
  }
}

void SimulatedMount::drop_references(InodeId id, uint64_t count) {
  if (id == kRootInode) {
    return;
  }
  const auto entry = references_.find(id);
  CHECK(entry != references_.end() && entry->second.count >= count);
  entry->second.count -= count;
  if (entry->second.count > 0) {
    return;
  }
  const bool is_held = entry->second.is_held;
  references_.erase(entry);
  if (kernel_cache_) {
    kernel_cache_->erase_inode(id);
  }
  if (is_held && filesystem_ == nullptr) {
    deferred_drops_.push_back(id);
  } else if (is_held) {
    filesystem_->drop_references(id, 1);
  }
}

template <typename T>
Task<Result<T>> SimulatedMount::forward_call(CallDescription description, Operation<T> operation) {
  const auto call = std::make_shared<TypedCall<T>>(std::move(operation));
  call->number = call_count_++;
  call->arrival_time = loop_.get_time();
  call->detach_count = detach_count_;
  call->is_repeatable = !description.change;
  call->receipt = description.receipt.get();
  call->description = std::move(description);
  for (const InodeId id : call->description.inodes) {
    if (id != kRootInode) {
      ++references_.at(id).count;
    }
  }
  if (kernel_cache_ && call->description.change) {
    kernel_cache_->begin_change(*call->description.change);
  }
  calls_.emplace(call->number, call);
  scheduler_.submit_request(*call);
  Result<T> result = co_await call->completion.take_value();
  if (call->wake_time > loop_.get_time()) {
    co_await sleep_until(call->wake_time);
  }
  reply_detach_count_ = call->detach_count;
  co_return result;
}

template <typename T>
Task<Result<T>> SimulatedMount::forward_change(KernelCacheModel::Change change,
                                               ChangeOperation<T> operation) {
  CallDescription description{
      .inodes = change.inodes, .change = change, .receipt = std::make_shared<ChangeReceipt>()};
  Operation<T> bound_operation = [operation = std::move(operation),
                                  receipt = description.receipt](Filesystem& filesystem) {
    return operation(filesystem, receipt.get());
  };
  for (const KernelCacheModel::Name& name : change.names) {
    description.inodes.push_back(name.first);
    description.name = name;
  }
  return forward_call<T>(std::move(description), std::move(bound_operation));
}

Task<> SimulatedMount::execute_request(ScheduledRequest& request) {
  Call& call = static_cast<Call&>(request);  // NOLINT(*-static-cast-downcast)
  call.start_time = loop_.get_time();
  call.detach_count = detach_count_;
  if (may_have_effect(call.receipt) && !co_await filesystem_->resolve_receipt(*call.receipt)) {
    co_await scheduler_.confirm_lease();
    const ChangeState state = call.receipt->state;
    call.fail(state == ChangeState::kForwarded ? kErrorForwardingUnknown : kErrorReplayUnknown);
    co_return;
  }
  for (const InodeId id : call.description.inodes) {
    if (const int error_code = get_reference_error(id); error_code != 0) {
      call.fail(error_code);
      co_return;
    }
  }
  co_await call.execute(*this);
}

void SimulatedMount::fail_request(ScheduledRequest& request, int error_code) {
  static_cast<Call&>(request).fail(error_code);  // NOLINT(*-static-cast-downcast)
}

void SimulatedMount::discard_result(ScheduledRequest& request) {
  // NOLINTNEXTLINE(*-static-cast-downcast)
  if (const auto id = std::exchange(static_cast<Call&>(request).entry_inode, std::nullopt)) {
    drop_references(*id, 1);
  }
}

void SimulatedMount::release_request(ScheduledRequest& request) {
  const Call& call = static_cast<Call&>(request);  // NOLINT(*-static-cast-downcast)
  if (kernel_cache_ && call.description.change) {
    kernel_cache_->end_change(*call.description.change);
  }
  for (const InodeId id : call.description.inodes) {
    drop_references(id, 1);
  }
  calls_.erase(uint64_t{call.number});
}

void SimulatedMount::store_entry(const Call& call, const Result<Entry>& entry,
                                 KernelCacheModel::Lifetime lifetime) {
  const std::optional<KernelCacheModel::Name>& name = call.description.name;
  if (!kernel_cache_ || !name ||
      (!entry && (entry.error().code != ENOENT || !call.is_repeatable))) {
    return;
  }
  const bool is_directory = entry && S_ISDIR(entry->attributes.mode);
  const std::optional<TimePoint> stable_time = filesystem_->get_entries_stable_time(name->first);
  std::optional<CacheCallback> backing_callback;
  if (entry &&
      (is_directory ? entry->is_name_cacheable
                    : entry->was_created && !entry->may_be_renamed && !entry->is_commit_pending)) {
    backing_callback = CacheCallback::kRevokeName;
  } else if (!is_directory && call.is_repeatable && stable_time && *stable_time < call.start_time) {
    backing_callback = CacheCallback::kRevokeEntries;
  }
  kernel_cache_->store_name(*name, entry, lifetime, backing_callback,
                            /*is_result_of_change=*/!call.is_repeatable);
  if (entry && call.is_repeatable) {
    kernel_cache_->store_attributes(entry->attributes, lifetime);
  }
}

Duration SimulatedMount::choose_caller_delay() {
  const uint64_t choice = random_.generate_below(256);
  if (choice >= 16) {
    return 0s;
  }
  count_probe("kernel_model.caller_woke_late");
  return Duration(random_.generate_below(Duration(choice == 0 ? 600ms : 2ms).count()));
}

Task<Result<Entry>> SimulatedMount::lookup(InodeId parent, std::string_view name) {
  return lookup_name({parent, std::string(name)});
}

Task<Result<Entry>> SimulatedMount::lookup_name(KernelCacheModel::Name name) {
  if (auto entry = kernel_cache_ ? kernel_cache_->find_name(name) : std::nullopt) {
    if (*entry) {
      ++references_.at((*entry)->attributes.id).count;
    }
    reply_detach_count_ = detach_count_;
    co_return std::move(*entry);
  }
  co_return co_await forward_call<Entry>(
      {.inodes = {name.first}, .name = name},
      [name](Filesystem& filesystem) { return filesystem.lookup(name.first, name.second); });
}

Task<Result<>> SimulatedMount::add_reference(InodeId id) {
  CO_TRY(co_await forward_call<Entry>({}, std::bind_front(&reference_inode, id)));
  co_return {};
}

Task<Result<Attributes>> SimulatedMount::get_attributes(InodeId id) {
  if (const auto attributes = kernel_cache_ ? kernel_cache_->find_attributes(id) : std::nullopt) {
    reply_detach_count_ = detach_count_;
    co_return *attributes;
  }
  co_return co_await forward_call<Attributes>(
      {.inodes = {id}}, [id](Filesystem& filesystem) { return filesystem.get_attributes(id); });
}

Task<Result<Attributes>> SimulatedMount::set_attributes(InodeId id, AttributeChanges changes) {
  return forward_change<Attributes>(
      {.inodes = {id}}, [id, changes](Filesystem& filesystem, ChangeReceipt* receipt) {
        return filesystem.set_attributes(id, add_receipt(changes, receipt));
      });
}

Task<Result<Xattrs>> SimulatedMount::read_xattrs(InodeId id) {
  return forward_call<Xattrs>({.inodes = {id}},
                              [id](Filesystem& filesystem) { return filesystem.read_xattrs(id); });
}

Task<Result<AccessRules>> SimulatedMount::read_access_rules(InodeId id) {
  return forward_call<AccessRules>(
      {.inodes = {id}}, [id](Filesystem& filesystem) { return filesystem.read_access_rules(id); });
}

Task<Result<>> SimulatedMount::change_xattr(InodeId id, XattrChange change) {
  return forward_change<void>(
      {.inodes = {id}},
      [id, change = std::move(change)](Filesystem& filesystem, ChangeReceipt* receipt) {
        return filesystem.change_xattr(id, add_receipt(change, receipt));
      });
}

// Every other open() with O_RDWR may defer its commit, so that each test runs both paths.
Task<Result<Entry>> SimulatedMount::create(InodeId parent, std::string_view name, NewFile file) {
  file.may_defer_commit |= file.is_opened_for_update && creation_count_++ % 2 == 0;
  return create_and_confirm({parent, std::string(name)}, std::move(file));
}

// As open() and Operations::confirm_creation().
Task<Result<Entry>> SimulatedMount::create_and_confirm(KernelCacheModel::Name name, NewFile file) {
  const auto receipt = std::make_shared<ChangeReceipt>();
  file.receipt = receipt.get();
  Entry entry = CO_TRY(co_await forward_call<Entry>(
      {.inodes = {name.first}, .change = {{.names = {name}}}, .name = name, .receipt = receipt},
      [name, file](Filesystem& filesystem) {
        return filesystem.create(name.first, name.second, file);
      }));
  if (!std::exchange(entry.is_commit_pending, false)) {
    co_return entry;
  }
  const InodeId id = entry.attributes.id;
  const Result<Attributes> attributes = co_await get_attributes(id);
  if (attributes) {
    co_return entry;
  }
  Result<> resolution = Failure(attributes.error());
  if (attributes.error().code == ESTALE) {
    resolution = co_await forward_call<void>(
        {.receipt = receipt}, [](Filesystem&) { return Task<Result<>>(Result<>()); });
  }
  if (resolution && is_applied(receipt.get())) {
    count_probe("kernel_model.freed_creation_confirmed");
    co_return entry;
  }
  drop_references(id, 1);
  CO_TRY(resolution);
  count_probe("kernel_model.lost_creation_retried");
  file.may_defer_commit = false;
  co_return co_await create_and_confirm(name, file);
}

Task<Result<Entry>> SimulatedMount::create_temporary_file(InodeId parent, NewFile file) {
  return forward_change<Entry>(
      {.inodes = {parent}},
      [parent, file = std::move(file)](Filesystem& filesystem, ChangeReceipt* /*receipt*/) {
        return filesystem.create_temporary_file(parent, file);
      });
}

Task<Result<Entry>> SimulatedMount::link(InodeId id, InodeId parent, std::string_view name,
                                         NameCheck check, ChangeReceipt* /*receipt*/,
                                         AccessCheck check_source) {
  return forward_change<Entry>({.inodes = {id}, .names = {{parent, std::string(name)}}},
                               [id, parent, name = std::string(name), check, check_source](
                                   Filesystem& filesystem, ChangeReceipt* receipt) {
                                 return filesystem.link(id, parent, name, check, receipt,
                                                        check_source);
                               });
}

Task<Result<>> SimulatedMount::unlink(InodeId parent, std::string_view name, NameCheck check,
                                      ChangeReceipt* /*receipt*/) {
  return forward_change<void>(
      {.names = {{parent, std::string(name)}}},
      [parent, name = std::string(name), check](Filesystem& filesystem, ChangeReceipt* receipt) {
        return filesystem.unlink(parent, name, check, receipt);
      });
}

Task<Result<>> SimulatedMount::remove_directory(InodeId parent, std::string_view name,
                                                NameCheck check, ExpectedInodes expected,
                                                ChangeReceipt* /*receipt*/) {
  return forward_change<void>({.names = {{parent, std::string(name)}}},
                              [parent, name = std::string(name), check, expected](
                                  Filesystem& filesystem, ChangeReceipt* receipt) {
                                return filesystem.remove_directory(parent, name, check, expected,
                                                                   receipt);
                              });
}

Task<Result<>> SimulatedMount::rename(InodeId source_parent, std::string_view source_name,
                                      InodeId target_parent, std::string_view target_name,
                                      RenameMode mode, RenameChecks checks,
                                      RenameExpectations expected, ChangeReceipt* /*receipt*/) {
  return forward_change<void>({.names = {{source_parent, std::string(source_name)},
                                         {target_parent, std::string(target_name)}}},
                              [source_parent, source_name = std::string(source_name), target_parent,
                               target_name = std::string(target_name), mode, checks,
                               expected](Filesystem& filesystem, ChangeReceipt* receipt) {
                                return filesystem.rename(source_parent, source_name, target_parent,
                                                         target_name, mode, checks, expected,
                                                         receipt);
                              });
}

Task<Result<std::vector<DirectoryEntry>>> SimulatedMount::read_directory(InodeId id,
                                                                         uint64_t cookie,
                                                                         size_t max_count) {
  return forward_call<std::vector<DirectoryEntry>>(
      {.inodes = {id}}, [id, cookie, max_count](Filesystem& filesystem) {
        return filesystem.read_directory(id, cookie, max_count);
      });
}

Task<Result<BufferList>> SimulatedMount::read(InodeId id, uint64_t offset, size_t size) {
  return forward_call<BufferList>({.inodes = {id}}, [id, offset, size](Filesystem& filesystem) {
    return filesystem.read(id, offset, size);
  });
}

Task<Result<>> SimulatedMount::write(InodeId id, uint64_t offset, ByteSpan data,
                                     WriteOptions options) {
  return forward_change<void>(
      {.inodes = {id}}, [id, offset, data = Buffer::copy_from(data), options](
                            Filesystem& filesystem, ChangeReceipt* receipt) {
        return filesystem.write(id, offset, data.get_span(), add_receipt(options, receipt));
      });
}

Task<Result<>> SimulatedMount::open_descriptor(InodeId id, DescriptorMode mode) {
  return forward_call<void>({.inodes = {id}}, [this, id, mode](Filesystem& filesystem) {
    return open_files_.open_descriptor(filesystem, id, mode);
  });
}

Task<Result<>> SimulatedMount::flush_descriptor(InodeId id) {
  return forward_call<void>({.inodes = {id}}, [id](Filesystem& filesystem) {
    return filesystem.prepare_close(id) ? filesystem.finish_close(id) : Result<>();
  });
}

uint32_t SimulatedMount::get_deferral_tag() {
  if (!deferral_tag_) {
    deferral_tag_ = 1 + random_.generate_below(UINT32_MAX);
  }
  return *deferral_tag_;
}

Task<Result<>> SimulatedMount::accept_lost_data(InodeId id) {
  return forward_call<void>(
      {.inodes = {id}}, [id](Filesystem& filesystem) { return filesystem.accept_lost_data(id); });
}

Task<Result<uint64_t>> SimulatedMount::seek(InodeId id, uint64_t offset, SeekTarget target) {
  return forward_call<uint64_t>({.inodes = {id}}, [id, offset, target](Filesystem& filesystem) {
    return filesystem.seek(id, offset, target);
  });
}

Task<Result<>> SimulatedMount::change_range(InodeId id, RangeChange change) {
  return forward_change<void>({.inodes = {id}},
                              [id, change](Filesystem& filesystem, ChangeReceipt* receipt) {
                                return filesystem.change_range(id, add_receipt(change, receipt));
                              });
}

Task<Result<>> SimulatedMount::synchronize(InodeId id) {
  return forward_call<void>({.inodes = {id}, .change = {{.inodes = {id}}}},
                            [id](Filesystem& filesystem) { return filesystem.synchronize(id); });
}

Task<Result<SpaceUsage>> SimulatedMount::get_space_usage() {
  return forward_call<SpaceUsage>(
      {}, [](Filesystem& filesystem) { return filesystem.get_space_usage(); });
}

}  // namespace rollfs

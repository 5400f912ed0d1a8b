#include "fuse/session.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fuse/file_lock_handler.h"
#include "fuse/name_invalidator.h"
#include "fuse/operations.h"
#include "fuse/page_writer.h"
#include "fuse/pause_guard.h"
#include "fuse/reply_tracker.h"
#include "fuse/request_queue.h"

namespace rollfs {
namespace {

// Below 1 s, so that a timeout is the one nanosecond field that PauseGuard can zero.
constexpr Duration kMaxCacheTimeout = 1s - 1ns;
// The kernel starts a timeout when the calling thread wakes, and rounds it up to clock ticks.
constexpr Duration kCacheTimeoutMargin = 250ms;
// The kernel has processed a reply this long after its timeouts were computed.
constexpr Duration kMaxReplyDelay = PauseGuard::kSendInterval + kCacheTimeoutMargin;
constexpr Duration kInvalidationRetryDelay = 100us;
// How long requests are served before the reactor polls its sockets.
constexpr Duration kTimeSlice = 200us;
constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kTimeoutPollInterval = 100ms;
constexpr size_t kMaxConcurrentReferenceCount = 256;

// Returns null if `reply` has no directory entry.
fuse_entry_out* find_entry(Reply& reply) {
  auto* created = std::get_if<CreateReply>(&reply.body);
  return created != nullptr ? &created->entry : std::get_if<fuse_entry_out>(&reply.body);
}

ByteSpan encode_body(const Reply& reply) {
  return std::holds_alternative<std::monostate>(reply.body)
             ? ByteSpan()
             : std::visit([](const auto& body) { return as_message(body); }, reply.body);
}

class KernelSession final : public FuseSession {
 public:
  KernelSession(Reactor& reactor, FuseChannel channel, SharedState& shared_state,
                SessionOptions options, std::unique_ptr<DescriptorWatch> watch,
                std::unique_ptr<PauseGuard> pause_guard, ProcessWatcher processes)
      : loop_(reactor.get_environment().loop),
        channel_(channel),
        shared_state_(shared_state),
        options_(options),
        watch_(std::move(watch)),
        pause_guard_(std::move(pause_guard)),
        workers_(reactor),
        pages_(loop_, channel, workers_, shared_state.inodes_with_pages, table_, twins_,
               [this](KernelInodeId inode) { release_write_backs(inode); }),
        page_writer_(loop_, channel, table_, twins_, pages_, options.max_twin_memory_size,
                     [this](KernelInodeId inode) { forget_inode(inode, 1); }),
        names_(loop_, channel, workers_, table_, options.max_inode_count),
        file_locks_(loop_, channel, table_, std::move(processes), options.request_timeout),
        running_requests_(loop_) {}

  Task<Result<>> serve_requests(MountBackend& backend) override {
    backend_ = &backend;
    file_locks_.set_backend(backend);
    TaskScope monitors(loop_);
    monitors.spawn(monitor_lease());
    if (options_.request_timeout) {
      monitors.spawn(expire_requests(*options_.request_timeout));
    }
    const Result<> result = co_await receive_requests();
    co_return result.error().code == ENODEV ? Result<>() : result;
  }

  Task<> stop() override {
    co_await wait_until_resumed();
    is_stopping_ = true;
    file_locks_.stop();
    start_waiting_requests();
    co_await running_requests_.join();
    pages_.start_invalidating_all();  // Collects the stores in dirty pages.
    co_await pages_.join();
    co_await page_writer_.join();
    detach_filesystem({});
    names_.stop();
    co_await pages_.join();
    co_await workers_.join();
  }

  [[nodiscard]] Duration get_oldest_request_age() override {
    const auto oldest = std::ranges::find_if(requests_, [](const PendingRequest& request) {
      return request.state == RequestState::kRunning || request.state == RequestState::kAbandoned;
    });
    return oldest == requests_.end() ? 0s : loop_.get_time() - oldest->arrival_time;
  }

  Task<> restrict_caching() override {
    is_caching_restricted_ = true;
    co_await sleep_until(unsaved_cache_expiry_);
  }

  void lift_caching_restriction() override { is_caching_restricted_ = false; }

  Task<Result<>> suspend() override {
    if (file_lock_manager_ != nullptr && !is_stopping_) {
      mode_ = Mode::kDraining;
    }
    while (mode_ == Mode::kDraining &&
           (running_requests_.get_task_count() > 0 || page_writer_.has_queued_stores())) {
      co_await running_requests_.join();
      co_await page_writer_.join();
    }
    if (mode_ != Mode::kDraining) {
      co_return make_error(EBUSY, "the node is not serving");
    }
    mode_ = Mode::kSuspended;
    pages_.set_suspended(true);
    file_locks_.suspend();
    co_return {};
  }

  void resume() override {
    if (mode_ == Mode::kSuspended && file_lock_manager_ != nullptr) {
      file_locks_.attach_manager(*file_lock_manager_);
    }
    mode_ = Mode::kServing;
    resumed_.notify_all();
    pages_.set_suspended(false);
    queue_deferred_write_backs(std::nullopt);
    start_waiting_requests();
  }

  Result<> save_state(SnapshotWriter& writer) const override {
    if (mode_ != Mode::kSuspended) {
      return make_error(EBUSY, "the node has stopped serving");
    }
    table_.save_state(writer);
    writer.write(protocol_);
    requests_.save_state(writer);
    twins_.save_state(writer);
    page_writer_.save_state(writer);
    pages_.save_state(writer);
    names_.save_state(writer);
    file_locks_.save_state(writer);
    return {};
  }

  Result<> restore_state(InodeTable table, SnapshotReader& reader) override {
    mode_ = Mode::kSuspended;
    pages_.set_suspended(true);
    table_ = std::move(table);
    replies_ = ReplyTracker(loop_.get_time() + kMaxReplyDelay);
    reader.read_into(protocol_);
    requests_.restore_state(reader);
    for (const Request& request : requests_) {
      reader.require(Operations::find_handler(request.header.opcode).execute != nullptr &&
                         request.header.nodeid < table_.get_id_limit(),
                     "a waiting request has an unknown opcode or inode");
      pages_.begin_request(request);
    }
    twins_.restore_state(reader);
    page_writer_.restore_state(reader);
    pages_.restore_state(reader);
    names_.restore_state(reader);
    TRY(file_locks_.restore_state(reader));
    return reader.get_status();
  }

  [[nodiscard]] const InodeTable& get_inode_table() const override { return table_; }
  [[nodiscard]] std::optional<KernelProtocol> get_protocol() const override { return protocol_; }

  [[nodiscard]] uint64_t get_request_count(fuse_opcode opcode) const override {
    return opcode < request_counts_.size() ? request_counts_[opcode] : 0;
  }

  [[nodiscard]] const RequestStatistics& get_statistics() const override { return statistics_; }

  RequestBacklog get_backlog() override {
    const auto count = static_cast<size_t>(std::distance(requests_.begin(), requests_.end()));
    return {count, count == 0 ? 0s : loop_.get_time() - requests_.begin()->arrival_time};
  }

  InodeTable& get_inode_table() override { return table_; }

  Task<> attach_filesystem(Filesystem& filesystem) override {
    CHECK(filesystem_ == nullptr);
    filesystem_ = &filesystem;
    page_writer_.attach_filesystem(filesystem);
    answer_init();
    KernelInodeId next_inode = FUSE_ROOT_ID + 1;
    TaskScope scope(loop_);
    while (next_inode < table_.get_id_limit() &&
           scope.get_task_count() < kMaxConcurrentReferenceCount) {
      scope.spawn_inline(restore_references(filesystem, next_inode));
    }
    co_await scope.join();
    create_operations();
    start_waiting_requests();
  }

  void resume_filesystem(Filesystem& filesystem) override {
    CHECK(filesystem_ == nullptr && mode_ == Mode::kSuspended);
    filesystem_ = &filesystem;
    page_writer_.attach_filesystem(filesystem);
    create_operations();
  }

  void attach_file_locks(FileLockManager& file_locks) override {
    file_lock_manager_ = &file_locks;
    if (mode_ == Mode::kSuspended) {
      resume();
    } else {
      file_locks_.attach_manager(file_locks);
    }
  }

  void detach_filesystem(const std::vector<InodeId>& lost_files) override {
    file_locks_.detach_manager();
    file_lock_manager_ = nullptr;
    running_requests_.cancel_all();
    operations_.reset();
    filesystem_ = nullptr;
    for (const InodeId id : lost_files) {
      if (const KernelInodeId inode = table_.find_inode(id)) {
        ++table_.get_inode(inode).loss_count;
      }
    }
    for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
      table_.get_inode(inode).has_reference = false;
      invalidate_cached_attributes(inode);
    }
    for (auto next = requests_.begin(); next != requests_.end();) {
      reset_cancelled_request(next++);
    }
    page_writer_.detach_filesystem();
    resume();
    pages_.start_invalidating_all();
  }

  void invalidate_attributes(InodeId id) override {
    invalidate_cached_attributes(table_.find_inode(id));
  }

  Task<> invalidate_pages(InodeId id) override {
    return pages_.invalidate_pages(table_.find_inode(id));
  }

  // An invalidation cannot reach an inode whose LOOKUP reply the kernel has yet to process.
  Task<> revoke_attributes(InodeId id) override {
    const TimePoint expiry = loop_.get_time() + kMaxReplyDelay + kMaxCacheTimeout;
    while (!invalidate_cached_attributes(table_.find_inode(id)) && loop_.get_time() < expiry) {
      count_probe("fuse.attribute_invalidation_repeated");
      co_await sleep_for(loop_, kInvalidationRetryDelay);
    }
  }

  Task<> revoke_name(InodeId id) override {
    if (const KernelInode& inode = table_.get_inode(table_.find_inode(id));
        !inode.is_directory && inode.name_expiry > loop_.get_time()) {
      count_probe("fuse.new_file_name_revoked");
      cache_policy_.record_new_file_revocation(loop_.get_time());
    }
    return names_.revoke_name(id);
  }

  Task<> revoke_entries(InodeId directory) override {
    // detach_filesystem() has invalidated the attributes that a path walk needs to use an entry.
    if (filesystem_ != nullptr) {
      co_await cache_policy_.revoke_lookups(table_.find_inode(directory), loop_.get_time());
    }
  }

  void drop_idle_references(InodeId id) override { names_.release_inode(table_.find_inode(id)); }

 private:
  using RequestIterator = RequestQueue::Iterator;

  enum class Mode : uint8_t { kServing, kDraining, kSuspended };

  struct PendingInit {
    uint64_t request_id = 0;
    fuse_init_in offer;
  };

  void create_operations() {
    operations_.emplace(loop_, *filesystem_, table_, pages_, cache_policy_,
                        options_.is_close_strict);
  }

  Task<> wait_until_resumed() {
    while (mode_ == Mode::kSuspended) {
      co_await resumed_.wait();
    }
  }

  // Returns only with an error.
  Task<Result<>> receive_requests() {
    std::optional<TimePoint> slice_end;
    while (true) {
      if (mode_ == Mode::kSuspended) {
        co_await wait_until_resumed();
      }
      const RequestIterator request = CO_TRY(requests_.read_request(channel_));
      if (request == requests_.end()) {
        slice_end.reset();
        co_await watch_->readable.wait();
        continue;
      }
      const TimePoint now = loop_.get_time();
      request->arrival_time = now;
      CO_TRY(dispatch_request(request));
      slice_end = slice_end.value_or(now + kTimeSlice);
      if (now >= *slice_end) {
        slice_end.reset();
        co_await sleep_until(now);  // Unlike a yield, a timer resumes only after a poll.
      }
    }
  }

  Result<> dispatch_request(RequestIterator request) {
    const uint32_t opcode = request->header.opcode;
    if (opcode < request_counts_.size()) {
      ++request_counts_[opcode];
    }
    if (mode_ == Mode::kDraining && request->is_write_back() &&
        !pages_.is_invalidating(request->header.nodeid)) {
      request->state = RequestState::kDeferred;
      return {};
    }
    replies_.observe_request(request->header.pid);
    if (Operations::find_handler(opcode).execute == nullptr || request->is_write_back()) {
      Result<> result = handle_session_request(*request);
      requests_.erase(request);
      return result;
    }
    pages_.begin_request(*request);
    try_start_request(request);
    return {};
  }

  // Handles a request that needs neither the filesystem nor the lease.
  Result<> handle_session_request(const Request& request) {
    const fuse_in_header& header = request.header;
    ArgumentReader arguments(request.arguments);
    switch (header.opcode) {
      case FUSE_INIT:
        pending_init_ = {header.unique, arguments.read<fuse_init_in>()};
        TRY(negotiate_protocol(pending_init_->offer, /*has_acls=*/false));  // Fails before a join.
        answer_init();
        break;
      case FUSE_FORGET:
        forget_inode(header.nodeid, arguments.read<fuse_forget_in>().nlookup);
        break;
      case FUSE_BATCH_FORGET:
        for (uint32_t count = arguments.read<fuse_batch_forget_in>().count; count > 0; --count) {
          const auto forget = arguments.read<fuse_forget_one>();
          forget_inode(forget.nodeid, forget.nlookup);
        }
        break;
      case FUSE_WRITE:
        page_writer_.queue_write_back(request);
        break;
      case FUSE_GETLK:
      case FUSE_SETLK:
      case FUSE_SETLKW:
        file_locks_.start_request(request);
        break;
      case FUSE_INTERRUPT:
        file_locks_.interrupt_request(arguments.read<fuse_interrupt_in>().unique);
        break;
      case FUSE_FLUSH:
        file_locks_.release_process_locks(header.nodeid,
                                          arguments.read<fuse_flush_in>().lock_owner);
        channel_.send_reply(header.unique, {});
        break;
      case FUSE_RELEASE:
        file_locks_.release_description_locks(header.nodeid, arguments.read<fuse_release_in>().fh);
        --table_.get_inode(header.nodeid).open_count;
        page_writer_.remove_descriptor(header.nodeid,
                                       request.get_argument<fuse_release_in>().flags);
        [[fallthrough]];
      case FUSE_RELEASEDIR:
      case FUSE_DESTROY:
        channel_.send_reply(header.unique, {});
        break;
      default:
        channel_.send_error(header.unique, ENOSYS);
    }
    return {};
  }

  // An invalidation of `inode` starts, and will wait for the replies to its write-backs.
  void release_write_backs(KernelInodeId inode) {
    if (mode_ == Mode::kDraining) {
      queue_deferred_write_backs(inode);
    }
    page_writer_.send_early_replies(inode);
  }

  // Without a value, `inode` selects all.
  void queue_deferred_write_backs(std::optional<KernelInodeId> inode) {
    for (auto next = requests_.begin(); next != requests_.end();) {
      if (const RequestIterator request = next++; request->state == RequestState::kDeferred &&
                                                  (!inode || request->header.nodeid == *inode)) {
        page_writer_.queue_write_back(*request);
        requests_.erase(request);
      }
    }
  }

  // The reply depends on the volume. The kernel sends no other request before it.
  void answer_init() {
    if (!pending_init_ || filesystem_ == nullptr) {
      return;
    }
    const Result<fuse_init_out> reply =
        negotiate_protocol(pending_init_->offer, filesystem_->has_acls());
    if (reply) {
      if (!supports_shared_mappings(pending_init_->offer)) {
        log_warning(
            "MAP_SHARED will fail with ENODEV: the kernel lacks FUSE_DIRECT_IO_ALLOW_MMAP (Linux "
            "6.6)");
      }
      protocol_ = {reply->minor, reply->flags, reply->flags2, reply->max_write};
      channel_.send_reply(pending_init_->request_id, as_message(*reply));
    } else {
      log_error("{}", reply.error().to_string());
      channel_.send_error(pending_init_->request_id, reply.error().code);
    }
    pending_init_.reset();
  }

  void try_start_request(RequestIterator request) {
    if (is_stopping_) {
      send_error(*request, ENOTCONN);
      requests_.erase(request);
    } else if (mode_ == Mode::kServing && can_serve()) {
      request->state = RequestState::kRunning;
      running_requests_.spawn_inline(run_request(request));
    }
  }

  void start_waiting_requests() {
    for (auto next = requests_.begin(); next != requests_.end();) {
      if (const RequestIterator request = next++; request->state == RequestState::kWaiting) {
        try_start_request(request);
      }
    }
  }

  Task<> run_request(RequestIterator request) {
    const auto execute = Operations::find_handler(request->header.opcode).execute;
    while (request->state == RequestState::kRunning) {
      if (!page_writer_.is_idle()) {
        co_await page_writer_.wait_for_merges(*request);
      }
      Result<Reply> reply = co_await (*operations_.*execute)(*request);
      // The result may be returned once the lease is valid, because it was computed after the
      // request arrived. It may be cached only if this task has not been suspended since.
      bool is_current = has_lease();
      if (!is_current) {
        count_probe("fuse.reply_waited_for_lease");
        co_await wait_for_lease();
      }
      if (request->is_page_read() &&
          (!is_current || pages_.is_invalidating(request->header.nodeid))) {
        count_probe("fuse.page_read_repeated");
        co_await pages_.wait_for_invalidation(request->header.nodeid);
      } else if (request->state == RequestState::kRunning) {
        send_result(*request, reply, is_current);
        statistics_.record_result(request->header.opcode, reply,
                                  loop_.get_time() - request->arrival_time);
        break;
      }
    }
    erase_request(request);
  }

  // The task of `request` no longer exists.
  void reset_cancelled_request(RequestIterator request) {
    if (request->state == RequestState::kAbandoned) {
      erase_request(request);
    } else if (request->state == RequestState::kRunning) {
      if (Operations::find_handler(request->header.opcode).is_repeatable && !is_stopping_) {
        count_probe("fuse.request_repeated");
        undo_lookup(*request);
        request->state = RequestState::kWaiting;
      } else {
        count_probe("fuse.request_outcome_unknown");
        send_error(*request, EIO);
        erase_request(request);
      }
    }
  }

  void erase_request(RequestIterator request) {
    undo_lookup(*request);
    if (request->state == RequestState::kAbandoned && --abandoned_request_count_ == 0) {
      for (const fuse_forget_one& forget : std::exchange(deferred_forgets_, {})) {
        forget_inode(forget.nodeid, forget.nlookup);
      }
    }
    requests_.erase(request);
  }

  void send_result(Request& request, Result<Reply>& result, bool is_current) {
    invalidate_changed_attributes(request);
    if (result && request.header.opcode == FUSE_FSYNC) {
      const uint64_t file_handle = request.get_argument<fuse_fsync_in>().fh;
      if (const Result<> stores = page_writer_.take_error(request.header.nodeid, file_handle);
          !stores) {
        result = Failure(stores.error());
      }
    }
    if (!result) {
      if (!result.error().message.empty()) {
        log_warning("FUSE opcode {} on inode {} failed: {}", request.header.opcode,
                    table_.get_inode(request.header.nodeid).id.number, result.error().message);
      }
      send_error(request, result.error().code);
      return;
    }
    const KernelInodeId entry_inode = std::exchange(request.entry_inode, 0);
    const KernelInodeId inode = entry_inode != 0 ? entry_inode : request.header.nodeid;
    if (request.header.opcode == FUSE_OPEN || std::holds_alternative<CreateReply>(result->body)) {
      ++table_.get_inode(inode).open_count;
      // The arguments of OPEN, CREATE and TMPFILE all begin with the flags.
      page_writer_.add_descriptor(inode, request.get_argument<fuse_open_in>().flags);
    } else if (request.is_page_read()) {
      shared_state_.inodes_with_pages.insert(inode);
      page_writer_.record_page_read(request, result->data);
    }
    pages_.end_request(request);
    if (is_current && (result->max_name_duration > 0s || result->max_attribute_duration > 0s)) {
      send_cacheable_reply(request, *result, inode);
    } else {
      channel_.send_reply(request.header.unique, encode_body(*result), result->data);
    }
    if (entry_inode != 0) {
      names_.enforce_inode_limit();
    }
  }

  // Sets the timeouts of `reply` so that they end before the lease does.
  void send_cacheable_reply(const Request& request, Reply& reply, KernelInodeId inode) {
    const TimePoint latest_start = pause_guard_->get_send_deadline() + kCacheTimeoutMargin;
    const Duration max_timeout =
        std::clamp(backend_->get_lease_expiry() - latest_start, Duration(0), kMaxCacheTimeout);
    KernelInode& state = table_.get_inode(inode);
    fuse_entry_out* entry = find_entry(reply);
    const bool is_restricted = is_caching_restricted_ && entry != nullptr;
    const bool names_directory = entry != nullptr && entry->nodeid != 0 && state.is_directory;
    const Duration attribute_timeout =
        is_restricted ? 0s : std::min(reply.max_attribute_duration, max_timeout);
    const Duration name_timeout =
        is_restricted && !names_directory ? 0s : std::min(reply.max_name_duration, max_timeout);
    if (attribute_timeout > 0s) {
      state.has_cached_attributes = true;
      if (state.is_directory) {
        replies_.add_reply(request.header.pid, inode, latest_start);
      }
    }
    if (entry != nullptr) {
      unsaved_cache_expiry_ =
          std::max(unsaved_cache_expiry_, latest_start + (names_directory ? 0s : name_timeout));
      if (name_timeout > 0s) {
        record_cached_name(request, *entry, latest_start + name_timeout);
      }
      entry->entry_valid_nsec = static_cast<uint32_t>(name_timeout.count());
      entry->attr_valid_nsec = static_cast<uint32_t>(attribute_timeout.count());
      pause_guard_->begin_send(entry->entry_valid_nsec, &entry->attr_valid_nsec);
    } else {
      uint32_t& field = std::get<fuse_attr_out>(reply.body).attr_valid_nsec;
      field = static_cast<uint32_t>(attribute_timeout.count());
      pause_guard_->begin_send(field);
    }
    channel_.send_reply(request.header.unique, encode_body(reply));
    pause_guard_->end_send();
  }

  void record_cached_name(const Request& request, const fuse_entry_out& entry, TimePoint expiry) {
    KernelInode& inode = table_.get_inode(entry.nodeid);
    if (inode.is_directory || request.header.opcode != FUSE_LOOKUP) {
      inode.name_expiry = std::max(inode.name_expiry, expiry);
    } else {
      cache_policy_.record_cached_lookup(request.header.nodeid, expiry);
    }
  }

  void send_error(const Request& request, int error_code) {
    pages_.end_request(request);
    // The kernel takes ENOSYS to mean that the operation, even FSYNC, never needs to be sent.
    // Applications know no errno for damage other than EIO.
    const bool is_io_error = error_code == ENOSYS || error_code == kErrorCorrupt;
    const int reported_code = is_io_error ? EIO : error_code;
    statistics_.record_error(reported_code);
    channel_.send_error(request.header.unique, reported_code);
  }

  void undo_lookup(Request& request) {
    if (const KernelInodeId inode = std::exchange(request.entry_inode, 0)) {
      forget_inode(inode, 1);
    }
  }

  void forget_inode(KernelInodeId inode, uint64_t count) {
    // The kernel no longer keeps the inodes of an abandoned request, whose task still uses them.
    if (abandoned_request_count_ > 0) {
      deferred_forgets_.push_back({inode, count});
      return;
    }
    KernelInode& state = table_.get_inode(inode);
    state.lookup_count -= std::min(count, state.lookup_count);
    if (state.lookup_count > 0 || inode == FUSE_ROOT_ID) {
      return;
    }
    const InodeId id = state.id;
    const bool has_reference = state.has_reference;
    table_.erase_inode(inode);
    shared_state_.inodes_with_pages.erase(inode);
    page_writer_.erase_inode(inode);
    cache_policy_.erase_inode(inode);
    if (has_reference) {
      filesystem_->drop_references(id, 1);
    }
  }

  // After these requests the kernel expires its cached attributes, but still accepts the reply to
  // an earlier GETATTR, which its thread can process later. An invalidation makes it discard that.
  void invalidate_changed_attributes(const Request& request) {
    switch (request.header.opcode) {
      // Recent kernels expire only the times here. An invalidation would cost a GETATTR for the
      // next permission check.
      case FUSE_CREATE:
      case FUSE_UNLINK:
        if (replies_.take_replies(request.header.nodeid, loop_.get_time())) {
          invalidate_cached_attributes(request.header.nodeid);
        }
        break;
      case FUSE_RENAME:
      case FUSE_RENAME2:
        invalidate_cached_attributes(request.get_argument<fuse_rename_in>().newdir);
        [[fallthrough]];
      case FUSE_MKNOD:
      case FUSE_MKDIR:
      case FUSE_SYMLINK:
      case FUSE_LINK:
      case FUSE_RMDIR:
      case FUSE_SETXATTR:
      case FUSE_REMOVEXATTR:
      case FUSE_FALLOCATE:
        invalidate_cached_attributes(request.header.nodeid);
        break;
      default:
        break;
    }
  }

  // Returns false if the kernel does not have `inode`, but may yet cache its attributes.
  bool invalidate_cached_attributes(KernelInodeId inode) {
    bool& is_cached = table_.get_inode(inode).has_cached_attributes;
    is_cached = is_cached && !channel_.invalidate_attributes(inode);
    return !is_cached;
  }

  // Several of these tasks share `next_inode`. Inodes can be forgotten meanwhile, but not added.
  Task<> restore_references(Filesystem& filesystem, KernelInodeId& next_inode) {
    while (next_inode < table_.get_id_limit()) {
      const KernelInodeId inode = next_inode++;
      const InodeId id = table_.get_inode(inode).id;
      if (table_.find_inode(id) != inode) {
        continue;
      }
      const Result<> result = co_await filesystem.add_reference(id);
      if (table_.find_inode(id) != inode) {
        if (result) {
          filesystem.drop_references(id, 1);
        }
      } else if (result) {
        table_.get_inode(inode).has_reference = true;
      } else if (result.error().code == ESTALE) {
        count_probe("fuse.inode_freed_during_rejoin");
        table_.mark_freed(inode);
        names_.release_inode(inode);
      } else {
        log_error("cannot reference inode {} again: {}", id.number, result.error().to_string());
      }
    }
  }

  // Publishes the lease to the supervisor, and handles its lapse and its renewal.
  Task<> monitor_lease() {
    co_await wait_until_resumed();  // Until then, the lease of the predecessor stays published.
    while (true) {
      const TimePoint expiry = backend_->get_lease_expiry();
      shared_state_.lease_expiry = expiry;
      if (const TimePoint now = loop_.get_time(); now < expiry) {
        start_waiting_requests();
        co_await sleep_until(std::min(expiry, now + kLeasePollInterval));
      } else {
        pages_.start_invalidating_all();
        co_await wait_for_lease();
      }
    }
  }

  Task<> expire_requests(Duration timeout) {
    while (true) {
      const TimePoint now = loop_.get_time();
      for (auto next = requests_.begin();
           next != requests_.end() && next->arrival_time + timeout <= now && !can_serve();) {
        expire_request(next++);
      }
      const TimePoint oldest_arrival =
          requests_.begin() == requests_.end() ? now : requests_.begin()->arrival_time;
      co_await sleep_until(std::max(oldest_arrival + timeout, now + kTimeoutPollInterval));
    }
  }

  void expire_request(RequestIterator request) {
    if (request->state == RequestState::kAbandoned || request->state == RequestState::kDeferred) {
      return;
    }
    count_probe("fuse.request_expired");
    send_error(*request, EIO);
    if (request->state == RequestState::kWaiting) {
      requests_.erase(request);
    } else {
      // A call may be cancelled only together with its filesystem.
      request->state = RequestState::kAbandoned;
      ++abandoned_request_count_;
    }
  }

  [[nodiscard]] bool has_lease() const {
    const TimePoint expiry = backend_->get_lease_expiry();
    return loop_.get_time() < expiry;
  }

  [[nodiscard]] bool can_serve() const { return operations_ && has_lease(); }

  Task<> wait_for_lease() {
    while (!has_lease()) {
      co_await backend_->wait_for_lease_renewal();
    }
  }

  EventLoop& loop_;
  FuseChannel channel_;
  SharedState& shared_state_;
  SessionOptions options_;
  std::unique_ptr<DescriptorWatch> watch_;
  std::unique_ptr<PauseGuard> pause_guard_;
  MountBackend* backend_ = nullptr;

  std::optional<PendingInit> pending_init_;
  std::optional<KernelProtocol> protocol_;
  InodeTable table_;
  EntryCachePolicy cache_policy_;
  ReplyTracker replies_{loop_.get_time() + kMaxReplyDelay};
  bool is_caching_restricted_ = false;
  TimePoint unsaved_cache_expiry_;  // See restrict_caching().
  RequestQueue requests_;
  size_t abandoned_request_count_ = 0;
  std::vector<fuse_forget_one> deferred_forgets_;
  std::array<uint64_t, FUSE_TMPFILE + 1> request_counts_{};
  RequestStatistics statistics_;
  bool is_stopping_ = false;
  Mode mode_ = Mode::kServing;
  WaitQueue resumed_;

  WorkerThreads workers_;
  PageTwins twins_;
  PageInvalidator pages_;
  PageWriter page_writer_;
  NameInvalidator names_;
  FileLockHandler file_locks_;
  Filesystem* filesystem_ = nullptr;
  FileLockManager* file_lock_manager_ = nullptr;
  std::optional<Operations> operations_;  // Exists once `filesystem_` holds the references.
  TaskScope running_requests_;
};

}  // namespace

Result<std::unique_ptr<FuseSession>> FuseSession::create(Reactor& reactor, FuseChannel channel,
                                                         SharedState& shared_state,
                                                         SessionOptions options) {
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_descriptor(channel.get_descriptor()));
  std::unique_ptr<PauseGuard> pause_guard = TRY(PauseGuard::create());
  ProcessWatcher processes = TRY(ProcessWatcher::create(reactor));
  return std::make_unique<KernelSession>(reactor, channel, shared_state, options, std::move(watch),
                                         std::move(pause_guard), std::move(processes));
}

}  // namespace rollfs

#include "fuse/session.h"

#include "base/log.h"
#include "base/probe.h"
#include "fuse/cache/inode_references.h"
#include "fuse/cache/metadata_cache.h"
#include "fuse/cache/name_invalidator.h"
#include "fuse/locks/file_lock_handler.h"
#include "fuse/mapping/mapped_read_writer.h"
#include "fuse/mapping/page_writer.h"
#include "fuse/operations/operations.h"
#include "fuse/protocol/init_responder.h"
#include "fuse/protocol/reply_body.h"
#include "fuse/protocol/request_queue.h"

namespace rollfs {
namespace {

// How long requests are served before the reactor polls its sockets.
constexpr Duration kTimeSlice = 200us;
constexpr Duration kLeasePollInterval = 500ms;
constexpr Duration kTimeoutPollInterval = 100ms;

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
        init_responder_(channel),
        workers_(reactor),
        pages_(loop_, channel, workers_, shared_state.inodes_with_pages, table_, twins_,
               [this](KernelInodeId inode) { release_write_backs(inode); }),
        page_writer_(loop_, channel, table_, twins_, pages_, options.max_twin_memory_size,
                     [this](KernelInodeId inode) { references_.forget_inode(inode, 1); }),
        mapped_reads_(options.device_number, workers_, table_, pages_, page_writer_,
                      [this](KernelInodeId inode) { references_.forget_inode(inode, 1); }),
        names_(loop_, channel, workers_, table_, options.max_inode_count),
        sizes_(loop_, channel, workers_, pages_),
        metadata_cache_(loop_, channel, table_, names_, sizes_, std::move(pause_guard)),
        references_(loop_, table_, names_,
                    [this](KernelInodeId inode) { erase_inode_state(inode); }),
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

  [[nodiscard]] TimePoint get_cache_expiry() const override {
    return metadata_cache_.get_cache_expiry();
  }
  Task<> restrict_caching() override { return metadata_cache_.restrict_caching(); }
  void lift_caching_restriction() override { metadata_cache_.lift_caching_restriction(); }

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
    mapped_reads_.export_files(shared_state_.inodes_with_pages);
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
    init_responder_.save_state(writer);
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
    metadata_cache_.inherit_replies();
    init_responder_.restore_state(reader);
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
    mapped_reads_.import_files(shared_state_.inodes_with_pages);
    names_.restore_state(reader);
    TRY(file_locks_.restore_state(reader));
    return reader.get_status();
  }

  [[nodiscard]] const InodeTable& get_inode_table() const override { return table_; }
  [[nodiscard]] std::optional<KernelProtocol> get_protocol() const override {
    return init_responder_.get_protocol();
  }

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
    set_filesystem(filesystem);
    init_responder_.send_reply(filesystem.has_acls());
    co_await references_.restore_references();
    create_operations();
    start_waiting_requests();
  }

  void resume_filesystem(Filesystem& filesystem) override {
    CHECK(mode_ == Mode::kSuspended);
    set_filesystem(filesystem);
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
    references_.detach_filesystem(lost_files);
    for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
      metadata_cache_.invalidate_attributes(inode);
    }
    for (auto next = requests_.begin(); next != requests_.end();) {
      reset_cancelled_request(next++);
    }
    page_writer_.detach_filesystem();
    resume();
    pages_.start_invalidating_all();
  }

  void record_lost_changes(const std::vector<InodeId>& inodes) override {
    for (const InodeId id : inodes) {
      if (const KernelInodeId inode = table_.find_inode(id)) {
        count_probe("fuse.metadata_change_lost");
        page_writer_.set_error(inode, EIO);
      }
    }
  }

  void invalidate_attributes(InodeId id) override {
    metadata_cache_.invalidate_attributes(table_.find_inode(id));
  }

  Task<> invalidate_pages(InodeId id) override {
    return pages_.invalidate_pages(table_.find_inode(id));
  }

  Task<> revoke_attributes(InodeId id) override { return metadata_cache_.revoke_attributes(id); }
  Task<> revoke_name(InodeId id) override { return metadata_cache_.revoke_name(id); }

  Task<> revoke_entries(InodeId directory) override {
    // detach_filesystem() has invalidated the attributes that a path walk needs to use an entry.
    if (filesystem_ != nullptr) {
      co_await metadata_cache_.revoke_entries(directory);
    }
  }

  void drop_idle_references(InodeId id) override { names_.release_inode(table_.find_inode(id)); }
  void set_inode_limit(size_t count) override { names_.set_inode_limit(count); }

 private:
  using RequestIterator = RequestQueue::Iterator;

  enum class Mode : uint8_t { kServing, kDraining, kSuspended };

  void set_filesystem(Filesystem& filesystem) {
    CHECK(filesystem_ == nullptr);
    filesystem_ = &filesystem;
    references_.attach_filesystem(filesystem);
    page_writer_.attach_filesystem(filesystem);
  }

  void create_operations() {
    operations_.emplace(loop_, *filesystem_, table_, pages_, metadata_cache_.get_policy(),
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
    if (request->is_write_back()) {
      mapped_reads_.record_write_back(request->header.nodeid);
    }
    if (mode_ == Mode::kDraining && request->is_write_back() &&
        !pages_.is_invalidating(request->header.nodeid)) {
      request->state = RequestState::kDeferred;
      return {};
    }
    metadata_cache_.observe_request(*request);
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
        TRY(init_responder_.accept_request(request));
        if (filesystem_ != nullptr) {
          init_responder_.send_reply(filesystem_->has_acls());
        }
        break;
      case FUSE_FORGET:
        references_.forget_inode(header.nodeid, arguments.read<fuse_forget_in>().nlookup);
        break;
      case FUSE_BATCH_FORGET:
        for (uint32_t count = arguments.read<fuse_batch_forget_in>().count; count > 0; --count) {
          const auto forget = arguments.read<fuse_forget_one>();
          references_.forget_inode(forget.nodeid, forget.nlookup);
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
        mapped_reads_.record_release(header.nodeid);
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
      if (reply && metadata_cache_.needs_size_update(*request, *reply, requests_) &&
          !co_await metadata_cache_.update_size(*request, *reply)) {
        continue;
      }
      if (reply && mapped_reads_.may_lose_data(*request)) {
        const Result<> result =
            co_await mapped_reads_.write_data(*filesystem_, *request, reply->data);
        if (!result) {
          reply = Failure(result.error());
        }
      }
      if (const std::optional<TimePoint> time = metadata_cache_.get_earliest_reply_time(*request)) {
        count_probe("fuse.write_waited_for_permissions");
        co_await sleep_until(*time);
      }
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
      } else if (request->state == RequestState::kRunning &&
                 (is_current || !mapped_reads_.may_lose_data(*request))) {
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
    if (request->state == RequestState::kAbandoned) {
      references_.resume_forgets();
    }
    requests_.erase(request);
  }

  void send_result(PendingRequest& request, Result<Reply>& result, bool is_current) {
    metadata_cache_.invalidate_changed_attributes(request);
    if (result && (request.header.opcode == FUSE_FSYNC || request.header.opcode == FUSE_FSYNCDIR)) {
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
    mapped_reads_.record_reply(request);
    metadata_cache_.record_reply(request, *result, inode);
    if (is_current && (result->max_name_duration > 0s || result->max_attribute_duration > 0s)) {
      metadata_cache_.send_cacheable_reply(request, *result, inode, backend_->get_lease_expiry());
    } else {
      channel_.send_reply(request.header.unique, encode_body(*result), result->data);
    }
    if (entry_inode != 0) {
      names_.enforce_inode_limit();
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
      references_.forget_inode(inode, 1);
    }
  }

  void erase_inode_state(KernelInodeId inode) {
    shared_state_.inodes_with_pages.erase(inode);
    page_writer_.erase_inode(inode);
    metadata_cache_.erase_inode(inode);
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
      // The kernel no longer keeps the inodes of the request, whose task still uses them.
      references_.defer_forgets();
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
  MountBackend* backend_ = nullptr;

  InitResponder init_responder_;
  InodeTable table_;
  RequestQueue requests_;
  std::array<uint64_t, FUSE_TMPFILE + 1> request_counts_{};
  RequestStatistics statistics_;
  bool is_stopping_ = false;
  Mode mode_ = Mode::kServing;
  WaitQueue resumed_;

  WorkerThreads workers_;
  PageTwins twins_;
  PageInvalidator pages_;
  PageWriter page_writer_;
  MappedReadWriter mapped_reads_;
  NameInvalidator names_;
  SizeUpdater sizes_;
  KernelMetadataCache metadata_cache_;
  InodeReferences references_;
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

#include "dlm/lock_manager.h"

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"
#include "dlm/lock_backup.h"
#include "dlm/lock_master.h"
#include "dlm/lock_mirror.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// This many locks, and as many retained values, add about 1 ms to the pause of a live upgrade.
constexpr size_t kSmallStateLockCount = 1024;
constexpr size_t kShrinkStepLockCount = 512;
constexpr Duration kShrinkStepDelay = 1ms;

constexpr StateSection kMasterSection{"dlm.master", SectionKind::kMandatory};
constexpr StateSection kBackupSection{"dlm.backup", SectionKind::kMandatory};
constexpr StateSection kClientSection{"dlm.client", SectionKind::kMandatory};
constexpr StateSection kMirrorSection{"dlm.mirror", SectionKind::kMandatory};
constexpr StateSection kMessageSection{"dlm.messages", SectionKind::kMandatory};

// Combines the roles, and passes each message to one of them in the right view.
class ShardedLockManager final : public LockManager {
 public:
  ShardedLockManager(EventLoop& loop, Transport& transport, NodeId self,
                     const LockManagerOptions& options)
      : loop_(loop),
        transport_(transport),
        router_(transport, self),
        master_(loop, router_, options),
        backup_(router_),
        client_(loop, router_, options,
                {[this](LockName name, LockMode mode) { mirror_.record_request(name, mode); },
                 [this](LockName name, LockMode mode) { mirror_.record_release(name, mode); }}),
        mirror_(loop, router_, client_, options),
        max_deferred_size_(options.max_deferred_size),
        handle_failure_(options.handle_failure) {
    transport_.set_handler(Channel::kLock, [this](NodeId sender, ByteSpan encoded_message) {
      return receive_message(sender, encoded_message);
    });
  }
  ShardedLockManager(const ShardedLockManager&) = delete;
  ShardedLockManager& operator=(const ShardedLockManager&) = delete;
  ~ShardedLockManager() override { transport_.set_handler(Channel::kLock, nullptr); }

  void apply_view(std::shared_ptr<const View> view) override {
    CHECK(!router_.has_view() || view->epoch >= router_.get_view().epoch);
    const std::shared_ptr<const View> previous_view = router_.replace_view(std::move(view));
    // A value has the layout of the version under which it was set.
    if (previous_view && previous_view->active_version != router_.get_view().active_version) {
      master_.discard_values();
      client_.discard_values();
      mirror_.discard_values();
    }
    master_.apply_view(previous_view.get());
    backup_.apply_view();
    client_.apply_view(previous_view.get());
    mirror_.apply_view();
    deferred_size_ = 0;
    for (const auto& [sender, encoded_message] : std::exchange(deferred_messages_, {})) {
      if (const Result<> result = receive_message(sender, encoded_message); !result) {
        log_warning("dropped a message from slot {}: {}", sender.slot, result.error().to_string());
      }
    }
  }

  void set_hooks(uint8_t type, LockHooks& hooks) override { client_.set_hooks(type, hooks); }
  void stop() override { client_.stop(); }

  Task<Result<LockGuard>> acquire(LockName name, LockMode mode, LockQueueing queueing) override {
    return client_.acquire(name, mode, queueing);
  }
  Task<Result<LockGuard>> acquire_for_update(LockName name) override {
    return client_.acquire_for_update(name);
  }
  LockGuard acquire_if_cached(LockName name, LockMode mode) override {
    return client_.acquire_if_cached(name, mode);
  }
  void prefetch(LockName name, LockMode mode) override { client_.prefetch(name, mode); }
  void release_when_idle(LockName name) override { client_.release_when_idle(name); }
  void try_downconvert(LockName name, LockMode mode) override {
    client_.try_downconvert(name, mode);
  }
  void retain_ownership(LockName name) override { client_.retain_ownership(name); }
  void set_cached_lock_limit(size_t count) override { client_.set_cached_lock_limit(count); }
  Task<Result<>> release_all() override { return client_.release_all(); }

  [[nodiscard]] bool awaits_view() const override { return !deferred_messages_.empty(); }
  [[nodiscard]] LockRanges& get_ranges() override { return client_.get_ranges(); }

  [[nodiscard]] std::vector<LockWait> list_waits() const override { return client_.list_waits(); }
  [[nodiscard]] WaitLedger& get_wait_ledger() override { return client_.get_wait_ledger(); }
  [[nodiscard]] WaitSnapshot take_wait_snapshot() const override {
    return client_.take_wait_snapshot();
  }

  [[nodiscard]] std::vector<LockName> list_held_names(size_t max_count) const override {
    std::vector<LockName> names;
    for (ShardIndex index = 0; index < kShardCount && names.size() < max_count; ++index) {
      for (const ReportedLock& lock : client_.list_held_locks(index)) {
        names.push_back(lock.name);
      }
    }
    names.resize(std::min(names.size(), max_count));
    return names;
  }

  [[nodiscard]] LockInspection inspect_lock(LockName name) const override {
    LockInspection inspection = master_.inspect_lock(name);
    if (const LockMode mode = client_.get_held_mode(name); mode != LockMode::kNull) {
      inspection.holders.emplace(router_.get_self(), mode);
    }
    return inspection;
  }

  [[nodiscard]] LockStatistics get_statistics() const override {
    return {.messages_sent = router_.get_remote_message_count(),
            .cached_lock_count = client_.get_held_lock_count(),
            .mastered_resource_count = master_.get_resource_count()};
  }

  Task<> shrink_state(std::function<bool(LockName)> is_disposable) override {
    size_t visited_count = 0;
    for (ShardIndex index = 0;
         index < kShardCount && client_.get_held_lock_count() > kSmallStateLockCount; ++index) {
      visited_count += client_.release_idle_locks(index, is_disposable);
      if (visited_count >= kShrinkStepLockCount) {
        visited_count = 0;
        co_await sleep_for(loop_, kShrinkStepDelay);
      }
    }
    for (size_t count = master_.get_retained_count(); count > kSmallStateLockCount;) {
      count -= kShrinkStepLockCount;
      master_.trim_retained_values(count);
      co_await sleep_for(loop_, kShrinkStepDelay);
    }
  }

  void save_state(StateWriter& writer) const override {
    writer.save_component(kMasterSection, master_);
    writer.save_component(kBackupSection, backup_);
    writer.save_component(kClientSection, client_);
    writer.save_component(kMirrorSection, mirror_);
    writer.write_section(kMessageSection, [&] { writer.write(deferred_messages_); });
  }

  void restore_state(std::shared_ptr<const View> view, StateReader& reader) override {
    CHECK(!router_.has_view());
    router_.replace_view(std::move(view));
    reader.restore_component(kMasterSection, master_);
    reader.restore_component(kBackupSection, backup_);
    reader.restore_component(kClientSection, client_);
    reader.restore_component(kMirrorSection, mirror_);
    reader.read_section(kMessageSection, [&] { reader.read_into(deferred_messages_); });
    for (const auto& [sender, encoded_message] : deferred_messages_) {
      deferred_size_ += sizeof(DeferredMessage) + encoded_message.size();
    }
  }

  LockGuard restore_guard(LockName name, LockMode mode) override {
    return client_.restore_guard(name, mode);
  }
  void resume_client() override { client_.resume(); }

 private:
  using DeferredMessage = std::pair<NodeId, Bytes>;

  Result<> receive_message(NodeId sender, ByteSpan encoded_message) {
    LockMessage message = TRY(decode_lock_message(encoded_message));
    // Deferral keeps the order of one sender's messages about one shard: their epochs never drop.
    if (!router_.has_view() ||
        std::max(message.epoch, sender.incarnation) > router_.get_view().epoch) {
      return defer_message(sender, encoded_message);
    }
    if (!router_.is_member(sender)) {
      count_probe("dlm.message_from_former_member");
      return {};
    }
    if (const ProtocolVersion active = router_.get_view().active_version;
        message.version != active) {
      TRY(check_message_version(message.version, active, transport_.get_previous_version()));
      count_probe("dlm.message_of_previous_version");
      discard_lock_values(message.body);
    }
    return std::visit([&](const auto& body) { return dispatch(sender, message.epoch, body); },
                      message.body);
  }

  Result<> defer_message(NodeId sender, ByteSpan encoded_message) {
    const size_t size = sizeof(DeferredMessage) + encoded_message.size();
    if (deferred_size_ + size > max_deferred_size_) {
      Result<> result =
          make_error(ENOBUFS, "{} bytes of lock messages await a newer view", deferred_size_);
      if (handle_failure_) {
        handle_failure_(result.error());
      }
      return result;
    }
    count_probe("dlm.message_deferred");
    deferred_size_ += size;
    deferred_messages_.emplace_back(sender, Bytes(encoded_message.begin(), encoded_message.end()));
    return {};
  }

  Result<> dispatch(NodeId sender, uint64_t shard_epoch, const LockReport& report) {
    return master_.handle_report(sender, shard_epoch, report);
  }

  Result<> dispatch(NodeId sender, uint64_t assignment_epoch, const MirrorUpdate& update) {
    backup_.handle_update(sender, assignment_epoch, update);
    return {};
  }

  Result<> dispatch(NodeId sender, uint64_t /*epoch*/, const MirrorAcknowledgement& message) {
    mirror_.handle_acknowledgement(sender, message.sequence);
    return {};
  }

  // Its only effect was that on awaits_view(), while it was deferred.
  static Result<> dispatch(NodeId /*sender*/, uint64_t /*epoch*/, const ViewNotice& /*notice*/) {
    return {};
  }

  template <typename Body>
  Result<> dispatch(NodeId sender, uint64_t shard_epoch, const Body& body) {
    const ShardIndex shard_index = get_shard_index(body.name);
    if (shard_epoch < router_.get_shard_epoch(shard_index)) {
      count_probe("dlm.message_from_old_epoch");
      return {};
    }
    constexpr bool kIsForMaster =
        std::is_same_v<Body, LockRequest> || std::is_same_v<Body, LockRelease>;
    const NodeId master = kIsForMaster ? router_.get_self() : sender;
    if (shard_epoch != router_.get_shard_epoch(shard_index) ||
        master != router_.get_master(shard_index)) {
      return make_error(EPROTO, "slot {} is not the master of lock shard {} in epoch {}",
                        master.slot, shard_index, shard_epoch);
    }
    if constexpr (std::is_same_v<Body, LockRequest>) {
      master_.handle_request(sender, body);
    } else if constexpr (std::is_same_v<Body, LockRelease>) {
      TRY(master_.handle_release(sender, body));
    } else {
      TRY(mirror_.forward_message(body.name, shard_epoch, body));
    }
    return {};
  }

  EventLoop& loop_;
  Transport& transport_;
  LockRouter router_;
  LockMaster master_;
  LockBackup backup_;
  LockClient client_;
  LockMirror mirror_;
  size_t max_deferred_size_;
  std::function<void(const Error&)> handle_failure_;
  std::vector<DeferredMessage> deferred_messages_;
  size_t deferred_size_ = 0;
};

}  // namespace

std::unique_ptr<LockManager> LockManager::create(Environment environment, Transport& transport,
                                                 NodeId self, const LockManagerOptions& options) {
  return std::make_unique<ShardedLockManager>(environment.loop, transport, self, options);
}

}  // namespace rollfs

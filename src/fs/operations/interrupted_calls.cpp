#include "fs/operations/interrupted_calls.h"

#include "base/probe.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

constexpr Duration kRecoveryPollInterval = 20ms;

Task<Result<bool>> was_replayed(const Volume& volume, SlotIndex slot,
                                ChangeReceipt::LogPosition position) {
  // In disk format 1, the opening of this node's log has erased that record from the disk.
  const std::vector<ReplayedLog>& replays = volume.log.get_earlier_replays();
  if (const auto replay = std::ranges::find(replays, position.log_id, &ReplayedLog::log_id);
      replay != replays.end()) {
    co_return position.sequence <= replay->last_sequence;
  }
  const std::optional<uint64_t> last_sequence = CO_TRY(co_await read_last_replayed_sequence(
      {volume.get_loop(), volume.disk, volume.superblock, slot}, position.log_id));
  if (!last_sequence) {
    co_return make_error(EIO, "slot {} no longer records the replay of log {:#x}", slot,
                         position.log_id);
  }
  co_return position.sequence <= *last_sequence;
}

// The call can have ended between its commit and the update of the nodes that have the file open.
Task<Result<>> republish_size(const NamespaceServices& services, InodeId id) {
  const InodeFields fields = CO_TRY(co_await services.inodes.read_stat_fields(id));
  if (S_ISREG(fields.mode)) {
    CO_TRY(co_await services.files.get_sizes().republish_size(id));
  }
  co_return {};
}

}  // namespace

Task<Result<>> InterruptedCalls::resolve_receipt(ChangeReceipt& receipt) {
  if (receipt.state == ChangeState::kNoEffect) {
    co_return {};
  }
  const bool is_durable = CO_TRY(co_await is_change_durable(receipt));
  count_probe(is_durable ? "fs.interrupted_call_finished" : "fs.interrupted_call_repeated");
  receipt.set_state(is_durable ? ChangeState::kApplied : ChangeState::kNoEffect);
  if (is_durable) {
    co_await services_.watcher.wait_for_other_nodes(receipt.moved_directories);
  }
  if (!is_durable || receipt.inode == InodeId{}) {
    co_return {};
  }
  const Result<> result = co_await republish_size(services_, receipt.inode);
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

Task<Result<bool>> InterruptedCalls::is_change_durable(const ChangeReceipt& receipt) {
  const Volume& volume = services_.volume;
  // A node can be admitted before its previous incarnation is recovered.
  while (volume.view->find_member(receipt.node) != nullptr ||
         volume.view->find_recovery(receipt.node) != nullptr) {
    co_await sleep_for(volume.get_loop(), kRecoveryPollInterval);
  }
  switch (receipt.state) {
    case ChangeState::kLogged:
      co_return co_await was_replayed(volume, receipt.node.slot, receipt.log_position);
    case ChangeState::kForwarded:
      co_return co_await forwarder_.was_write_applied(receipt.inode, receipt.forwarded_write);
    case ChangeState::kApplied:
      co_return true;
    default:
      co_return make_error(EIO, "the call has started without a receipt");
  }
}

// Another node can have removed the file during a long absence. Calls on it then give ESTALE.
Task<Result<Entry>> InterruptedCalls::finish_creation(InodeId id, NewFile file) {
  Result<Entry> entry = co_await finish_link(id);
  if (!entry && entry.error().code == ESTALE) {
    count_probe("fs.created_file_freed_during_rejoin");
    entry =
        Entry{{.id = id, .mode = file.mode, .user_id = file.user_id, .group_id = file.group_id}};
  }
  if (entry) {
    entry->was_created = entry->may_be_renamed = true;
  }
  co_return entry;
}

Task<Result<Entry>> InterruptedCalls::finish_link(InodeId id) {
  InodeReference reference = CO_TRY(co_await services_.references.acquire(id));
  const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id));
  CO_TRY(co_await services_.losses.withdraw_obsolete_intent(id, fields));
  const Attributes attributes = CO_TRY(co_await attributes_.get_attributes(id));
  if (attributes.link_count == 0) {
    services_.orphans.schedule_reference_drop(id);
  }
  reference.pass_to_caller();
  co_return Entry{attributes};
}

}  // namespace rollfs

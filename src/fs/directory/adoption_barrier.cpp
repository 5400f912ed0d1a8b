#include "fs/directory/adoption_barrier.h"

#include "base/probe.h"
#include "fs/request_waits.h"
#include "fs/space/slot_repair.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 100ms;
constexpr size_t kMaxConcurrentReadCount = 64;
constexpr int kMaxGapSize = 8;  // Reading that many other headers costs less than another command.

// Returns ranges [begin, end) that cover `slots`.
std::vector<std::pair<SlotIndex, SlotIndex>> list_slot_runs(const std::set<SlotIndex>& slots) {
  std::vector<std::pair<SlotIndex, SlotIndex>> runs;
  for (const SlotIndex slot : slots) {
    if (runs.empty() || slot - runs.back().second > kMaxGapSize) {
      runs.emplace_back(slot, slot);
    }
    runs.back().second = slot + 1;
  }
  return runs;
}

}  // namespace

void AdoptionBarrier::handle_view_change(const View* previous_view) {
  const View& view = *volume_.view;
  if (previous_view == nullptr || view.epoch > previous_view->epoch + 1) {
    for (SlotIndex slot = 0; slot < view.used_slot_count; ++slot) {
      unchecked_slots_.insert(unchecked_slots_.end(), slot);
    }
    return;
  }
  for (const PendingRecovery& recovery : previous_view->recoveries) {
    if (view.find_recovery(recovery.id) == nullptr) {
      unchecked_slots_.insert(recovery.id.slot);
    }
  }
}

Task<Result<>> AdoptionBarrier::wait_until_open() {
  const Mutex::Guard guard = co_await check_mutex_.lock();
  for (Duration interval = kMinPollInterval; !is_open();
       interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
    if (std::set<SlotIndex> slots = unchecked_slots_; !slots.empty()) {
      const std::shared_ptr<const View> view = volume_.view;
      std::vector<Task<Result<>>> checks;
      for (const auto& [begin, end] : list_slot_runs(slots)) {
        checks.push_back(check_slots(*view, begin, end, slots));
      }
      CO_TRY(co_await run_all(volume_.get_loop(), std::move(checks), kMaxConcurrentReadCount));
      if (view == volume_.view) {
        unchecked_slots_ = std::move(slots);
      }
    }
    if (!is_open()) {
      count_probe("fs.adoption_awaited");
      const WaitLedger::Entry wait = add_remote_wait(volume_);
      co_await sleep_for(volume_.get_loop(), interval);
    }
  }
  co_return {};
}

// The headers are read without their locks: a replay has written them home.
Task<Result<>> AdoptionBarrier::check_slots(const View& view, SlotIndex begin, SlotIndex end,
                                            std::set<SlotIndex>& slots) const {
  const std::vector<Result<SlotHeader>> headers =
      CO_TRY(co_await read_slot_headers(volume_, begin, end - begin));
  for (SlotIndex slot = begin; slot < end; ++slot) {
    const Result<SlotHeader>& header = headers[slot - begin];
    // A member has read its header, and writes it again.
    if (header ? header->pending_name_incarnation == kUnreadableNames
               : slots.contains(slot) && view.find_member_in_slot(slot) == nullptr) {
      co_return make_error(kErrorCorrupt, "the pending names of slot {} are unreadable; run fsck",
                           slot);
    }
    const NodeId owner{.slot = slot, .incarnation = header ? header->pending_name_incarnation : 0};
    if (owner.incarnation == 0 || view.find_member(owner) != nullptr ||
        view.find_recovery(owner) != nullptr) {
      slots.erase(slot);
    }
  }
  co_return {};
}

}  // namespace rollfs

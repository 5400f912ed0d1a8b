// The writes that the target has accepted, and executes only when it is told to.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "disk/protocol.h"

namespace rollfs {

// Selects the write of one label at which its path fails.
struct WriteHold {
  PathFailure failure = PathFailure::kFailover;
  std::function<bool(uint64_t offset, ByteSpan data)> selects_write;
  bool includes_discards = false;  // They count as writes without data.
};

// Neither a preemption nor a new login aborts a held write, as in the backing store of LIO.
class HeldWrites {
 public:
  // No further hold takes effect while the held writes have this size.
  static constexpr uint64_t kMaxHeldSize = 256 * kMiB;

  void set_hold(const std::string& label, WriteHold hold) { holds_[label] = std::move(hold); }
  void cancel_hold(const std::string& label) { holds_.erase(label); }
  [[nodiscard]] bool has_holds() const { return !holds_.empty(); }

  // Ends the hold of `label` if it selects `write`, and returns its failure.
  std::optional<PathFailure> match_write(const std::string& label, const DiskRequest& write) {
    const auto hold = holds_.find(label);
    if (hold == holds_.end() || held_size_ >= kMaxHeldSize ||
        (write.header.opcode == DiskOpcode::kDiscard && !hold->second.includes_discards) ||
        !hold->second.selects_write(write.header.argument, write.payload.get_span())) {
      return std::nullopt;
    }
    return holds_.extract(hold).mapped().failure;
  }

  void add_write(const DiskRequest& write) {
    writes_.push_back(write);
    held_size_ += write.payload.size();
  }

  [[nodiscard]] const std::vector<DiskRequest>& get_writes() const { return writes_; }
  // Also cancels the holds that have selected no write yet.
  std::vector<DiskRequest> take_writes() { return std::exchange(*this, {}).writes_; }

 private:
  std::map<std::string, WriteHold> holds_;
  std::vector<DiskRequest> writes_;
  uint64_t held_size_ = 0;
};

}  // namespace rollfs

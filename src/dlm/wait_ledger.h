// What other nodes await from this one, and what it awaits from them.
#pragma once

#include <vector>

#include "dlm/lock_types.h"
#include "runtime/event_loop.h"

namespace rollfs {

struct WaitRecord {
  LockName name;        // Of the lock, or one that stands for a request.
  uint64_t serial = 0;  // Tells it from earlier records of the same name.
};

struct WaitSnapshot {
  std::vector<WaitRecord> obligations;
  std::vector<WaitRecord> remote_waits;
  std::vector<WaitRecord> kernel_waits;
};

// Lists the waits that are not for locks. Each entry lasts until its destruction.
class WaitLedger {
 public:
  struct [[nodiscard]] Entry : WaitRecord, ListHook {
    Entry(IntrusiveList<Entry>& entries, WaitRecord record) : WaitRecord(record) {
      entries.push_back(*this);
    }
    Entry(Entry&& other) noexcept : WaitRecord(other) { swap_nodes(other); }
  };

  Entry add_obligation(LockName name) { return {obligations_, {name, allocate_serial()}}; }
  // Without a name, the wait depends on no particular request to another node.
  Entry add_remote_wait(LockName name = {}) { return {remote_waits_, {name, allocate_serial()}}; }
  // The obligation `name`, if there is one, waits for the kernel of this node.
  Entry add_kernel_wait(LockName name) { return {kernel_waits_, {name}}; }
  uint64_t allocate_serial() { return ++last_serial_; }

  [[nodiscard]] WaitSnapshot take_snapshot() const {
    return {{obligations_.begin(), obligations_.end()},
            {remote_waits_.begin(), remote_waits_.end()},
            {kernel_waits_.begin(), kernel_waits_.end()}};
  }

 private:
  IntrusiveList<Entry> obligations_;
  IntrusiveList<Entry> remote_waits_;
  IntrusiveList<Entry> kernel_waits_;
  uint64_t last_serial_ = 0;
};

}  // namespace rollfs

// The requests that were read from the kernel and are not finished, with their memory.
#pragma once

#include <array>
#include <list>
#include <vector>

#include "base/saved_state.h"
#include "fuse/protocol/request.h"
#include "fuse/state/recovery_memory.h"
#include "node/frontend/fair_queue.h"
#include "node/frontend/request_scheduler.h"

namespace rollfs {

struct PendingRequest : Request, ScheduledRequest {
  bool is_interrupted = false;             // Its thread has received a signal.
  bool has_refreshed_permissions = false;  // See PermissionSynchronizer.
  size_t memory_size = 0;  // Of `large_storage`, or of the data that the request is reading.
  std::optional<FairQueue::Transfer> transfer;
  // Holds `receipt`. Null unless the request is a change, and the session has a RecoveryMemory.
  RecordedChange* recorded_change = nullptr;
  std::list<PendingRequest>::iterator position;
  std::array<std::byte, 576> inline_storage;  // Holds the arguments unless `large_storage` does.
};

// For a request that is being executed.
inline const PendingRequest& get_pending_request(const Request& request) {
  return static_cast<const PendingRequest&>(request);  // NOLINT(*-static-cast-downcast)
}

inline ChangeReceipt* get_receipt(const Request& request) {
  return get_pending_request(request).receipt;
}

// In order of arrival. Recycles its memory, and copies no large request such as a WRITE.
class RequestQueue {
 public:
  using Iterator = std::list<PendingRequest>::iterator;

  // Appends the next request of the kernel. Returns end() if there is none.
  Result<Iterator> read_request(FuseChannel channel);
  void erase(Iterator request);
  void set_memory_size(PendingRequest& request, size_t size);
  void discard_write_data(PendingRequest& request);

  [[nodiscard]] size_t get_memory_size() const { return memory_size_; }
  // Returns the highest memory size since the previous call.
  size_t take_peak_memory_size() { return std::exchange(peak_memory_size_, memory_size_); }
  Suspension wait_for_release(TimePoint deadline) { return memory_released_.wait_until(deadline); }

  // Each request is waiting or deferred, and names its inodes by their KernelInodeId.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

  Iterator begin() { return requests_.begin(); }
  Iterator end() { return requests_.end(); }

 private:
  void release_memory(PendingRequest& request);

  std::list<PendingRequest> requests_;
  std::list<PendingRequest> spare_requests_;
  std::vector<Buffer> spare_buffers_;  // The last one receives the next request.
  size_t memory_size_ = 0;
  size_t peak_memory_size_ = 0;
  WaitQueue memory_released_;
};

}  // namespace rollfs

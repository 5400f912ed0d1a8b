// The requests that were read from the kernel and are not finished, with their memory.
#pragma once

#include <array>
#include <list>
#include <vector>

#include "base/snapshot.h"
#include "fuse/protocol/request.h"

namespace rollfs {

enum class RequestState : uint8_t {
  kWaiting,    // Has not called the filesystem.
  kRunning,    // Has a task.
  kAbandoned,  // Has a task, but has already failed with a timeout.
  kDeferred,   // A write-back that arrived while the session was draining.
};

struct PendingRequest : Request {
  RequestState state = RequestState::kWaiting;
  TimePoint arrival_time;
  std::array<std::byte, 576> inline_storage;  // Holds the arguments unless `large_storage` does.
};

// In order of arrival. Recycles its memory, and copies no large request such as a WRITE.
class RequestQueue {
 public:
  using Iterator = std::list<PendingRequest>::iterator;

  // Appends the next request of the kernel. Returns end() if there is none.
  Result<Iterator> read_request(FuseChannel channel);
  void erase(Iterator request);

  // Each request is waiting or deferred, and is passed as the kernel sent it.
  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);

  Iterator begin() { return requests_.begin(); }
  Iterator end() { return requests_.end(); }

 private:
  std::list<PendingRequest> requests_;
  std::list<PendingRequest> spare_requests_;
  std::vector<Buffer> spare_buffers_;  // The last one receives the next request.
};

}  // namespace rollfs

// A counting semaphore for the coroutines of one thread.
#pragma once

#include "runtime/sync.h"

namespace rollfs {

// Serves its waiters in order of arrival, and wakes one for each released permit.
class Semaphore {
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->release_permit(); }
  };

 public:
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(size_t permit_count) : available_count_(permit_count) {}

  // May be cancelled.
  Task<Permit> acquire_permit() {
    if (available_count_ > 0) {
      --available_count_;
      co_return Permit(this);
    }
    Request request;
    requests_.push_back(request);
    co_await request.granted.wait();
    co_return std::move(request.permit);
  }

 private:
  struct Request : ListHook {
    Permit permit;
    WaitQueue granted;
  };

  void release_permit() {
    if (requests_.empty()) {
      ++available_count_;
      return;
    }
    Request& request = requests_.front();
    request.unlink();
    request.permit.reset(this);
    request.granted.notify_all();
  }

  size_t available_count_;
  IntrusiveList<Request> requests_;
};

}  // namespace rollfs

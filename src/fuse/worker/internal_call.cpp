#include "fuse/worker/internal_call.h"

#include <unistd.h>

#include <mutex>
#include <set>

namespace rollfs {
namespace {

struct MarkedThreads {
  std::unique_lock<std::mutex> lock;
  std::set<uint32_t>& ids;
};

MarkedThreads lock_marked_threads() {
  static std::mutex mutex;
  static std::set<uint32_t> ids;
  return {std::unique_lock(mutex), ids};
}

}  // namespace

InternalCall::InternalCall() { mark_internal_thread(::gettid(), true); }

InternalCall::~InternalCall() { lock_marked_threads().ids.erase(::gettid()); }

bool is_internal_caller(uint32_t thread_id) {
  return lock_marked_threads().ids.contains(thread_id);
}

void mark_internal_thread(uint32_t thread_id, bool is_internal) {
  if (is_internal) {
    lock_marked_threads().ids.insert(thread_id);
  } else {
    lock_marked_threads().ids.erase(thread_id);
  }
}

}  // namespace rollfs

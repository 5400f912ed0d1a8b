#include "fuse/process/internal_call.h"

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

InternalCall::InternalCall() { lock_marked_threads().ids.insert(::gettid()); }

InternalCall::~InternalCall() { lock_marked_threads().ids.erase(::gettid()); }

bool is_internal_caller(uint32_t thread_id) {
  return lock_marked_threads().ids.contains(thread_id);
}

}  // namespace rollfs

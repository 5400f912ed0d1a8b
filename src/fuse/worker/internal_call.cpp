#include "fuse/worker/internal_call.h"

#include <unistd.h>

#include <map>
#include <mutex>

namespace rollfs {
namespace {

using OverridesByThread = std::map<uint32_t, std::optional<LookupOverride>>;

struct MarkedThreads {
  std::unique_lock<std::mutex> lock;
  OverridesByThread& ids;
};

MarkedThreads lock_marked_threads() {
  static std::mutex mutex;
  static OverridesByThread ids;
  return {std::unique_lock(mutex), ids};
}

}  // namespace

InternalCall::InternalCall(std::optional<LookupOverride> lookup_override) {
  lock_marked_threads().ids.emplace(::gettid(), lookup_override);
}

InternalCall::~InternalCall() { lock_marked_threads().ids.erase(::gettid()); }

bool is_internal_caller(uint32_t thread_id) {
  return lock_marked_threads().ids.contains(thread_id);
}

std::optional<LookupOverride> find_lookup_override(uint32_t thread_id) {
  const MarkedThreads threads = lock_marked_threads();
  const auto found = threads.ids.find(thread_id);
  return found == threads.ids.end() ? std::nullopt : found->second;
}

}  // namespace rollfs

#include "runtime/cpu_binding.h"

#include <filesystem>
#include <vector>

namespace rollfs {
namespace {

std::vector<pid_t> list_threads() {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

void replace_affinity(pid_t thread_id, const cpu_set_t& expected, const cpu_set_t& replacement) {
  cpu_set_t current;
  if (::sched_getaffinity(thread_id, sizeof(current), &current) == 0 &&
      CPU_EQUAL(&current, &expected)) {
    ::sched_setaffinity(thread_id, sizeof(replacement), &replacement);
  }
}

}  // namespace

std::optional<CpuBinding::Masks> CpuBinding::bind_thread() const {
  Masks masks{};
  if (::sched_getaffinity(thread_id_, sizeof(masks.original), &masks.original) != 0) {
    return std::nullopt;
  }
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &masks.original)) {
      cpus.push_back(cpu);
    }
  }
  CPU_SET(cpus[choose_index_() % cpus.size()], &masks.bound);
  if (::sched_setaffinity(thread_id_, sizeof(masks.bound), &masks.bound) != 0) {
    return std::nullopt;
  }
  return masks;
}

void CpuBinding::set_bound(bool is_bound) {
  if (!masks_) {
    masks_ = is_bound ? bind_thread() : std::nullopt;
    return;
  }
  const Masks masks = *masks_;
  if (!is_bound) {
    // First, so that no thread inherits the binding after the listing.
    replace_affinity(thread_id_, masks.bound, masks.original);
    masks_.reset();
  }
  for (const pid_t thread_id : list_threads()) {
    if (thread_id != thread_id_) {
      replace_affinity(thread_id, masks.bound, masks.original);
    }
  }
}

}  // namespace rollfs

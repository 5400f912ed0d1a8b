#include "runtime/cpu_binder.h"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <vector>

#include "base/threads.h"
#include "runtime/cpu_binding_policy.h"
#include "runtime/poll_policy.h"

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

// Returns the times since the start of the thread, or zeros if the kernel does not report them.
SchedulingSample read_scheduling_totals(pid_t thread_id) {
  int64_t run_time_ns = 0;
  int64_t run_delay_ns = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> run_time_ns >>
      run_delay_ns;
  return {.run_time = run_time_ns * 1ns, .run_delay = run_delay_ns * 1ns};
}

void manage_binding(const std::stop_token& stop_token, pid_t thread_id,
                    CpuIndexChooser choose_index) {
  CpuBinding binding(thread_id, std::move(choose_index));
  CpuBindingPolicy policy;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  SchedulingSample previous = read_scheduling_totals(thread_id);
  while (!stopped.wait_for(lock, stop_token, CpuBindingPolicy::kSampleInterval,
                           [&] { return stop_token.stop_requested(); })) {
    const SchedulingSample totals = read_scheduling_totals(thread_id);
    policy.record_sample({.run_time = totals.run_time - previous.run_time,
                          .run_delay = totals.run_delay - previous.run_delay,
                          .has_spare_cpu = has_spare_cpu()});
    binding.set_bound(policy.should_bind());
    previous = totals;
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

std::jthread start_cpu_binder(CpuIndexChooser choose_index) {
  return try_start_thread([thread_id = ::gettid(), choose_index = std::move(choose_index)](
                              const std::stop_token& stop_token) {
           manage_binding(stop_token, thread_id, choose_index);
         })
      .value_or(std::jthread());
}

}  // namespace rollfs

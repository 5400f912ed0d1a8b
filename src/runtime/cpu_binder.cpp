#include "runtime/cpu_binder.h"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <mutex>
#include <vector>

#include "base/threads.h"
#include "runtime/cpu_binding_policy.h"
#include "runtime/poll_policy.h"

namespace rollfs {
namespace {

// Returns the threads of this process, and of the children that `parent_id` has started.
std::vector<pid_t> list_threads(pid_t parent_id) {
  std::ifstream children(fmt::format("/proc/self/task/{}/children", parent_id));
  std::vector<std::string> processes(std::istream_iterator<std::string>(children), {});
  processes.emplace_back("self");
  std::vector<pid_t> thread_ids;
  for (const std::string& process : processes) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      thread_ids.push_back(std::stoi(entry->path().filename()));
    }
  }
  return thread_ids;
}

// Keeps the nice value.
bool replace_policy(pid_t thread_id, int expected, int replacement) {
  const sched_param parameters{};
  return ::sched_getscheduler(thread_id) == expected &&
         ::sched_setscheduler(thread_id, replacement, &parameters) == 0;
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
  int64_t run_count = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> run_time_ns >>
      run_delay_ns >> run_count;
  return {.run_time = run_time_ns * 1ns, .run_delay = run_delay_ns * 1ns, .run_count = run_count};
}

// Returns the system time of the machine less its user time, in ticks.
int64_t read_excess_system_time() {
  std::string label;
  int64_t user_ticks = 0;
  int64_t nice_ticks = 0;
  int64_t system_ticks = 0;
  std::ifstream("/proc/stat") >> label >> user_ticks >> nice_ticks >> system_ticks;
  return system_ticks - user_ticks - nice_ticks;
}

void manage_binding(const std::stop_token& stop_token, pid_t thread_id,
                    CpuIndexChooser choose_index) {
  CpuBinding binding(thread_id, std::move(choose_index));
  CpuBindingPolicy policy;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  SchedulingSample previous = read_scheduling_totals(thread_id);
  std::optional<int64_t> excess_system_time;
  while (!stopped.wait_for(lock, stop_token, CpuBindingPolicy::kSampleInterval,
                           [&] { return stop_token.stop_requested(); })) {
    const SchedulingSample totals = read_scheduling_totals(thread_id);
    // /proc/stat is too expensive for the many idle daemons of a local cluster.
    const std::optional<int64_t> previous_excess = std::exchange(
        excess_system_time,
        policy.should_bind() ? std::optional(read_excess_system_time()) : std::nullopt);
    policy.record_sample(
        {.run_time = totals.run_time - previous.run_time,
         .run_delay = totals.run_delay - previous.run_delay,
         .run_count = totals.run_count - previous.run_count,
         .has_spare_cpu = has_spare_cpu(),
         .has_mostly_system_time = previous_excess && excess_system_time > previous_excess});
    binding.set_bound(policy.should_bind(), policy.should_avoid_preemption());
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

void CpuBinding::set_bound(bool is_bound, bool avoids_preemption) {
  if (!masks_) {
    masks_ = is_bound ? bind_thread() : std::nullopt;
  }
  if (!masks_) {
    return;
  }
  // The thread itself comes first, so that no other inherits its settings after the listing.
  const Masks masks = *masks_;
  const bool had_batch_policy = has_batch_policy_;
  if (is_bound && avoids_preemption) {
    has_batch_policy_ = had_batch_policy || replace_policy(thread_id_, SCHED_OTHER, SCHED_BATCH);
  } else if (std::exchange(has_batch_policy_, false)) {
    replace_policy(thread_id_, SCHED_BATCH, SCHED_OTHER);
  }
  if (!is_bound) {
    replace_affinity(thread_id_, masks.bound, masks.original);
    masks_.reset();
  }
  for (const pid_t thread_id : list_threads(thread_id_)) {
    if (thread_id == thread_id_) {
      continue;
    }
    replace_affinity(thread_id, masks.bound, masks.original);
    if (had_batch_policy) {
      replace_policy(thread_id, SCHED_BATCH, SCHED_OTHER);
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

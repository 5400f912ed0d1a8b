// Binds a thread to one CPU for as long as CpuBindingPolicy says so.
#pragma once

#include <sched.h>

#include <functional>
#include <optional>
#include <thread>

namespace rollfs {

// Called whenever a binding starts. The result selects among the CPUs that the thread may use,
// modulo their number.
using CpuIndexChooser = std::function<size_t()>;

// The CPU affinity of one thread of this process. Destruction ends the binding.
class CpuBinding {
 public:
  CpuBinding(pid_t thread_id, CpuIndexChooser choose_index)
      : thread_id_(thread_id), choose_index_(std::move(choose_index)) {}
  CpuBinding(const CpuBinding&) = delete;
  CpuBinding& operator=(const CpuBinding&) = delete;
  ~CpuBinding() { set_bound(false); }

  // With `avoids_preemption`, the bound thread also has SCHED_BATCH. Each call resets the threads
  // and children that have inherited either. Settings that were made from outside are kept.
  void set_bound(bool is_bound, bool avoids_preemption = false);

 private:
  struct Masks {
    cpu_set_t original;
    cpu_set_t bound;
  };

  [[nodiscard]] std::optional<Masks> bind_thread() const;

  pid_t thread_id_;
  CpuIndexChooser choose_index_;
  std::optional<Masks> masks_;  // While the thread is bound.
  bool has_batch_policy_ = false;
};

// Returns a thread that manages the binding of the calling one, and ends it when it is stopped.
// The bound thread could not do that itself while another task occupies its CPU. Stop it before
// starting a long-lived process, which would inherit the binding.
[[nodiscard]] std::jthread start_cpu_binder(CpuIndexChooser choose_index);

}  // namespace rollfs

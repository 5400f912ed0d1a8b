// A deterministic simulator of processes, their clocks and the network between them.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/check.h"
#include "runtime/combinators.h"
#include "runtime/environment.h"

namespace rollfs {

// One event loop with its own clock, on a host of its own. Owned by the Simulator. To kill a
// process, destroy the objects that run on it: their connections close, as on a real host. For a
// silent failure, block its links first.
class SimulatedProcess {
 public:
  virtual ~SimulatedProcess() = default;

  virtual Environment get_environment() = 0;
  // A paused process runs nothing, while its clock advances and frames queue up for it.
  virtual void set_paused(bool is_paused) = 0;
  // From now on the clock advances at `rate` times the simulated time.
  virtual void set_clock_rate(double rate) = 0;
};

// The seed determines network delays, the order of processes and every Random. Objects that run on
// a process must be destroyed before the simulator.
class Simulator {
 public:
  static std::unique_ptr<Simulator> create(uint64_t seed);
  virtual ~Simulator() = default;

  // `host` is the Address::host at which the process listens.
  virtual SimulatedProcess& add_process(const std::string& host) = 0;
  // Holds back all traffic from `source_host` to `target_host` while blocked, as TCP would.
  virtual void set_link_blocked(const std::string& source_host, const std::string& target_host,
                                bool is_blocked) = 0;
  // Breaks the established connections between two hosts and loses the frames in transit.
  virtual void reset_connections(const std::string& first_host, const std::string& second_host) = 0;

  // Runs until `condition` holds, which is tested between steps. Returns false after `timeout`.
  virtual bool run_until(const std::function<bool()>& condition, Duration timeout) = 0;
  [[nodiscard]] virtual Duration get_elapsed_time() const = 0;
  virtual Random& get_random() = 0;

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // Runs `task` on `process` to completion. Cancels it and fails with ETIMEDOUT after `timeout`.
  template <typename T>
  Result<T> run_task(SimulatedProcess& process, Task<Result<T>> task, Duration timeout = 120s) {
    std::optional<Result<T>> result;
    WaitQueue completed;
    TaskScope scope(process.get_environment().loop);
    scope.spawn(store_result(std::move(task), result, completed));
    run_until([&] { return result.has_value(); }, timeout);
    if (!result) {
      return make_error(ETIMEDOUT, "simulated task did not finish in {} ms", timeout / 1ms);
    }
    return std::move(*result);
  }
};

}  // namespace rollfs

// A simulated node that runs random clients whenever it is up.
#pragma once

#include "node/workload.h"

namespace rollfs {

// A failed start or stop.
struct LifeCycleError {
  Error error;
  bool is_stop = false;
  Duration time{};
};

// None of the methods runs the simulator.
class LoadedNode {
 public:
  LoadedNode(Workload& workload, SimulatedNode& node, size_t index, size_t client_count);

  static size_t get_node_index(IncarnationIndex incarnation);

  // Starts the node unless it is up, and repeats a failed start.
  void request_start();
  // Lets the clients finish and drop their references.
  void request_idling() { should_idle_ = true; }
  // Also unmounts afterward.
  void request_stop();
  void kill();

  [[nodiscard]] bool is_serving() const { return !should_idle_ && node_.is_serving(); }
  [[nodiscard]] bool is_idle() const { return stop_requested_.has_waiters(); }
  [[nodiscard]] bool is_down() const { return tasks_.get_task_count() == 0; }
  std::vector<LifeCycleError> take_errors() { return std::exchange(errors_, {}); }

 private:
  Task<> run_node();
  Task<> run_upgrades();
  void record_error(const Error& error, bool is_stop);

  Workload& workload_;
  SimulatedNode& node_;
  size_t client_count_;
  bool is_first_node_;
  // In decimal digits: the node, two for the start and two for the rejoin.
  IncarnationIndex first_incarnation_;
  bool should_idle_ = false;
  bool should_stop_ = false;
  WaitQueue stop_requested_;
  std::vector<LifeCycleError> errors_;
  TaskScope tasks_;
};

}  // namespace rollfs

// Starts, stops and resumes the one scrub of a volume.
#pragma once

#include "format/scrub_state.h"
#include "fs/damage/damage_monitor.h"

namespace rollfs {

class ScrubPass;

// The stored ScrubState names the member that runs the scrub. That member saves its progress every
// second, and ends if it then finds the state changed. If it leaves, the coordinator takes over.
class Scrubber {
 public:
  struct SuperblockHooks {
    std::function<Task<Result<>>()> repair_superblock;
    std::function<Task<Result<>>()> clear_unverified_flag;
  };

  Scrubber(const NamespaceServices& services, SystemFiles& system_files, DamageMonitor& monitor)
      : services_(services),
        volume_(services.volume),
        system_files_(system_files),
        monitor_(monitor) {}

  // Fails with EBUSY if a scrub is running.
  Task<Result<>> start_scrub(ScrubOptions options);
  Task<Result<>> stop_scrub();
  Task<Result<ScrubState>> read_state();

  void set_superblock_hooks(SuperblockHooks hooks) { hooks_ = std::move(hooks); }
  // From now on, this node continues a scrub that has no running member.
  // After a live upgrade, `is_successor` makes it continue its own.
  void enable_resumption(bool is_successor);
  void handle_view_change();
  // Ends this node's work, and leaves the scrub to be resumed.
  Task<> stop();

 private:
  // Returns the new state.
  Task<Result<ScrubState>> update_state(std::function<Result<>(ScrubState&)> modify_state);
  void start_worker();
  Task<> run_worker();
  Task<Result<>> run_own_scrub();
  Task<Result<>> prepare_first_pass();
  Task<Result<>> run_pass(ScrubPass& pass);
  // Fails with ECANCELED if the scrub has been stopped or replaced.
  Task<Result<>> save_progress(ScrubPhase phase);

  const NamespaceServices& services_;
  Volume& volume_;
  SystemFiles& system_files_;
  DamageMonitor& monitor_;
  SuperblockHooks hooks_;
  ScrubPass* pass_ = nullptr;
  bool is_resumption_enabled_ = false;
  bool has_state_changed_ = false;  // Since the worker last read it.
  bool is_cancellable_ = true;      // The worker has only begun to read the state.
  bool is_stopped_ = false;
  WaitQueue worker_wakeup_;
  TaskScope tasks_{volume_.get_loop()};
};

}  // namespace rollfs

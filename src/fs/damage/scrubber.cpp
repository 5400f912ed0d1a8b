#include "fs/damage/scrubber.h"

#include "base/log.h"
#include "base/parse.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/damage/scrub_pass.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kSaveInterval = 1s;
constexpr Duration kRetryInterval = 5s;
// The scrub reads the homes, which the changes of other nodes reach within this time.
constexpr Duration kCheckpointDelay = 1500ms;

bool is_same_run(const ScrubState& stored, const ScrubState& own) {
  return stored.phase == ScrubPhase::kRunning && stored.runner == own.runner &&
         stored.start_time == own.start_time;
}

}  // namespace

Task<Result<>> Scrubber::start_scrub(ScrubOptions options) {
  if (options.rate < kMinScrubRate) {
    co_return make_error(EINVAL, "rate is {} bytes per second, expected at least {}", options.rate,
                         format_size(kMinScrubRate));
  }
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  const SpaceUsage usage = (co_await services_.space.get_usage()).value_or(SpaceUsage());
  CO_TRY(co_await update_state([&](ScrubState& state) -> Result<> {
    if (state.phase == ScrubPhase::kRunning) {
      return make_error(EBUSY, "a scrub is running on node {}; `rollfs scrub stop` ends it",
                        state.runner.slot);
    }
    state = {.phase = ScrubPhase::kRunning,
             .options = options,
             .runner = volume_.get_node_id(),
             .start_time = volume_.get_timestamp(),
             .total_size = (usage.total_blocks - usage.free_blocks) * kBlockSize,
             .repaired_directory = state.repaired_directory};
    return {};
  }));
  start_worker();
  co_return {};
}

Task<Result<>> Scrubber::stop_scrub() {
  const ScrubState latest = CO_TRY(co_await read_state());
  if (latest.phase != ScrubPhase::kRunning) {
    co_return {};
  }
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  CO_TRY(co_await update_state([](ScrubState& state) {
    state.phase = std::max(state.phase, ScrubPhase::kStopped);
    return Result<>();
  }));
  worker_wakeup_.notify_all();
  co_return {};
}

Task<Result<ScrubState>> Scrubber::read_state() {
  const Bytes content = CO_TRY(co_await system_files_.read_file(SystemFile::kScrubCursor));
  co_return decode_scrub_state(content);
}

Task<Result<ScrubState>> Scrubber::update_state(std::function<Result<>(ScrubState&)> modify_state) {
  ScrubState state;
  CO_TRY(co_await system_files_.update_file(SystemFile::kScrubCursor,
                                            [&](ByteSpan content) -> Result<Bytes> {
                                              state = TRY(decode_scrub_state(content));
                                              TRY(modify_state(state));
                                              state.update_time = volume_.get_timestamp();
                                              return encode_scrub_state(state);
                                            }));
  co_return state;
}

void Scrubber::enable_resumption(bool is_successor) {
  is_resumption_enabled_ = true;
  handle_view_change();
  if (is_successor) {
    start_worker();
  }
}

void Scrubber::handle_view_change() {
  if (is_resumption_enabled_ && volume_.view->coordinator == volume_.get_node_id()) {
    start_worker();
  }
}

Task<> Scrubber::stop() {
  is_stopped_ = true;
  worker_wakeup_.notify_all();
  if (is_cancellable_) {
    tasks_.cancel_all();
  }
  return tasks_.join();
}

void Scrubber::start_worker() {
  has_state_changed_ = true;
  if (tasks_.get_task_count() == 0 && !is_stopped_) {
    tasks_.spawn(run_worker());
  }
}

Task<> Scrubber::run_worker() {
  while (std::exchange(has_state_changed_, false) && !is_stopped_) {
    const Result<> result = co_await run_own_scrub();
    if (!result && !is_stopped_) {
      has_state_changed_ = true;
      if (result.error().code != ECANCELED) {
        log_warning("the scrub continues in {} s: {}", kRetryInterval / 1s,
                    result.error().to_string());
        co_await worker_wakeup_.wait_until(volume_.get_loop().get_time() + kRetryInterval);
      }
    }
  }
}

Task<Result<>> Scrubber::run_own_scrub() {
  const auto is_abandoned = [this](const ScrubState& state) {
    const View& view = *volume_.view;
    // A later incarnation has been admitted by a view that this node has yet to receive.
    return state.phase == ScrubPhase::kRunning && state.runner.incarnation <= view.epoch &&
           view.find_member(state.runner) == nullptr;
  };
  BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  ScrubState state = CO_TRY(co_await read_state());
  is_cancellable_ = false;
  const ScopeExit permit_cancellation([this] { is_cancellable_ = true; });
  if (is_abandoned(state)) {
    count_probe("fs.scrub_taken_over");
    state = CO_TRY(co_await update_state([&](ScrubState& stored) {
      stored.runner = is_abandoned(stored) ? volume_.get_node_id() : stored.runner;
      return Result<>();
    }));
  }
  if (state.phase != ScrubPhase::kRunning || state.runner != volume_.get_node_id()) {
    co_return {};
  }
  log_info("scrubbing, with {} of {} checked", format_size(state.checked_size),
           format_size(state.total_size));
  if (state.next_record == 0) {
    CO_TRY(co_await prepare_first_pass());
  }
  change.reset();
  ScrubPass pass(services_, monitor_, std::move(state),
                 [this] { return save_progress(ScrubPhase::kRunning); });
  co_return co_await run_pass(pass);
}

Task<Result<>> Scrubber::prepare_first_pass() {
  if (volume_.view->members.size() > 1 && !is_stopped_) {
    co_await worker_wakeup_.wait_until(volume_.get_loop().get_time() + kCheckpointDelay);
  }
  CO_TRY(co_await volume_.log.checkpoint());
  CO_TRY(co_await hooks_.repair_superblock());
  CO_TRY(co_await monitor_.recheck_all_entries());
  co_return co_await system_files_.scrub_files();
}

Task<Result<>> Scrubber::run_pass(ScrubPass& pass) {
  pass_ = &pass;
  const ScopeExit end_pass([this] { pass_ = nullptr; });
  std::optional<Result<>> result;
  TaskScope scope(volume_.get_loop());
  scope.spawn(store_result(pass.check_volume(), result, worker_wakeup_));
  Result<> save_result;
  while (!result && save_result && !is_stopped_) {
    co_await worker_wakeup_.wait_until(volume_.get_loop().get_time() + kSaveInterval);
    const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
    save_result = co_await save_progress(ScrubPhase::kRunning);
  }
  pass.request_stop();
  co_await scope.join();
  CO_TRY(std::move(save_result));
  CO_TRY(std::move(*result));
  const BackgroundGate::Permit change = co_await volume_.background_gate.acquire_permit();
  if (const Superblock& superblock = volume_.superblock; superblock.has_unverified_data &&

                                                         pass.get_state().unverified_size == 0) {
    CO_TRY(co_await hooks_.clear_unverified_flag());
  }
  CO_TRY(co_await save_progress(ScrubPhase::kFinished));
  log_info("the scrub has finished, with {} inodes and {} checked",
           pass.get_state().checked_inode_count, format_size(pass.get_state().checked_size));
  co_return {};
}

Task<Result<>> Scrubber::save_progress(ScrubPhase phase) {
  CO_TRY(co_await update_state([&](ScrubState& state) -> Result<> {
    if (!is_same_run(state, pass_->get_state())) {
      return make_error(ECANCELED);
    }
    state = pass_->get_state();
    state.phase = phase;
    return {};
  }));
  co_return {};
}

}  // namespace rollfs

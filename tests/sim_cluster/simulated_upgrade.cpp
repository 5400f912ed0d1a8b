// The sequence of a live upgrade, which the FUSE layer performs between two real processes.
#include "base/scope_exit.h"
#include "node/handover_format.h"
#include "runtime/combinators.h"
#include "sim_cluster/simulated_node.h"

namespace rollfs {
namespace {

constexpr Duration kPreparationTimeout = 10s;
constexpr Duration kPauseTimeout = 200ms;

}  // namespace

Task<Result<>> SimulatedNode::run_upgrade(HandoverFilter filter) {
  const uint32_t format = kHandoverFormats.back();
  const ScopeExit finish([this] {
    handover_step_ = HandoverStep::kNone;
    if (is_running()) {
      mount_->resume_calls();
    }
  });
  handover_step_ = HandoverStep::kCheck;
  auto successor = Node::create(process_.get_environment(), options_, *mount_);
  SavedState description = CO_TRY(co_await node_->describe_handover());
  CO_TRY(co_await run_with_timeout(get_loop(), kPreparationTimeout,
                                   successor->check_handover(std::move(description))));
  handover_step_ = HandoverStep::kPrepare;
  CO_TRY(co_await run_with_timeout(get_loop(), kPreparationTimeout, node_->prepare_handover()));
  handover_step_ = HandoverStep::kDrain;
  CO_TRY(co_await run_with_timeout(get_loop(), kPauseTimeout, mount_->pause_calls()));
  handover_step_ = HandoverStep::kSuspend;
  CO_TRY(co_await run_with_timeout(get_loop(), kPauseTimeout, node_->suspend()));

  StateWriter writer(format);
  const Result<> saved = node_->save_state(writer);
  SavedState state = writer.take_state().value();
  if (!saved || (filter && !filter(state))) {
    node_->resume();
    CO_TRY(saved);
    co_return make_error(ECANCELED, "the successor has failed");
  }
  // A simulated listener cannot be shared, so the predecessor ends before the state is restored.
  mount_->replace_daemon([&] { replace_daemon(std::move(successor)); });
  mount_->set_backend(*node_);
  StateReader reader(format, std::move(state));
  Result<> restored = node_->restore_state(reader);
  if (restored) {
    restored = reader.check_complete();
  }
  if (!restored) {
    kill();
    co_return restored;
  }
  handover_step_ = HandoverStep::kContinue;
  co_return co_await node_->start();
}

}  // namespace rollfs

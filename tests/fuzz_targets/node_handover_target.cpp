// The node's state in a live upgrade. An input replaces one range of the golden state, since most
// of its 120 KB are repetitive tables that would otherwise take most mutations.
#include "fuzz_targets/fuzz_target.h"
#include "node/handover_format.h"
#include "sim_cluster/saved_node_state.h"
#include "sim_cluster/simulated_cluster.h"

namespace rollfs {
namespace {

constexpr size_t kRangeSize = 2 * kKiB;
constexpr uint32_t kFormat = kHandoverFormats.back();

// The state of a successor must suit the next one.
Result<> restore_node_state(SimulatedCluster& cluster, Bytes state) {
  Bytes saved = TRY(reencode_node_state(cluster.get_node(0), kFormat, std::move(state)));
  CHECK(reencode_node_state(cluster.get_node(0), kFormat, std::move(saved)));
  return {};
}

}  // namespace

FuzzTarget make_node_handover_target() {
  const auto cluster = std::make_shared<SimulatedCluster>(SimulatedClusterOptions{.node_count = 1});
  const auto golden = std::make_shared<const Bytes>(read_golden_node_state(kFormat));
  std::vector<FuzzTarget> parts;
  for (size_t begin = 0; begin < golden->size(); begin += kRangeSize) {
    const size_t size = std::min(kRangeSize, golden->size() - begin);
    const auto run_input = [=](ByteSpan input) {
      const ByteSpan state = *golden;
      return restore_node_state(
          *cluster, concatenate_bytes(state.first(begin), input, state.subspan(begin + size)));
    };
    parts.push_back({run_input, {concatenate_bytes(ByteSpan(*golden).subspan(begin, size))}});
  }
  CHECK(!parts.empty());
  return combine_targets(
      {combine_targets(std::move(parts)),
       make_section_target(
           golden,
           {"dlm.implied_locks", "dlm.watchers", "fs.epochs", "fs.excess_orphans",
            "fs.grace_period"},
           [cluster](Bytes state) { return restore_node_state(*cluster, std::move(state)); })});
}

}  // namespace rollfs

#include "node/control/scrub_commands.h"

#include "fs/damage/scrubber.h"
#include "node/control/control_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kRefreshTimeout = 1s;

Json encode_damage_entry(const DamageEntry& entry) {
  return {{"path", entry.path.empty() ? Json() : Json(entry.path)},
          {"inode", entry.inode.number == 0 ? Json() : Json(entry.inode.number)},
          {"cause", entry.cause},
          {"detection_time", entry.detection_time.seconds}};
}

// Files change during a scrub, so only its end is exact.
uint64_t estimate_progress_percent(const ScrubState& state) {
  if (state.phase == ScrubPhase::kFinished) {
    return 100;
  }
  return std::min<uint64_t>(state.checked_size / std::max<uint64_t>(state.total_size / 100, 1), 99);
}

Json encode_progress(const ScrubState& state) {
  constexpr auto kPhaseNames =
      std::to_array<std::string_view>({"never_started", "running", "stopped", "finished"});
  return {{"state", kPhaseNames.at(static_cast<size_t>(state.phase))},
          {"node_id", state.phase == ScrubPhase::kRunning ? Json(state.runner.slot) : Json()},
          {"repairs", state.options.repairs},
          {"adds_checksums", state.options.adds_checksums},
          {"rate", state.options.rate},
          {"start_time", state.start_time.seconds},
          {"update_time", state.update_time.seconds},
          {"progress_percent", estimate_progress_percent(state)},
          {"total_bytes", state.total_size},
          {"checked_bytes", state.checked_size},
          {"checked_inode_count", state.checked_inode_count},
          {"unverified_bytes", state.unverified_size},
          {"checksummed_bytes", state.checksummed_size},
          {"repair_count", state.repair_count}};
}

Task<Result<>> read_damaged_files(Json& output, ClusterFilesystem& filesystem) {
  DamageMonitor& monitor = filesystem.get_damage_monitor();
  co_await monitor.refresh_entries(kRefreshTimeout);
  Json files = Json::array();
  std::ranges::transform(monitor.get_entries(), std::back_inserter(files), encode_damage_entry);
  output = {{"damaged_file_count", files.size()}, {"damaged_files", files}};
  co_return {};
}

Task<Result<>> read_progress(Json& output, ClusterFilesystem& filesystem) {
  const ScrubState state = CO_TRY(co_await filesystem.get_scrubber().read_state());
  output = encode_progress(state);
  co_return {};
}

Task<Result<Json>> handle_status(Node& node, ControlRequest /*request*/) {
  Json output;
  CO_TRY(co_await node.run_with_filesystem(std::bind_front(read_progress, std::ref(output))));
  output.update(co_await describe_damaged_files(node));
  co_return output;
}

Task<Result<Json>> handle_start(Node& node, ControlRequest request) {
  ScrubOptions options;
  options.repairs = CO_TRY(get_control_argument<bool>(request.message, "repairs"));
  options.adds_checksums = CO_TRY(get_control_argument<bool>(request.message, "adds_checksums"));
  options.rate = CO_TRY(get_control_argument<uint64_t>(request.message, "rate"));
  CO_TRY(co_await node.run_with_filesystem([options](ClusterFilesystem& filesystem) {
    return filesystem.get_scrubber().start_scrub(options);
  }));
  co_return co_await handle_status(node, std::move(request));
}

Task<Result<Json>> handle_stop(Node& node, ControlRequest request) {
  CO_TRY(co_await node.run_with_filesystem(
      [](ClusterFilesystem& filesystem) { return filesystem.get_scrubber().stop_scrub(); }));
  co_return co_await handle_status(node, std::move(request));
}

}  // namespace

Task<Json> describe_damaged_files(Node& node) {
  Json output = Json::object();
  std::ignore =
      co_await node.run_with_filesystem(std::bind_front(read_damaged_files, std::ref(output)));
  co_return output;
}

void add_scrub_commands(ControlCommandTable& commands, Node& node) {
  commands.emplace(kScrubStatusCommand, std::bind_front(handle_status, std::ref(node)));
  commands.emplace(kScrubStartCommand, std::bind_front(handle_start, std::ref(node)));
  commands.emplace(kScrubStopCommand, std::bind_front(handle_stop, std::ref(node)));
}

}  // namespace rollfs

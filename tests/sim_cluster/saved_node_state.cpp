#include "sim_cluster/saved_node_state.h"

#include <fstream>

#include "node/incarnation.h"
#include "rpc/protocol_version.h"

namespace rollfs {

std::string get_golden_node_state_path(uint32_t format) {
  return fmt::format("{}/node-handover-{}.bin", ROLLFS_DATA_DIRECTORY, format);
}

Bytes read_golden_node_state(uint32_t format) {
  std::ifstream file(get_golden_node_state_path(format), std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  Bytes bytes;
  append_bytes(bytes, as_bytes(text));
  return bytes;
}

Result<Bytes> reencode_node_state(SimulatedNode& node, uint32_t format, Bytes state) {
  StateReader reader(format, {std::move(state)});
  const auto encoded_superblock = reader.read<Bytes>();
  const auto counters = reader.read<std::array<uint64_t, 2>>();
  const auto peer_filter = reader.read<TrafficFilter>();
  const Superblock superblock = TRY(decode_superblock(encoded_superblock));
  NodeOptions options = node.get_options();
  options.supported_versions = get_supported_versions();
  // The golden state has this version, on which its encoding does not depend.
  options.supported_versions.insert(options.supported_versions.begin(), kRetiredVersions.back());
  SimulatedMount mount(node.get_loop(), node.get_process().get_environment().random, {});
  DiskSession disk = TRY(node.run_task(node.get_options().open_disk()));
  const Messenger::CallHandler inspection_handler;
  Incarnation incarnation({.environment = node.get_process().get_environment(),
                           .options = options,
                           .kernel_cache = mount,
                           .inspection_handler = inspection_handler,
                           .disk = std::move(disk),
                           .superblock = superblock});
  TRY(incarnation.restore_state(reader, /*connections=*/{}));
  TRY(reader.check_complete());
  StateWriter writer(format);
  writer.write(encoded_superblock, counters, peer_filter);
  TRY(incarnation.save_state(writer));
  return TRY(writer.take_state()).bytes;
}

}  // namespace rollfs

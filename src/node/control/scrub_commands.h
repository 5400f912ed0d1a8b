// The control commands of the scrub, and the list of damaged files.
#pragma once

#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// Each returns the object that docs/scrub.md describes.
inline constexpr std::string_view kScrubStatusCommand = "scrub_status";
// Takes "repairs", "adds_checksums" and "rate".
inline constexpr std::string_view kScrubStartCommand = "scrub_start";
inline constexpr std::string_view kScrubStopCommand = "scrub_stop";

// Returns an object with "damaged_files" and "damaged_file_count", or an empty one unless the node
// is serving. Waits at most 1 s for the latest entries.
Task<nlohmann::json> describe_damaged_files(Node& node);

// `node` must outlive `commands`.
void add_scrub_commands(ControlCommandTable& commands, Node& node);

}  // namespace rollfs

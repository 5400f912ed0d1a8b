// `rollfs metrics`: the state of local mounts in the text format of Prometheus.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace rollfs {

// A mount whose daemon does not answer has only rollfs_up, with the value 0.
std::string collect_metrics(const std::vector<std::filesystem::path>& mountpoints);

}  // namespace rollfs

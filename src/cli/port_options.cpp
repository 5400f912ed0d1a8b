#include "cli/port_options.h"

#include <nlohmann/json.hpp>

#include "base/parse.h"
#include "cli/parsed_option.h"

namespace rollfs {

void add_limit_options(CLI::App& command, const std::string& prefix, PortLimits& limits) {
  add_parsed_option(command, prefix + "bandwidth", limits.byte_count, parse_size,
                    "Bytes per second of each port, such as 200M (default 0: unlimited)");
  add_parsed_option(command, prefix + "iops", limits.command_count, parse_count,
                    "Commands per second of each port, such as 20K (default 0: unlimited)");
}

void print_disk_statistics(const DiskStatistics& statistics) {
  nlohmann::ordered_json counters;
  for (const auto& [name, field] : kDiskStatisticsFields) {
    counters[name] = statistics.*field;
  }
  fmt::print("{}\n", counters.dump(2));
}

}  // namespace rollfs

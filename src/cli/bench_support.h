// What the subcommands of `rollfs bench` share.
#pragma once

#include <atomic>
#include <set>

#include "cli/command.h"
#include "tools/bench/node_sampler.h"

namespace rollfs {

// The first SIGINT or SIGTERM sets the returned flag, so that the workload cleans up. The second
// ends the process.
const std::atomic<bool>* install_interrupt_handler();
// SIGUSR1 sets the returned flag.
const std::atomic<bool>* install_end_request_handler();

void print_bench_progress(std::string_view message);
Result<NodeCounterSample> read_node_counters(const std::string& mountpoint);
// Parses "none", or a list such as "1,4".
Result<std::set<uint32_t>> parse_node_list(std::string_view text);

CLI::Option* add_mounts_option(CLI::App& command, std::vector<std::string>& mountpoints);
void add_seed_option(CLI::App& command, uint64_t& seed);

}  // namespace rollfs

#include "cli/bench_support.h"

#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "base/parse.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

constexpr Duration kStatusTimeout = 2s;

std::atomic<bool> is_interrupted = false;
std::atomic<bool> is_end_requested = false;

// Returns 0 if the process does not exist.
uint64_t read_resident_size(pid_t process_id) {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> total_page_count >>
      resident_page_count;
  return resident_page_count * ::getpagesize();
}

// A daemon of release 1.1.1 reports no counters, but its processor times are in /proc.
CounterValues read_processor_times(pid_t process_id) {
  constexpr int kUserTimeField = 14;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < kUserTimeField; ++field) {
    fields >> skipped;
  }
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  if (!(fields >> user_ticks >> system_ticks)) {
    return {};
  }
  const uint64_t tick_us = 1s / 1us / ::sysconf(_SC_CLK_TCK);
  return {{"user_time_us", user_ticks * tick_us}, {"system_time_us", system_ticks * tick_us}};
}

}  // namespace

const std::atomic<bool>* install_interrupt_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
  return &is_interrupted;
}

const std::atomic<bool>* install_end_request_handler() {
  std::signal(SIGUSR1, [](int) { is_end_requested = true; });
  return &is_end_requested;
}

void print_bench_progress(std::string_view message) { fmt::print(stderr, "{}\n", message); }

Result<std::set<uint32_t>> parse_node_list(std::string_view text) {
  std::vector<std::string> items;
  if (text != "none") {
    boost::split(items, text, [](char character) { return character == ','; });
  }
  std::set<uint32_t> nodes;
  for (const std::string& item : items) {
    const std::optional<uint32_t> node = parse_integer<uint32_t>(item);
    if (!node) {
      return make_error(EINVAL, "\"{}\" is neither \"none\" nor a list such as 1,4", text);
    }
    nodes.insert(*node);
  }
  return nodes;
}

Result<NodeCounterSample> read_node_counters(const std::string& mountpoint) {
  const nlohmann::json status = TRY(request_status_without_view(mountpoint, kStatusTimeout));
  return NodeCounterSample{.orphan_count = status.at("orphan_count"),
                           .lock_messages_sent = status.at("lock_messages_sent"),
                           .lock_resource_count = status.at("lock_resource_count"),
                           .resident_size = read_resident_size(status.at("pid")),
                           .counters = status.contains("counters")
                                           ? status.at("counters").get<CounterValues>()
                                           : read_processor_times(status.at("pid"))};
}

CLI::Option* add_mounts_option(CLI::App& command, std::vector<std::string>& mountpoints) {
  return command
      .add_option("--mounts", mountpoints, "The same directory as seen by each node: A,B,...")
      ->delimiter(',')
      ->check([](const std::string& path) { return path.empty() ? "a path is empty" : ""; });
}

void add_seed_option(CLI::App& command, uint64_t& seed) {
  seed = std::random_device()();
  command.add_option("--seed", seed, "Determines the data and the choices (default: random)");
}

}  // namespace rollfs

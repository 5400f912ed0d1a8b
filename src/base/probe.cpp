#include "base/probe.h"

namespace rollfs {
namespace {
thread_local std::map<std::string, uint64_t, std::less<>> probe_counts;
}  // namespace

void detail::increment_probe_count(std::string_view name) {
  if (const auto found = probe_counts.find(name); found != probe_counts.end()) {
    ++found->second;
  } else {
    probe_counts.emplace(name, 1);
  }
}

const std::map<std::string, uint64_t, std::less<>>& get_probe_counts() { return probe_counts; }

}  // namespace rollfs

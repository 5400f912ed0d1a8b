#include "base/probe.h"

namespace rollfs {
namespace {
thread_local std::map<std::string, uint64_t, std::less<>> probe_counts;
}  // namespace

void count_probe(std::string_view name) { ++probe_counts[std::string(name)]; }

const std::map<std::string, uint64_t, std::less<>>& get_probe_counts() { return probe_counts; }

}  // namespace rollfs

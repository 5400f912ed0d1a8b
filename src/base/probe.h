// Counters that prove that a rare branch ran.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace rollfs {

// Counts one execution of the branch `name`, such as "wal.torn_record". Not for hot paths.
void count_probe(std::string_view name);

// Returns the counts of the calling thread by name.
const std::map<std::string, uint64_t, std::less<>>& get_probe_counts();

}  // namespace rollfs

#include "fuse/host/request_statistics.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace rollfs {
namespace {

constexpr auto kOperationNames = std::to_array<std::pair<fuse_opcode, std::string_view>>({
    {FUSE_LOOKUP, "lookup"},       {FUSE_GETATTR, "getattr"},     {FUSE_SETATTR, "setattr"},
    {FUSE_READLINK, "readlink"},   {FUSE_SYMLINK, "symlink"},     {FUSE_MKNOD, "create"},
    {FUSE_CREATE, "create"},       {FUSE_TMPFILE, "create"},      {FUSE_MKDIR, "mkdir"},
    {FUSE_UNLINK, "unlink"},       {FUSE_RMDIR, "rmdir"},         {FUSE_RENAME, "rename"},
    {FUSE_RENAME2, "rename"},      {FUSE_LINK, "link"},           {FUSE_OPEN, "open"},
    {FUSE_OPENDIR, "open"},        {FUSE_READ, "read"},           {FUSE_WRITE, "write"},
    {FUSE_STATFS, "statfs"},       {FUSE_FSYNC, "fsync"},         {FUSE_FSYNCDIR, "fsync"},
    {FUSE_READDIR, "readdir"},     {FUSE_READDIRPLUS, "readdir"}, {FUSE_GETXATTR, "xattr"},
    {FUSE_SETXATTR, "xattr"},      {FUSE_LISTXATTR, "xattr"},     {FUSE_REMOVEXATTR, "xattr"},
    {FUSE_FALLOCATE, "fallocate"}, {FUSE_LSEEK, "lseek"},         {FUSE_COPY_FILE_RANGE, "copy"},
});

std::string get_operation_name(size_t opcode) {
  const auto* entry = std::ranges::find_if(
      kOperationNames, [&](const auto& candidate) { return candidate.first == opcode; });
  return std::string(entry == kOperationNames.end() ? "other" : entry->second);
}

}  // namespace

void RequestStatistics::record_result(const fuse_in_header& header, const Result<Reply>& result,
                                      TimePoint arrival_time, TimePoint reply_time) {
  const uint32_t opcode = header.opcode;
  const Duration latency = reply_time - arrival_time;
  OperationTotal& total = operations_[opcode < operations_.size() ? opcode : 0];
  ++total.count;
  total.latency += latency;
  ++latency_counts_[std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin()];
  CallerActivity activity{header.uid, header.pid, reply_time, /*request_count=*/1};
  if (result && opcode == FUSE_READ) {
    activity.read_size = get_total_size(result->data);
  } else if (const auto* written = result ? std::get_if<fuse_write_out>(&result->body) : nullptr) {
    activity.written_size = written->size;
  }
  read_size_ += activity.read_size;
  written_size_ += activity.written_size;
  callers_.record_activity(activity);
}

nlohmann::json RequestStatistics::encode_counters() const {
  OperationTotal sum;
  std::map<std::string, OperationTotal> totals_by_name;
  for (size_t opcode = 0; opcode < operations_.size(); ++opcode) {
    for (OperationTotal* total : {&sum, &totals_by_name[get_operation_name(opcode)]}) {
      total->count += operations_[opcode].count;
      total->latency += operations_[opcode].latency;
    }
  }
  nlohmann::json output = {{"request_count", sum.count},
                           {"request_seconds", sum.latency / 1.0s},
                           {"read_bytes", read_size_},
                           {"written_bytes", written_size_},
                           {"io_error_count", io_error_count_},
                           {"no_space_error_count", no_space_count_},
                           {"quota_error_count", over_quota_count_}};
  for (const auto& [name, total] : totals_by_name) {
    output["operations"][name] = {{"count", total.count}, {"seconds", total.latency / 1.0s}};
  }
  uint64_t count = 0;
  for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
    count += latency_counts_[index];
    output["latency_buckets"].push_back(
        {{"max_seconds", kLatencyBounds[index] / 1.0s}, {"count", count}});
  }
  return output;
}

}  // namespace rollfs

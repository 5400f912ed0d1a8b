// The record of a history run: the only thing that its clients and its checker share.
#pragma once

#include <array>
#include <filesystem>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// This many consecutive objects of HistoryWorkload::kMapping are in one file.
inline constexpr uint64_t kMappedRegistersPerFile = 6;
// In that workload, the `argument` of a kRead or kWrite that is a load or a store.
inline constexpr uint64_t kMappedAccess = 1;
// The `argument` of a kOtherIo that belongs to a transfer, and need not have reached the daemon.
inline constexpr uint64_t kTransferStepArgument = UINT64_MAX;

// This many consecutive objects of HistoryWorkload::kDeferral are in one file. The number of a
// file, modulo kMaximumHistoryNodeCount, is the node that writes it.
inline constexpr uint64_t kDeferredRegistersPerFile = 24;

// In HistoryWorkload::kTime, the `argument` of a change that adds or removes a subdirectory.
inline constexpr uint64_t kAddedSubdirectory = 1;
inline constexpr uint64_t kRemovedSubdirectory = 2;

inline constexpr uint32_t kMaximumHistoryNodeCount = 4096;

enum class HistoryWorkload : uint8_t {
  kRegister,
  kTruncate,
  kPublish,
  kOrphan,
  kLog,
  kAppend,
  kName,
  kSize,
  kLock,
  kBarrier,
  kMapping,
  kGrowth,
  kTime,
  kPermission,
  kSeal,
  kDeferral,
  kControl,
};

inline constexpr std::array<std::string_view, 17> kHistoryWorkloadNames = {
    "register", "truncate",   "publish", "orphan",   "log",     "append",
    "name",     "size",       "lock",    "barrier",  "mapping", "growth",
    "time",     "permission", "seal",    "deferral", "control"};

enum class HistoryAction : uint8_t {
  // Gave the object the unique `value`, by write, truncate or rename; or appended it to a log.
  kWrite,
  // A write that returned, but that a fault may have undone. Ends when that fault was reported.
  kUnconfirmedWrite,
  // An fsync after the write of `value`.
  kSync,
  // Returned `value`. A read of a log reached its end: `argument` is the number of records and
  // `value` is their digest.
  kRead,
  // Returned a part of `value` and a part of the value `argument`.
  kTornRead,
  // Returned data that is wrong, missing or surplus from offset `argument`.
  kCorruptRead,
  // Returned EIO, as a file does that has lost deferred data.
  kLostRead,
  // Did not find a name that always exists.
  kMissingName,
  // After the last append, record number `argument` of the log was `value`.
  kLogEntry,
  // fstat found `argument` records in a log, and the modification time `value` in Unix ns.
  kLogStatus,
  // SEEK_END found `argument` records in a log.
  kLogSize,
  // The append of `value` left its descriptor after `argument` records.
  kAppendPosition,
  // stat found the modification time `value` in Unix ns, and the link count `argument`.
  kTimeStatus,
  // An open was permitted if `value` is 1, and refused if it is 0. The writes have the same values.
  kAccess,
  // Sealed the object, or found it sealed.
  kSeal,
  // The node held a file lock from the start time to the end time.
  kSharedLock,
  kExclusiveLock,
  // Calls whose only checked properties are their duration and their error.
  kOpen,
  kClose,
  kOtherIo,
  kUnlink,
  // The node began, as one of `argument` nodes.
  kStart,
  // The node has closed its files, and its record is complete.
  kFinish,
  // All files were closed and removed.
  kRelease,
  // `value` more bytes were in use than before the run; `argument` is the tolerance.
  kSpace,
};

inline constexpr std::array<std::string_view, 25> kHistoryActionNames = {
    "write",          "unconfirmed_write",
    "sync",           "read",
    "torn_read",      "corrupt_read",
    "lost_read",      "missing_name",
    "log_entry",      "log_status",
    "log_size",       "append_position",
    "time_status",    "access",
    "seal",           "shared_lock",
    "exclusive_lock", "open",
    "close",          "other_io",
    "unlink",         "start",
    "finish",         "release",
    "space"};

struct HistoryEvent {
  uint32_t node = 0;
  HistoryWorkload workload = HistoryWorkload::kControl;
  HistoryAction action = HistoryAction::kOpen;
  uint16_t error_code = 0;  // An errno value. A failed write may take effect, even later.
  uint64_t object = 0;      // Identifies a file or name within `workload`.
  uint64_t value = 0;
  // Depends on `action`. For a failed read or write of an orphan: when it was opened, in Unix ns.
  uint64_t argument = 0;
  WallTime start_time;
  WallTime end_time;

  bool operator==(const HistoryEvent&) const = default;
};

struct History {
  std::string tree_name;
  std::vector<HistoryEvent> events;
};

// Every value names its writer, so that the checker can attribute one whose write is not recorded.
constexpr uint64_t make_history_value(uint32_t node, uint64_t sequence_number) {
  return ((uint64_t{node} + 1) << 40U) + sequence_number;
}

constexpr uint64_t get_writer_node(uint64_t value) { return (value >> 40U) - 1; }

// Folds the record `value` into the digest of the records before it. The empty digest is 0.
uint64_t extend_log_digest(uint64_t digest, uint64_t value);

inline bool is_success(const HistoryEvent& event, HistoryAction action) {
  return event.action == action && event.error_code == 0;
}

inline std::string_view get_name(HistoryWorkload workload) {
  return kHistoryWorkloadNames.at(static_cast<size_t>(workload));
}

inline std::string_view get_name(HistoryAction action) {
  return kHistoryActionNames.at(static_cast<size_t>(action));
}

// Parses names that are separated by commas.
Result<std::set<HistoryWorkload>> parse_history_workloads(std::string_view text);

// The lines of a record file, without their newline. docs/development/bench.md describes the
// format.
std::string format_history_header(std::string_view tree_name);
std::string format_history_event(const HistoryEvent& event);

// Merges the record files of one run. Ignores a last line that a crash cut short.
Result<History> read_history_files(const std::vector<std::filesystem::path>& paths);

}  // namespace rollfs

// The record of what the clients of a simulation asked and were told.
#pragma once

#include <sys/stat.h>

#include <array>
#include <deque>
#include <set>
#include <string>

#include "fs/filesystem.h"
#include "sim/simulator.h"

namespace rollfs {

// Identifies a file independently of its inode number. It is stored as the user ID of the file.
using FileToken = uint32_t;
inline constexpr FileToken kNoFile = 0;

// `serial` is positive, and `file_type` is the S_IFMT bits.
constexpr FileToken make_token(uint32_t serial, uint32_t file_type) {
  return (serial << 4) | (file_type >> 12);
}
constexpr uint32_t get_file_type(FileToken token) { return (token % 16) << 12; }
// The files with a serial below this one exist from the start, and are never renamed or removed.
inline constexpr uint32_t kFirstClientSerial = 16;
constexpr bool is_permanent(FileToken token) { return token < make_token(kFirstClientSerial, 0); }

// Only appended to and read. check_log() checks them, instead of check_history().
inline constexpr std::array kSharedLogs = {make_token(7, S_IFREG), make_token(8, S_IFREG)};

// Returns the bytes of which every write takes a range.
ByteSpan get_data_pool();

struct EntryKey {
  FileToken directory = kNoFile;
  uint32_t name_index = 0;

  auto operator<=>(const EntryKey&) const = default;
};

// Unique in one simulation.
using IncarnationIndex = uint32_t;

enum class OperationKind : uint8_t {
  // On a partition of the namespace.
  kLookup,           // key -> result_token
  kListEntry,        // key -> result_token, of which only the file type is known; kNoFile if absent
  kCreate,           // key, token
  kOpenOrCreate,     // key, token -> result_token
  kLink,             // key, token
  kUnlink,           // key
  kRemoveDirectory,  // key
  kRename,           // key, target_key, rename_mode
  kObserveUnlinked,  // token: a result implied that the file had no link.
  // On the data of the file `token`.
  kWrite,        // offset, size, pool_offset
  kAppend,       // size, pool_offset
  kTruncate,     // size
  kChangeRange,  // offset, size, zeroes_data, extends_file
  kRead,         // offset, size -> result_size, result_checksum
  kGetSize,      // -> result_size
  // On everything that the incarnation has changed.
  kSynchronize,
  kOther,  // Has no effect in the models.
};

struct Operation {
  static constexpr uint64_t kPending = UINT64_MAX;

  OperationKind kind = OperationKind::kLookup;
  uint32_t partition = 0;
  EntryKey key;
  EntryKey target_key;
  RenameMode rename_mode = RenameMode::kReplace;
  FileToken token = kNoFile;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t pool_offset = 0;
  bool may_be_forwarded = false;
  bool zeroes_data = false;
  bool extends_file = false;
  bool changes_permissions = false;  // With kOther.

  // If the outcome is unknown, the operation took effect completely or not at all.
  bool is_outcome_known = false;
  int error_code = 0;
  FileToken result_token = kNoFile;
  uint64_t result_size = 0;
  uint32_t result_checksum = 0;

  IncarnationIndex incarnation = 0;
  // Positions in the order of all invocations and responses.
  uint64_t invocation_index = 0;
  uint64_t response_index = kPending;
  Duration invocation_time{};
  Duration response_time{};
  bool spans_rejoin = false;  // Its own node was evicted during the call.

  [[nodiscard]] bool is_data_operation() const {
    return kind >= OperationKind::kWrite && kind <= OperationKind::kGetSize;
  }
  [[nodiscard]] bool has_succeeded() const { return is_outcome_known && error_code == 0; }
  [[nodiscard]] bool is_read_only() const;
  // Returns the time by which the operation has taken effect, if it ever does. That is its
  // response, except for an interrupted write that may have been forwarded.
  [[nodiscard]] Duration get_effect_deadline() const;
  [[nodiscard]] std::string to_string() const;
};

class OperationHistory {
 public:
  explicit OperationHistory(const Simulator& simulator) : simulator_(simulator) {}

  // The reference stays valid.
  Operation& record_invocation(Operation operation);
  void record_response(Operation& operation);
  // Adds a successful `observation` that holds at some moment from `first` to now.
  void record_observation(const Operation& first, Operation observation);
  // Adds a read that holds at some moment between two past times.
  void record_past_read(Operation read, Duration earliest_time, Duration latest_time);

  [[nodiscard]] const std::deque<Operation>& get_operations() const { return operations_; }
  [[nodiscard]] uint32_t compute_digest() const;

 private:
  uint64_t record_event();  // Returns its index.

  const Simulator& simulator_;
  std::deque<Operation> operations_;
  std::vector<Duration> event_times_;
};

}  // namespace rollfs

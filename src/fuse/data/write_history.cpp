#include "fuse/data/write_history.h"

namespace rollfs {
namespace {

// Indexed by the key of an entry of EntryKind::kWriteHistory.
using HistoryValues = std::array<uint64_t, 3>;

constexpr uint64_t kUnknownWriteSize = UINT64_MAX;

HistoryValues encode_history(const WriteHistory& history) {
  return {history.append_offsets.min, history.append_offsets.max,
          history.last_write_size ? *history.last_write_size : kUnknownWriteSize};
}

WriteHistory decode_history(const HistoryValues& values) {
  const auto [min_offset, max_offset, write_size] = values;
  return {{min_offset, max_offset},
          write_size == kUnknownWriteSize ? std::nullopt : std::optional<uint32_t>(write_size)};
}

}  // namespace

void update_recorded_history(RecoveryRecord& record, KernelInodeId inode,
                             const WriteHistory& previous, const WriteHistory& history) {
  if (history == WriteHistory()) {
    record.erase_entries(EntryKind::kWriteHistory, inode);
    return;
  }
  const HistoryValues previous_values = encode_history(previous);
  const HistoryValues values = encode_history(history);
  for (size_t key = 0; key < values.size(); ++key) {
    if (values.at(key) != previous_values.at(key)) {
      record.set_entry(EntryKind::kWriteHistory, inode, key, values.at(key));
    }
  }
}

std::map<KernelInodeId, WriteHistory> read_recorded_histories(RecoveryRecord& record) {
  std::map<KernelInodeId, WriteHistory> histories;
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kWriteHistory)) {
    WriteHistory& history = histories[entry.inode];
    HistoryValues values = encode_history(history);
    values.at(entry.key) = entry.value;
    history = decode_history(values);
  }
  return histories;
}

}  // namespace rollfs

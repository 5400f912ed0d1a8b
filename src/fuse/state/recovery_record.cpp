#include "fuse/state/recovery_record.h"

#include "base/log.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {
namespace {

// A NameSlot is one of these plus an index.
constexpr uint32_t kFirstShortSlot = 1;
constexpr uint32_t kFirstLongSlot = kFirstShortSlot + RecoveryMemory::kShortNameCapacity;

template <typename Name>
Name make_name(KernelInodeId inode, KernelInodeId parent, std::string_view text) {
  Name name{static_cast<uint32_t>(inode), static_cast<uint32_t>(parent)};
  name.size = text.copy(name.text.data(), name.text.size());
  return name;
}

}  // namespace

void RecoveryRecord::reset_memory(RecoveryMemory& memory) {
  memory.set_invalid();
  memory.inode_limit = memory.short_names.limit = memory.long_names.limit = memory.entries.limit =
      0;
  memory.changes.limit = 0;
  memory.repeated_request_count = 0;
  adopt_memory(memory, nullptr);
}

void RecoveryRecord::adopt_memory(RecoveryMemory& memory, const NameVisitor& visit_name) {
  CHECK(std::exchange(memory_, &memory) == nullptr);
  const auto make_visitor = [&](uint32_t first_slot) {
    return [&visit_name, first_slot](uint32_t index, const auto& name) {
      visit_name(first_slot + index, name.inode, name.parent, {name.text.data(), name.size});
    };
  };
  short_names_.attach_array(memory.short_names, make_visitor(kFirstShortSlot));
  long_names_.attach_array(memory.long_names, make_visitor(kFirstLongSlot));
  entries_.attach_array(memory.entries, [&](uint32_t index, const RecordedEntry& entry) {
    entry_indexes_[{entry.kind, entry.inode, entry.key}] = index;
  });
  changes_.attach_array(memory.changes, [&](uint32_t index, const RecordedChange& change) {
    if (change.created_inode != 0) {
      creation_indexes_[change.created_inode] = index;
    } else {
      inherited_change_indexes_[change.request_id] = index;
    }
  });
}

RecordedChange* RecoveryRecord::begin_change(uint64_t request_id) {
  if (memory_ == nullptr) {
    return nullptr;
  }
  const auto inherited = inherited_change_indexes_.extract(request_id);
  const std::optional<uint32_t> index =
      inherited ? inherited.mapped() : changes_.insert({.request_id = request_id});
  if (!index) {
    handle_overflow(RecoveryMemory::kChangeCapacity, "pending changes");
    return nullptr;
  }
  RecordedChange& change = changes_.get_value(*index);
  change.slot_index = *index;
  return &change;
}

void RecoveryRecord::erase_inherited_changes() {
  for (const auto& [request_id, index] : inherited_change_indexes_) {
    changes_.erase(index);
  }
  inherited_change_indexes_.clear();
}

void RecoveryRecord::keep_creation(const ChangeReceipt& receipt, KernelInodeId inode,
                                   uint32_t thread_id) {
  end_creation(inode);  // A daemon can have crashed before it published that inode.
  if (const auto index = changes_.insert({.receipt = receipt,
                                          .created_inode = static_cast<uint32_t>(inode),
                                          .creator_thread_id = thread_id})) {
    creation_indexes_[inode] = *index;
  } else {
    handle_overflow(RecoveryMemory::kChangeCapacity, "pending changes");
  }
}

const ChangeReceipt* RecoveryRecord::find_creation(KernelInodeId inode, uint32_t thread_id) {
  const auto found = creation_indexes_.find(inode);
  if (found == creation_indexes_.end()) {
    return nullptr;
  }
  const RecordedChange& change = changes_.get_value(found->second);
  return change.creator_thread_id == thread_id && change.receipt.inode == get_inode(inode).id
             ? &change.receipt
             : nullptr;
}

void RecoveryRecord::end_creation(KernelInodeId inode) {
  if (const auto found = creation_indexes_.find(inode); found != creation_indexes_.end()) {
    changes_.erase(found->second);
    creation_indexes_.erase(found);
  }
}

void RecoveryRecord::handle_overflow(uint32_t capacity, std::string_view content) {
  if (memory_->validity_tag != 0) {
    log_error("a crash of the daemon will end the mount: it has over {} {}", capacity, content);
    memory_->set_invalid();
  }
}

RecordedInode& RecoveryRecord::add_inode(KernelInodeId inode) {
  if (memory_ == nullptr) {
    return discarded_inode_ = {};
  }
  for (KernelInodeId index = memory_->inode_limit; index <= inode; ++index) {
    memory_->inodes.at(index) = {};
  }
  order_stores();
  memory_->inode_limit = inode + 1;
  return memory_->inodes[inode];
}

void RecoveryRecord::erase_inode(KernelInodeId inode) {
  RecordedInode& state = get_inode(inode);
  state.was_snapshot_inode |= is_snapshot_inode(state.id);
  order_stores();
  state.lookup_count = 0;
  order_stores();
  state = {.was_snapshot_inode = state.was_snapshot_inode};
  end_creation(inode);
}

RecoveryRecord::NameSlot RecoveryRecord::insert_name(KernelInodeId inode, KernelInodeId parent,
                                                     std::string_view text) {
  if (memory_ == nullptr) {
    return 0;
  }
  if (text.size() <= sizeof(ShortRecordedName::text)) {
    const auto index = short_names_.insert(make_name<ShortRecordedName>(inode, parent, text));
    return index ? kFirstShortSlot + *index : 0;
  }
  const auto index = long_names_.insert(make_name<LongRecordedName>(inode, parent, text));
  return index ? kFirstLongSlot + *index : 0;
}

void RecoveryRecord::erase_name(NameSlot slot) {
  if (slot >= kFirstLongSlot) {
    long_names_.erase(slot - kFirstLongSlot);
  } else if (slot >= kFirstShortSlot) {
    short_names_.erase(slot - kFirstShortSlot);
  }
}

void RecoveryRecord::set_entry(EntryKind kind, KernelInodeId inode, uint64_t key, uint64_t value) {
  if (memory_ == nullptr) {
    return;
  }
  if (const auto found = entry_indexes_.find({kind, inode, key}); found != entry_indexes_.end()) {
    entries_.get_value(found->second).value = value;
  } else if (const auto index = entries_.insert({kind, static_cast<uint32_t>(inode), key, value})) {
    entry_indexes_[{kind, inode, key}] = *index;
  } else {
    handle_overflow(RecoveryMemory::kEntryCapacity, "file locks and errors");
  }
}

void RecoveryRecord::erase_entry(EntryKind kind, KernelInodeId inode, uint64_t key) {
  if (const auto found = entry_indexes_.find({kind, inode, key}); found != entry_indexes_.end()) {
    entries_.erase(found->second);
    entry_indexes_.erase(found);
  }
}

void RecoveryRecord::erase_entries(EntryKind kind, KernelInodeId inode) {
  const auto end = entry_indexes_.lower_bound({kind, inode + 1, 0});
  for (auto entry = entry_indexes_.lower_bound({kind, inode, 0}); entry != end;) {
    entries_.erase(entry->second);
    entry = entry_indexes_.erase(entry);
  }
}

std::vector<RecordedEntry> RecoveryRecord::list_entries(EntryKind kind) {
  std::vector<RecordedEntry> entries;
  for (const auto& [key, index] : entry_indexes_) {
    if (std::get<EntryKind>(key) == kind) {
      entries.push_back(entries_.get_value(index));
    }
  }
  return entries;
}

}  // namespace rollfs

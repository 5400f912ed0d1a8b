#include "fuse/state/inode_table.h"

#include <boost/container_hash/hash.hpp>

#include "fuse/state/shared_state.h"

namespace rollfs {
namespace {

constexpr StateSection kInodeSection{"fuse.inodes", SectionKind::kMandatory};
constexpr StateSection kSnapshotIndexSection{"fuse.snapshot_indexes"};

}  // namespace

size_t InodeTable::Hash::operator()(NameView name) const {
  size_t hash = std::hash<std::string_view>()(name.text);
  boost::hash_combine(hash, name.parent);
  return hash;
}

InodeTable::InodeTable() : inodes_(FUSE_ROOT_ID) {
  CHECK(add_lookup(kRootInode, /*is_directory=*/true).value() == FUSE_ROOT_ID);
}

KernelInodeId InodeTable::find_inode(InodeId id) const {
  const auto found = inodes_by_id_.find(id);
  return found == inodes_by_id_.end() ? 0 : found->second;
}

void InodeTable::export_inodes(NodeIdArray* node_ids) {
  node_ids_ = node_ids;
  for (KernelInodeId inode = FUSE_ROOT_ID; is_exported() && inode < inodes_.size(); ++inode) {
    if (inode == FUSE_ROOT_ID || inodes_[inode].lookup_count > 0) {
      insert_node_id(inode);
    }
  }
}

void InodeTable::insert_node_id(KernelInodeId inode) {
  node_ids_->store(inode, get_node_id(inode));
  inodes_by_node_id_[get_node_id(inode)] = inode;
}

KernelInodeId InodeTable::find_node_id(FuseNodeId node_id) const {
  const auto found = inodes_by_node_id_.find(node_id);
  return found == inodes_by_node_id_.end() ? 0 : found->second;
}

Result<KernelInodeId> InodeTable::add_lookup(InodeId id, bool is_directory) {
  KernelInodeId inode = find_inode(id);
  if (inode == 0) {
    if (is_exported() && find_node_id(make_persistent_node_id(id)) != 0) {
      return make_error(ESTALE, "a freed file still has the node identifier of inode {}",
                        id.number);
    }
    std::optional<KernelInodeId> index = unused_ids_.take_index(id);
    for (; !index; index = unused_ids_.take_index(id)) {
      if (inodes_.size() == kKernelInodeIdLimit) {
        return make_error(ENFILE, "the kernel references {} inodes, the maximum", inodes_.size());
      }
      unused_ids_.add_new_index(inodes_.size());
      inodes_.emplace_back();
    }
    inode = *index;
    inodes_[inode] = {.id = id, .is_directory = is_directory};
    inodes_by_id_.emplace(id, inode);
    non_directory_count_ += is_directory ? 0 : 1;
    if (is_exported()) {
      insert_node_id(inode);
    }
  }
  ++inodes_[inode].lookup_count;
  inodes_[inode].is_recently_used = true;
  return inode;
}

void InodeTable::erase_inode(KernelInodeId inode) {
  mark_freed(inode);
  remove_names(inode);
  record_.erase_inode(inode);
  if (is_exported()) {
    inodes_by_node_id_.erase(get_node_id(inode));
  }
  non_directory_count_ -= get_inode(inode).is_directory ? 0 : 1;
  const bool was_snapshot_inode = is_snapshot_inode(get_inode(inode).id);
  get_inode(inode) = {.was_snapshot_inode = was_snapshot_inode};
  if (const auto reservation = reserved_ids_.find(inode); reservation != reserved_ids_.end()) {
    reservation->second.is_erased = true;
  } else {
    unused_ids_.return_index(inode, was_snapshot_inode);
  }
}

void InodeTable::reserve_ids(std::span<const KernelInodeId> inodes) {
  for (const KernelInodeId inode : inodes) {
    ++reserved_ids_[inode].count;
  }
}

void InodeTable::release_ids(std::span<const KernelInodeId> inodes) {
  for (const KernelInodeId inode : inodes) {
    if (IdReservation& reservation = reserved_ids_.at(inode); --reservation.count == 0) {
      if (reservation.is_erased) {
        unused_ids_.return_index(inode, get_inode(inode).was_snapshot_inode);
      }
      reserved_ids_.erase(inode);
    }
  }
}

void InodeTable::mark_immutable(KernelInodeId inode) {
  get_inode(inode).is_immutable = record_.get_inode(inode).is_immutable = true;
}

void InodeTable::mark_freed(KernelInodeId inode) {
  // A file whose creation was lost can have a successor with the same InodeId.
  if (const InodeId id = get_inode(inode).id; find_inode(id) == inode) {
    inodes_by_id_.erase(id);
    record_.get_inode(inode).is_freed = true;
  }
}

void InodeTable::record_loss(KernelInodeId inode) {
  record_.get_inode(inode).loss_count = ++get_inode(inode).loss_count;
}

void InodeTable::set_name(NameView name, KernelInodeId inode) {
  if (const auto found = inodes_by_name_.find(name); found != inodes_by_name_.end()) {
    if ((*found)->inode == inode) {
      return;
    }
    remove_name(name);
  }
  if (get_inode(inode).is_directory) {
    remove_names(inode);
  }
  publish_name(*insert_name(name, inode));
}

InodeTable::NameEntry* InodeTable::insert_name(NameView name, KernelInodeId inode) {
  std::unique_ptr<NameEntry> new_entry =
      spare_entry_ ? std::move(spare_entry_) : std::make_unique<NameEntry>();
  new_entry->parent = name.parent;
  new_entry->text = name.text;
  new_entry->inode = static_cast<uint32_t>(inode);
  new_entry->slot = 0;
  new_entry->share_expiry = {};
  const auto [entry, is_inserted] = inodes_by_name_.insert(std::move(new_entry));
  if (!is_inserted) {
    return nullptr;
  }
  get_inode(inode).names.push_back(entry->get());
  return entry->get();
}

void InodeTable::publish_name(NameEntry& entry) {
  entry.slot = record_.insert_name(entry.inode, entry.parent, entry.text);
}

KernelInodeId InodeTable::find_name(NameView name) const {
  const auto found = inodes_by_name_.find(name);
  return found == inodes_by_name_.end() ? 0 : (*found)->inode;
}

KernelInodeId InodeTable::remove_name(NameView name) {
  const auto found = inodes_by_name_.find(name);
  if (found == inodes_by_name_.end()) {
    return 0;
  }
  const KernelInodeId inode = (*found)->inode;
  auto& names = get_inode(inode).names;
  names.erase(std::find(names.begin(), names.end(), found->get()));
  record_.erase_name((*found)->slot);
  // NOLINTNEXTLINE(*-const-cast): erasing by iterator does not hash the element.
  spare_entry_ = std::move(const_cast<std::unique_ptr<NameEntry>&>(*found));
  inodes_by_name_.erase(found);
  return inode;
}

void InodeTable::remove_names(KernelInodeId inode) {
  auto& names = get_inode(inode).names;
  for (const Name* name : names) {
    const auto found = inodes_by_name_.find(*name);
    record_.erase_name((*found)->slot);
    inodes_by_name_.erase(found);
  }
  names.clear();
}

std::vector<Name> InodeTable::list_names(KernelInodeId inode) const {
  std::vector<Name> names;
  for (const Name* name : inodes_.at(inode).names) {
    names.push_back(*name);
  }
  return names;
}

void InodeTable::set_share_expiry(NameView name, TimePoint expiry) {
  if (const auto found = inodes_by_name_.find(name); found != inodes_by_name_.end()) {
    (*found)->share_expiry = expiry;
  }
}

void InodeTable::set_all_share_expiries(TimePoint min_expiry) {
  for (const std::unique_ptr<NameEntry>& entry : inodes_by_name_) {
    entry->share_expiry = std::max(entry->share_expiry, min_expiry);
  }
}

TimePoint InodeTable::find_share_expiry(NameView name) const {
  const auto found = inodes_by_name_.find(name);
  return found == inodes_by_name_.end() ? TimePoint() : (*found)->share_expiry;
}

void InodeTable::save_state(StateWriter& writer,
                            const std::function<bool(KernelInodeId)>& has_daemon_reference) const {
  std::vector<KernelInodeId> snapshot_indexes;
  writer.write_section(kInodeSection, [&] {
    writer.write_count(inodes_.size() - FUSE_ROOT_ID);
    for (KernelInodeId inode = FUSE_ROOT_ID; inode < inodes_.size(); ++inode) {
      const KernelInode& state = inodes_[inode];
      const bool omits_reference =
          state.lookup_count > 1 && has_daemon_reference && has_daemon_reference(inode);
      writer.write(state.lookup_count - (omits_reference ? 1 : 0));
      if (state.was_snapshot_inode) {
        snapshot_indexes.push_back(inode);
      }
      if (state.lookup_count == 0 && inode != FUSE_ROOT_ID) {
        continue;
      }
      const bool is_freed = find_inode(state.id) != inode;
      writer.write(state.id.number, state.id.generation, is_freed, state);
      writer.write_count(state.names.size());
      for (const Name* name : state.names) {
        writer.write(*name);
      }
    }
  });
  if (!snapshot_indexes.empty()) {
    writer.write_section(kSnapshotIndexSection, [&] { writer.write(snapshot_indexes); });
  }
}

void InodeTable::restore_state(StateReader& reader) {
  reader.read_section(kInodeSection, [&] {
    const size_t count = reader.read_count();
    if (!reader.require(count > 0 && count < kKernelInodeIdLimit,
                        "the inode count is out of range")) {
      return;
    }
    clear_elements();
    inodes_by_id_.reserve(count);
    inodes_by_name_.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      restore_inode(reader);
    }
  });
  reader.read_section(kSnapshotIndexSection, [&] {
    for (const KernelInodeId inode : reader.read<std::vector<KernelInodeId>>()) {
      if (reader.require(inode < inodes_.size(), "the index of a snapshot's inode is unknown")) {
        inodes_[inode].was_snapshot_inode = true;
      }
    }
  });
  return_unused_ids();
}

void InodeTable::return_unused_ids() {
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < inodes_.size(); ++inode) {
    if (inodes_[inode].lookup_count == 0) {
      unused_ids_.return_index(inode, inodes_[inode].was_snapshot_inode);
    }
  }
}

void InodeTable::restore_inode(StateReader& reader) {
  const KernelInodeId inode = inodes_.size();
  KernelInode& state = inodes_.emplace_back();
  reader.read_into(state.lookup_count);
  if (state.lookup_count == 0 && inode != FUSE_ROOT_ID) {
    return;
  }
  bool is_freed = false;
  reader.read_into(state.id.number, state.id.generation, is_freed, state);
  reader.require(is_freed || inodes_by_id_.emplace(state.id, inode).second, "an inode is repeated");
  non_directory_count_ += state.is_directory ? 0 : 1;
  for (size_t count = reader.read_count(); count > 0; --count) {
    reader.require(insert_name(reader.read<Name>(), inode) != nullptr, "a name is repeated");
  }
}

void InodeTable::clear_elements() {
  inodes_.assign(FUSE_ROOT_ID, {});
  unused_ids_ = {};
  inodes_by_id_.clear();
  inodes_by_name_.clear();
  non_directory_count_ = 0;
}

void InodeTable::publish_inode(KernelInodeId inode) {
  const KernelInode& state = get_inode(inode);
  RecordedInode& recorded = record_.get_inode(inode);
  recorded.id = state.id;
  recorded.is_directory = state.is_directory;
  recorded.is_immutable = state.is_immutable;
  recorded.next_handle_number = state.next_handle_number;
  order_stores();
  recorded.lookup_count = state.lookup_count;
}

void InodeTable::publish_state(RecoveryMemory& memory) {
  record_.reset_memory(memory);
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < inodes_.size(); ++inode) {
    const KernelInode& state = inodes_[inode];
    publish_inode(inode);
    RecordedInode& recorded = record_.get_inode(inode);
    recorded.loss_count = state.loss_count;
    recorded.was_snapshot_inode = state.was_snapshot_inode;
    recorded.is_freed = state.lookup_count > 0 && find_inode(state.id) != inode;
  }
  for (const std::unique_ptr<NameEntry>& entry : inodes_by_name_) {
    publish_name(*entry);
  }
}

std::map<RecoveryRecord::NameSlot, Name> InodeTable::recover_state(RecoveryMemory& memory) {
  clear_elements();
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < memory.inode_limit; ++inode) {
    RecordedInode& recorded = memory.inodes.at(inode);
    if (recorded.lookup_count == 0 && inode != FUSE_ROOT_ID) {
      recorded = {.was_snapshot_inode = recorded.was_snapshot_inode};
      inodes_.push_back({.was_snapshot_inode = recorded.was_snapshot_inode});
      continue;
    }
    inodes_.push_back({.id = recorded.id,
                       .lookup_count = recorded.lookup_count,
                       .open_count = recorded.open_count,
                       .read_write_count = recorded.read_write_count,
                       .loss_count = recorded.loss_count,
                       .next_handle_number = recorded.next_handle_number,
                       .needs_flush = true,
                       .is_directory = recorded.is_directory,
                       .has_cached_attributes = true,
                       .is_immutable = recorded.is_immutable});
    non_directory_count_ += recorded.is_directory ? 0 : 1;
    if (!recorded.is_freed) {
      inodes_by_id_.emplace(recorded.id, inode);
    }
  }
  return_unused_ids();
  export_inodes(node_ids_);
  // The name of a new inode precedes the inode in the record.
  std::vector<RecoveryRecord::NameSlot> unused_slots;
  std::map<RecoveryRecord::NameSlot, Name> absent_names;
  record_.adopt_memory(memory, [&](RecoveryRecord::NameSlot slot, KernelInodeId inode,
                                   KernelInodeId parent, std::string_view text) {
    const bool is_known =
        std::max(inode, parent) < inodes_.size() && inodes_[inode].lookup_count > 0;
    if (NameEntry* entry = is_known ? insert_name({parent, text}, inode) : nullptr) {
      entry->slot = slot;
    } else if (inode == 0 && parent < inodes_.size()) {
      absent_names[slot] = {parent, std::string(text)};
    } else {
      unused_slots.push_back(slot);
    }
  });
  for (const RecoveryRecord::NameSlot slot : unused_slots) {
    record_.erase_name(slot);
  }
  return absent_names;
}

}  // namespace rollfs

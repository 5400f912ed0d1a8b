#include "fuse/mapping/store_errors.h"

#include "base/log.h"
#include "base/probe.h"
#include "fuse/protocol/file_handle.h"

namespace rollfs {
namespace {

constexpr SnapshotSection kStoreInodeSection{.tag = "fuse.inodes_with_lost_stores"};
// Stands for a call without a descriptor. Serial numbers have 31 bits.
constexpr uint32_t kNoHandle = UINT32_MAX;

}  // namespace

void StoreErrors::record_lost_stores(KernelInodeId inode, const Error& error) {
  count_probe("fuse.mapped_stores_lost");
  if (inodes_with_lost_stores_.insert(inode).second || !losses_[inode].notified_handles.empty()) {
    const RecordNumber number = table_.get_inode(inode).id.number;
    log_warning("stores to a mapping of inode {} are lost: {}", number, error.to_string());
    signaler_.add_file(number);
  }
  record_lost_change(inode, error.code == ENOSPC ? ENOSPC : EIO);
}

void StoreErrors::record_lost_change(KernelInodeId inode, int error_code) {
  losses_[inode] = {.error_code = error_code,
                    .handle_limit = table_.get_inode(inode).next_handle_number};
  publish_loss(inode);
}

void StoreErrors::erase_inode(KernelInodeId inode) {
  if (losses_.erase(inode) == 0) {
    return;
  }
  inodes_with_lost_stores_.erase(inode);
  for (const EntryKind kind :
       {EntryKind::kLostStores, EntryKind::kNotifiedHandle, EntryKind::kLostChange}) {
    table_.get_record().erase_entries(kind, inode);
  }
}

void StoreErrors::publish_loss(KernelInodeId inode) {
  RecoveryRecord& record = table_.get_record();
  const Loss& loss = losses_.at(inode);
  record.erase_entries(EntryKind::kNotifiedHandle, inode);
  record.set_entry(EntryKind::kLostChange, inode, 0,
                   (static_cast<uint64_t>(loss.error_code) << 32U) | loss.handle_limit);
  if (inodes_with_lost_stores_.contains(inode)) {
    record.set_entry(EntryKind::kLostStores, inode, 0);
  }
  for (const uint32_t handle : loss.notified_handles) {
    record.set_entry(EntryKind::kNotifiedHandle, inode, handle);
  }
}

// If a crash prevents the reply, the call fails with EIO all the same.
bool StoreErrors::notify_handle(KernelInodeId inode, uint32_t handle) {
  table_.get_record().set_entry(EntryKind::kNotifiedHandle, inode, handle);
  return losses_.at(inode).notified_handles.insert(handle).second;
}

Result<> StoreErrors::take_error(KernelInodeId inode, uint64_t file_handle) {
  const auto found = losses_.find(inode);
  if (found == losses_.end()) {
    return {};
  }
  const Loss& loss = found->second;
  const uint32_t handle = decode_file_handle(file_handle).serial_number;
  // As on a local filesystem, a later descriptor gets an error that no other has got.
  if ((handle < loss.handle_limit || loss.notified_handles.empty()) &&
      notify_handle(inode, handle)) {
    return make_error(loss.error_code);
  }
  return {};
}

Result<> StoreErrors::check_request(const Request& request) {
  ArgumentReader arguments(request.arguments);
  switch (request.header.opcode) {
    case FUSE_READ:
      return request.is_page_read()
                 ? check_descriptor(request.header.nodeid, arguments.read<fuse_read_in>().fh)
                 : Result<>();
    case FUSE_LINK:
      return check_publication(arguments.read<fuse_link_in>().oldnodeid);
    case FUSE_RENAME:
      arguments.read<fuse_rename_in>();
      return check_rename({request.header.nodeid, arguments.read_string()});
    case FUSE_RENAME2:
      arguments.read<fuse_rename2_in>();
      return check_rename({request.header.nodeid, arguments.read_string()});
    default:
      return {};
  }
}

Result<> StoreErrors::check_descriptor(KernelInodeId inode, uint64_t file_handle) const {
  if (!inodes_with_lost_stores_.contains(inode)) {
    return {};
  }
  const Loss& loss = losses_.at(inode);
  const uint32_t handle = decode_file_handle(file_handle).serial_number;
  if (handle < loss.handle_limit && !loss.notified_handles.contains(handle)) {
    return make_error(loss.error_code);
  }
  return {};
}

Result<> StoreErrors::check_publication(KernelInodeId inode) {
  if (!inodes_with_lost_stores_.contains(inode) || !losses_.at(inode).notified_handles.empty()) {
    return {};
  }
  notify_handle(inode, kNoHandle);
  return make_error(losses_.at(inode).error_code);
}

Result<> StoreErrors::check_rename(NameView source) {
  for (const KernelInodeId inode : inodes_with_lost_stores_) {
    if (std::ranges::any_of(table_.get_inode(inode).names,
                            [&](const Name* name) { return NameView(*name) == source; })) {
      return check_publication(inode);
    }
  }
  return {};
}

void StoreErrors::save_state(SnapshotWriter& writer) const {
  writer.write(losses_);
  writer.write_section(kStoreInodeSection, [&] { writer.write(inodes_with_lost_stores_); });
}

void StoreErrors::restore_state(SnapshotReader& reader) {
  reader.read_into(losses_);
  reader.read_section(kStoreInodeSection, [&] { reader.read_into(inodes_with_lost_stores_); });
  for (const KernelInodeId inode : inodes_with_lost_stores_) {
    reader.require(losses_.contains(inode) && inode < table_.get_id_limit(),
                   "an inode with lost stores is unknown or has no error");
  }
}

void StoreErrors::publish_state() {
  for (const auto& [inode, loss] : losses_) {
    publish_loss(inode);
  }
}

void StoreErrors::recover_state() {
  RecoveryRecord& record = table_.get_record();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostChange)) {
    losses_[entry.inode] = {.error_code = static_cast<int>(entry.value >> 32U),
                            .handle_limit = static_cast<uint32_t>(entry.value)};
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kNotifiedHandle)) {
    losses_.at(entry.inode).notified_handles.insert(entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostStores)) {
    inodes_with_lost_stores_.insert(entry.inode);
  }
  // The crash can have interrupted the erasure of an inode.
  for (const auto& [inode, loss] : std::map(losses_)) {
    if (table_.get_inode(inode).lookup_count == 0) {
      erase_inode(inode);
    }
  }
}

}  // namespace rollfs

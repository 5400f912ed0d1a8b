#include "fuse/data/store_errors.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/protocol/file_handle.h"

namespace rollfs {
namespace {

constexpr StateSection kStoreInodeSection{.tag = "fuse.inodes_with_lost_stores"};
constexpr StateSection kUnreportedLossSection{"fuse.unreported_losses", SectionKind::kCritical};
constexpr StateSection kSharedLossSection{.tag = "fuse.shared_losses"};
constexpr StateSection kMappingInodeSection{.tag = "fuse.inodes_with_lost_mappings"};
// In the value of EntryKind::kUnreportedLoss.
constexpr uint64_t kIncludesDataFlag = 1U << 31U;
constexpr uint64_t kSharedFlag = 1U << 30U;
// Stands for a call without a descriptor. Serial numbers have 31 bits.
constexpr uint32_t kNoHandle = UINT32_MAX;

}  // namespace

void StoreErrors::record_lost_stores(KernelInodeId inode, const Error& error) {
  count_probe("fuse.mapped_stores_lost");
  const InodeId id = table_.get_inode(inode).id;
  if (signaled_inodes_.insert(inode).second || !losses_[inode].notified_handles.empty()) {
    log_warning("stores to a mapping of inode {} are lost: {}", id.number, error.to_string());
    signaler_.add_file(id.number);
  }
  count_writers(inode);
  inodes_with_lost_mappings_.insert(inode);
  record_loss(id, inode, {error.code == ENOSPC ? ENOSPC : EIO, /*includes_data=*/true});
}

void StoreErrors::record_failed_stores(KernelInodeId inode, const Error& error) {
  record_member_loss(table_.get_inode(inode).id);
  record_lost_stores(inode, error);
}

void StoreErrors::record_possible_loss(InodeId id) {
  // After has_lost_data(), a new entry in `losses_` would also fail closes and page faults.
  if (const KernelInodeId inode = table_.find_inode(id); inode != 0 && !has_lost_data(inode)) {
    record_descriptor_error(inode, EIO);
  }
  record_member_loss(id);
}

void StoreErrors::record_descriptor_error(KernelInodeId inode, int error_code) {
  losses_[inode] = {.error_code = error_code,
                    .handle_limit = table_.get_inode(inode).next_handle_number};
  publish_loss(inode);
}

void StoreErrors::record_member_loss(InodeId id) {
  add_unreported_loss(id, {EIO, /*includes_data=*/true});
  start_sharing(id, std::nullopt);
}

void StoreErrors::record_loss(InodeId id, KernelInodeId inode, UnreportedLoss loss) {
  if (inode != 0) {
    if (loss.includes_data) {
      inodes_with_lost_stores_.insert(inode);
    }
    record_descriptor_error(inode, loss.error_code);
  }
  if (inode == table_.find_inode(id)) {  // Else the file is freed.
    add_unreported_loss(id, loss);
    if (loss.includes_data) {
      start_sharing(id, failure_time_);
    }
  }
}

void StoreErrors::add_unreported_loss(InodeId id, UnreportedLoss loss) {
  loss.includes_data |= !check_publication(id);
  if (const auto old = unreported_losses_.lower_bound({id.number, 0});
      old != unreported_losses_.end() && old->first.number == id.number && old->first != id) {
    clear_unreported_loss(old->first, 0);
  }
  unreported_losses_[id] = loss;
  publish_unreported_loss(id);
}

void StoreErrors::publish_unreported_loss(InodeId id) {
  const UnreportedLoss& loss = unreported_losses_.at(id);
  table_.get_record().set_entry(
      EntryKind::kUnreportedLoss, 0, id.number,
      (uint64_t{id.generation} << 32U) | (loss.includes_data ? kIncludesDataFlag : 0) |
          (shared_losses_.contains(id) ? kSharedFlag : 0) | static_cast<uint64_t>(loss.error_code));
}

void StoreErrors::clear_unreported_loss(InodeId id, KernelInodeId inode) {
  if (unreported_losses_.erase(id) == 0) {
    return;
  }
  unshared_losses_.erase(id);
  shared_losses_.erase(id);
  table_.get_record().erase_entry(EntryKind::kUnreportedLoss, 0, id.number);
  if (const auto loss = losses_.find(inode);
      loss != losses_.end() && loss->second.notified_handles.empty()) {
    notify_handle(inode, kNoHandle);
  }
}

void StoreErrors::clear_lost_data(KernelInodeId inode) {
  if (!check_publication(table_.get_inode(inode).id)) {
    clear_unreported_loss(table_.get_inode(inode).id, inode);
  }
}

void StoreErrors::clear_losses_of_freed_files() {
  for (const auto& [inode, loss] : losses_) {
    if (table_.find_inode(table_.get_inode(inode).id) == 0) {
      clear_unreported_loss(table_.get_inode(inode).id, inode);
    }
  }
}

void StoreErrors::erase_inode(KernelInodeId inode) {
  reports_.erase_inode(inode);
  if (losses_.erase(inode) == 0) {
    return;
  }
  inodes_with_lost_stores_.erase(inode);
  inodes_with_lost_mappings_.erase(inode);
  signaled_inodes_.erase(inode);
  writers_.erase(inode);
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
    record.set_entry(EntryKind::kLostStores, inode, 0, has_lost_mapped_stores(inode) ? 1 : 0);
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

bool StoreErrors::has_local_report(KernelInodeId inode) const {
  const std::set<uint32_t>& handles = losses_.at(inode).notified_handles;
  return handles.size() > handles.count(kNoHandle);
}

Result<> StoreErrors::take_error(KernelInodeId inode, uint64_t file_handle) {
  Result<> result;
  const uint32_t handle = decode_file_handle(file_handle).serial_number;
  if (const auto loss = losses_.find(inode);
      loss != losses_.end() && handle < loss->second.handle_limit && notify_handle(inode, handle)) {
    result = make_error(loss->second.error_code);
  }
  if (const auto loss = unreported_losses_.find(table_.get_inode(inode).id);
      loss != unreported_losses_.end()) {
    result = make_error(loss->second.error_code);
    start_call(acknowledge_loss(inode));  // The loss can be newer than the FSYNC.
    if (losses_.contains(inode)) {
      notify_handle(inode, handle);
    }
    clear_unreported_loss(table_.get_inode(inode).id, inode);
  }
  return result;
}

Task<Result<>> StoreErrors::check_request(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const uint32_t opcode = request.header.opcode;
  if (opcode != FUSE_READ && opcode != FUSE_COPY_FILE_RANGE) {
    return Result<>();
  }
  const uint64_t file_handle = opcode == FUSE_READ
                                   ? request.get_argument<fuse_read_in>().fh
                                   : request.get_argument<fuse_copy_file_range_in>().fh_in;
  Result<> result = check_descriptor(inode, file_handle);
  if (result || request.is_page_read()) {
    return result;
  }
  return check_read(inode, file_handle);
}

Task<Result<>> StoreErrors::check_read(KernelInodeId inode, uint64_t file_handle) {
  const auto has_no_writer = [&] {
    return has_lost_mapped_stores(inode) && table_.get_inode(inode).read_write_count == 0;
  };
  if (has_no_writer()) {
    const InodeId id = table_.get_inode(inode).id;
    CO_TRY(co_await clear_obsolete_loss(id));
    if (has_no_writer() && check_publication(id)) {
      clear_lost_mappings(inode);
    }
  }
  co_return has_lost_mapped_stores(inode) ? check_descriptor(inode, file_handle) : Result<>();
}

void StoreErrors::clear_lost_mappings(KernelInodeId inode) {
  inodes_with_lost_mappings_.erase(inode);
  writers_[inode] = {};
  table_.get_record().set_entry(EntryKind::kLostStores, inode, 0, 0);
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

Result<> StoreErrors::check_publication(InodeId id) const {
  const auto loss = unreported_losses_.find(id);
  if (loss != unreported_losses_.end() && loss->second.includes_data) {
    return make_error(loss->second.error_code);
  }
  return {};
}

std::vector<StoreErrors::LostDescendant> StoreErrors::list_lost_descendants(
    InodeId directory) const {
  std::vector<LostDescendant> descendants;
  for (const auto& [id, loss] : unreported_losses_) {
    std::set<KernelInodeId> visited_inodes;  // Outdated names can form a cycle.
    std::vector<std::string> path;
    KernelInodeId inode = loss.includes_data ? table_.find_inode(id) : 0;
    while (!table_.get_inode(inode).names.empty() && visited_inodes.insert(inode).second) {
      const Name& name = *table_.get_inode(inode).names.front();
      path.insert(path.begin(), name.text);
      inode = name.parent;
      if (table_.get_inode(inode).id == directory) {
        descendants.push_back({id, loss.error_code, path});
        break;
      }
    }
  }
  return descendants;
}

void StoreErrors::save_state(StateWriter& writer) const {
  writer.write(losses_);
  writer.write_section(kStoreInodeSection, [&] { writer.write(inodes_with_lost_stores_); });
  if (has_lost_stores()) {
    writer.write_section(kMappingInodeSection, [&] { writer.write(inodes_with_lost_mappings_); });
  }
  if (has_unreported_loss()) {
    writer.write_section(kUnreportedLossSection, [&] { writer.write(unreported_losses_); });
    writer.write_section(kSharedLossSection, [&] { writer.write(shared_losses_); });
  }
}

void StoreErrors::restore_state(StateReader& reader) {
  reader.read_into(losses_);
  reader.read_section(kStoreInodeSection, [&] { reader.read_into(inodes_with_lost_stores_); });
  for (const KernelInodeId inode : inodes_with_lost_stores_) {
    reader.require(losses_.contains(inode) && inode < table_.get_id_limit(),
                   "an inode with lost stores is unknown or has no error");
  }
  reader.read_section(kMappingInodeSection, [&] { reader.read_into(inodes_with_lost_mappings_); });
  reader.require(std::ranges::includes(inodes_with_lost_stores_, inodes_with_lost_mappings_),
                 "an inode with a lost mapping has no lost stores");
  reader.read_section(kSharedLossSection, [&] { reader.read_into(shared_losses_); });
  reader.read_section(kUnreportedLossSection, [&] { reader.read_into(unreported_losses_); });
}

void StoreErrors::publish_state() {
  for (const auto& [inode, loss] : losses_) {
    publish_loss(inode);
  }
  for (const auto& [id, loss] : unreported_losses_) {
    publish_unreported_loss(id);
  }
  for (const auto& [id, overrides_report] : unnoticed_losses_) {
    publish_unnoticed_loss(id);
  }
}

void StoreErrors::publish_unnoticed_loss(InodeId id) {
  table_.get_record().set_entry(
      EntryKind::kUnnoticedLoss, 0, id.number,
      (uint64_t{id.generation} << 32U) | (unnoticed_losses_.at(id) ? 1 : 0));
}

void StoreErrors::recover_state() {
  RecoveryRecord& record = table_.get_record();
  detach_filesystem();
  reports_.recover_state();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kMountTag)) {
    (entry.key == kDeferralTagKey ? deferral_tag_ : mount_tag_) = entry.value;
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostChange)) {
    losses_[entry.inode] = {.error_code = static_cast<int>(entry.value >> 32U),
                            .handle_limit = static_cast<uint32_t>(entry.value)};
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kNotifiedHandle)) {
    losses_.at(entry.inode).notified_handles.insert(entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kLostStores)) {
    inodes_with_lost_stores_.insert(entry.inode);
    if (entry.value != 0) {
      inodes_with_lost_mappings_.insert(entry.inode);
    }
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kUnreportedLoss)) {
    const InodeId id{entry.key, static_cast<uint32_t>(entry.value >> 32U)};
    if ((entry.value & kSharedFlag) != 0) {
      shared_losses_.insert(id);
    } else if ((entry.value & kIncludesDataFlag) != 0) {
      unshared_losses_[id] = failure_time_;
    }
    unreported_losses_[id] = {.error_code = static_cast<int>(entry.value & (kSharedFlag - 1)),
                              .includes_data = (entry.value & kIncludesDataFlag) != 0};
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kUnnoticedLoss)) {
    unnoticed_losses_[{entry.key, static_cast<uint32_t>(entry.value >> 32U)}] =
        (entry.value & 1U) != 0;
  }
  // The crash can have interrupted the erasure of an inode.
  for (const auto& [inode, loss] : std::map(losses_)) {
    if (table_.get_inode(inode).lookup_count == 0) {
      erase_inode(inode);
    }
  }
}

}  // namespace rollfs

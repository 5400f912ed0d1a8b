#include "fuse/loss/loss_reports.h"

#include <fcntl.h>

namespace rollfs {
namespace {

uint64_t get_request_id(const Request& request) {
  return request.header.unique & ~kResentRequestFlag;
}

}  // namespace

bool LossReports::allows_acceptance(uint32_t open_flags) {
  return (open_flags & O_ACCMODE) == O_RDONLY ||
         (open_flags & (O_ACCMODE | O_APPEND | O_NONBLOCK)) == (O_WRONLY | O_NONBLOCK);
}

void LossReports::add_descriptor(KernelInodeId inode, uint64_t file_handle) {
  accepting_descriptors_.emplace(inode, file_handle);
  table_.get_record().set_entry(EntryKind::kAcceptingHandle, inode, file_handle);
}

void LossReports::erase_descriptor(KernelInodeId inode, uint64_t file_handle) {
  if (accepting_descriptors_.erase({inode, file_handle}) > 0) {
    table_.get_record().erase_entry(EntryKind::kAcceptingHandle, inode, file_handle);
  }
  if (reporting_requests_.erase({inode, file_handle}) > 0) {
    table_.get_record().erase_entry(EntryKind::kReportingRequest, inode, file_handle);
  }
}

// An OPEN whose reply was not sent has no RELEASE.
void LossReports::erase_inode(KernelInodeId inode) {
  for (auto next = accepting_descriptors_.lower_bound({inode, 0});
       next != accepting_descriptors_.end() && next->first == inode;) {
    erase_descriptor(inode, (next++)->second);
  }
}

LossReports::Descriptor LossReports::get_descriptor(const Request& request) {
  return {request.header.nodeid, request.get_argument<fuse_fsync_in>().fh};
}

bool LossReports::may_accept_loss(const Request& request) const {
  return accepting_descriptors_.contains(get_descriptor(request));
}

void LossReports::begin_report(const Request& request) {
  const auto [inode, file_handle] = get_descriptor(request);
  reporting_requests_[{inode, file_handle}] = get_request_id(request);
  table_.get_record().set_entry(EntryKind::kReportingRequest, inode, file_handle,
                                get_request_id(request));
}

bool LossReports::has_begun_report(const Request& request) const {
  const auto found = reporting_requests_.find(get_descriptor(request));
  return found != reporting_requests_.end() && found->second == get_request_id(request);
}

void LossReports::recover_state() {
  RecoveryRecord& record = table_.get_record();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kAcceptingHandle)) {
    accepting_descriptors_.emplace(entry.inode, entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kReportingRequest)) {
    reporting_requests_[{entry.inode, entry.key}] = entry.value;
  }
}

}  // namespace rollfs

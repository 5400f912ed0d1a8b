#include "fuse/data/loss_reports.h"

#include <fcntl.h>
#include <linux/falloc.h>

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

void LossReports::add_descriptor(KernelInodeId inode, uint64_t file_handle, uint32_t open_flags) {
  written_ends_[{inode, file_handle}] = 0;
  if (allows_acceptance(open_flags)) {
    accepting_descriptors_.emplace(inode, file_handle);
    table_.get_record().set_entry(EntryKind::kAcceptingHandle, inode, file_handle);
  }
}

void LossReports::record_write(const Request& request) {
  if (request.header.opcode == FUSE_WRITE) {
    const auto write = request.get_argument<fuse_write_in>();
    raise_written_end({request.header.nodeid, write.fh}, write.offset + write.size);
  } else if (const auto input = request.get_argument<fuse_fallocate_in>();
             (input.mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0) {
    raise_written_end({request.header.nodeid, input.fh}, input.offset + input.length);
  }
}

void LossReports::raise_written_end(Descriptor descriptor, uint64_t offset) {
  if (const auto end = written_ends_.find(descriptor); end != written_ends_.end()) {
    end->second = std::max(end->second, offset);
  }
}

uint64_t LossReports::get_written_end(const Request& request) const {
  const auto end =
      written_ends_.find({request.header.nodeid, request.get_argument<fuse_flush_in>().fh});
  return end == written_ends_.end() ? 0 : end->second;
}

void LossReports::erase_descriptor(KernelInodeId inode, uint64_t file_handle) {
  written_ends_.erase({inode, file_handle});
  if (accepting_descriptors_.erase({inode, file_handle}) > 0) {
    table_.get_record().erase_entry(EntryKind::kAcceptingHandle, inode, file_handle);
  }
  if (reports_.erase({inode, file_handle}) > 0) {
    table_.get_record().erase_entry(EntryKind::kReportingRequest, inode, file_handle);
  }
}

// An OPEN whose reply was not sent has no RELEASE.
void LossReports::erase_inode(KernelInodeId inode) {
  written_ends_.erase(written_ends_.lower_bound({inode, 0}),
                      written_ends_.lower_bound({inode + 1, 0}));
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

void LossReports::record_report(const Request& request, bool is_late) {
  const auto [inode, file_handle] = get_descriptor(request);
  reports_[{inode, file_handle}] = {get_request_id(request), is_late};
  table_.get_record().set_entry(EntryKind::kReportingRequest, inode, file_handle,
                                get_request_id(request));
}

bool LossReports::has_report(const Request& request, bool is_late) const {
  const auto found = reports_.find(get_descriptor(request));
  return found != reports_.end() && found->second == Report{get_request_id(request), is_late};
}

void LossReports::begin_report(const Request& request) {
  if (!has_begun_late_report(request)) {
    record_report(request, /*is_late=*/false);
  }
}

bool LossReports::has_begun_report(const Request& request) const {
  return has_report(request, /*is_late=*/false);
}

void LossReports::begin_late_report(const Request& request) {
  record_report(request, /*is_late=*/true);
}

bool LossReports::has_begun_late_report(const Request& request) const {
  return has_report(request, /*is_late=*/true);
}

void LossReports::recover_state() {
  RecoveryRecord& record = table_.get_record();
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kAcceptingHandle)) {
    accepting_descriptors_.emplace(entry.inode, entry.key);
  }
  for (const RecordedEntry& entry : record.list_entries(EntryKind::kReportingRequest)) {
    reports_[{entry.inode, entry.key}] = {.request_id = entry.value};
  }
}

}  // namespace rollfs

#include "fuse/state/request_recorder.h"

#include <fcntl.h>

#include "fuse/state/descriptor_counts.h"

namespace rollfs {
namespace {

// Passes each count other than the total that includes a descriptor with `flags`.
void visit_counts(RecordedInode& state, uint32_t flags, const auto& visit) {
  if ((flags & O_ACCMODE) == O_RDWR) {
    visit(state.read_write_count);
  }
  if (const std::optional<ExclusiveUse> use = get_file_use(flags)) {
    visit(use == ExclusiveUse::kWrite ? state.writable_count : state.executing_count);
  }
}

}  // namespace

void RequestRecorder::record_write_back(KernelInodeId inode) {
  mark_inode(inode, &RecordedInode::has_unwritten_stores);
}

void RequestRecorder::record_reply(const Request& request, KernelInodeId entry_inode) {
  const KernelInodeId inode = request.header.nodeid;
  if (entry_inode != 0) {
    table_.publish_inode(entry_inode);
  }
  switch (request.header.opcode) {
    case FUSE_OPEN:
      record_open(inode, request.get_argument<fuse_open_in>().flags);
      [[fallthrough]];
    case FUSE_OPENDIR:
      table_.publish_inode(inode);
      break;
    case FUSE_CREATE:
    case FUSE_TMPFILE: {
      const uint32_t flags = request.get_argument<fuse_create_in>().flags;
      record_open(entry_inode, flags);
      if ((flags & O_TRUNC) != 0) {
        record_data_change(entry_inode);
      }
      break;
    }
    case FUSE_WRITE:
    case FUSE_FALLOCATE:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      record_data_change(inode);
      break;
    case FUSE_COPY_FILE_RANGE:
      record_data_change(request.get_argument<fuse_copy_file_range_in>().nodeid_out);
      break;
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
      remove_outdated_marks(inode);
      break;
    default:
      break;
  }
}

// The total rises first and falls last, so it covers the other counts at any instant.
void RequestRecorder::record_open(KernelInodeId inode, uint32_t flags) {
  RecordedInode& state = table_.get_record().get_inode(inode);
  ++state.open_count;
  order_stores();
  visit_counts(state, flags, [](uint32_t& count) { ++count; });
}

bool RequestRecorder::record_release(const Request& request) {
  RecordedInode& state = table_.get_record().get_inode(request.header.nodeid);
  const uint64_t request_id = request.header.unique & ~kResentRequestFlag;
  if (std::exchange(state.last_release_id, request_id) == request_id && request.is_resent()) {
    return false;
  }
  const auto decrement = [](uint32_t& count) {
    order_stores();
    count -= std::min(count, 1U);
  };
  const auto release = request.get_argument<fuse_release_in>();
  visit_counts(state, release.flags, decrement);
  decrement(state.open_count);
  return true;
}

void RequestRecorder::record_data_change(KernelInodeId inode) {
  if (!table_.get_record().get_inode(inode).has_unwritten_data &&
      filesystem_->has_unwritten_data(table_.get_inode(inode).id)) {
    mark_inode(inode, &RecordedInode::has_unwritten_data);
  }
}

void RequestRecorder::mark_inode(KernelInodeId inode, bool RecordedInode::* mark) {
  RecoveryRecord& record = table_.get_record();
  RecordedInode& state = record.get_inode(inode);
  const bool was_marked = state.has_volatile_changes();
  state.*mark = true;
  if (!was_marked && record.has_memory()) {
    marked_inodes_.push_back(inode);
    if (tasks_.get_task_count() == 0) {
      tasks_.spawn(check_marked_inodes());
    }
  }
}

Task<> RequestRecorder::check_marked_inodes() {
  while (!marked_inodes_.empty()) {
    co_await sleep_for(loop_, kCheckInterval);
    std::ranges::sort(marked_inodes_);
    marked_inodes_.erase(std::ranges::unique(marked_inodes_).begin(), marked_inodes_.end());
    for (const KernelInodeId inode : marked_inodes_) {
      remove_outdated_marks(inode);
    }
    std::erase_if(marked_inodes_, [&](KernelInodeId inode) {
      return !table_.get_record().get_inode(inode).has_volatile_changes();
    });
  }
}

void RequestRecorder::remove_outdated_marks(KernelInodeId inode) {
  if (RecordedInode& state = table_.get_record().get_inode(inode);
      state.has_volatile_changes() && filesystem_ != nullptr) {
    state.has_unwritten_data = filesystem_->has_unwritten_data(state.id);
    state.has_unwritten_stores &= has_write_back_(inode);
  }
}

}  // namespace rollfs

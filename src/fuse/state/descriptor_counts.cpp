#include "fuse/state/descriptor_counts.h"

#include <fcntl.h>

namespace rollfs {
namespace {

// __FMODE_EXEC, which execve() sets among the flags of its open.
constexpr uint32_t kExecuteFlag = 0x20;

// Passes each count other than the total that includes a descriptor with `flags`.
void visit_counts(OpenCounts& counts, uint32_t flags, const auto& visit) {
  if ((flags & O_ACCMODE) == O_WRONLY) {
    visit(counts.write_only);
  }
  if (const std::optional<ExclusiveUse> use = get_file_use(flags)) {
    visit(use == ExclusiveUse::kWrite ? counts.writable : counts.executing);
  }
}

bool is_zero(const OpenCounts& counts) {
  return (counts.total | counts.write_only | counts.writable | counts.executing) == 0;
}

}  // namespace

std::optional<ExclusiveUse> get_file_use(uint32_t flags) {
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_ACCMODE) == O_RDWR) {
    return ExclusiveUse::kWrite;
  }
  return (flags & kExecuteFlag) != 0 ? std::optional(ExclusiveUse::kExecute) : std::nullopt;
}

void DescriptorCounts::begin_open(KernelInodeId inode, uint32_t flags) {
  OpenCounts& counts = counts_[inode];
  ++counts.total;
  visit_counts(counts, flags, [](uint32_t& count) { ++count; });
}

void DescriptorCounts::confirm_open(KernelInodeId inode) {
  const auto found = counts_.find(inode);
  --found->second.total;
  if (is_zero(found->second)) {
    counts_.erase(found);
  }
}

void DescriptorCounts::cancel_open(KernelInodeId inode, uint32_t flags) {
  confirm_open(inode);
  record_release(inode, flags);
}

void DescriptorCounts::record_release(KernelInodeId inode, uint32_t flags) {
  const auto found = counts_.find(inode);
  if (found == counts_.end()) {
    return;
  }
  visit_counts(found->second, flags, [](uint32_t& count) { count -= std::min(count, 1U); });
  if (is_zero(found->second)) {
    counts_.erase(found);
  }
}

OpenCounts DescriptorCounts::get_counts(KernelInodeId inode) const {
  const auto found = counts_.find(inode);
  OpenCounts counts = found == counts_.end() ? OpenCounts() : found->second;
  counts.total += table_.get_inode(inode).open_count;
  return counts;
}

std::vector<InodeId> DescriptorCounts::list_open_files() const {
  std::vector<InodeId> files;
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (get_counts(inode).total > 0) {
      files.push_back(table_.get_inode(inode).id);
    }
  }
  return files;
}

void DescriptorCounts::restore_counts(KernelInodeId inode, OpenCounts counts) {
  if (is_zero(counts)) {
    counts_.erase(inode);
  } else {
    counts_[inode] = counts;
  }
}

void DescriptorCounts::save_state(StateWriter& writer) const {
  writer.write_count(counts_.size());
  for (const auto& [inode, counts] : counts_) {
    writer.write(inode, counts.write_only, counts.writable, counts.executing);
  }
}

void DescriptorCounts::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    OpenCounts& counts = counts_[reader.read<KernelInodeId>()];
    reader.read_into(counts.write_only, counts.writable, counts.executing);
  }
}

}  // namespace rollfs

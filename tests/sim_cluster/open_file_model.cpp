#include "sim_cluster/open_file_model.h"

#include "runtime/sync.h"

namespace rollfs {
namespace {

constexpr Duration kUpdateDuration = 20us;

}  // namespace

Task<Result<>> OpenFileModel::open_descriptor(Filesystem& filesystem, InodeId id,
                                              DescriptorMode mode) {
  const bool is_executing = mode == DescriptorMode::kExecute;
  const bool is_writable = mode == DescriptorMode::kWrite || mode == DescriptorMode::kReadWrite;
  if (is_executing || is_writable) {
    CO_TRY(co_await filesystem.check_use(
        id, is_executing ? ExclusiveUse::kExecute : ExclusiveUse::kWrite));
  }
  OpenCounts& counts = files_[id].counts;
  ++counts.total;
  counts.write_only += mode == DescriptorMode::kWrite ? 1 : 0;
  counts.writable += is_writable ? 1 : 0;
  counts.executing += is_executing ? 1 : 0;
  if (const std::optional<uint64_t> size = CO_TRY(co_await filesystem.watch_size(id))) {
    files_.at(id).size = *size;
  }
  co_return {};
}

void OpenFileModel::close_descriptors(Filesystem* filesystem, InodeId id) {
  const bool was_writable = get_open_counts(id).writable > 0;
  files_.erase(id);
  if (filesystem != nullptr) {
    filesystem->record_close(id);
    if (was_writable) {
      filesystem->record_writable_close(id);
    }
  }
}

void OpenFileModel::record_own_change(const Filesystem& filesystem, InodeId id, uint64_t size) {
  files_.at(id).size = filesystem.find_latest_size(id).value_or(size);
}

OpenCounts OpenFileModel::get_open_counts(InodeId id) const {
  const auto found = files_.find(id);
  return found == files_.end() ? OpenCounts() : found->second.counts;
}

std::vector<InodeId> OpenFileModel::list_open_files() const {
  std::vector<InodeId> ids;
  ids.reserve(files_.size());
  for (const auto& [id, file] : files_) {
    ids.push_back(id);
  }
  return ids;
}

Task<> OpenFileModel::update_size(InodeId id, uint64_t size, bool may_have_shrunk) {
  if (const auto found = files_.find(id); found != files_.end()) {
    found->second.size = may_have_shrunk ? size : std::max(size, found->second.size);
    ++update_count_;
    co_await sleep_for(loop_, kUpdateDuration + update_delay_);
  }
}

}  // namespace rollfs

#include "fs/damage/provisional_links.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/damage/home_reader.h"
#include "fs/damage/name_counter.h"

namespace rollfs {
namespace {

constexpr int kMaxAttemptCount = 3;

Result<> require_absence_or_damage(const Error& error) {
  return error.code == ESTALE ? Result<>() : require_damage(error);
}

// Removes up to `max_link_count` links. Returns false if the count of `id` is not exact.
Task<Result<bool>> remove_surplus_links(const NamespaceServices& services,
                                        const NameCounter& counter, InodeId id,
                                        uint32_t max_link_count) {
  const Result<LockedInode> inode = co_await services.inodes.lock(id, LockMode::kExclusive);
  if (!inode) {
    CO_TRY(require_absence_or_damage(inode.error()));
    co_return true;
  }
  const Reservation reservation =
      CO_TRY(co_await services.space.reserve(0, SpacePriority::kRemoval));
  const InodeFields& fields = (*inode)->get_fields();
  if (!counter.is_scanned(id) || counter.has_changed(id, fields) ||
      counter.get_link_count(id) != fields.link_count) {
    co_return false;
  }
  // A file without a name keeps its links, and recover_names() names it.
  if (const uint32_t name_count = counter.get_name_count(id);
      name_count > 0 && name_count < fields.link_count) {
    count_probe("fs.provisional_link_removed");
    (*inode)->modify_fields().link_count -=
        std::min(max_link_count, fields.link_count - name_count);
    CHECK(fields.link_count >= name_count);
    services.volume.kernel_cache.invalidate_attributes(id);
  }
  co_return true;
}

}  // namespace

Task<Result<>> ProvisionalLinks::add_links(InodeId id, uint32_t link_count) {
  const Result<LockedInode> inode = co_await services_.inodes.lock(id, LockMode::kExclusive);
  if (!inode) {
    co_return require_absence_or_damage(inode.error());
  }
  const Reservation reservation =
      CO_TRY(co_await services_.space.reserve(0, SpacePriority::kRemoval));
  if (!(*inode)->is_directory() && (*inode)->get_fields().link_count > 0) {
    log_warning("inode {} may have more names than links; raising its link count", id.number);
    (*inode)->modify_fields().link_count += link_count;
    added_link_counts_[id] += link_count;
    services_.volume.kernel_cache.invalidate_attributes(id);
  }
  co_return {};
}

Task<Result<>> ProvisionalLinks::remove_disproven_links(const bool& is_cancelled) {
  for (int attempt = 0; attempt < kMaxAttemptCount && !added_link_counts_.empty(); ++attempt) {
    NameCounter counter(services_);
    CO_TRY(co_await counter.count_all_names(is_cancelled));
    if (!counter.get_damaged_directories().empty()) {
      break;  // Their repair can restore names that the count lacks.
    }
    for (const auto& [id, link_count] : NameCounts(added_link_counts_)) {
      if (CO_TRY(co_await remove_surplus_links(services_, counter, id, link_count))) {
        added_link_counts_.erase(id);
      }
    }
  }
  co_return {};
}

}  // namespace rollfs

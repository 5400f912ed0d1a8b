#include "fs/damage/damage_monitor.h"

#include "base/escape.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/damage/inode_check.h"
#include "fs/damage/path_finder.h"

namespace rollfs {
namespace {

constexpr size_t kMaxPendingReportCount = 1024;
constexpr size_t kMaxListSize = 128 * kKiB;

uint64_t hash_part(RecordNumber inode, uint64_t key) { return mix_bits(inode) + key; }

void merge_keys(DamageEntry& target, const DamageEntry& source) {
  target.first_key = std::min(target.first_key, source.first_key);
  target.last_key = std::max(target.last_key, source.last_key);
}

// A full list takes only unfinished repairs.
void add_entry(DamageList& entries, const DamageEntry& entry) {
  if (const auto found = std::ranges::find(entries, entry.inode, &DamageEntry::inode);
      found != entries.end()) {
    if (found->version != DamageEntry::kUnfinishedRepair) {
      found->version = entry.version;
    }
    merge_keys(*found, entry);
    return;
  }
  entries.push_back(entry);
  if (entry.version != DamageEntry::kUnfinishedRepair &&
      encode_damage_list(entries).size() > kMaxListSize) {
    entries.pop_back();
  }
}

}  // namespace

DamageMonitor::DamageMonitor(const NamespaceServices& services, SystemFiles& system_files)
    : services_(services), volume_(services.volume), system_files_(system_files) {
  volume_.damage_handler = std::bind_front(&DamageMonitor::accept_report, this);
}

void DamageMonitor::accept_report(const DamageReport& report) {
  const uint64_t part = hash_part(report.inode, report.key);
  if (reported_parts_.contains(part) || pending_reports_.size() >= kMaxPendingReportCount) {
    return;
  }
  reported_parts_.insert(part);
  DamageEntry entry = make_entry(report);
  // The worker has a copy of the first one.
  const auto pending =
      std::ranges::find(pending_reports_.begin() + (pending_reports_.empty() ? 0 : 1),
                        pending_reports_.end(), entry.inode, &DamageEntry::inode);
  if (pending != pending_reports_.end()) {
    merge_keys(*pending, entry);
  } else {
    pending_reports_.push_back(std::move(entry));
  }
  start_worker();
}

Task<> DamageMonitor::refresh_entries(Duration timeout) {
  is_refresh_requested_ = true;
  start_worker();
  if (tasks_.get_task_count() > 0) {
    co_await worker_finished_.wait_until(worker_start_time_ + timeout);
  }
}

void DamageMonitor::start() {
  is_started_ = true;
  if (!pending_reports_.empty() || is_refresh_requested_) {
    start_worker();
  }
}

Task<> DamageMonitor::stop() {
  is_stopped_ = true;
  if (pending_reports_.empty() && running_update_count_ == 0) {
    tasks_.cancel_all();
  }
  return tasks_.join();
}

void DamageMonitor::start_worker() {
  if (tasks_.get_task_count() == 0 && is_started_ && !is_stopped_) {
    worker_start_time_ = volume_.get_loop().get_time();
    tasks_.spawn(run_worker());
  }
}

Task<> DamageMonitor::run_worker() {
  while (!pending_reports_.empty() || is_refresh_requested_) {
    Result<> result;
    if (pending_reports_.empty()) {
      is_refresh_requested_ = false;
      result = co_await recheck_entries(/*skips_unchanged=*/true);
    } else {
      result = co_await record_entry(pending_reports_.front());
      pending_reports_.pop_front();
    }
    if (!result) {
      log_warning("cannot update the list of damaged files: {}", result.error().to_string());
    }
  }
  worker_finished_.notify_all();
}

DamageEntry DamageMonitor::make_entry(const DamageReport& report) const {
  return {.inode = {report.inode, report.inode == 0 ? static_cast<uint32_t>(report.key) : 0},
          .parent = report.parent,
          .first_key = report.key,
          .last_key = report.key,
          .detection_time = volume_.get_timestamp(),
          .cause = report.cause.to_string()};
}

void DamageMonitor::log_entry(const DamageEntry& entry) {
  if (entry.inode.number == 0) {
    log_error("the volume is damaged: {}", entry.cause);
  } else if (!logged_inodes_.contains(entry.inode.number)) {
    logged_inodes_.insert(entry.inode.number);
    log_error("{} (inode {}) is damaged: {}",
              entry.path.empty() ? "a file of unknown path" : escape_control_characters(entry.path),
              entry.inode.number, entry.cause);
  }
}

std::set<InodeId> DamageMonitor::list_unfinished_repairs() const {
  std::set<InodeId> directories;
  for (const DamageEntry& entry : entries_) {
    if (entry.version == DamageEntry::kUnfinishedRepair) {
      directories.insert(entry.inode);
    }
  }
  return directories;
}

Task<Result<>> DamageMonitor::begin_repair(InodeId directory) {
  DamageEntry entry = make_entry(
      {.inode = directory.number,
       .cause = {kErrorCorrupt, "its files may lack names; run `rollfs scrub start --repair`"}});
  co_await describe_inode(entry);
  entry.inode = directory;
  entry.version = DamageEntry::kUnfinishedRepair;
  co_return co_await update_entries([&](DamageList& entries) { add_entry(entries, entry); });
}

Task<Result<>> DamageMonitor::end_repairs(std::set<InodeId> directories) {
  co_return co_await update_entries([&](DamageList& entries) {
    for (DamageEntry& entry : entries) {
      if (directories.contains(entry.inode)) {
        entry.version = 1;  // The next recheck drops it, unless it has other damage.
      }
    }
  });
}

Task<Result<>> DamageMonitor::drop_quota_damage() {
  while (!pending_reports_.empty() && tasks_.get_task_count() > 0) {
    co_await worker_finished_.wait();
  }
  reported_parts_.erase(hash_part(0, kQuotaDamageKey));
  co_return co_await update_entries([](DamageList& entries) {
    std::erase_if(entries, [](const DamageEntry& entry) {
      return entry.inode == InodeId{0, kQuotaDamageKey};
    });
  });
}

Task<Result<>> DamageMonitor::record_damage(const DamageReport& report) {
  return record_entry(make_entry(report));
}

// A fenced node can read blocks that have a new owner, but it cannot store an entry.
Task<Result<>> DamageMonitor::record_entry(DamageEntry entry) {
  count_probe("fs.damage_recorded");
  if (entry.inode.number != 0 && !co_await describe_inode(entry)) {
    log_entry(entry);
    co_return {};
  }
  const Result<> result =
      co_await update_entries([&](DamageList& entries) { add_entry(entries, entry); });
  if (result || result.error().code != kErrorFenced) {
    log_entry(entry);
  }
  co_return result;
}

Task<bool> DamageMonitor::describe_inode(DamageEntry& entry) {
  bool is_orphan = false;
  if (const Result<InodeId> id = co_await services_.inodes.identify_inode(entry.inode.number)) {
    if (const Result<LockedInode> inode =
            co_await services_.inodes.lock(*id, LockMode::kProtectedRead)) {
      const InodeFields& fields = (*inode)->get_fields();
      is_orphan = fields.link_count == 0;
      if (!is_orphan) {
        entry.inode = *id;
        // A file can have been overwritten since the report. That of a bucket has no key to check.
        entry.version = (*inode)->get_version() + (S_ISDIR(fields.mode) ? 1 : 0);
        entry.parent = S_ISDIR(fields.mode) ? fields.parent.number : fields.last_parent;
      }
    }
  }
  if (is_orphan && entry.parent == 0) {
    co_return false;
  }
  co_await update_path(entry);
  // The damage of an orphan ends with it, unless a stale bucket still lists it.
  co_return is_orphan ? !entry.path.empty() : entry.version != 0 || entry.parent != 0;
}

// A path that leads through a damaged directory stays.
Task<> DamageMonitor::update_path(DamageEntry& entry) {
  if (!entry.path.empty()) {
    const Result<InodeId> id = co_await resolve_path(services_, entry.path);
    if (id ? id->number == entry.inode.number
           : id.error().code != ENOENT && id.error().code != ENOTDIR) {
      co_return;
    }
  }
  entry.path = (co_await find_path(services_, entry.parent, entry.inode.number)).value_or("");
}

Task<Result<>> DamageMonitor::load_entries() {
  const Bytes content = CO_TRY(co_await system_files_.read_file(SystemFile::kDamageList));
  entries_ = CO_TRY(decode_damage_list(content));
  co_return {};
}

Task<Result<>> DamageMonitor::recheck_entries(bool skips_unchanged) {
  CO_TRY(co_await load_entries());
  const DamageList old_entries = entries_;
  if (!old_entries.empty()) {
    CO_TRY(co_await volume_.log.checkpoint());
  }
  for (auto old_entry = old_entries.begin(); old_entry != old_entries.end() && !is_stopped_;
       ++old_entry) {
    DamageEntry entry = *old_entry;
    const bool is_damaged = CO_TRY(co_await is_still_damaged(entry, skips_unchanged));
    if (is_damaged && !entry.path.empty()) {
      co_await update_path(entry);  // The rename of a directory above it leaves it unchanged.
    }
    if (is_damaged && entry == *old_entry) {
      continue;
    }
    for (const uint64_t key : {entry.first_key, entry.last_key}) {
      reported_parts_.erase(hash_part(entry.inode.number, key));
    }
    logged_inodes_.erase(entry.inode.number);
    CO_TRY(co_await update_entries([&](DamageList& entries) {
      if (is_damaged) {
        std::ranges::replace(entries, *old_entry, entry);
      } else {
        std::erase(entries, *old_entry);
      }
    }));
  }
  co_return {};
}

// The home of an inode can be older than the version in which a node has found the damage.
Task<Result<bool>> DamageMonitor::is_still_damaged(DamageEntry& entry, bool skips_unchanged) {
  const RecordNumber number = entry.inode.number;
  if (number == 0) {
    // Only a scrub, or a repair of the counters, examines it.
    co_return skips_unchanged || entry.inode.generation == kQuotaDamageKey;
  }
  if (entry.version == DamageEntry::kUnfinishedRepair) {
    co_return true;
  }
  const Result<Metadata> record = co_await read_home_record(volume_, number);
  if (!record) {
    CO_TRY(co_await require_read_failure(volume_, record.error()));
  }
  if (!record || entry.version == 0) {
    Result<BucketEntry> name = BucketEntry{.inode = kRootInode};
    if (number != kRootInode.number) {
      name = co_await find_entry_of_inode(services_, entry.parent, number);
    }
    if (!name) {
      const int code = name.error().code;
      co_return code != ENOENT&& code != ESTALE&& code != ENOTDIR;
    }
    co_return !co_await check_listed_inode(volume_, name->inode);
  }
  if (record->version < entry.version && skips_unchanged) {
    co_return true;
  }
  for (const uint64_t key : {entry.first_key, entry.last_key}) {
    const PartCheck check = CO_TRY(co_await check_inode_part(volume_, {number, key}));
    if (check.damage && check.fields && check.fields->generation == entry.inode.generation) {
      const bool has_name = co_await describe_inode(entry);
      entry.version = record->version + 1;
      co_return has_name;
    }
  }
  co_return false;
}

Task<Result<>> DamageMonitor::update_entries(std::function<void(DamageList&)> modify_entries) {
  ++running_update_count_;
  const ScopeExit end_update([this] { --running_update_count_; });
  co_return co_await system_files_.update_file(SystemFile::kDamageList,
                                               [&](ByteSpan content) -> Result<Bytes> {
                                                 entries_ = TRY(decode_damage_list(content));
                                                 modify_entries(entries_);
                                                 return encode_damage_list(entries_);
                                               });
}

}  // namespace rollfs

// The filesystem of one member, over the lock manager and the shared disk.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "disk/block_device.h"
#include "dlm/lock_manager.h"
#include "format/superblock.h"
#include "fs/durability.h"
#include "fs/filesystem.h"
#include "fs/filesystem_inspection.h"

namespace rollfs {

class DiskPacer;
class DamageMonitor;
class QuotaService;
class Scrubber;
class SnapshotService;
class Trimmer;

struct FilesystemOptions {
  uint64_t cache_size = 256 * kMiB;
  // For evicted file data, in memory that the kernel can take back.
  uint64_t spare_cache_size = 0;
  DurabilityMode durability = DurabilityMode::kWrite;
  // If false, neither `durability` nor kDurabilityXattr has an effect. Fixed at the start.
  bool allows_deferral = true;
  // Only for simulations: how often a decision that affects only speed is inverted.
  uint32_t hint_inversion_percent = 0;
};

struct FilesystemStatistics {
  uint64_t orphan_count = 0;
  uint64_t cached_data_size = 0;
  uint64_t spare_data_size = 0;
  uint64_t cached_metadata_size = 0;
  uint64_t cached_inode_count = 0;
  uint64_t commit_count = 0;
};

// Lives for one incarnation. To destroy it: cancel every call, call LockManager::stop(), destroy
// the filesystem, then the lock manager.
class ClusterFilesystem : public Filesystem {
 public:
  struct Dependencies {
    Environment environment;
    BlockDevice& disk;
    DiskPacer& pacer;
    const Superblock& superblock;
    LockManager& locks;
    Transport& transport;
    KernelCache& kernel_cache;
    SlotIndex slot = 0;
    // Called once if the log cannot be written. The incarnation must then end, from another task.
    std::function<void(const Error&)> handle_failure;
    std::function<TimePoint()> get_lease_expiry;
    std::function<Task<Result<>>()> enable_unwritten_extents;  // See Volume.
    MutableByteSpan scratch_memory;                            // See ScratchJournal.
    std::function<Task<Result<>>()> enable_snapshot_table;     // See SnapshotService.
    std::function<Task<Result<>>()> enable_quota_limits;       // See Volume.
  };

  static std::unique_ptr<ClusterFilesystem> create_instance(Dependencies dependencies,
                                                            FilesystemOptions options);

  // Opens the log and the slot table. Precedes every file operation.
  virtual Task<Result<>> start() = 0;
  // For a rejoin: other nodes can have failed together with this one. Precedes start().
  virtual void start_grace_period() = 0;
  // Answers the call of a mount that claims its references. See ClaimMessage.
  virtual Result<Bytes> receive_claim(ByteSpan request) = 0;
  // Call with each view, also before start(). Adopts the slot tables of departed members.
  virtual void apply_view(std::shared_ptr<const View> view) = 0;
  // Until the next view, uses no feature that `target` lacks. Returns once the log has no entry of
  // a version above it. Fails with EBUSY before start() has returned, and from stop() on.
  virtual Task<Result<>> prepare_version_change(ProtocolVersion target) = 0;
  // See RecordConverter. Cancel these two before stop().
  virtual Task<Result<>> convert_records() = 0;
  virtual Task<Result<uint32_t>> read_conversion_percent() = 0;
  // Drops all references, returns unused space, writes all metadata home and releases every lock.
  // No call may be pending.
  virtual Task<Result<>> stop() = 0;
  // True once stop() has made the changes of all calls durable. It may still wait for orphans.
  [[nodiscard]] virtual bool has_flushed_for_stop() const = 0;

  // Applies the cache sizes and `durability`.
  virtual void set_options(const FilesystemOptions& options) = 0;

  // While true, no close seals its file. An open of such a file for writing waits for the seal.
  // `held_files` has the files whose seals were held and are not done, and outlives the
  // incarnation.
  virtual void set_seals_held(bool is_held, std::shared_ptr<std::set<InodeId>> held_files) = 0;
  // Takes over the seals that earlier incarnations have left in `held_files`.
  virtual void resume_held_seals() = 0;
  // Returns when the running steps of the background changes have ended, and starts no others until
  // resume_background_changes() or stop(). A call that needs space may wait for those changes.
  virtual Task<Result<>> suspend_background_changes() = 0;
  // Follows that call. Finishes the deferred accounting of quotas and space, which calls can wait
  // for, and which therefore cannot be suspended.
  virtual Task<Result<>> flush_accounting() = 0;
  virtual void resume_background_changes() = 0;

  // Commits the deferred changes, and removes their write intents.
  virtual Task<Result<>> commit_deferred_writes() = 0;
  // Also writes the data that exists only in the cache, and trims the log. Calls may continue
  // meanwhile. Forwarded writes are refused for the next seconds.
  virtual Task<Result<>> flush_data() = 0;
  // Also publishes the times of shared directories, so that every change is durable. No call may be
  // pending, since each one can schedule another publication.
  virtual Task<Result<>> flush_all() = 0;
  // True if the lock covers a record that the kernel does not reference, so that releasing it
  // invalidates nothing there.
  [[nodiscard]] virtual bool is_lock_disposable(LockName name) const = 0;
  // While this is true, save_state() would lose forwarded writes.
  [[nodiscard]] virtual bool is_serving_writes() const = 0;
  // The same for data that is not durable.
  [[nodiscard]] virtual bool has_cached_writes() const = 0;
  // The same for pending names, of which flush_all() leaves none.
  [[nodiscard]] virtual bool has_pending_names() const = 0;
  // Saves what the disk does not have after flush_all(), such as the references.
  virtual void save_state(StateWriter& writer) const = 0;
  // Follows LockManager::restore_state() in the same step. Replay the log before start(), and
  // before any lock is released.
  virtual void restore_state(StateReader& reader) = 0;

  virtual DamageMonitor& get_damage_monitor() = 0;
  virtual Scrubber& get_scrubber() = 0;
  virtual QuotaService& get_quotas() = 0;
  virtual SnapshotService& get_snapshots() = 0;
  virtual Trimmer& get_trimmer() = 0;

  // Returns the files that have lost acknowledged writes if this incarnation ends now.
  [[nodiscard]] virtual std::vector<InodeId> list_files_with_unwritten_data() const = 0;
  [[nodiscard]] virtual FilesystemStatistics get_statistics() const = 0;
  // Returns the oldest of the orphans that this node is responsible for, oldest first.
  [[nodiscard]] virtual std::vector<PendingOrphan> list_orphans(size_t max_count) const = 0;
  [[nodiscard]] virtual RecordInspection inspect_record(RecordNumber number) const = 0;
};

}  // namespace rollfs

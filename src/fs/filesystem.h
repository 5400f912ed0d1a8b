// The file operations of one node, independent of FUSE.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/saved_state.h"
#include "base/units.h"
#include "format/file_types.h"
#include "fs/change_receipt.h"
#include "fs/end_check.h"
#include "fs/permissions.h"
#include "runtime/task.h"

namespace rollfs {

template <>
inline constexpr auto kStateFields<InodeId> = std::tuple(&InodeId::number, &InodeId::generation);

struct Attributes {
  InodeId id;
  uint32_t mode = 0;  // File type and permissions, as in st_mode.
  uint32_t link_count = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t device_number = 0;
  uint64_t size = 0;
  uint64_t allocated_size = 0;
  Timestamp access_time;
  Timestamp modification_time;
  Timestamp change_time;
  // How long the caller may cache these attributes, unless KernelCache invalidates them earlier.
  Duration max_cache_duration = Duration::max();
  bool is_empty_after_loss = false;  // Only release 1.3.0 leaves a lost offset in an empty file.
  // The times and the link count of this busy directory can be outdated. Never cacheable.
  bool is_provisional = false;

  bool operator==(const Attributes&) const = default;
};

// The result of resolving or creating a name. It carries one reference to the inode.
struct Entry {
  Attributes attributes;
  // The caller may cache the name of this directory until KernelCache::revoke_name(). It always
  // may for a non-directory that it has created.
  bool is_name_cacheable = false;
  bool was_created = false;
  bool may_be_renamed = false;     // It was created before a rejoin, so its name is not cacheable.
  bool is_commit_pending = false;  // See NewFile::may_defer_commit.
};

struct NewFile {
  uint32_t mode = 0;  // Any file type.
  uint32_t user_id = 0;
  uint32_t group_id = 0;  // A set-group-ID parent overrides it.
  uint32_t device_number = 0;
  std::string symlink_target;
  bool is_exclusive = true;            // If false, an existing entry is returned instead of EEXIST.
  uint32_t umask = 0;                  // A default ACL of the parent overrides it.
  bool is_opened_for_update = false;   // With O_RDWR, as a scratch file is. Only a hint.
  bool is_opened_for_writing = false;  // And without O_SYNC, so that its writes may be deferred.
  // The call may return before its commit. Every other call that could see the file waits for that,
  // so the creator confirms it with get_attributes().
  bool may_defer_commit = false;
  NameCheck check_name;
  ChangeReceipt* receipt = nullptr;
};

// The process on whose behalf a file changes. It is asked only about a file with the set-user-ID or
// set-group-ID bit, and must outlive the call.
class Caller {
 public:
  virtual ~Caller() = default;

  virtual bool may_keep_privileges() = 0;  // True if it has CAP_FSETID.
  // True if it is in the group of `file`, or has CAP_FSETID in a namespace that maps its owners.
  virtual bool may_keep_set_group_id(const Permissions& file) = 0;
};

// The time at which a change takes effect. A clock that the caller read before the wait for the
// inode's lock would move the time back behind the changes that other nodes made meanwhile.
struct CurrentTime {};
using NewTime = std::variant<Timestamp, CurrentTime>;

inline Timestamp resolve_time(const NewTime& time, Timestamp now) {
  const Timestamp* const explicit_time = std::get_if<Timestamp>(&time);
  return explicit_time != nullptr ? *explicit_time : now;
}

// If it is set, it authorizes a change of a file under the lock of that change.
using AccessCheck = std::function<Result<>(const AccessRules&)>;

struct AttributeChanges {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;     // Also sets the modification time, unless that is given.
  bool requires_same_size = false;  // Fails with kErrorNotAtEnd if `size` would change the size.
  std::optional<NewTime> access_time;
  std::optional<NewTime> modification_time;
  bool keeps_change_time = false;
  bool keeps_capabilities = false;  // A change of the size or an owner removes them otherwise.
  // Clears set-user-ID and set-group-ID as far as Linux does for `caller`, which is an
  // unprivileged member of the group if it is null.
  bool clears_privileges = false;
  Caller* caller = nullptr;
  OwnerCheck check_owner;
  AccessCheck check_access;
  ChangeReceipt* receipt = nullptr;
};

struct XattrChange {
  std::string name;
  std::optional<std::string> value;  // Without one, the attribute is removed.
  // The call fails with ENODATA and EEXIST otherwise. Both are ignored for an ACL.
  bool must_exist = false;
  bool must_not_exist = false;
  bool clears_set_group_id = false;  // Applies only when the access ACL is set.
  OwnerCheck check_owner;
  ChangeReceipt* receipt = nullptr;
};

enum class SealState : uint8_t {
  kNone,
  kOnClose,  // The last writable close seals the file, or each new file of the directory.
  kSealed,   // Each change of the data or the size fails with EPERM. Irreversible.
};

struct SealChange {
  SealState state = SealState::kSealed;
  OwnerCheck check_owner;
  ChangeReceipt* receipt = nullptr;
};

// See Filesystem::retain_lock(). Destroy it before the filesystem.
using RetainedLock = std::shared_ptr<const void>;
using WeakRetainedLock = std::weak_ptr<const void>;

struct WriteOptions {
  bool is_append = false;  // Writes at the end of the file instead of at the offset.
  EndCheck end_check = EndCheck::kNone;
  bool clears_privileges = false;  // This and the next: as in AttributeChanges.
  Caller* caller = nullptr;
  // The data comes from a mapping. It is cut off at the end of the file, never forwarded, and
  // never deferred.
  bool is_store = false;
  bool must_be_readable = false;  // Fails with EIO if the data would end above a lost offset.
  bool may_be_deferred = true;    // False for a part of a call, whose repetition would skip it.
  // If not empty, holds the data, optionally with zeros up to a multiple of the block size. The
  // filesystem may overwrite those, and keep it instead of making a copy.
  Buffer shared_data;
  // If not null, set to true before the write is sent to another node. Such a write can take effect
  // after its call is cancelled.
  bool* was_forwarded = nullptr;
  WeakRetainedLock retained_lock;  // An exclusive one of the file, which the write then uses.
  ChangeReceipt* receipt = nullptr;
};

// Consecutive dirty pages of a mapping.
struct PageRun {
  uint64_t offset = 0;
  BufferList pages;
};

// What has become of a file since Filesystem::record_data_loss().
enum class LostFileState : uint8_t { kIncomplete, kTruncated, kReported, kRemoved };

enum class IntentKind : uint8_t { kMapping, kDeferral };

enum class SeekTarget : uint8_t { kData, kHole };

// The effects of one fallocate() call.
struct RangeChange {
  uint64_t offset = 0;
  uint64_t size = 0;
  // Gives the holes of the range blocks, so that no write to it fails with ENOSPC.
  bool allocates_space = false;
  bool zeroes_data = false;   // Also frees the blocks within the range, unless it allocates space.
  bool extends_file = false;  // Raises the size to the end of the range.
  Caller* caller = nullptr;   // As in AttributeChanges.
  ChangeReceipt* receipt = nullptr;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

struct RenameChecks {
  NameCheck source;
  NameCheck target;
  // With RENAME_WHITEOUT: the device file that gets the source name, and must outlive the call.
  const NewFile* whiteout = nullptr;
};

// A change that would otherwise succeed fails with ESTALE unless its name has each of these inodes.
using ExpectedInodes = std::vector<InodeId>;

struct RenameExpectations {
  ExpectedInodes source;
  ExpectedInodes target;
};

// `actual` is InodeId{} for an absent name.
inline Result<> check_expected_inodes(const ExpectedInodes& expected, InodeId actual) {
  return std::ranges::count(expected, actual) == std::ssize(expected) ? Result<>()
                                                                      : make_error(ESTALE);
}

// See Filesystem::lock_subdirectories(). Destroy it before the filesystem.
using SubdirectoryFreeze = std::shared_ptr<const void>;

struct DirectoryEntry {
  std::string name;
  RecordNumber inode_number = 0;
  uint32_t file_type = 0;    // The S_IFMT bits.
  uint64_t next_cookie = 0;  // Continues the listing after this entry; in [1, 2^63).
};

struct SpaceUsage {
  uint64_t block_size = 0;
  uint64_t total_blocks = 0;
  uint64_t free_blocks = 0;
  uint64_t total_inodes = 0;
  uint64_t free_inodes = 0;
};

// No node frees its inode while it exists. Destroy it before the filesystem.
using ReclaimBlocker = std::shared_ptr<const void>;

// The open file descriptions of one regular file on this node.
struct OpenCounts {
  uint32_t total = 0;
  uint32_t write_only = 0;  // These can observe the size only by writing.
  uint32_t writable = 0;
  uint32_t executing = 0;
};

// The two uses of a file that exclude each other.
enum class ExclusiveUse : uint8_t { kWrite, kExecute };

struct ContentVersion {
  uint64_t layout_hash = 0;  // Of the size and the block numbers. Data is copy-on-write.
  // The same with all adjacent extents joined, so that adding checksums cannot change it.
  uint64_t joined_layout_hash = 0;
  Timestamp change_time;  // Unlike the modification time, no writer can restore it.
};

struct DirectoryLocation {
  InodeId parent;
  std::string name;
};

class DirectoryLocator {
 public:
  virtual ~DirectoryLocator() = default;

  // Searches the whole parent unless the name is `likely_name`. `id` need not be referenced.
  virtual Task<Result<DirectoryLocation>> locate_directory(InodeId id, std::string likely_name) = 0;
  // Calls KernelCache::follow_directory() soon for the referenced directory, and after each later
  // rename. Keeps `pin`, from KernelCache::pin_name(), until the first of those calls.
  // Directories with a pin wait in a queue.
  virtual void start_following(InodeId id, std::shared_ptr<void> pin) = 0;
};

// The caches above the filesystem. The filesystem calls it before it gives up a lock, for inodes
// that are referenced. Calls of the filesystem that need the lock wait meanwhile.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Drops the cached attributes, except those in a reply that is on its way. Never blocks.
  virtual void invalidate_attributes(InodeId id) = 0;
  // Returns when no attributes of the inode are cached. Follows revoke_name() for a file.
  virtual Task<> revoke_attributes(InodeId id) = 0;
  // If this is true, the pages of an open file can outlast its lock. They are invalidated before
  // its data changes.
  [[nodiscard]] virtual bool has_pages(InodeId /*id*/) const { return false; }
  // Returns when no page of the file is cached.
  virtual Task<> invalidate_pages(InodeId id) = 0;
  // The same before a change of the data under this node's lock, which page reads wait for. Does
  // nothing if a page may be dirty, since its write-back needs that lock.
  virtual Task<> drop_clean_pages(InodeId /*id*/) { return {}; }
  // Another node waits for a pinned file. Starts to make Filesystem::unpin_file() possible.
  virtual void recall_file(InodeId /*id*/) {}
  // Returns when the present writable pages are dropped, and their stores are durable or lost.
  virtual Task<> flush_stores() { return {}; }
  // Returns when no cached name resolves to `id`, which another node may then rename or remove.
  // Does not cover the names that revoke_entries() does.
  virtual Task<> revoke_name(InodeId id) = 0;
  // Returns when nothing is cached on the strength of Filesystem::get_entries_stable_time().
  virtual Task<> revoke_entries(InodeId directory) = 0;
  // Each new filesystem calls it.
  virtual void set_directory_locator(DirectoryLocator& /*locator*/) {}
  // Keeps what is below the directory attached to it, whatever its name, while the result exists.
  // With `is_renamer_waiting`, no rename of it returns before follow_directory() does.
  virtual std::shared_ptr<void> pin_name(InodeId /*id*/, bool /*is_renamer_waiting*/) { return {}; }
  // Another node may have renamed the directory, and waits for the result before it returns.
  virtual Task<> follow_directory(InodeId /*id*/) { co_return; }
  // The inode has no link left. Starts to drop the references that only a cached name keeps alive.
  virtual void drop_idle_references(InodeId id) = 0;
  // Starts to drop such references of the least recently used files, above a total of `count`.
  virtual void set_inode_limit(size_t /*count*/) {}

  [[nodiscard]] virtual OpenCounts get_open_counts(InodeId /*id*/) const { return {}; }
  [[nodiscard]] virtual std::vector<InodeId> list_open_files() const { return {}; }
  // True if the file has lost data on this node, and its inode may not show that yet.
  [[nodiscard]] virtual bool has_unreported_loss(InodeId /*id*/) const { return false; }
  // Returns the referenced inodes of all snapshots.
  [[nodiscard]] virtual std::vector<InodeId> list_snapshot_inodes() const { return {}; }
  // Returns when the cached size of the open file is at least `size`, and with `may_have_shrunk`
  // at most the real one. Calls of the filesystem must be able to run meanwhile.
  virtual Task<> update_size(InodeId /*id*/, uint64_t /*size*/, bool /*may_have_shrunk*/) {
    co_return;
  }
  // Returns when the cached permissions are those of `attributes`, which are current meanwhile
  // unless `version` is repeated. Must not wait for a call of the filesystem.
  virtual Task<> update_permissions(Attributes /*attributes*/, uint64_t /*version*/) { co_return; }
  // Starts to store the permissions that a failed node may have changed without sending them.
  virtual void refresh_permissions() {}

  // Returns the value, never 0, that identifies this mount in the intents of deferred writes.
  virtual uint32_t get_deferral_tag() { return 1; }
  // Returns the kind of the intent if `tag` is one of this mount, and no earlier incarnation can
  // have lost a change of the file.
  [[nodiscard]] virtual std::optional<IntentKind> find_obsolete_intent(InodeId /*id*/,
                                                                       uint32_t /*tag*/) const {
    return std::nullopt;
  }
  // False if no descriptor of the open file has O_SYNC or O_DSYNC.
  [[nodiscard]] virtual bool may_have_synchronous_descriptor(InodeId /*id*/) const { return false; }
};

// Every InodeId argument is kRootInode or is referenced by the caller. A referenced inode stays
// usable after its last link is removed on any node.
//
// A result is current until the caller next suspends. The caller checks permissions and the lease.
// The task of a call may be destroyed only if the filesystem is destroyed next. With a cancellation
// flag that is set, a change that does not hold its locks yet fails with EINTR. Views of names and
// data must stay valid until the call returns.
class Filesystem {
 public:
  static constexpr size_t kMaxTransferSize = kMiB;
  static constexpr size_t kMaxAtomicStoreSize = 4 * kMiB;

  virtual ~Filesystem() = default;

  // For a file whose inode is damaged, returns a placeholder on which every call fails with
  // kErrorCorrupt. Its name can be unlinked.
  virtual Task<Result<Entry>> lookup(InodeId parent, std::string_view name) = 0;
  // These three resolve file handles, and fail with ESTALE if the file does not exist. The last two
  // also do if it has no link. Only `directory` must be referenced.
  virtual Task<Result<InodeId>> identify_inode(RecordNumber /*number*/) {
    return make_error(ESTALE);
  }
  virtual Task<Result<InodeId>> get_parent(InodeId /*directory*/) { return make_error(ESTALE); }
  virtual Task<Result<Entry>> lookup_inode(InodeId /*id*/) { return make_error(ESTALE); }
  // Returns a time since which the entries of `directory` are unchanged. No other node changes
  // them before KernelCache::revoke_entries(). Returns nothing if one may.
  virtual std::optional<TimePoint> get_entries_stable_time(InodeId /*directory*/) { return {}; }
  // Returns how long ago they last changed, by the clock of any node. Only a hint.
  virtual Duration estimate_entries_age(InodeId /*directory*/) { return {}; }
  // Follows read_directory(). Returns true, after it has loaded the files up to `last_cookie`, if
  // the program is likely to read their attributes.
  virtual Task<bool> load_listed_files(InodeId /*directory*/, uint64_t /*last_cookie*/) {
    return false;
  }
  // Adds a reference to the non-directory that a current entry names, unless that needs a wait.
  virtual std::optional<Attributes> try_reference_file(RecordNumber /*number*/) { return {}; }
  // Adds a reference without a name, after a rejoin. Fails with ESTALE if the file was freed.
  virtual Task<Result<>> add_reference(InodeId id) = 0;
  // Follows the last add_reference() of a rejoin. Drops the cached data of the other files.
  virtual void finish_restoration() {}
  // Precedes the repetition of a change whose incarnation has ended, with the same arguments and
  // receipt. The change then takes effect exactly once. Fails if its outcome is no longer recorded.
  virtual Task<Result<>> resolve_receipt(ChangeReceipt& /*receipt*/) { return make_error(EIO); }
  // Protects `id` between the attempts of add_reference(). Needs no reference and no disk.
  virtual Task<Result<ReclaimBlocker>> block_reclaim(InodeId /*id*/) { co_return nullptr; }
  virtual void drop_references(InodeId id, uint64_t count) = 0;
  // A hint that the caller has finished the permission check of an open.
  virtual void record_open(InodeId /*id*/) {}
  // Fails with ETXTBSY if another node has the file open for the other use, and with EPERM for a
  // write to a sealed file. After a success, the caller counts its use in
  // KernelCache::get_open_counts() before it suspends.
  virtual Task<Result<>> check_use(InodeId /*id*/, ExclusiveUse /*use*/) { co_return {}; }
  // Yields true if neither the data nor the size of the regular file can ever change again.
  virtual Task<Result<bool>> is_immutable(InodeId /*id*/) { return false; }
  // Yields a number that each change of the data raises, or nothing before disk format 2.
  virtual Task<Result<std::optional<uint32_t>>> read_data_version(InodeId /*id*/) {
    co_return std::nullopt;
  }
  virtual Task<Result<ContentVersion>> read_content_version(InodeId /*id*/) {
    co_return ContentVersion();
  }
  // Returns the size of a file that KernelCache::get_open_counts() counts as open. Each later
  // change by another node calls KernelCache::update_size() before it returns.
  virtual Task<Result<std::optional<uint64_t>>> watch_size(InodeId /*id*/) {
    co_return std::nullopt;
  }
  // Calls KernelCache::update_size() for the open file as soon as its present changes are
  // committed.
  virtual void start_size_refresh(InodeId /*id*/) {}
  // Returns the newest known size of an open file, or nothing if no other node has changed it.
  [[nodiscard]] virtual std::optional<uint64_t> find_latest_size(InodeId /*id*/) const {
    return std::nullopt;
  }
  // True if the file has no link and no reference on another node. Needs no lease.
  [[nodiscard]] virtual bool is_private_file(InodeId /*id*/) const { return false; }
  // True if no other node is known to have had the open file open, or changed it, since this one
  // has opened it or has rejoined.
  [[nodiscard]] virtual bool is_unwatched_file(InodeId /*id*/) { return false; }
  // Gives the file `id` the quota of `parent`, if `name` there is its only one. A link that was in
  // a tree at the start of its quota leaves the file in that project. Yields true after a change.
  virtual Task<Result<bool>> correct_project(InodeId /*id*/, InodeId /*parent*/,
                                             std::string /*name*/) {
    co_return false;
  }
  // Follows each reduction of KernelCache::get_open_counts().
  virtual void record_close(InodeId /*id*/) {}
  // Follows the close of the last writable descriptor of the file on this node.
  virtual void record_writable_close(InodeId /*id*/) {}
  // Precedes the reply to each close. After true, that reply must follow finish_close().
  [[nodiscard]] virtual bool prepare_close(InodeId /*id*/) { return false; }
  // Commits the deferred changes. If the new file was taken for a scratch file, makes other nodes
  // see its creation in the times of its directory.
  virtual Task<Result<>> finish_close(InodeId /*id*/) { co_return {}; }

  // Unlike the attributes from other calls, the result is never provisional.
  virtual Task<Result<Attributes>> get_attributes(InodeId id) = 0;
  // Saves the message that the times and the link count of a busy directory cost.
  virtual Task<Result<Attributes>> get_provisional_attributes(InodeId id) {
    return get_attributes(id);
  }
  virtual Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes) = 0;

  [[nodiscard]] virtual bool has_format_2() const { return true; }
  // True if the volume stores POSIX ACLs or is about to, which the caller must then enforce.
  [[nodiscard]] virtual bool has_acls() const = 0;
  virtual Task<Result<Xattrs>> read_xattrs(InodeId id) = 0;
  virtual Task<Result<AccessRules>> read_access_rules(InodeId id) = 0;
  // The access ACL and the permission bits of the mode follow each other. A change of the data or
  // the owner of a file removes security.capability.
  virtual Task<Result<>> change_xattr(InodeId id, XattrChange change) = 0;
  virtual Task<Result<SealState>> read_seal(InodeId /*id*/) { return SealState::kNone; }
  // Needs format 2. Fails with ETXTBSY while any node has the file open for writing, and with EIO
  // if rename() would.
  virtual Task<Result<>> change_seal(InodeId /*id*/, const SealChange& /*change*/) {
    return make_error(EOPNOTSUPP);
  }

  virtual Task<Result<Entry>> create(InodeId parent, std::string_view name, NewFile file) = 0;
  // Creates a regular file without a name, as an orphan that link() accepts in this incarnation.
  virtual Task<Result<Entry>> create_temporary_file(InodeId parent, NewFile file) = 0;
  virtual Task<Result<Entry>> link(InodeId id, InodeId parent, std::string_view name,
                                   NameCheck check = {}, ChangeReceipt* receipt = nullptr,
                                   AccessCheck check_source = {}) = 0;
  virtual Task<Result<>> unlink(InodeId parent, std::string_view name, NameCheck check = {},
                                ChangeReceipt* receipt = nullptr) = 0;
  virtual Task<Result<>> remove_directory(InodeId parent, std::string_view name,
                                          NameCheck check = {}, ExpectedInodes expected = {},
                                          ChangeReceipt* receipt = nullptr) = 0;
  virtual Task<Result<>> rename(InodeId source_parent, std::string_view source_name,
                                InodeId target_parent, std::string_view target_name,
                                RenameMode mode, RenameChecks checks = {},
                                RenameExpectations expected = {},
                                ChangeReceipt* receipt = nullptr) = 0;
  // While the result exists, no other node renames or removes a subdirectory of `parents`.
  // Local calls continue.
  virtual Task<Result<SubdirectoryFreeze>> lock_subdirectories(std::set<InodeId> /*parents*/) {
    co_return nullptr;
  }
  // Returns at most `max_count` entries after `cookie`, including "." and "..". Cookie 0 starts
  // the listing, and an empty result ends it.
  virtual Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                                   size_t max_count) = 0;

  // Atomic, and short only at the end of the file. The data of a symbolic link is its target.
  // If find_latest_size() has a value, another node may answer, and no KernelCache call revokes
  // that result. So a caller that caches it first calls watch_size(), without a suspension in
  // between.
  virtual Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size) = 0;
  // Atomic: writes all of `data` or nothing.
  virtual Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data,
                               WriteOptions options) = 0;
  // Makes several reads or writes atomic for other callers, but not in a crash. While the result
  // exists, other changes of the file wait on all nodes, and with `is_exclusive` all its other
  // uses.
  virtual Task<Result<RetainedLock>> retain_lock(InodeId /*id*/, bool /*is_exclusive*/) {
    return RetainedLock();
  }
  // As read(), but uses `lock` unless that has expired.
  virtual Task<Result<BufferList>> read_part(const WeakRetainedLock& /*lock*/, InodeId id,
                                             uint64_t offset, size_t size) {
    return read(id, offset, size);
  }
  // Commits `runs` atomically, as if by one write() with `is_store`. They total at most
  // kMaxAtomicStoreSize. Returns false and has no effect if it cannot, as on a full volume.
  virtual Task<Result<bool>> try_write_stores(InodeId /*id*/, std::span<const PageRun> /*runs*/) {
    co_return false;
  }
  // Returns the first offset from `offset` on that is in `target`. The end of the file is a hole.
  // Fails with ENXIO if `offset` is not below the size, or if there is no further data.
  virtual Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target) = 0;
  // Changes the data and the size atomically. Sets the modification time and clears privileges.
  virtual Task<Result<>> change_range(InodeId id, RangeChange change) = 0;
  // Keeps other nodes from using the file until unpin_file(), while local calls continue. Both are
  // idempotent.
  virtual Task<Result<>> pin_file(InodeId /*id*/) { co_return {}; }
  virtual void unpin_file(InodeId /*id*/) {}
  // Like pin_file(), but other nodes can read the file, and local changes can have to wait.
  virtual Task<Result<>> pin_size(InodeId /*id*/) { co_return {}; }
  // Ensures that no write to that range of a pinned file fails with ENOSPC, until release_range()
  // or unpin_file(). Yields false if that takes no space.
  virtual Task<Result<bool>> reserve_range(InodeId /*id*/, uint64_t /*offset*/, uint64_t /*size*/) {
    co_return true;
  }
  virtual void release_range(InodeId /*id*/, uint64_t /*offset*/, uint64_t /*size*/) {}
  // Records in a pinned file whether a local process is writing a transaction that it will publish
  // there by a store. The next commit includes that. Returns false if nothing has changed, as when
  // the log is full.
  virtual bool try_set_transaction_state(InodeId /*id*/, bool /*is_running*/) { return false; }
  // The same for a running transaction, but waits for the log and commits the change.
  virtual Task<Result<>> record_transaction(InodeId /*id*/) { co_return {}; }
  // The same if a local process could start a transaction in the pinned file by a store alone.
  virtual Task<Result<>> claim_shared_memory(InodeId /*id*/) { co_return {}; }
  // True if a node has failed during such a transaction of the pinned file.
  [[nodiscard]] virtual bool has_abandoned_transaction(InodeId /*id*/) const { return false; }
  // Makes the users of the file recover from that, unless it changes meanwhile. It must not be
  // pinned. `name` is its name in `directory`, or empty if that is unknown.
  virtual Task<Result<>> recover_shared_memory(InodeId /*id*/, InodeId /*directory*/,
                                               std::string_view /*name*/) {
    co_return {};
  }
  // Commits in a pinned file that the mount `mount_tag` may have uncommitted data of it, until
  // unpin_file(). If the node fails meanwhile, that counts as record_data_loss(). If the `size`
  // bytes at `offset` include a hole, the holes of the file then count as lost data too.
  virtual Task<Result<>> record_write_intent(InodeId /*id*/, uint32_t /*mount_tag*/,
                                             uint64_t /*offset*/, uint64_t /*size*/) {
    co_return {};
  }
  // The mount has lost no data in that failure. Needs format 2. This and the next three need no
  // reference.
  virtual Task<Result<>> withdraw_write_intent(InodeId /*id*/, uint32_t /*mount_tag*/) {
    co_return {};
  }
  // Precedes unpin_file() if the kernel can no longer write pages back. Other nodes then recover
  // shared memory as if this node had failed. With `is_loss`, a write intent becomes a loss.
  virtual Task<Result<>> abandon_pages(InodeId /*id*/, bool /*is_loss*/) { co_return {}; }

  // Makes rename() and link() of the file fail with EIO on every node. That lasts until it is
  // truncated to size 0, the loss is acknowledged, or synchronize() has failed too on a node where
  // they have. With the `failure_time` of an earlier incarnation, a file rewritten since is exempt.
  virtual Task<Result<>> record_data_loss(InodeId /*id*/,
                                          std::optional<Timestamp> /*failure_time*/) {
    co_return {};
  }
  // While such a loss lasts, turns it into one of deferred data from offset 0.
  virtual Task<Result<>> block_reads_after_loss(InodeId /*id*/) { co_return {}; }
  virtual Task<Result<>> acknowledge_data_loss(InodeId /*id*/) { co_return {}; }
  virtual Task<Result<LostFileState>> inspect_lost_file(InodeId /*id*/) {
    co_return LostFileState::kIncomplete;
  }
  // Yields the offset from which the file has lost deferred data, if it has. Reads that reach it,
  // rename(), link() and synchronize() then fail with EIO, until a truncation to at most that
  // offset or accept_lost_data(). Yields instead the first lost hole from `min_offset` on, if that
  // is lower. The data behind such a hole stays readable.
  virtual Task<Result<std::optional<uint64_t>>> read_lost_offset(InodeId /*id*/,
                                                                 uint64_t /*min_offset*/) {
    co_return std::nullopt;
  }
  virtual Task<Result<>> accept_lost_data(InodeId /*id*/) { co_return {}; }
  // Makes the file or directory durable, with every earlier change of this node.
  virtual Task<Result<>> synchronize(InodeId id) = 0;
  // The same, but neither reports nor acknowledges a loss.
  virtual Task<Result<>> commit_file(InodeId id) { return synchronize(id); }
  // True if synchronize() can acknowledge a loss, so that its repetition would succeed.
  [[nodiscard]] virtual bool may_acknowledge_loss(InodeId /*id*/) const { return false; }
  // Makes other nodes commit their changes of the entries of `directory`.
  virtual Task<Result<>> synchronize_entries(InodeId /*directory*/) { co_return {}; }
  // True if the file loses acknowledged writes if this incarnation ends now.
  [[nodiscard]] virtual bool has_unwritten_data(InodeId /*id*/) const { return false; }

  virtual Task<Result<SpaceUsage>> get_space_usage() = 0;
  // The same, narrowed to the quota of the directory tree that contains `id`.
  virtual Task<Result<SpaceUsage>> get_tree_usage(InodeId /*id*/) { return get_space_usage(); }
};

}  // namespace rollfs

// The inodes and names that the kernel knows. Plain data, which outlives the filesystem.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/saved_state.h"
#include "base/units.h"
#include "format/file_types.h"
#include "fuse/protocol/channel.h"
#include "fuse/state/inode_index_pool.h"
#include "fuse/state/metadata_state.h"
#include "fuse/state/recovery_record.h"

namespace rollfs {

struct NameView {
  KernelInodeId parent = 0;
  std::string_view text;

  bool operator==(const NameView&) const = default;
};

// A directory entry that the kernel may have cached.
struct Name {
  KernelInodeId parent = 0;
  std::string text;

  static constexpr auto get_state_fields() { return std::tuple(&Name::parent, &Name::text); }
  auto operator<=>(const Name&) const = default;
  // NOLINTNEXTLINE(*-explicit-*): converts like std::string, for lookups without an allocation.
  operator NameView() const { return {parent, text}; }
};

struct KernelInode {
  InodeId id;
  uint64_t lookup_count = 0;  // 0 marks an unused element of the table.
  // The timeouts that processed replies gave to the name of this directory or new file end by then.
  TimePoint name_expiry;
  uint32_t open_count = 0;
  uint32_t read_write_count = 0;  // The part of `open_count` that has O_RDWR.
  // How often acknowledged writes or file locks were lost. The file handle of a descriptor has the
  // value at its open(), so a loss fails exactly the descriptors that were open.
  uint32_t loss_count = 0;
  uint32_t next_handle_number = 0;
  bool needs_flush = false;  // An fcntl lock was requested. Only release 1.1.1 reads it.
  bool is_directory = false;
  bool has_reference = false;  // The table holds one reference in the attached filesystem.
  bool has_cached_attributes = false;
  // The kernel has the final size of the file, and no page with other than its final data. Nothing
  // invalidates those pages, and new descriptors use them for read() too.
  bool is_immutable = false;
  bool is_recently_used = false;
  bool may_have_synchronous_descriptor = true;  // Not part of the handover state.
  bool is_unlinked =
      false;  // See NameInvalidator::release_inode(). Not part of the handover state.
  bool was_snapshot_inode = false;  // Of an unused element. See InodeIndexPool.
  boost::container::small_vector<const Name*, 1> names;  // Maintained by the table.
  MetadataState metadata;

  // InodeTable encodes `lookup_count`, `id` and `names`.
  static constexpr auto get_state_fields() {
    return std::tuple(&KernelInode::name_expiry, &KernelInode::open_count,
                      &KernelInode::read_write_count, &KernelInode::loss_count,
                      &KernelInode::next_handle_number, &KernelInode::needs_flush,
                      &KernelInode::is_directory, &KernelInode::has_reference,
                      &KernelInode::has_cached_attributes, &KernelInode::is_recently_used);
  }
};

// Identifiers are small and are reused. A reference to an element is valid until it is erased.
class InodeTable {
 public:
  // Contains the root directory, as FUSE_ROOT_ID.
  InodeTable();

  // Returns 0, an element that is always unused, if the kernel does not know `id`.
  [[nodiscard]] KernelInodeId find_inode(InodeId id) const;
  // `inode` must be below get_id_limit().
  KernelInode& get_inode(KernelInodeId inode) { return inodes_.at(inode); }
  [[nodiscard]] const KernelInode& get_inode(KernelInodeId inode) const {
    return inodes_.at(inode);
  }

  // Makes the node identifiers persistent, and keeps them in `node_ids`, unless that is null.
  void export_inodes(NodeIdArray* node_ids);
  [[nodiscard]] bool is_exported() const { return node_ids_ != nullptr; }
  [[nodiscard]] FuseNodeId get_node_id(KernelInodeId inode) const {
    return is_exported() ? make_persistent_node_id(get_inode(inode).id) : inode;
  }
  // For an exported table. Returns 0 if no inode has `node_id`.
  [[nodiscard]] KernelInodeId find_node_id(FuseNodeId node_id) const;

  // Raises the lookup count of `id`, which is inserted if necessary.
  Result<KernelInodeId> add_lookup(InodeId id, bool is_directory);
  void erase_inode(KernelInodeId inode);
  // No other file gets a reserved identifier, even after its inode is erased. Calls can nest.
  void reserve_ids(std::span<const KernelInodeId> inodes);
  void release_ids(std::span<const KernelInodeId> inodes);
  // Makes find_inode() ignore `inode`, whose file no longer exists.
  void mark_freed(KernelInodeId inode);
  void mark_immutable(KernelInodeId inode);
  // Makes the descriptors fail that are open now.
  void record_loss(KernelInodeId inode);

  // Records that `name` resolves to `inode`, and no longer to any other. A directory has one
  // dentry, so it loses its previous name.
  void set_name(NameView name, KernelInodeId inode);
  // Both return the inode that `name` resolved to, or 0.
  [[nodiscard]] KernelInodeId find_name(NameView name) const;
  KernelInodeId remove_name(NameView name);
  void remove_names(KernelInodeId inode);
  [[nodiscard]] std::vector<Name> list_names(KernelInodeId inode) const;

  // Until its share expiry, any thread may hold the dentry of a name. See ResolvedNames.
  void set_share_expiry(NameView name, TimePoint expiry);
  void set_all_share_expiries(TimePoint min_expiry);
  // Returns TimePoint() if the table lacks `name`.
  [[nodiscard]] TimePoint find_share_expiry(NameView name) const;
  // `name` is an element of KernelInode::names.
  static TimePoint get_share_expiry(const Name* name) {
    return static_cast<const NameEntry*>(name)->share_expiry;  // NOLINT(*-static-cast-downcast)
  }

  // Omits one lookup count of each inode for which `has_daemon_reference` is true.
  void save_state(StateWriter& writer,
                  const std::function<bool(KernelInodeId)>& has_daemon_reference = {}) const;
  // Replaces the content. After an error of `reader` the table must not be used.
  void restore_state(StateReader& reader);

  // The table keeps its names, losses and erasures in the record.
  RecoveryRecord& get_record() { return record_; }
  // Copies the identity, the lookup count and the next handle number of `inode` to the record.
  void publish_inode(KernelInodeId inode);
  // Replaces the content of `memory` with that of the table, apart from the descriptor counts.
  void publish_state(RecoveryMemory& memory);
  // Fills a new table from the `memory` of a daemon that has crashed. Returns the names of
  // AbsentNames by their slots, which stay in use.
  std::map<RecoveryRecord::NameSlot, Name> recover_state(RecoveryMemory& memory);

  [[nodiscard]] KernelInodeId get_id_limit() const { return inodes_.size(); }
  [[nodiscard]] size_t get_inode_count() const { return inodes_by_id_.size(); }
  [[nodiscard]] size_t get_non_directory_count() const { return non_directory_count_; }

 private:
  struct NameEntry : Name {
    uint32_t inode = 0;
    RecoveryRecord::NameSlot slot = 0;
    TimePoint share_expiry;
  };

  struct IdReservation {
    uint32_t count = 0;
    bool is_erased = false;
  };

  static NameView get_key(NameView name) { return name; }
  static NameView get_key(const std::unique_ptr<NameEntry>& entry) { return *entry; }

  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(InodeId id) const { return id.number; }
    size_t operator()(NameView name) const;
    size_t operator()(const std::unique_ptr<NameEntry>& entry) const { return (*this)(*entry); }
  };

  struct NameEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) == get_key(right);
    }
  };

  // Returns null if `name` is already present. Does not store it in the record.
  NameEntry* insert_name(NameView name, KernelInodeId inode);
  void publish_name(NameEntry& entry);
  void insert_node_id(KernelInodeId inode);
  void clear_elements();
  void restore_inode(StateReader& reader);
  void return_unused_ids();

  std::deque<KernelInode> inodes_;  // Indexed by KernelInodeId.
  InodeIndexPool unused_ids_;
  boost::unordered_flat_map<KernelInodeId, IdReservation> reserved_ids_;
  boost::unordered_flat_map<InodeId, KernelInodeId, Hash> inodes_by_id_;
  NodeIdArray* node_ids_ = nullptr;
  boost::unordered_flat_map<FuseNodeId, KernelInodeId> inodes_by_node_id_;  // Also the freed ones.
  // KernelInode::names points to the entries.
  boost::unordered_flat_set<std::unique_ptr<NameEntry>, Hash, NameEqual> inodes_by_name_;
  std::unique_ptr<NameEntry> spare_entry_;  // The last removed one, for the next name.
  size_t non_directory_count_ = 0;
  RecoveryRecord record_;
};

}  // namespace rollfs

// The inodes that this node references. Each holds its kOpen lock, which keeps it from being freed.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "fs/inode/inode_cache.h"

namespace rollfs {

class ReferenceTable;

// One reference, dropped on destruction unless it is handed to the caller of the filesystem.
class InodeReference {
 public:
  InodeReference() = default;
  InodeReference(ReferenceTable& table, InodeId id) : table_(&table), id_(id) {}
  InodeReference(InodeReference&& other) noexcept
      : table_(std::exchange(other.table_, nullptr)), id_(other.id_) {}
  InodeReference& operator=(InodeReference&& other) noexcept {
    std::swap(table_, other.table_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~InodeReference();

  void pass_to_caller() { table_ = nullptr; }

 private:
  ReferenceTable* table_ = nullptr;
  InodeId id_;
};

class ReferenceTable : private LockHooks {
 public:
  ReferenceTable(Volume& volume, InodeCache& inodes);

  // Fails with ESTALE if the inode has been freed, or partly freed.
  Task<Result<InodeReference>> acquire(InodeId id);
  // Adds a reference to an inode that exists. `open_guard` is a PR guard of its kOpen lock.
  InodeReference insert(InodeId id, LockGuard open_guard);
  // The same for an inode that this node has just created. `open_guard` is an EX guard.
  InodeReference insert_created(InodeId id, LockGuard open_guard);
  void drop(InodeId id, uint64_t count);
  // Keeps `guard`, of the kDirectoryName lock, until it is replaced or the last reference ends.
  void set_name_guard(RecordNumber number, LockGuard guard);
  void clear() { references_.clear(); }

  // Returns the referenced inode with this number, if any. The root is always referenced.
  [[nodiscard]] std::optional<InodeId> find(RecordNumber number) const;
  // True if this incarnation has created the inode, and no other node has ever referenced it. An EX
  // lock alone does not show that, since a node that has yet to rejoin holds no lock.
  [[nodiscard]] bool is_private(InodeId id) const { return private_records_.contains(id.number); }
  // True if this node references the inode, and it is private.
  [[nodiscard]] bool is_only_holder(InodeId id) const;
  // Returns the referenced inodes whose open lock another node has asked for.
  [[nodiscard]] std::vector<InodeId> list_requested_inodes() const;
  [[nodiscard]] size_t get_count() const { return references_.size(); }

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Reference {
    uint32_t generation = 0;
    bool is_requested = false;  // A reclaimer has asked for the open lock.
    uint64_t count = 0;
    LockGuard open_guard;
    LockGuard name_guard;
  };

  Task<Result<InodeReference>> acquire_first(InodeId id);
  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Volume& volume_;
  InodeCache& inodes_;
  boost::unordered_flat_map<RecordNumber, Reference> references_;
  // Those whose open lock this node has held in EX since it created the inode.
  boost::unordered_flat_set<RecordNumber> private_records_;
};

}  // namespace rollfs

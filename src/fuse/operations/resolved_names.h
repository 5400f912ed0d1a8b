// The dentries that a running rename() or rmdir() may hold.
#pragma once

#include <map>
#include <set>

#include "fs/filesystem.h"
#include "fuse/state/inode_table.h"
#include "runtime/event_loop.h"

namespace rollfs {

// Such a call resolves its names one after the other, and its request names no inode. The table
// does not tell what it has found, since the lookups of other threads change the table meanwhile.
// A thread holds a dentry from its own LOOKUP of the previous name, or a *shared* one, which needed
// no LOOKUP. See journal/bugs/rename_claims_twice.md.
class ResolvedNames {
 public:
  // How long a name stays shared. Twice the longest stall between two requests of one call.
  static constexpr Duration kRetentionDuration = 60s;

  struct Lookup {
    Name name;
    InodeId id;      // InodeId{} for an absent name.
    TimePoint time;  // Not part of the handover state.

    static constexpr auto get_state_fields() { return std::tuple(&Lookup::name, &Lookup::id); }
  };

  // A failed revalidation makes the kernel look the same name up again.
  struct ThreadLookups {
    Lookup last;
    Lookup previous;  // Of another name.
    bool is_last_repeated = false;

    static constexpr auto get_state_fields() {
      return std::tuple(&ThreadLookups::last, &ThreadLookups::previous,
                        &ThreadLookups::is_last_repeated);
    }
  };

  // A shared name that the table has lost, or that some threads are known not to hold.
  struct SharedName {
    TimePoint expiry;
    std::set<uint32_t> excluded_thread_ids;

    static constexpr auto get_state_fields() {
      return std::tuple(&SharedName::expiry, &SharedName::excluded_thread_ids);
    }
  };

  // For a live upgrade, which can fall between two requests of one call.
  struct State {
    std::map<uint32_t, ThreadLookups> last_lookups;
    std::map<std::pair<InodeId, Name>, SharedName> retained_names;

    void save_state(StateWriter& writer) const { writer.write(last_lookups, retained_names); }
    void restore_state(StateReader& reader) { reader.read_into(last_lookups, retained_names); }
  };

  // The lookups that have filled `table` so far are unknown, so its names count as shared.
  ResolvedNames(EventLoop& loop, InodeTable& table);

  [[nodiscard]] State get_state() const {
    return {{last_lookups_.begin(), last_lookups_.end()}, retained_names_};
  }
  void inherit_state(State state);

  // Updates the table for a reply to `thread_id`. `inode` is 0 for an absent name.
  void record_lookup(uint32_t thread_id, NameView name, KernelInodeId inode,
                     bool is_only_link = false);
  // The same for a name with a timeout in a listing. The table has no other inode for it.
  void record_listed_name(NameView name, KernelInodeId inode, bool is_only_link);
  // Removes `name` from the table, although a running call may still hold its dentry.
  void displace_name(NameView name);
  // Precedes a handover. The table has the new name of a directory even if the kernel has failed to
  // move its dentry, and the successor moves only those whose name is wrong or unknown.
  void displace_unmoved_names();
  // Call when the dentry that the table has for `name` gets a timeout.
  void share_name(NameView name);
  // Updates the table for a local change, whose lock on the parent excludes all other such calls.
  // Returns the inode that the table had for `name`, or 0.
  KernelInodeId remove_name(NameView name);
  // The same for both names of a rename. The kernel moves its dentries with their timeouts.
  std::pair<KernelInodeId, KernelInodeId> move_name(NameView source, NameView target,
                                                    bool is_exchange);

  // True if a thread that omits the LOOKUP of `name` could be taken to hold an earlier inode.
  [[nodiscard]] bool has_displaced_inodes(NameView name) const {
    return !list_retained_inodes(name).empty();
  }
  // True if the file that the table has for `name` was last seen with another name as its only one.
  [[nodiscard]] bool is_outdated(NameView name) const;
  // Returns the directories that `thread_id` may hold under `name`.
  [[nodiscard]] std::vector<InodeId> list_directories(uint32_t thread_id, NameView name) const;
  // True if the last LOOKUP by `thread_id` of another name than `name` has found `id`.
  [[nodiscard]] bool has_found_inode(uint32_t thread_id, NameView name, InodeId id) const {
    return find_previous_name(thread_id, name, id) != nullptr;
  }
  // Returns the directory of that LOOKUP, or 0.
  [[nodiscard]] KernelInodeId find_previous_parent(uint32_t thread_id, NameView name) const;
  // Returns the existing name that `thread_id` has looked up before `name`, unless it is that of
  // the parent. `name` may have been added as late as `change_time`. If that precedes the other
  // lookup, returns it only if the thread is looking `name` up a second time.
  [[nodiscard]] std::optional<Name> find_possible_source(uint32_t thread_id, NameView name,
                                                         TimePoint change_time) const;
  // Returns the names except `name` under which `thread_id` may have held `id` at `time`.
  [[nodiscard]] std::vector<Name> list_other_names(uint32_t thread_id, NameView name, InodeId id,
                                                   TimePoint time) const;
  // Records that `thread_id` holds no result of its earlier lookups.
  void forget_lookups(uint32_t thread_id) { last_lookups_.erase(thread_id); }
  // Also records that it holds `id` under none of `names`.
  void exclude_names(uint32_t thread_id, InodeId id, const std::vector<Name>& names);

 private:
  [[nodiscard]] const Lookup* find_previous_lookup(uint32_t thread_id, NameView name) const;
  [[nodiscard]] const Name* find_previous_name(uint32_t thread_id, NameView name, InodeId id) const;
  [[nodiscard]] bool is_shared(NameView name) const;
  SharedName& retain_name(InodeId id, const Name& name);
  void erase_retained_name(InodeId id, NameView name);
  [[nodiscard]] std::vector<InodeId> list_retained_inodes(NameView name) const;
  void erase_expired_records();

  EventLoop& loop_;
  InodeTable& table_;
  boost::unordered_flat_map<uint32_t, ThreadLookups> last_lookups_;  // By thread.
  std::map<std::pair<InodeId, Name>, SharedName> retained_names_;
  std::set<std::pair<Name, InodeId>> retained_inodes_;  // The same keys, ordered by name.
  TimePoint next_sweep_time_;
};

}  // namespace rollfs

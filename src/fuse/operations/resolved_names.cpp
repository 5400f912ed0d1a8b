#include "fuse/operations/resolved_names.h"

#include <boost/container_hash/hash.hpp>

#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

constexpr Duration kSweepInterval = 1s;
// A LOOKUP by one thread with the identifier 0 tells nothing about the others.
constexpr uint32_t kAllUninspectableThreads = std::numeric_limits<uint32_t>::max();

uint32_t get_exclusion_key(uint32_t thread_id) {
  return thread_id == 0 ? kAllUninspectableThreads : thread_id;
}

Name copy_name(NameView name) { return {name.parent, std::string(name.text)}; }

// Never returns 0.
uint32_t hash_name(NameView name) {
  return static_cast<uint32_t>(boost::hash_value(std::pair(name.parent, name.text))) | 1U;
}

}  // namespace

ResolvedNames::ResolvedNames(EventLoop& loop, InodeTable& table) : loop_(loop), table_(table) {
  table.set_all_share_expiries(loop.get_time() + kRetentionDuration);
}

void ResolvedNames::inherit_state(State state) {
  const KernelInodeId limit = table_.get_id_limit();
  for (const auto& [thread_id, lookups] : state.last_lookups) {
    if (lookups.last.name.parent < limit && lookups.previous.name.parent < limit) {
      last_lookups_.emplace(thread_id, lookups);
    }
  }
  for (auto& [key, shared_name] : state.retained_names) {
    if (key.second.parent < limit) {
      retain_name(key.first, key.second) = std::move(shared_name);
    }
  }
}

void ResolvedNames::record_lookup(uint32_t thread_id, NameView name, KernelInodeId inode,
                                  bool is_only_link) {
  erase_expired_records();
  KernelInode& state = table_.get_inode(inode);
  if (table_.find_name(name) != inode) {
    displace_name(name);
    if (state.is_directory && !state.names.empty()) {
      displace_name(*state.names.front());
    }
  }
  for (const InodeId id : list_retained_inodes(name)) {
    retained_names_.at({id, copy_name(name)}).excluded_thread_ids.insert(thread_id);
  }
  ThreadLookups& lookups = last_lookups_[thread_id];
  lookups.is_last_repeated = name == lookups.last.name;
  if (!lookups.is_last_repeated) {
    lookups.previous = std::exchange(lookups.last, {copy_name(name)});
  }
  lookups.last.id = state.id;
  lookups.last.time = loop_.get_time();
  if (inode == 0) {
    return;
  }
  table_.set_name(name, inode);
  state.metadata.only_name_hash = is_only_link ? hash_name(name) : 0;
  // All callers outside the PID namespace share the identifier 0.
  if (thread_id == 0 || state.is_directory) {
    share_name(name);
  }
}

void ResolvedNames::record_listed_name(NameView name, KernelInodeId inode, bool is_only_link) {
  table_.set_name(name, inode);
  table_.get_inode(inode).metadata.only_name_hash = is_only_link ? hash_name(name) : 0;
  share_name(name);
}

void ResolvedNames::share_name(NameView name) {
  const KernelInode& inode = table_.get_inode(table_.find_name(name));
  // The kernel cannot move the only dentry of a directory during a rename, however old that is.
  table_.set_share_expiry(
      name, inode.is_directory ? TimePoint::max() : loop_.get_time() + kRetentionDuration);
  erase_retained_name(inode.id, name);
}

KernelInodeId ResolvedNames::remove_name(NameView name) {
  for (auto& [thread_id, lookups] : last_lookups_) {
    for (Lookup* lookup : {&lookups.last, &lookups.previous}) {
      if (name == lookup->name) {
        lookup->id = {};
      }
    }
  }
  for (const InodeId id : list_retained_inodes(name)) {
    erase_retained_name(id, name);
  }
  const KernelInodeId inode = table_.remove_name(name);
  table_.get_inode(inode).metadata.only_name_hash = 0;
  return inode;
}

bool ResolvedNames::is_outdated(NameView name) const {
  const uint32_t hash = table_.get_inode(table_.find_name(name)).metadata.only_name_hash;
  return hash != 0 && hash != hash_name(name);
}

std::pair<KernelInodeId, KernelInodeId> ResolvedNames::move_name(NameView source, NameView target,
                                                                 bool is_exchange) {
  const TimePoint source_expiry = table_.find_share_expiry(source);
  const TimePoint target_expiry = table_.find_share_expiry(target);
  const KernelInodeId source_inode = remove_name(source);
  const KernelInodeId target_inode = remove_name(target);
  if (source_inode != 0) {
    table_.set_name(target, source_inode);
    table_.set_share_expiry(target, source_expiry);
  }
  if (target_inode != 0 && is_exchange) {
    table_.set_name(source, target_inode);
    table_.set_share_expiry(source, target_expiry);
  }
  return {source_inode, target_inode};
}

std::vector<InodeId> ResolvedNames::list_directories(uint32_t thread_id, NameView name) const {
  std::vector<InodeId> ids = list_retained_inodes(name);
  const KernelInode& current = table_.get_inode(table_.find_name(name));
  std::erase_if(ids, [&](InodeId id) {
    return id == current.id || !table_.get_inode(table_.find_inode(id)).is_directory ||
           retained_names_.at({id, copy_name(name)}).excluded_thread_ids.contains(thread_id);
  });
  if (current.is_directory) {
    ids.push_back(current.id);
  }
  return ids;
}

std::vector<Name> ResolvedNames::list_other_names(uint32_t thread_id, NameView name, InodeId id,
                                                  TimePoint time) const {
  std::vector<Name> names;
  const KernelInodeId inode = table_.find_inode(id);
  if (inode == 0) {
    return names;
  }
  const auto add_name = [&](const Name& other) {
    if (name != other && (names.empty() || names.front() != other)) {
      names.push_back(other);
    }
  };
  if (const Name* previous = find_previous_name(thread_id, name, id)) {
    add_name(*previous);
  }
  for (const Name* other : table_.get_inode(inode).names) {
    if (time < InodeTable::get_share_expiry(other) && name != *other &&
        !retained_names_.contains({id, *other})) {
      add_name(*other);
    }
  }
  for (auto entry = retained_names_.lower_bound({id, {}});
       entry != retained_names_.end() && entry->first.first == id; ++entry) {
    if (time < entry->second.expiry &&
        !entry->second.excluded_thread_ids.contains(get_exclusion_key(thread_id))) {
      add_name(entry->first.second);
    }
  }
  return names;
}

void ResolvedNames::exclude_names(uint32_t thread_id, InodeId id, const std::vector<Name>& names) {
  forget_lookups(thread_id);
  for (const Name& name : names) {
    if (retained_names_.contains({id, name}) ||
        (table_.find_name(name) == table_.find_inode(id) && is_shared(name))) {
      retain_name(id, name).excluded_thread_ids.insert({thread_id, get_exclusion_key(thread_id)});
    }
  }
}

std::optional<Name> ResolvedNames::find_possible_source(uint32_t thread_id, NameView name,
                                                        TimePoint change_time) const {
  const auto found = last_lookups_.find(thread_id);
  if (found == last_lookups_.end() || thread_id == 0) {
    return std::nullopt;
  }
  const auto& [last, previous, is_last_repeated] = found->second;
  const bool is_repeated = name == last.name;
  const Lookup& lookup = is_repeated ? previous : last;
  if ((change_time < lookup.time && (!is_repeated || is_last_repeated)) || lookup.id == InodeId{} ||
      lookup.id == table_.get_inode(name.parent).id) {
    return std::nullopt;
  }
  return lookup.name;
}

const ResolvedNames::Lookup* ResolvedNames::find_previous_lookup(uint32_t thread_id,
                                                                 NameView name) const {
  const auto found = last_lookups_.find(thread_id);
  if (found == last_lookups_.end()) {
    return nullptr;
  }
  return name == found->second.last.name ? &found->second.previous : &found->second.last;
}

const Name* ResolvedNames::find_previous_name(uint32_t thread_id, NameView name, InodeId id) const {
  const Lookup* lookup = find_previous_lookup(thread_id, name);
  return lookup != nullptr && lookup->id == id ? &lookup->name : nullptr;
}

KernelInodeId ResolvedNames::find_previous_parent(uint32_t thread_id, NameView name) const {
  const Lookup* lookup = find_previous_lookup(thread_id, name);
  return lookup == nullptr ? 0 : lookup->name.parent;
}

bool ResolvedNames::is_shared(NameView name) const {
  return loop_.get_time() < table_.find_share_expiry(name);
}

ResolvedNames::SharedName& ResolvedNames::retain_name(InodeId id, const Name& name) {
  retained_inodes_.emplace(name, id);
  return retained_names_.try_emplace({id, name}, SharedName{loop_.get_time() + kRetentionDuration})
      .first->second;
}

void ResolvedNames::erase_retained_name(InodeId id, NameView name) {
  if (!retained_names_.empty() && retained_names_.erase({id, copy_name(name)}) > 0) {
    retained_inodes_.erase({copy_name(name), id});
  }
}

std::vector<InodeId> ResolvedNames::list_retained_inodes(NameView name) const {
  std::vector<InodeId> ids;
  for (auto entry = retained_inodes_.lower_bound({copy_name(name), {}});
       entry != retained_inodes_.end() && name == entry->first; ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

void ResolvedNames::displace_name(NameView name) {
  if (is_shared(name)) {
    retain_name(table_.get_inode(table_.find_name(name)).id, copy_name(name)).expiry =
        loop_.get_time() + kRetentionDuration;
  }
  table_.remove_name(name);
}

void ResolvedNames::displace_unmoved_names() {
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < table_.get_id_limit(); ++inode) {
    if (const KernelInode& state = table_.get_inode(inode);
        state.metadata.has_outdated_name && !state.names.empty()) {
      displace_name(*state.names.front());
    }
  }
}

void ResolvedNames::erase_expired_records() {
  const TimePoint now = loop_.get_time();
  if (now < next_sweep_time_) {
    return;
  }
  next_sweep_time_ = now + kSweepInterval;
  boost::unordered::erase_if(last_lookups_,
                             [](const auto& entry) { return has_thread_exited(entry.first); });
  std::erase_if(retained_names_, [&](const auto& entry) {
    const auto& [id, name] = entry.first;
    return (now >= entry.second.expiry || table_.find_inode(id) == 0) &&
           retained_inodes_.erase({name, id}) > 0;
  });
}

}  // namespace rollfs

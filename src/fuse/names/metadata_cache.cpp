#include "fuse/names/metadata_cache.h"

#include <sys/stat.h>

#include "base/probe.h"
#include "format/xattrs.h"
#include "fuse/protocol/reply_body.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// A timeout ends this long before the lease if its caller runs at once. For a later caller, the
// supervisor invalidates the attributes when the lease expires.
constexpr Duration kLeaseMargin = 250ms;
constexpr Duration kInvalidationRetryDelay = 500us;
constexpr Duration kUnblockingPollInterval = 1ms;

// For a LOOKUP or a CREATE.
std::string_view get_entry_name(const Request& request) {
  ArgumentReader arguments(request.arguments);
  if (request.header.opcode == FUSE_CREATE) {
    arguments.read<fuse_create_in>();
  }
  return arguments.read_string();
}

bool reads_access_acl(const Request& request) {
  return request.header.opcode == FUSE_GETXATTR &&
         ArgumentReader(request.arguments.subspan(sizeof(fuse_getxattr_in))).read_string() ==
             kAccessAclXattr;
}

// True if `request` itself has made every change from `before` to `after`.
bool explains_permissions(const Request& request, const Permissions& before,
                          const fuse_attr& after) {
  if (request.header.opcode != FUSE_SETATTR || request.worker_job) {
    return false;
  }
  const uint32_t flags = request.get_argument<fuse_setattr_in>().valid;
  return ((flags & FATTR_MODE) != 0 || ((before.mode ^ after.mode) & ~(S_ISUID | S_ISGID)) == 0) &&
         ((flags & FATTR_UID) != 0 || before.user_id == after.uid) &&
         ((flags & FATTR_GID) != 0 || before.group_id == after.gid);
}

// With a stored link count of 0, a running link() fails without a request.
bool would_fail_link(const Request& request, const KernelInode& inode,
                     const fuse_attr& attributes) {
  return attributes.nlink == 0 && request.header.opcode == FUSE_GETATTR && !request.worker_job &&
         inode.open_count == 0 && !inode.is_directory &&
         inode.metadata.attributes.has_stored_permissions();
}

// For the reply from which the kernel creates the inode.
void begin_tracking(MetadataState& state, const fuse_attr& attributes) {
  state.attributes = AttributeTracker(attributes);
  state.pending_timeout_count = 0;
}

bool has_timeout(const TrackedReply& reply) {
  return reply.name_timeout > 0s || reply.attribute_timeout > 0s;
}

}  // namespace

KernelMetadataCache::KernelMetadataCache(EventLoop& loop, FuseChannel channel,
                                         WorkerThreads& workers, InodeTable& table,
                                         std::unique_ptr<PauseGuard> pause_guard)
    : loop_(loop),
      channel_(channel),
      table_(table),
      pause_guard_(std::move(pause_guard)),
      replies_(loop, channel, workers,
               [this](const TrackedReply& reply) { record_processed_reply(reply); }),
      name_revoker_(loop, channel, workers, table, replies_,
                    [this](KernelInodeId inode) { invalidate_attributes(inode); }),
      pins_(loop, channel, workers, table,
            [this](KernelInodeId inode) { invalidate_attributes(inode); }),
      late_revocations_(loop) {}

Task<> KernelMetadataCache::wait_until_unblocked(const Request& request) {
  const CallPhase phase = co_await pins_.inspect_caller(request);
  if (phase == CallPhase::kDirectoryChange) {
    co_return;  // The end of either block needs the lock that this thread holds.
  }
  const KernelInodeId directory = request.header.nodeid;
  if (!request.worker_job) {
    co_await name_revoker_.wait_until_unblocked(directory);
    co_await pins_.wait_until_unblocked(request, phase);
    co_return;
  }
  // The holder of that lock can be waiting for the job.
  while (name_revoker_.is_blocked(directory) && may_resume_timeout(directory)) {
    co_await sleep_for(loop_, kUnblockingPollInterval);
  }
}

bool KernelMetadataCache::may_resume_timeout(KernelInodeId inode) {
  const MetadataState& state = get_state(inode);
  return state.pending_timeout_count > 0 || loop_.get_time() < state.attribute_expiry;
}

DirectoryUsage& KernelMetadataCache::get_usage(KernelInodeId directory) {
  return get_directory_state(table_.get_inode(directory)).usage;
}

void KernelMetadataCache::record_scratch_file(KernelInodeId parent, bool was_looked_up) {
  EntryCachePolicy::record_scratch_file(get_usage(parent), was_looked_up);
}

void KernelMetadataCache::record_listing(KernelInodeId directory) {
  EntryCachePolicy::record_listing(get_usage(directory), loop_.get_time());
}

bool KernelMetadataCache::may_cache_subdirectory(KernelInodeId parent, KernelInodeId subdirectory,
                                                 Duration age) {
  const bool is_traversed =
      get_state(subdirectory).directory && get_usage(subdirectory).has_lookups;
  return EntryCachePolicy::may_cache_subdirectory(get_usage(parent), is_traversed, loop_.get_time(),
                                                  age);
}

Duration KernelMetadataCache::choose_new_file_duration(KernelInodeId parent) {
  return get_state(parent).directory
             ? policy_.choose_new_file_duration(get_usage(parent), loop_.get_time())
             : 0s;
}

Duration KernelMetadataCache::choose_lookup_duration(KernelInodeId parent, Duration age) {
  DirectoryUsage& usage = get_usage(parent);
  usage.has_lookups = true;
  return EntryCachePolicy::may_cache_lookups(usage, age) ? Duration::max() : 0s;
}

bool KernelMetadataCache::may_cache_listing(const Request& request, Duration age) {
  return !is_restricted_ && request.header.pid != 0 && are_threads_visible(request.header.uid) &&
         EntryCachePolicy::may_cache_listing(get_usage(request.header.nodeid), age);
}

void KernelMetadataCache::send_listing(const Request& request, const Reply& reply,
                                       std::span<const ListingEntry> entries,
                                       TimePoint lease_expiry) {
  const Duration timeout = compute_max_timeout(lease_expiry);
  const auto files = std::make_shared<std::vector<ListedFile>>();
  std::vector<uint32_t*> timeout_fields;
  for (const auto& [inode, encoding, may_cache_attributes] : entries) {
    if (table_.get_inode(inode).lookup_count == 1) {
      begin_tracking(get_state(inode), encoding->entry_out.attr);
    }
    ListedFile& file = files->emplace_back(ListedFile{
        inode, {&encoding->dirent.name[0], encoding->dirent.namelen}, may_cache_attributes});
    timeout_fields.push_back(&encoding->entry_out.entry_valid_nsec);
    if (may_cache_attributes) {
      file.invalidation_count = begin_attribute_timeout(inode, timeout);
      timeout_fields.push_back(&encoding->entry_out.attr_valid_nsec);
    }
  }
  for (uint32_t* field : timeout_fields) {
    *field = static_cast<uint32_t>(timeout.count());
  }
  pause_guard_->begin_send(timeout_fields);
  channel_.send_reply(request.header.unique, {}, reply.data);
  pause_guard_->end_send();
  replies_.add_reply({.thread_id = request.header.pid,
                      .name = {request.header.nodeid},
                      .name_timeout = timeout,
                      .name_backing = NameBacking::kParent,
                      .attribute_timeout = timeout,
                      .opcode = request.header.opcode,
                      .listed_files = files});
}

void KernelMetadataCache::send_reply(const Request& request, Reply& reply, KernelInodeId inode,
                                     TimePoint lease_expiry) {
  record_attributes(request, reply, inode);
  fuse_entry_out* entry = find_entry(reply);
  TrackedReply tracked{
      .thread_id = are_threads_visible(request.header.uid) ? request.header.pid : 0,
      .inode = entry != nullptr && entry->nodeid == 0 ? 0 : inode,
      .opcode = request.header.opcode};
  tracked.has_attributes = tracked.inode != 0 && find_attributes(reply) != nullptr;
  // A listing comes here if it has waited for the lease, and then has no field for a timeout.
  if ((entry != nullptr || tracked.has_attributes) &&
      (reply.max_name_duration > 0s || reply.max_attribute_duration > 0s)) {
    choose_timeouts(request, reply, lease_expiry, tracked);
  }
  channel_.send_reply(request.header.unique, encode_body(reply), reply.data);
  pause_guard_->end_send();

  const AttributeTracker& attributes = get_state(inode).attributes;
  if (tracked.thread_id != 0 &&
      (has_timeout(tracked) || tracked.opcode == FUSE_SETATTR || reads_access_acl(request) ||
       (tracked.has_attributes && !attributes.has_stored_attributes()))) {
    replies_.add_reply(std::move(tracked));
  }
}

void KernelMetadataCache::record_attributes(const Request& request, Reply& reply,
                                            KernelInodeId inode) {
  const fuse_attr* attributes = find_attributes(reply);
  KernelInode& known_inode = table_.get_inode(inode);
  MetadataState& state = known_inode.metadata;
  if (const fuse_entry_out* entry = find_entry(reply);
      entry != nullptr && entry->nodeid != 0 && known_inode.lookup_count == 1) {
    begin_tracking(state, entry->attr);
    return;
  }
  if (attributes != nullptr) {
    if (explains_permissions(request, state.attributes.get_permissions(), *attributes)) {
      state.attributes.record_local_change(*attributes, replies_.get_next_event());
    } else {
      state.attributes.record_reply(*attributes, replies_.get_next_event(),
                                    request.header.opcode == FUSE_SETATTR);
    }
    if (is_blocked(inode)) {
      // No path walk may omit its GETATTR. See defer_storing().
      reply.max_attribute_duration = 0s;
      if (!request.worker_job || may_resume_timeout(inode)) {
        channel_.invalidate_attributes(inode);
      }
    } else if (reply.has_outdated_size || would_fail_link(request, known_inode, *attributes)) {
      reply.max_attribute_duration = 0s;
      discard_attributes(inode);  // See ReplySizeGuard. stat() still returns the reply.
    } else if (!state.attributes.has_stored_attributes()) {
      reply.max_attribute_duration = 0s;
      defer_storing(request, reply, inode);
    }
  }
}

// An invalidation suspends the timeout of the old attributes, and the kernel resumes it just before
// it stores a reply, even one without a timeout. So until that timeout ends, an invalidation makes
// the kernel discard the replies that only a stat() needs.
void KernelMetadataCache::defer_storing(const Request& request, const Reply& reply,
                                        KernelInodeId inode) {
  MetadataState& state = get_state(inode);
  if (reply.has_smaller_size || !state.attributes.has_stored_permissions()) {
    state.attribute_expiry = {};  // The kernel needs these for appends and permission checks.
  } else if (request.header.opcode == FUSE_GETATTR && !request.is_size_query() &&
             may_resume_timeout(inode)) {
    discard_attributes(inode);
  }
}

void KernelMetadataCache::discard_attributes(KernelInodeId inode) {
  count_probe("fuse.attribute_reply_discarded");
  channel_.invalidate_attributes(inode);
  record_invalidation(get_state(inode));
  get_state(inode).attributes.record_discarded_reply();
}

Duration KernelMetadataCache::compute_max_timeout(TimePoint lease_expiry) {
  latest_timeout_start_ = pause_guard_->get_send_deadline() + kLeaseMargin;
  return std::clamp(lease_expiry - latest_timeout_start_, Duration(0), kMaxCacheTimeout);
}

uint32_t KernelMetadataCache::begin_attribute_timeout(KernelInodeId inode, Duration timeout) {
  cache_expiry_ = std::max(cache_expiry_, latest_timeout_start_ + timeout);
  KernelInode& state = table_.get_inode(inode);
  state.has_cached_attributes = true;
  ++state.metadata.pending_timeout_count;
  return state.metadata.invalidation_count;
}

void KernelMetadataCache::record_attribute_timeout(KernelInodeId inode, uint32_t invalidation_count,
                                                   Duration timeout) {
  if (MetadataState& state = get_state(inode); invalidation_count == state.invalidation_count) {
    state.pending_timeout_count -= std::min(state.pending_timeout_count, 1U);
    state.attribute_expiry = get_kernel_expiry(loop_.get_time(), timeout);
  }
}

// Sets the timeouts in `reply` and `tracked`, and starts the PauseGuard.
void KernelMetadataCache::choose_timeouts(const Request& request, Reply& reply,
                                          TimePoint lease_expiry, TrackedReply& tracked) {
  fuse_entry_out* entry = find_entry(reply);
  // Only ReplyTracker can tell when the timeouts of an entry start, and it needs the thread.
  if (entry != nullptr && (is_restricted_ || tracked.thread_id == 0 ||
                           (tracked.opcode != FUSE_LOOKUP && tracked.opcode != FUSE_CREATE))) {
    return;
  }
  const Duration max_timeout = compute_max_timeout(lease_expiry);
  tracked.attribute_timeout = std::min(reply.max_attribute_duration, max_timeout);
  const KernelInode& inode = table_.get_inode(tracked.inode);
  if (tracked.attribute_timeout > 0s) {
    tracked.invalidation_count = begin_attribute_timeout(tracked.inode, tracked.attribute_timeout);
  }
  const auto attribute_timeout = static_cast<uint32_t>(tracked.attribute_timeout.count());
  if (entry == nullptr) {
    uint32_t& field = std::get<fuse_attr_out>(reply.body).attr_valid_nsec;
    field = attribute_timeout;
    pause_guard_->begin_send(field);
    return;
  }
  // A new size makes the caller wait for pages, and so look idle, before it starts the timeout.
  if (tracked.inode == 0 || inode.is_directory ||
      inode.metadata.attributes.has_stored_attributes()) {
    tracked.name_timeout = std::min(reply.max_name_duration, max_timeout);
  }
  if (tracked.name_timeout > 0s) {
    tracked.name = {request.header.nodeid, std::string(get_entry_name(request))};
    if (tracked.opcode == FUSE_LOOKUP && !inode.is_directory) {
      tracked.name_backing = NameBacking::kParent;
    }
    tracked.send_time = loop_.get_time();
    if (tracked.inode == 0 && name_revoker_.try_add_absent_name(tracked.name)) {
      tracked.name_timeout = kAbsentNameTimeout;
    }
  }
  entry->entry_valid = tracked.name_timeout / 1s;
  entry->entry_valid_nsec = static_cast<uint32_t>((tracked.name_timeout % 1s).count());
  entry->attr_valid_nsec = attribute_timeout;
  pause_guard_->begin_send(entry->entry_valid_nsec, &entry->attr_valid_nsec);
}

void KernelMetadataCache::record_processed_reply(const TrackedReply& reply) {
  const TimePoint now = loop_.get_time();
  MetadataState& state = get_state(reply.inode);
  if (reply.has_attributes) {
    state.attributes.record_processed_reply(reply.preceding_event);
    if (reply.opcode == FUSE_SETATTR) {
      state.attributes.record_forced_reply(reply.number);
    }
  }
  if (reply.attribute_timeout > 0s && reply.inode != 0) {
    record_attribute_timeout(reply.inode, reply.invalidation_count, reply.attribute_timeout);
  }
  for (const ListedFile& file : reply.get_listed_files()) {
    if (file.has_attribute_timeout && file.inode != 0) {
      record_attribute_timeout(file.inode, file.invalidation_count, reply.attribute_timeout);
    }
  }
  if (has_timeout(reply)) {
    // See AbsentNames for the rest of a longer one.
    const Duration timeout =
        std::clamp(reply.name_timeout, reply.attribute_timeout, kMaxCacheTimeout);
    cache_expiry_ = std::max(cache_expiry_, get_kernel_expiry(now, timeout));
  }
  if (reply.name_timeout > 0s) {
    name_revoker_.record_cached_name(reply);
  }
}

// The kernel discards the pending replies, unless it has already started their timeouts.
void KernelMetadataCache::record_invalidation(MetadataState& state) {
  ++state.invalidation_count;
  if (std::exchange(state.pending_timeout_count, 0) > 0) {
    state.attribute_expiry = get_kernel_expiry(loop_.get_time(), kMaxCacheTimeout);
  }
}

void KernelMetadataCache::erase_inode(KernelInodeId inode) { replies_.erase_inode(inode); }

// After these requests the kernel expires its cached attributes, but still accepts the reply to
// an earlier GETATTR, which its thread can process later. An invalidation makes it discard that.
void KernelMetadataCache::invalidate_changed_attributes(const Request& request) {
  switch (request.header.opcode) {
    // Recent kernels expire only the times here. An invalidation would cost a GETATTR for the
    // next permission check.
    case FUSE_CREATE:
    case FUSE_UNLINK:
      if (get_state(request.header.nodeid).pending_timeout_count > 0) {
        invalidate_attributes(request.header.nodeid);
      }
      break;
    case FUSE_RENAME:
    case FUSE_RENAME2:
      invalidate_attributes(request.get_argument<fuse_rename_in>().newdir);
      [[fallthrough]];
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_RMDIR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
    case FUSE_FALLOCATE:
      invalidate_attributes(request.header.nodeid);
      break;
    default:
      break;
  }
}

// The kernel keeps the timeout of an absent name whose creation has failed.
void KernelMetadataCache::revoke_changed_names(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_RENAME:
    case FUSE_RENAME2:
      name_revoker_.revoke_names_now(request.get_argument<fuse_rename_in>().newdir,
                                     NameBacking::kParent);
      [[fallthrough]];
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
      name_revoker_.revoke_names_now(request.header.nodeid, NameBacking::kParent);
      break;
    default:
      break;
  }
}

bool KernelMetadataCache::invalidate_attributes(KernelInodeId inode) {
  KernelInode& state = table_.get_inode(inode);
  if (state.has_cached_attributes && channel_.invalidate_attributes(inode)) {
    state.has_cached_attributes = false;
    record_invalidation(state.metadata);
  }
  return !state.has_cached_attributes;
}

std::vector<TrackedReply> KernelMetadataCache::list_entry_replies(KernelInodeId inode) const {
  std::vector<TrackedReply> replies = replies_.list_replies(inode);
  std::erase_if(replies, [&](const TrackedReply& reply) {
    return reply.inode != inode || reply.attribute_timeout == 0s || reply.opcode == FUSE_GETATTR;
  });
  std::ranges::move(replies_.list_listings(inode), std::back_inserter(replies));
  return replies;
}

Task<> KernelMetadataCache::wait_for_replies(KernelInodeId inode, uint32_t opcode) {
  std::vector<TrackedReply> replies = replies_.list_replies(inode);
  std::erase_if(replies, [&](const TrackedReply& reply) { return reply.opcode != opcode; });
  if (replies.empty()) {
    return {};
  }
  return then(replies_.wait_until_processed(std::move(replies)),
              [](bool /*is_processed*/) { return Task<>(); });
}

// An invalidation cannot reach an inode whose LOOKUP reply the kernel has yet to process, and the
// kernel applies the attributes of a CREATE reply even after one.
Task<> KernelMetadataCache::revoke_attributes(InodeId id) {
  // The caller applies the ACL to the group that is stored when it runs.
  co_await wait_for_replies(table_.find_inode(id), FUSE_GETXATTR);
  while (true) {
    const KernelInodeId inode = table_.find_inode(id);
    std::vector<TrackedReply> replies = list_entry_replies(inode);
    if (std::ranges::count(replies, FUSE_CREATE, &TrackedReply::opcode) > 0) {
      table_.get_inode(inode).has_cached_attributes = true;
    } else if (invalidate_attributes(inode)) {
      co_return;
    } else if (replies.empty()) {
      if (!channel_.is_connected()) {
        // An aborted connection accepts no invalidation, but the kernel still uses its cache.
        co_await sleep_until(get_cache_expiry());
      }
      co_return;
    } else if (std::ranges::all_of(replies,
                                   std::bind_front(&ReplyTracker::has_thread_run, &replies_))) {
      // A listing can wait for a LOOKUP that waits for this lock. No path reaches the file instead.
      count_probe("fuse.listing_overtaken");
      for (const TrackedReply& listing : replies) {
        name_revoker_.revoke_names_now(listing.name.parent, NameBacking::kParent);
      }
      co_return;
    }
    count_probe("fuse.attribute_invalidation_repeated");
    co_await replies_.wait_until_processed(std::move(replies),
                                           loop_.get_time() + kInvalidationRetryDelay);
  }
}

Task<> KernelMetadataCache::revoke_name(InodeId id, std::function<bool()> is_changing_directories) {
  const KernelInodeId inode = table_.find_inode(id);
  name_revoker_.record_remote_removal(inode);
  // During a term, the removal of a subdirectory does not revoke the entries of its parent.
  if (const KernelInode& state = table_.get_inode(inode); state.is_directory) {
    for (const Name* name : state.names) {
      EntryCachePolicy::record_remote_change(get_usage(name->parent), loop_.get_time());
    }
  }
  if (!name_revoker_.has_cached_names(inode, NameBacking::kInode)) {
    co_return;
  }
  if (!table_.get_inode(inode).is_directory) {
    count_probe("fuse.new_file_name_revoked");
    policy_.record_new_file_revocation(loop_.get_time());
    is_changing_directories = nullptr;  // Any call can wait for the lock of a file.
  }
  co_await name_revoker_.revoke_names(inode, NameBacking::kInode,
                                      std::move(is_changing_directories));
}

Task<> KernelMetadataCache::revoke_entries(InodeId directory) {
  const KernelInodeId inode = table_.find_inode(directory);
  if (table_.get_inode(inode).is_directory) {
    EntryCachePolicy::record_remote_change(get_usage(inode), loop_.get_time());
    name_revoker_.record_remote_change(inode);
  }
  if (name_revoker_.has_cached_names(inode, NameBacking::kParent)) {
    count_probe("fuse.lookups_revoked");
    EntryCachePolicy::record_lookup_revocation(get_usage(inode));
    co_await name_revoker_.revoke_names(inode, NameBacking::kParent);
  }
}

void KernelMetadataCache::revoke_all() {
  name_revoker_.revoke_all_names();
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    invalidate_attributes(inode);
    if (!list_entry_replies(inode).empty()) {
      late_revocations_.spawn(revoke_attributes(table_.get_inode(inode).id));
    }
  }
}

void KernelMetadataCache::stop() {
  name_revoker_.cancel_revocations();
  late_revocations_.cancel_all();
}

TimePoint KernelMetadataCache::get_cache_expiry() const {
  return std::ranges::any_of(replies_.list_replies(), has_timeout)
             ? get_kernel_expiry(loop_.get_time(), kMaxCacheTimeout)
             : cache_expiry_;
}

Task<> KernelMetadataCache::restrict_caching() {
  is_restricted_ = true;
  std::vector<TrackedReply> replies = replies_.list_replies();
  std::erase_if(replies, [](const TrackedReply& reply) { return reply.opcode == FUSE_GETATTR; });
  co_await replies_.wait_until_processed(std::move(replies));
  co_await name_revoker_.revoke_absent_names();
  co_await sleep_until(name_revoker_.get_latest_expiry());
}

void KernelMetadataCache::inherit_replies() {
  cache_expiry_ = loop_.get_time() + PauseGuard::kSendInterval + kLeaseMargin + kMaxCacheTimeout;
}

}  // namespace rollfs

#include "fuse/cache/metadata_cache.h"

#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/protocol/reply_body.h"

namespace rollfs {
namespace {

// Below 1 s, so that a timeout is the one nanosecond field that PauseGuard can zero.
constexpr Duration kMaxCacheTimeout = 1s - 1ns;
// The kernel starts a timeout when the calling thread wakes, and rounds it up to clock ticks.
constexpr Duration kCacheTimeoutMargin = kMaxCallerDelay;
// The kernel has processed a reply this long after its timeouts were computed.
constexpr Duration kMaxReplyDelay = PauseGuard::kSendInterval + kCacheTimeoutMargin;
constexpr Duration kInvalidationRetryDelay = 100us;

}  // namespace

KernelMetadataCache::KernelMetadataCache(EventLoop& loop, FuseChannel channel, InodeTable& table,
                                         NameInvalidator& names, SizeUpdater& sizes,
                                         std::unique_ptr<PauseGuard> pause_guard)
    : loop_(loop),
      channel_(channel),
      table_(table),
      names_(names),
      sizes_(sizes),
      pause_guard_(std::move(pause_guard)),
      replies_(loop.get_time() + kMaxReplyDelay) {}

bool KernelMetadataCache::needs_size_update(const Request& request, const Reply& reply,
                                            RequestQueue& requests) {
  const auto* body = std::get_if<fuse_attr_out>(&reply.body);
  if (body == nullptr || !S_ISREG(body->attr.mode)) {
    return false;
  }
  const KernelInodeId inode = request.header.nodeid;
  if (sizes_.is_updating(inode)) {
    return true;
  }
  if (request.header.opcode != FUSE_GETATTR || !sizes_.needs_update(inode, body->attr.size)) {
    return false;
  }
  const auto changes_size = [&](const PendingRequest& other) {
    return other.header.nodeid == inode && other.state != RequestState::kAbandoned &&
           (other.is_truncation() || other.header.opcode == FUSE_FALLOCATE);
  };
  // The update makes the kernel discard the reply, which must not hide new permissions from a
  // permission check. During a change of the size, the kernel discards it anyway.
  return request.is_size_query() || attributes_.has_stored_permissions(inode, body->attr) ||
         std::ranges::any_of(requests, changes_size);
}

Task<bool> KernelMetadataCache::update_size(const Request& request, Reply& reply) {
  const KernelInodeId inode = request.header.nodeid;
  if (sizes_.is_updating(inode)) {
    co_await sizes_.wait_for_update(inode);
    co_return request.header.opcode != FUSE_GETATTR;
  }
  attributes_.record_invalidation(inode);
  reply.max_attribute_duration = 0s;  // The lock of the file can be revoked meanwhile.
  co_return co_await sizes_.try_raise_size(request, std::get<fuse_attr_out>(reply.body).attr.size);
}

std::optional<TimePoint> KernelMetadataCache::get_earliest_reply_time(const Request& request) {
  if (request.header.opcode != FUSE_WRITE) {
    return std::nullopt;
  }
  const auto found = write_resume_times_.find(request.header.nodeid);
  if (found == write_resume_times_.end() || found->second <= loop_.get_time()) {
    return std::nullopt;
  }
  return found->second;
}

void KernelMetadataCache::record_reply(const PendingRequest& request, Reply& reply,
                                       KernelInodeId inode) {
  const fuse_attr* attributes = find_attributes(reply);
  if (attributes != nullptr && find_entry(reply) != nullptr &&
      table_.get_inode(inode).lookup_count == 1) {
    attributes_.add_inode(inode, *attributes);
    sizes_.add_inode(inode, attributes->size);
    return;
  }
  if (attributes != nullptr) {
    // The kernel never discards a SETATTR reply.
    if (request.header.opcode != FUSE_SETATTR && table_.get_inode(inode).open_count > 0 &&
        attributes_.has_new_permissions(inode, *attributes)) {
      write_resume_times_[inode] = loop_.get_time() + kMaxCallerDelay;
    }
    attributes_.record_reply(inode, *attributes, request.arrival_time, loop_.get_time());
    if (!attributes_.has_stored_attributes(inode)) {
      reply.max_attribute_duration = 0s;
      defer_storing(request, *attributes, inode);
    }
  }
  sizes_.record_reply(request, reply, inode);
}

// An invalidation suspends the timeout of the old attributes, and the kernel resumes it just before
// it stores a reply, even one without a timeout. So until that timeout ends, an invalidation makes
// the kernel discard the replies that only a stat() needs.
void KernelMetadataCache::defer_storing(const Request& request, const fuse_attr& attributes,
                                        KernelInodeId inode) {
  if (sizes_.has_shrunk(inode, attributes.size) ||
      !attributes_.has_stored_permissions(inode, attributes)) {
    attributes_.set_expiry(inode, {});  // The kernel needs these for appends and permission checks.
  } else if (request.header.opcode == FUSE_GETATTR && !request.is_size_query() &&
             loop_.get_time() < attributes_.get_expiry(inode)) {
    count_probe("fuse.attribute_reply_discarded");
    channel_.invalidate_attributes(inode);
    attributes_.record_invalidation(inode);
  }
}

void KernelMetadataCache::erase_inode(KernelInodeId inode) {
  policy_.erase_inode(inode);
  attributes_.erase_inode(inode);
  sizes_.erase_inode(inode);
  write_resume_times_.erase(inode);
}

void KernelMetadataCache::send_cacheable_reply(const Request& request, Reply& reply,
                                               KernelInodeId inode, TimePoint lease_expiry) {
  const TimePoint latest_start = pause_guard_->get_send_deadline() + kCacheTimeoutMargin;
  cache_expiry_ = std::max(cache_expiry_, latest_start + kMaxCacheTimeout);
  const Duration max_timeout =
      std::clamp(lease_expiry - latest_start, Duration(0), kMaxCacheTimeout);
  KernelInode& state = table_.get_inode(inode);
  fuse_entry_out* entry = find_entry(reply);
  const bool is_restricted = is_restricted_ && entry != nullptr;
  const bool names_directory = entry != nullptr && entry->nodeid != 0 && state.is_directory;
  const Duration attribute_timeout =
      is_restricted ? 0s : std::min(reply.max_attribute_duration, max_timeout);
  const Duration name_timeout =
      is_restricted && !names_directory ? 0s : std::min(reply.max_name_duration, max_timeout);
  if (attribute_timeout > 0s) {
    state.has_cached_attributes = true;
    attributes_.set_expiry(inode, latest_start + attribute_timeout);
    if (state.is_directory) {
      replies_.add_reply(request.header.pid, inode, latest_start);
    }
  }
  if (entry != nullptr) {
    unsaved_cache_expiry_ =
        std::max(unsaved_cache_expiry_, latest_start + (names_directory ? 0s : name_timeout));
    if (name_timeout > 0s) {
      record_cached_name(request, *entry, latest_start + name_timeout);
    }
    entry->entry_valid_nsec = static_cast<uint32_t>(name_timeout.count());
    entry->attr_valid_nsec = static_cast<uint32_t>(attribute_timeout.count());
    pause_guard_->begin_send(entry->entry_valid_nsec, &entry->attr_valid_nsec);
  } else {
    uint32_t& field = std::get<fuse_attr_out>(reply.body).attr_valid_nsec;
    field = static_cast<uint32_t>(attribute_timeout.count());
    pause_guard_->begin_send(field);
  }
  channel_.send_reply(request.header.unique, encode_body(reply));
  pause_guard_->end_send();
}

void KernelMetadataCache::record_cached_name(const Request& request, const fuse_entry_out& entry,
                                             TimePoint expiry) {
  KernelInode& inode = table_.get_inode(entry.nodeid);
  if (inode.is_directory || request.header.opcode != FUSE_LOOKUP) {
    inode.name_expiry = std::max(inode.name_expiry, expiry);
  } else {
    policy_.record_cached_lookup(request.header.nodeid, expiry);
  }
}

// After these requests the kernel expires its cached attributes, but still accepts the reply to
// an earlier GETATTR, which its thread can process later. An invalidation makes it discard that.
void KernelMetadataCache::invalidate_changed_attributes(const Request& request) {
  switch (request.header.opcode) {
    // Recent kernels expire only the times here. An invalidation would cost a GETATTR for the
    // next permission check.
    case FUSE_CREATE:
    case FUSE_UNLINK:
      if (replies_.take_replies(request.header.nodeid, loop_.get_time())) {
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

bool KernelMetadataCache::invalidate_attributes(KernelInodeId inode) {
  bool& is_cached = table_.get_inode(inode).has_cached_attributes;
  is_cached = is_cached && !channel_.invalidate_attributes(inode);
  return !is_cached;
}

// An invalidation cannot reach an inode whose LOOKUP reply the kernel has yet to process.
Task<> KernelMetadataCache::revoke_attributes(InodeId id) {
  const TimePoint expiry = cache_expiry_;
  while (!invalidate_attributes(table_.find_inode(id)) && loop_.get_time() < expiry) {
    count_probe("fuse.attribute_invalidation_repeated");
    co_await sleep_for(loop_, kInvalidationRetryDelay);
  }
}

Task<> KernelMetadataCache::revoke_name(InodeId id) {
  if (const KernelInode& inode = table_.get_inode(table_.find_inode(id));
      !inode.is_directory && inode.name_expiry > loop_.get_time()) {
    count_probe("fuse.new_file_name_revoked");
    policy_.record_new_file_revocation(loop_.get_time());
  }
  return names_.revoke_name(id);
}

Task<> KernelMetadataCache::revoke_entries(InodeId directory) {
  return policy_.revoke_lookups(table_.find_inode(directory), loop_.get_time());
}

Task<> KernelMetadataCache::restrict_caching() {
  is_restricted_ = true;
  co_await sleep_until(unsaved_cache_expiry_);
}

void KernelMetadataCache::inherit_replies() {
  cache_expiry_ = loop_.get_time() + kMaxReplyDelay + kMaxCacheTimeout;
  replies_ = ReplyTracker(loop_.get_time() + kMaxReplyDelay);
}

}  // namespace rollfs

#include "fs/open_files/open_files.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "fs/request_waits.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxRestoreTaskCount = 64;
constexpr Duration kRestoreRetryDelay = 1s;
constexpr Duration kRejoinSizeTimeout = 1s;
constexpr Duration kMaxRefreshDelay = 10s;

bool has_finished_recovery(const View& previous_view, const View& view) {
  const auto is_removed = [&](const auto& node) {
    return view.find_member(node.id) == nullptr && view.find_recovery(node.id) == nullptr;
  };
  // A node can skip the views that list a recovery, and cannot tell that from a clean leave.
  return std::ranges::any_of(previous_view.recoveries, is_removed) ||
         (view.epoch > previous_view.epoch + 1 &&
          std::ranges::any_of(previous_view.members, is_removed));
}

}  // namespace

OpenFiles::OpenFiles(Volume& volume, Transport& transport, InodeCache& inodes,
                     ReferenceTable& references)
    : volume_(volume),
      transport_(transport),
      inodes_(inodes),
      references_(references),
      client_(volume, transport),
      sizes_(volume, inodes, relay_),
      uses_(volume, inodes, references, watches_, client_),
      restore_tasks_(volume.get_loop()),
      request_tasks_(volume.get_loop()) {}

void OpenFiles::restore_watches() {
  for (const InodeId id : volume_.kernel_cache.list_open_files()) {
    watches_.restore_guards(id.number);
  }
}

void OpenFiles::start() {
  is_running_ = true;
  transport_.set_handler(Channel::kOpenFile, std::bind_front(&OpenFiles::receive_message, this));
  restore_files();
}

void OpenFiles::stop() {
  is_running_ = false;
  watches_.stop();
  permissions_.stop();
  relay_.stop();
  refresh_task_.cancel_all();
  restore_tasks_.cancel_all();
  request_tasks_.cancel_all();
  queued_files_.clear();
  watches_.release_all();
  sizes_.stop_tracking_all();
}

void OpenFiles::handle_view_change() {
  client_.handle_view_change();
  const std::shared_ptr<const View> previous_view = std::exchange(previous_view_, volume_.view);
  view_changed_.notify_all();
  if (is_running_ && has_finished_recovery(*previous_view, *volume_.view)) {
    volume_.kernel_cache.refresh_permissions();
    if (refresh_task_.get_task_count() == 0) {
      refresh_task_.spawn_inline(refresh_after_recoveries());
    }
  }
}

// A failed node may have committed a size without publishing it. That call has not returned, so one
// refresh can serve overlapping recoveries.
Task<> OpenFiles::refresh_after_recoveries() {
  const TimePoint deadline = volume_.get_loop().get_time() + kMaxRefreshDelay;
  while (!volume_.view->recoveries.empty() && co_await view_changed_.wait_until(deadline)) {
  }
  std::vector<InodeId> files = volume_.kernel_cache.list_open_files();
  std::erase_if(files, [this](InodeId id) {
    return !watches_.is_watching(id.number) &&
           volume_.locks.acquire_if_cached(make_lock_name(LockType::kInode, id.number),
                                           LockMode::kProtectedRead);
  });
  start_restoring(files);
}

void OpenFiles::restore_files() { start_restoring(volume_.kernel_cache.list_open_files()); }

Task<> OpenFiles::restore_file(InodeId id) {
  if (is_open(id)) {
    std::ignore = co_await run_with_timeout(volume_.get_loop(), kRejoinSizeTimeout,
                                            sizes_.refresh_size(id, /*may_have_shrunk=*/false));
  }
  start_restoring({id});  // Only a node that serves requests can lower a size.
}

void OpenFiles::start_restoring(const std::vector<InodeId>& files) {
  std::ranges::for_each(files, [this](InodeId id) { uses_.add_seal_candidate(id); });
  std::ranges::copy_if(files, std::inserter(queued_files_, queued_files_.end()),
                       [this](InodeId id) { return is_open(id); });
  while (restore_tasks_.get_task_count() < std::min(queued_files_.size(), kMaxRestoreTaskCount)) {
    restore_tasks_.spawn(restore_queued_files());
  }
}

Task<> OpenFiles::restore_queued_files() {
  while (!queued_files_.empty()) {
    const InodeId id = queued_files_.extract(queued_files_.begin()).value();
    Result<> result;
    if (is_open(id)) {
      result = co_await sizes_.refresh_size(id, /*may_have_shrunk=*/true);
    }
    if (result) {
      result = co_await uses_.restore_uses(id);
    }
    // Calls on a freed or damaged file fail, so its size does not matter.
    if (!result && result.error().code != ESTALE && result.error().code != kErrorCorrupt) {
      log_warning("cannot read the size of the open inode {}, retrying: {}", id.number,
                  result.error().to_string());
      co_await sleep_for(volume_.get_loop(), kRestoreRetryDelay);
      queued_files_.insert(id);
    }
  }
}

bool OpenFiles::is_open(InodeId id) const {
  return references_.find(id.number) == id && volume_.kernel_cache.get_open_counts(id).total > 0;
}

Task<Result<>> OpenFiles::prepare_downconversion(RecordNumber number, LockMode target_mode) {
  const std::optional<InodeId> id = references_.find(number);
  if (!id || !is_open(*id)) {
    sizes_.forget_published_size(number);
    co_return {};
  }
  if (target_mode == LockMode::kProtectedRead && !uses_.has_use_against_mode(*id)) {
    co_return {};
  }
  if (const std::shared_ptr<Inode> inode = inodes_.find(number);
      inode && inode->get_fields().seals_on_close) {
    uses_.add_seal_candidate(*id);
  }
  sizes_.start_tracking(*id);
  co_return co_await watches_.watch_lock(LockType::kInode, *id);
}

bool OpenFiles::is_unwatched(InodeId id) const {
  const LockGuard guard = volume_.locks.acquire_if_cached(
      make_lock_name(LockType::kInode, id.number), LockMode::kProtectedRead);
  const WatcherList watchers = guard ? guard.get_watchers() : WatcherList();
  return guard && (!watchers || watchers->empty()) &&
         !watches_.is_watching(LockType::kInode, id.number);
}

void OpenFiles::record_close(InodeId id) {
  if (volume_.kernel_cache.get_open_counts(id).total > 0) {
    return;
  }
  sizes_.stop_tracking(id);
  pusher_.discard_push(id.number);
  if (watches_.is_watching(id.number)) {
    pages_.start_invalidation(id);
    watches_.release_locks(id.number);
  }
}

Result<> OpenFiles::receive_message(NodeId sender, ByteSpan encoded_message) {
  OpenFileMessage message = TRY(decode_open_file_message(encoded_message));
  TRY(check_message_version(message.version, volume_.view->active_version,
                            transport_.get_previous_version()));
  if (const auto* reply = std::get_if<WatcherReply>(&message.body)) {
    client_.accept_reply(sender, message.request_id, *reply);
  } else if (auto* holders = std::get_if<HolderList>(&message.body)) {
    client_.accept_holders(sender, message.request_id, std::move(*holders));
  } else if (const auto* query = std::get_if<HolderQuery>(&message.body)) {
    permissions_.answer_query(sender, message.request_id, *query);
  } else if (const auto* permissions = std::get_if<PermissionUpdate>(&message.body)) {
    permissions_.accept_update(sender, message.request_id, *permissions);
  } else if (auto* relay = std::get_if<RelayRequest>(&message.body)) {
    relay_.accept_request(sender, message.request_id, std::move(*relay));
  } else if (auto* push = std::get_if<DataPush>(&message.body)) {
    if (is_open(push->file)) {
      pusher_.accept_push(std::move(*push));
    }
  } else if (unanswered_request_ids_.insert(message.request_id).second) {
    const auto* update = std::get_if<SizeUpdate>(&message.body);
    const InodeId file = update != nullptr ? update->file : std::get<UseQuery>(message.body).file;
    request_tasks_.spawn_inline(answer_request(sender, message, file));
  }
  return {};
}

Task<> OpenFiles::answer_request(NodeId sender, OpenFileMessage request, InodeId file) {
  const WaitLedger::Entry obligation = add_obligation(volume_, kWatcherRequestType, file);
  const ScopeExit end_request([&] { unanswered_request_ids_.erase(request.request_id); });
  WatcherReply reply = WatcherReply::kOpen;
  if (!is_open(file)) {
    reply = WatcherReply::kNotOpen;
    if (!watches_.is_watching(file.number)) {
      watches_.release_locks(file.number);
    }
  } else if (const auto* update = std::get_if<SizeUpdate>(&request.body)) {
    if (!co_await sizes_.accept_update(*update)) {
      start_restoring({file});
    }
  } else if (co_await uses_.answer_query(std::get<UseQuery>(request.body))) {
    reply = WatcherReply::kInUse;
  }
  transport_.send(
      sender, Channel::kOpenFile,
      encode_open_file_message({volume_.view->active_version, request.request_id, reply}));
}

}  // namespace rollfs

#include "fuse/state/reply_tracker.h"

#include "base/probe.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kSweepInterval = 250ms;
constexpr Duration kMinInspectionInterval = 200us;
constexpr Duration kMaxInspectionInterval = 20ms;
// Ends the wait for a listing whose dentries have all been dropped without a FORGET.
constexpr Duration kListingTimeout = 20s;

// The kernel can hold such a request back until after a later one of the same thread.
bool is_background_request(const Request& request) {
  return request.is_page_read() || request.is_write_back() ||
         request.header.opcode == FUSE_RELEASE || request.header.opcode == FUSE_RELEASEDIR;
}

// The kernel sends these for an entry that it cannot insert, and for a security module.
bool can_occur_within_listing(const Request& request) {
  return request.header.opcode == FUSE_FORGET || request.header.opcode == FUSE_GETXATTR;
}

}  // namespace

void ReplyTracker::observe_request(const Request& request) {
  if (const uint32_t opcode = request.header.opcode;
      !listings_.empty() &&
      (opcode == FUSE_UNLINK || opcode == FUSE_RENAME || opcode == FUSE_RENAME2)) {
    finish_listings(request.header.nodeid);
    finish_listings(opcode == FUSE_UNLINK ? 0 : request.get_argument<fuse_rename_in>().newdir);
  }
  if (request.header.pid == 0 || is_background_request(request)) {
    return;
  }
  Thread& thread = threads_[request.header.pid];
  thread.preceding_event = std::exchange(thread.last_event, ++last_event_);
  if (thread.reply && !(thread.reply->listed_files && can_occur_within_listing(request))) {
    handle_processed_(take_reply(thread));
  }
  if (sweeper_.get_task_count() == 0) {
    sweeper_.spawn(sweep_threads());
  }
}

void ReplyTracker::add_reply(TrackedReply reply) {
  Thread& thread = threads_[reply.thread_id];
  CHECK(reply.thread_id != 0);
  if (thread.reply) {
    handle_processed_(take_reply(thread));
  }
  reply.number = thread.last_event = ++last_event_;
  reply.preceding_event = thread.preceding_event;
  ++reply_counts_[reply.inode];
  ++reply_counts_[reply.name.parent];
  if (reply.listed_files) {
    listings_.push_back(reply);
  }
  thread.reply = std::move(reply);
  if (sweeper_.get_task_count() == 0) {
    sweeper_.spawn(sweep_threads());
  }
}

void ReplyTracker::erase_inode(KernelInodeId inode) {
  for (const TrackedReply& reply : list_replies(inode)) {
    take_reply(threads_.at(reply.thread_id));
  }
  for (const TrackedReply& listing : std::vector(listings_)) {
    const std::span<ListedFile> files = listing.get_listed_files();
    if (const auto file = std::ranges::find(files, inode, &ListedFile::inode);
        file != files.end()) {
      file->inode = 0;
    }
    if (files.back().inode == 0) {
      handle_processed_(take_reply(threads_.at(listing.thread_id)));
    }
  }
}

// The sender of a request holds the lock of `directory` exclusively.
void ReplyTracker::finish_listings(KernelInodeId directory) {
  for (const TrackedReply& listing : std::vector(listings_)) {
    if (listing.name.parent == directory) {
      handle_processed_(take_reply(threads_.at(listing.thread_id)));
    }
  }
}

std::vector<TrackedReply> ReplyTracker::list_listings(KernelInodeId inode) const {
  std::vector<TrackedReply> listings = listings_;
  std::erase_if(listings, [&](const TrackedReply& listing) {
    return std::ranges::none_of(listing.get_listed_files(), [&](const ListedFile& file) {
      return inode != 0 && file.inode == inode && file.has_attribute_timeout;
    });
  });
  return listings;
}

bool ReplyTracker::has_thread_run(const TrackedReply& listing) {
  const Thread* thread = find_thread(listing);
  return thread == nullptr || thread->has_run;
}

std::vector<TrackedReply> ReplyTracker::list_replies() const {
  std::vector<TrackedReply> replies;
  for (const auto& [thread_id, thread] : threads_) {
    if (thread.reply) {
      replies.push_back(*thread.reply);
    }
  }
  return replies;
}

std::vector<TrackedReply> ReplyTracker::list_replies(KernelInodeId inode) const {
  std::vector<TrackedReply> replies;
  if (inode != 0 && reply_counts_.contains(inode)) {
    for (const auto& [thread_id, thread] : threads_) {
      if (thread.reply && (thread.reply->inode == inode || thread.reply->name.parent == inode)) {
        replies.push_back(*thread.reply);
      }
    }
  }
  return replies;
}

Task<bool> ReplyTracker::wait_until_processed(std::vector<TrackedReply> replies,
                                              TimePoint deadline) {
  Duration interval = kMinInspectionInterval;
  TimePoint inspection_time = loop_.get_time() + interval;
  while (true) {
    std::erase_if(replies, [&](const TrackedReply& reply) { return !find_thread(reply); });
    const TimePoint now = loop_.get_time();
    if (replies.empty() || now >= deadline) {
      co_return replies.empty();
    }
    if (now < inspection_time) {
      co_await reply_processed_.wait_until(std::min(inspection_time, deadline));
    } else {
      co_await inspect_threads(replies, deadline);
      interval = std::min(2 * interval, kMaxInspectionInterval);
      inspection_time = loop_.get_time() + interval;
    }
  }
}

ReplyTracker::Thread* ReplyTracker::find_thread(const TrackedReply& reply) {
  const auto found = threads_.find(reply.thread_id);
  if (found == threads_.end()) {
    return nullptr;
  }
  Thread& thread = found->second;
  return thread.reply && thread.reply->number == reply.number ? &thread : nullptr;
}

TrackedReply ReplyTracker::take_reply(Thread& thread) {
  CHECK(thread.reply.has_value());
  TrackedReply reply = std::move(*thread.reply);
  thread.reply.reset();
  thread.progress = {};
  thread.has_run = false;
  if (reply.listed_files) {
    listings_.erase(std::ranges::find(listings_, reply.number, &TrackedReply::number));
  }
  for (const KernelInodeId inode : {reply.inode, reply.name.parent}) {
    if (--reply_counts_[inode] == 0) {
      reply_counts_.erase(inode);
    }
  }
  reply_processed_.notify_all();
  return reply;
}

Task<> ReplyTracker::inspect_threads(std::vector<TrackedReply> replies, TimePoint deadline) {
  count_probe("fuse.callers_inspected");
  const auto activities = std::make_shared<std::vector<std::optional<ThreadActivity>>>();
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job([replies, activities] {
    for (const TrackedReply& reply : replies) {
      activities->push_back(read_thread_activity(reply.thread_id));
    }
  });
  if (!co_await job->wait_until(deadline)) {
    co_return;
  }
  for (size_t index = 0; index < replies.size(); ++index) {
    Thread* thread = find_thread(replies[index]);
    if (const std::optional<ThreadActivity>& activity = activities->at(index);
        thread != nullptr && activity) {
      record_activity(*thread, *activity);
    }
  }
}

void ReplyTracker::record_activity(Thread& thread, const ThreadActivity& activity) {
  if (!thread.reply || !thread.progress.add_sample(activity)) {
    return;
  }
  if (!thread.reply->listed_files || activity.has_exited) {
    handle_processed_(take_reply(thread));
  } else if (!std::exchange(thread.has_run, true)) {
    lock_passes_.spawn(pass_directory_lock(*thread.reply));
  }
}

// Some kernels take that lock only for a name that has a dentry.
Task<> ReplyTracker::pass_directory_lock(TrackedReply listing) {
  count_probe("fuse.directory_lock_passed");
  const auto names = std::make_shared<std::vector<std::string>>();
  listing.visit_names([&](const std::string& name) { names->push_back(name); });
  const auto expire_any_name = [channel = channel_, directory = listing.name.parent, names] {
    return std::ranges::any_of(
        *names, [&](const std::string& name) { return channel.expire_name(directory, name); });
  };
  const TimePoint deadline = loop_.get_time() + kListingTimeout;
  while (find_thread(listing) != nullptr && loop_.get_time() < deadline &&
         channel_.is_connected() && !co_await call_on_worker(workers_, expire_any_name)) {
    co_await sleep_for(loop_, kMaxInspectionInterval);
  }
  if (Thread* thread = find_thread(listing)) {
    handle_processed_(take_reply(*thread));
  }
}

// Resolves and forgets the threads that have been silent for a whole interval.
Task<> ReplyTracker::sweep_threads() {
  while (!threads_.empty()) {
    const EventNumber last_old_event = last_event_;
    co_await sleep_for(loop_, kSweepInterval);
    std::vector<TrackedReply> replies = list_replies();
    std::erase_if(replies, [&](const auto& reply) { return reply.number > last_old_event; });
    if (!replies.empty()) {
      co_await inspect_threads(std::move(replies), TimePoint::max());
    }
    boost::unordered::erase_if(threads_, [&](const auto& entry) {
      return !entry.second.reply && entry.second.last_event <= last_old_event;
    });
  }
}

}  // namespace rollfs

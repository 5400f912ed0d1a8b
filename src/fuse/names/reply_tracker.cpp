#include "fuse/names/reply_tracker.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kSweepInterval = 250ms;
constexpr Duration kMinInspectionInterval = 200us;
constexpr Duration kMaxInspectionInterval = 20ms;

// The kernel can hold such a request back until after a later one of the same thread.
bool is_background_request(const Request& request) {
  return request.is_page_read() || request.is_write_back() ||
         request.header.opcode == FUSE_RELEASE || request.header.opcode == FUSE_RELEASEDIR;
}

}  // namespace

void ReplyTracker::observe_request(const Request& request) {
  if (request.header.pid == 0 || is_background_request(request)) {
    return;
  }
  Thread& thread = threads_[request.header.pid];
  thread.preceding_event = std::exchange(thread.last_event, ++last_event_);
  if (thread.reply) {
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
  thread.reply = std::move(reply);
  if (sweeper_.get_task_count() == 0) {
    sweeper_.spawn(sweep_threads());
  }
}

void ReplyTracker::erase_inode(KernelInodeId inode) {
  for (const TrackedReply& reply : list_replies(inode)) {
    take_reply(threads_.at(reply.thread_id));
  }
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
  if (thread.progress.add_sample(activity)) {
    handle_processed_(take_reply(thread));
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

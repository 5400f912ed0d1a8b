#include "fs/forwarding/read_forwarder.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/forwarding/file_server.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// The failure or the live upgrade of a server loses a request.
constexpr Duration kReplyTimeout = 1s;

}  // namespace

ReadForwarder::ReadForwarder(Volume& volume, Transport& transport, InodeCache& inodes,
                             FileData& files, std::function<TimePoint()> get_lease_expiry)
    : volume_(volume),
      transport_(transport),
      inodes_(inodes),
      files_(files),
      get_lease_expiry_(std::move(get_lease_expiry)),
      answer_tasks_(volume.get_loop()) {
  files.set_remote_reader(*this);
}

bool ReadForwarder::should_forward(InodeId id) const {
  return apply_hint(volume_, files_.get_sizes().get_served_files().contains(id.number)) &&
         !inodes_.contains(id.number) && files_.get_sizes().find_latest_size(id) &&
         find_file_server(*volume_.view, id).slot != volume_.slot;
}

Task<std::optional<BufferList>> ReadForwarder::read(InodeId id, uint64_t offset, size_t size) {
  const std::optional<FileSnapshot> snapshot = co_await request_snapshot(
      {.file = id, .offset = offset, .size = static_cast<uint32_t>(size)});
  if (!snapshot) {
    co_return std::nullopt;
  }
  count_probe("fs.read_forwarded");
  co_return snapshot->data.empty() ? BufferList() : BufferList{Buffer::copy_from(snapshot->data)};
}

Task<std::optional<InodeFields>> ReadForwarder::read_stat_fields(InodeId id) {
  const std::optional<FileSnapshot> snapshot = co_await request_snapshot({.file = id});
  // The kernel stores the size and the permissions of any reply, so they must not go back.
  if (!snapshot || inodes_.contains(id.number) ||
      !files_.get_sizes().try_record_newest_size(
          id, {snapshot->inode.record.fields.size, snapshot->inode.version})) {
    co_return std::nullopt;
  }
  count_probe("fs.stat_forwarded");
  co_return snapshot->inode.record.fields;
}

Task<std::optional<ReadForwarder::FileSnapshot>> ReadForwarder::request_snapshot(
    ReadRequest request) {
  request.id = volume_.environment.random.generate_integer();
  PendingRequest& pending = pending_requests_[request.id];
  const ScopeExit finish_request([&] { pending_requests_.erase(request.id); });
  pending.server = find_file_server(*volume_.view, request.file);
  transport_.send(pending.server, Channel::kWrite,
                  encode_forwarding_message(volume_.view->active_version, request));
  co_await pending.answered.wait_until(volume_.get_loop().get_time() + kReplyTimeout);
  ReadReply reply = std::move(pending.reply).value_or(ReadReply());
  std::optional<InodeValue> inode = decode_inode_value(reply.inode, volume_.superblock);
  if (!inode || inode->record.fields.generation != request.file.generation) {
    count_probe("fs.forwarded_read_refused");
    files_.get_sizes().get_served_files().erase(request.file.number);
    co_return std::nullopt;
  }
  co_return FileSnapshot{std::move(*inode), std::move(reply.data)};
}

// A reply can follow the timeout of its request.
void ReadForwarder::accept_reply(NodeId sender, ReadReply reply) {
  if (const auto pending = pending_requests_.find(reply.id);
      pending != pending_requests_.end() && pending->second.server == sender) {
    pending->second.reply = std::move(reply);
    pending->second.answered.notify_all();
  }
}

void ReadForwarder::handle_request(NodeId sender, const ReadRequest& request, bool is_accepting) {
  answer_tasks_.spawn_inline(answer_request(sender, request, is_accepting));
}

Task<> ReadForwarder::answer_request(NodeId sender, ReadRequest request, bool is_accepting) {
  const InodeId id = request.file;
  ReadReply reply{.id = request.id};
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number);
      inode && inode->forwarding_slot && is_accepting) {
    const Result<BufferList> data = co_await files_.lock_and_read(
        id, request.offset, std::min<size_t>(request.size, kMaxForwardedReadSize + 1));
    // A pinned file has newer data in the pages of the kernel.
    if (data && get_total_size(*data) <= kMaxForwardedReadSize && !files_.is_pinned(id) &&
        volume_.get_loop().get_time() < get_lease_expiry_()) {
      // A refusal unless it is committed.
      if (const auto value =
              decode_inode_value(inodes_.make_lock_value(id.number), volume_.superblock)) {
        reply.inode = encode_short_inode_value(value->record, value->version);
      }
      for (const Buffer& buffer : *data) {
        append_bytes(reply.data, buffer.get_span());
      }
      // The sender can see a local change whose reply the kernel has yet to process.
      volume_.kernel_cache.invalidate_attributes(id);
    }
  }
  transport_.send(sender, Channel::kWrite,
                  encode_forwarding_message(volume_.view->active_version, reply));
}

}  // namespace rollfs

#include "fs/open_files/data_pusher.h"

#include "base/probe.h"

namespace rollfs {

bool DataPusher::can_push(const WatcherList& watchers, size_t size) {
  return watchers && watchers->size() <= kMaxReceiverCount && size <= kMaxDataSize;
}

void DataPusher::push_data(Inode& inode, uint64_t offset, size_t size,
                           const std::vector<NodeId>& receivers, bool requests_lock) {
  if (!inode.is_committed()) {
    return;
  }
  const FileCache::Run run =
      inode.data.find_first(offset / kBlockSize, divide_rounding_up(offset + size, kBlockSize));
  if (run.data.empty()) {
    return;
  }
  const ByteSpan data = run.data.get_span();
  const Bytes message = encode_open_file_message(
      {.version = volume_.view->active_version,
       .body = DataPush{inode.get_id(), inode.get_version(), run.first_block, requests_lock,
                        Bytes(data.begin(), data.end())}});
  for (const NodeId receiver : receivers) {
    transport_.send(receiver, Channel::kOpenFile, message);
  }
}

void DataPusher::accept_push(DataPush push) {
  const RecordNumber number = push.file.number;
  if (push.requests_lock) {
    volume_.locks.prefetch(make_lock_name(LockType::kInode, number), LockMode::kProtectedRead);
  }
  if (pushes_.size() >= kMaxPushCount) {
    pushes_.erase(pushes_.begin());
  }
  pushes_[number] = std::move(push);
}

void DataPusher::apply_push(Inode& inode) {
  const auto found = pushes_.find(inode.get_id().number);
  if (found == pushes_.end()) {
    return;
  }
  const DataPush& push = found->second;
  if (push.file == inode.get_id() && inode.is_committed() && push.version == inode.get_version()) {
    count_probe("fs.pushed_data_used");
    inode.data.insert_clean(push.first_block, Buffer::copy_from(push.data), 0);
  } else {
    count_probe("fs.pushed_data_outdated");
  }
  pushes_.erase(found);
}

}  // namespace rollfs

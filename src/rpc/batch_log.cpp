#include "rpc/batch_log.h"

#include "base/copy_bytes.h"
#include "rpc/byte_queue.h"

namespace rollfs {
namespace {

struct RecordHeader {
  Le32 batch_size;
  BatchHeader batch;
};

}  // namespace

void BatchLog::add_message(Channel channel, ByteSpan message) {
  open_batch();
  append_packed(bytes_,
                MessageHeader{.channel = channel, .size = static_cast<uint32_t>(message.size())});
  append_bytes(bytes_, message);
}

void BatchLog::open_batch() {
  if (bytes_.size() == sealed_end_) {
    bytes_.resize(sealed_end_ + sizeof(RecordHeader));
  }
}

ByteSpan BatchLog::seal_batch(const BatchHeader& header) {
  open_batch();
  const size_t offset = std::exchange(sealed_end_, bytes_.size());
  const RecordHeader record{static_cast<uint32_t>(sealed_end_ - offset - sizeof(Le32)), header};
  copy_bytes(as_bytes(record), &bytes_[offset]);
  ++batch_count_;
  return get_batch(offset);
}

void BatchLog::retain_batches(size_t batch_count) {
  if (batch_count == 0) {
    sealed_begin_ = sealed_end_;
    batch_count_ = 0;
  }
  for (; batch_count_ > batch_count; --batch_count_) {
    sealed_begin_ += sizeof(Le32) + get_oldest_batch().size();
  }
  // Moves at most as many bytes as it drops.
  if (2 * sealed_begin_ >= bytes_.size()) {
    sealed_end_ -= sealed_begin_;
    drop_prefix(bytes_, std::exchange(sealed_begin_, 0));
  }
}

ByteSpan BatchLog::get_open_messages() const {
  return ByteSpan(bytes_).subspan(std::min(sealed_end_ + sizeof(RecordHeader), bytes_.size()));
}

ByteSpan BatchLog::get_batch(size_t offset) const {
  ByteReader reader(ByteSpan(bytes_).subspan(offset));
  return reader.read_bytes(reader.read<Le32>());
}

std::vector<ByteSpan> BatchLog::list_batches() const {
  std::vector<ByteSpan> batches;
  for (size_t offset = sealed_begin_; offset < sealed_end_;) {
    offset += sizeof(Le32) + batches.emplace_back(get_batch(offset)).size();
  }
  return batches;
}

void BatchLog::save_state(StateWriter& writer) const {
  writer.write(list_batches(), get_open_messages());
}

void BatchLog::restore_state(StateReader& reader) {
  for (const Bytes& batch : reader.read<std::vector<Bytes>>()) {
    ByteReader input(batch);
    const auto header = input.read<BatchHeader>();
    reader.require(!input.has_failed(), "a batch is truncated");
    open_batch();
    append_bytes(bytes_, input.get_remaining());
    seal_batch(header);
  }
  open_batch();
  append_bytes(bytes_, reader.read<Bytes>());
}

}  // namespace rollfs

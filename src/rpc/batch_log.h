// The batches of one session that the peer has not acknowledged, and the one being filled.
#pragma once

#include "base/saved_state.h"
#include "rpc/wire_format.h"

namespace rollfs {

// Keeps the batches in one array and in their wire format, so that a message is copied once and
// neither sending nor acknowledging allocates.
class BatchLog {
 public:
  // Appends to the open batch.
  void add_message(Channel channel, ByteSpan message);
  // Ends the open batch, which may have no messages. The result is valid until the next change.
  ByteSpan seal_batch(const BatchHeader& header);
  // Drops the oldest sealed batches until `batch_count` remain.
  void retain_batches(size_t batch_count);

  // Returns the encoded messages of the open batch.
  [[nodiscard]] ByteSpan get_open_messages() const;
  // These describe the sealed batches.
  [[nodiscard]] size_t get_batch_count() const { return batch_count_; }
  [[nodiscard]] size_t get_sealed_size() const { return sealed_end_ - sealed_begin_; }
  [[nodiscard]] ByteSpan get_oldest_batch() const { return get_batch(sealed_begin_); }
  [[nodiscard]] std::vector<ByteSpan> list_batches() const;

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  [[nodiscard]] ByteSpan get_batch(size_t offset) const;
  void open_batch();

  Bytes bytes_;  // Each batch follows its size as a Le32.
  size_t sealed_begin_ = 0;
  size_t sealed_end_ = 0;
  size_t batch_count_ = 0;
};

}  // namespace rollfs

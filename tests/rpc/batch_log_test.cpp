#include "rpc/batch_log.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace rollfs {
namespace {

Bytes copy_bytes(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }

TEST(BatchLogTest, MatchesQueueOfBatches) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  BatchLog log;
  std::deque<Bytes> expected_batches;
  Bytes expected_messages;
  for (uint64_t step = 0; step < 20000; ++step) {
    if (const auto action = random() % 8; action < 4) {
      const Bytes message(random() % (action == 0 ? 9000 : 50), static_cast<std::byte>(step));
      log.add_message(Channel::kLock, message);
      append_packed(expected_messages,
                    MessageHeader{Channel::kLock, static_cast<uint32_t>(message.size())});
      append_bytes(expected_messages, message);
    } else if (action < 7) {
      const BatchHeader header{.sequence = step};
      Bytes& batch = expected_batches.emplace_back(copy_bytes(as_bytes(header)));
      append_bytes(batch, std::exchange(expected_messages, {}));
      ASSERT_EQ(copy_bytes(log.seal_batch(header)), batch);
    } else {
      const size_t batch_count = random() % (expected_batches.size() + 1);
      log.retain_batches(batch_count);
      expected_batches.erase(expected_batches.begin(),
                             expected_batches.end() - static_cast<ptrdiff_t>(batch_count));
    }
    ASSERT_EQ(log.get_batch_count(), expected_batches.size());
    ASSERT_EQ(copy_bytes(log.get_open_messages()), expected_messages);
    ASSERT_TRUE(std::ranges::equal(log.list_batches(), expected_batches, {}, copy_bytes));
  }
}

}  // namespace
}  // namespace rollfs

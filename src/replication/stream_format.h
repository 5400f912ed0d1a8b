// The stream of `rollfs snapshot send`. See docs/design/replication.md.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/units.h"
#include "replication/operation.h"
#include "replication/state_id.h"

namespace rollfs {

inline constexpr size_t kMaxWriteSize = kMiB;

struct StreamHeader {
  std::string name;
  StateId state;
  std::string base_name;  // Empty in a full stream.
  StateId base_state;

  bool operator==(const StreamHeader&) const = default;
};

class StreamWriter final : public OperationSink {
 public:
  explicit StreamWriter(std::function<Result<>(ByteSpan)> write_bytes)
      : write_bytes_(std::move(write_bytes)) {}

  Result<> write_header(const StreamHeader& header);
  Result<> add_operation(Operation operation) override;
  // A receiver accepts no stream without it.
  Result<> write_end();

 private:
  Result<> write_frame(ByteSpan fields, ByteSpan data = {});

  std::mutex mutex_;  // Guards the following members.
  std::function<Result<>(ByteSpan)> write_bytes_;
  uint32_t checksum_ = 0;
};

// Decodes untrusted input. Returns only frames whose checksum is right, and only paths that consist
// of the names of entries. Invalid input gives EBADMSG.
class StreamReader {
 public:
  // `read_bytes` fills its argument, and returns a lower count only at the end of the input.
  explicit StreamReader(std::function<Result<size_t>(MutableByteSpan)> read_bytes)
      : read_bytes_(std::move(read_bytes)) {}

  Result<StreamHeader> read_header();
  // Returns nothing at the end of a complete stream.
  Result<std::optional<Operation>> read_operation();

 private:
  Result<Bytes> read_exactly(size_t size);
  Result<Bytes> read_frame();
  [[nodiscard]] Failure make_stream_error(std::string_view cause) const;

  std::function<Result<size_t>(MutableByteSpan)> read_bytes_;
  uint32_t checksum_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace rollfs

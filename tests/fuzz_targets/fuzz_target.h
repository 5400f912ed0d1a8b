// The fuzz targets, which libFuzzer runs in `make fuzz` and the tests run on their seeds.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/result.h"

namespace rollfs {

struct FuzzTarget {
  // Returns the error with which the product rejects `input`. Aborts if a property is violated.
  std::function<Result<>(ByteSpan input)> run_input;
  // Valid inputs from the real encoders.
  std::vector<Bytes> seeds;
};

struct FuzzTargetFactory {
  std::string_view name;
  FuzzTarget (*make_target)();
};

std::span<const FuzzTargetFactory> list_fuzz_targets();

FuzzTarget make_message_target();
FuzzTarget make_metadata_target();
FuzzTarget make_peer_connection_target();
FuzzTarget make_lock_manager_target();
FuzzTarget make_live_node_target();
FuzzTarget make_disk_connection_target();
FuzzTarget make_log_target();
FuzzTarget make_mount_handover_target();
FuzzTarget make_node_handover_target();
FuzzTarget make_snapshot_stream_target();

// An input is the content of one section of `tags`, which is added to the handover `state`.
FuzzTarget make_section_target(const std::shared_ptr<const Bytes>& state,
                               const std::vector<std::string>& tags,
                               const std::function<Result<>(Bytes)>& restore_state);

// The first byte of an input selects the one of `parts` that receives the rest.
FuzzTarget combine_targets(std::vector<FuzzTarget> parts);

// An input with several records has a separator between them. Unlike a size prefix, it stays valid
// when a mutation inserts or removes bytes.
Bytes join_records(const std::vector<Bytes>& records);
// Each record is an allocation of its own, so that AddressSanitizer sees a read past its end.
std::vector<Bytes> split_records(ByteSpan input);

// Returns the concatenation of byte ranges and Packed values.
template <typename... Parts>
Bytes concatenate_bytes(const Parts&... parts) {
  Bytes output;
  const auto append_part = [&]<typename Part>(const Part& part) {
    if constexpr (std::convertible_to<Part, ByteSpan>) {
      append_bytes(output, part);
    } else {
      append_packed(output, part);
    }
  };
  (append_part(parts), ...);
  return output;
}

// Checks that whatever `decode` accepts is unchanged by `encode` and another `decode`.
template <typename T, typename Decoder, typename Encoder>
FuzzTarget make_round_trip_target(const std::vector<T>& samples, Decoder decode, Encoder encode) {
  FuzzTarget target;
  for (const T& sample : samples) {
    target.seeds.push_back(encode(sample));
  }
  target.run_input = [decode = std::move(decode),
                      encode = std::move(encode)](ByteSpan input) -> Result<> {
    const T value = TRY(decode(input));
    const Result<T> decoded_again = decode(encode(value));
    CHECK(decoded_again && *decoded_again == value);
    return {};
  };
  return target;
}

}  // namespace rollfs

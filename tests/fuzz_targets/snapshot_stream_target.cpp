// The stream of `rollfs snapshot send`: as raw bytes, and as frames that get right checksums.
#include <filesystem>

#include "base/checksum.h"
#include "fuzz_targets/fuzz_target.h"
#include "replication/stream_format.h"

namespace rollfs {
namespace {

constexpr size_t kPrefixSize = 16;

void check_is_inside(const std::string& path) {
  CHECK(!path.starts_with('/') && path.find('\0') == std::string::npos);
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    CHECK(name != "..");
  }
}

Result<> decode_stream(ByteSpan input) {
  StreamReader reader([&input](MutableByteSpan output) -> Result<size_t> {
    const size_t size = std::min(input.size(), output.size());
    std::ranges::copy(input.first(size), output.begin());
    input = input.subspan(size);
    return size;
  });
  TRY(reader.read_header());
  while (const std::optional<Operation> operation = TRY(reader.read_operation())) {
    check_is_inside(operation->path);
    check_is_inside(operation->has_second_path() ? operation->argument : "");
  }
  return {};
}

Bytes encode_sample() {
  using enum OperationKind;
  Bytes stream;
  StreamWriter writer([&stream](ByteSpan bytes) {
    append_bytes(stream, bytes);
    return Result<>();
  });
  CHECK(writer.write_header({"tuesday", {2, 3}, "monday", {1, 2}}));
  const FileAttributes attributes{S_IFREG | 0644, 1, 2, {3, 4}, {5, 6}, {{"user.a", "b"}}, true};
  for (const Operation& operation :
       std::vector<Operation>{{kRemove, ""},
                              {kCreate, "a/b", "", 0, 0, attributes},
                              {kResize, "a/b", "", 0, 9000},
                              {kWrite, "a/b", "", 7, 0, {}, Bytes(9)},
                              {kPunchHole, "a/b", "", 0, 4096},
                              {kLink, "c", "a/b"},
                              {kRename, "a/d", "c"},
                              {kMarkIncomplete, "a/b", "cause"},
                              {kSetAttributes, "", "", 0, 0, attributes}}) {
    CHECK(writer.add_operation(operation));
  }
  CHECK(writer.write_end());
  return stream;
}

std::vector<Bytes> split_frames(ByteSpan stream) {
  std::vector<Bytes> frames;
  for (ByteReader reader(stream.subspan(kPrefixSize)); !reader.is_complete();) {
    const uint32_t size = reader.read<Le32>();
    reader.read<Le32>();
    frames.push_back(concatenate_bytes(reader.read_bytes(size)));
  }
  return frames;
}

Result<> decode_frames(const Bytes& sample, ByteSpan input) {
  Bytes stream = concatenate_bytes(ByteSpan(sample).first(kPrefixSize));
  uint32_t checksum = 0;
  for (const Bytes& frame : split_records(input)) {
    const Le32 size(frame.size());
    checksum = compute_checksum(concatenate_bytes(size, frame), checksum);
    append_bytes(stream, concatenate_bytes(size, Le32(checksum), frame));
  }
  return decode_stream(stream);
}

}  // namespace

FuzzTarget make_snapshot_stream_target() {
  const Bytes sample = encode_sample();
  return combine_targets(
      {{decode_stream, {sample}},
       {std::bind_front(decode_frames, sample), {join_records(split_frames(sample))}}});
}

}  // namespace rollfs

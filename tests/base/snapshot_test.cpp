#include "base/snapshot.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "base/units.h"

namespace rollfs {
namespace {

enum class Shape : uint8_t { kCircle, kSquare };

struct Sample {
  bool flag = false;
  Shape shape{};
  TimePoint time;
  std::optional<std::string> name;
  std::array<std::byte, 2> digest{};
  std::map<NodeId, std::vector<int16_t>> values;

  bool operator==(const Sample&) const = default;
  static constexpr auto get_snapshot_fields() {
    return std::tuple(&Sample::flag, &Sample::shape, &Sample::time, &Sample::name, &Sample::digest,
                      &Sample::values);
  }
};

}  // namespace

template <>
inline constexpr Shape kLastEnumerator<Shape> = Shape::kSquare;

namespace {

Sample make_sample() {
  return {
      true, Shape::kSquare, TimePoint(258ns), "ab", {std::byte{7}, std::byte{8}}, {{{3, 4}, {-2}}}};
}

Bytes encode_sample() {
  SnapshotWriter writer(1);
  writer.write(make_sample());
  return writer.take_snapshot()->bytes;
}

Result<Sample> decode_sample(Bytes bytes) {
  SnapshotReader reader(1, {std::move(bytes)});
  auto sample = reader.read<Sample>();
  TRY(reader.check_complete());
  return sample;
}

TEST(SnapshotTest, MatchesGoldenBytes) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_sample(), "")),
            "0101"
            "0201000000000000"
            "01020000006162"
            "0708"
            "01000000"
            "03000400000000000000"
            "01000000feff");
  EXPECT_EQ(decode_sample(encode_sample()).value(), make_sample());
}

TEST(SnapshotTest, RejectsEveryOtherSize) {
  const size_t valid_size = encode_sample().size();
  for (size_t size = 0; size < valid_size + 2; ++size) {
    Bytes bytes = encode_sample();
    bytes.resize(size);
    EXPECT_EQ(decode_sample(bytes).has_value(), size == valid_size) << size;
  }
}

TEST(SnapshotTest, RejectsInvalidFlagEnumeratorAndCount) {
  for (const size_t offset : {0, 1, 14}) {
    Bytes bytes = encode_sample();
    bytes[offset] = std::byte{2};
    const Result<Sample> result = decode_sample(bytes);
    ASSERT_FALSE(result) << offset;
    EXPECT_EQ(result.error().code, EBADMSG);
  }
}

TEST(SnapshotTest, PassesDuplicatesOfDescriptors) {
  SnapshotWriter writer(1);
  writer.write_descriptor(STDERR_FILENO);
  SnapshotReader reader(1, writer.take_snapshot().value());
  EXPECT_GT(reader.read_descriptor().get(), STDERR_FILENO);
  EXPECT_TRUE(reader.check_complete());
  EXPECT_FALSE(reader.read_descriptor().is_valid());
  EXPECT_FALSE(reader.get_status());

  writer.write_descriptor(-1);
  EXPECT_FALSE(writer.take_snapshot());
}

}  // namespace
}  // namespace rollfs

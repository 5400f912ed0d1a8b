#include "base/saved_state.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "base/units.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

enum class Shape : uint8_t { kCircle, kSquare };

struct Sample {
  bool flag = false;
  Shape shape{};
  TimePoint time;
  std::optional<std::string> name;
  std::array<std::byte, 2> digest{};
  std::map<NodeId, std::vector<int16_t>> values;

  bool operator==(const Sample&) const = default;
  static constexpr auto get_state_fields() {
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
  StateWriter writer(1);
  writer.write(make_sample());
  return writer.take_state()->bytes;
}

Result<Sample> decode_sample(Bytes bytes) {
  StateReader reader(1, {std::move(bytes)});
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
  StateWriter writer(1);
  writer.write_descriptor(STDERR_FILENO);
  StateReader reader(1, writer.take_state().value());
  EXPECT_GT(reader.read_descriptor().get(), STDERR_FILENO);
  EXPECT_TRUE(reader.check_complete());
  EXPECT_FALSE(reader.read_descriptor().is_valid());
  EXPECT_FALSE(reader.get_status());

  writer.write_descriptor(-1);
  EXPECT_FALSE(writer.take_state());
}

constexpr StateSection kOldSection{"o", SectionKind::kMandatory};
constexpr StateSection kOptionalSection{"p"};
constexpr StateSection kCriticalSection{"c", SectionKind::kCritical};

// The values 1 and 5 are untagged, and the optional section is nested between 2 and 4.
SavedState encode_sections(uint32_t format) {
  StateWriter writer(format);
  writer.write(uint8_t{1});
  writer.write_section(kOldSection, [&] {
    writer.write(uint8_t{2});
    writer.write_section(kOptionalSection, [&] {
      writer.write(uint8_t{3});
      writer.write_descriptor(STDERR_FILENO);
    });
    writer.write(uint8_t{4});
    writer.write_descriptor(STDERR_FILENO);
  });
  writer.write(uint8_t{5});
  return writer.take_state().value();
}

// Reads all of encode_sections() but the optional section.
std::vector<int> read_known_values(StateReader& reader) {
  std::vector<int> values{reader.read<uint8_t>()};
  reader.read_section(kOldSection, [&] {
    values.push_back(reader.read<uint8_t>());
    values.push_back(reader.read<uint8_t>());
    values.push_back(static_cast<int>(reader.read_descriptor().is_valid()));
  });
  values.push_back(reader.read<uint8_t>());
  return values;
}

TEST(StateSectionTest, MatchesGoldenBytes) {
  EXPECT_EQ(encode_sections(2).bytes, parse_hex("01 02 03 04 05 05000000"
                                                "00000000    01 0100000000000000 00000000"
                                                "01000000 6f 01 0100000000000000 00000000"
                                                "01000000 70 00 0100000000000000 01000000"
                                                "01000000 6f 01 0100000000000000 01000000"
                                                "00000000    01 0100000000000000 00000000"
                                                "5c000000"));
}

TEST(StateSectionTest, SkipsUnknownOptionalSectionAndKeepsDefaultsOfMissingOne) {
  StateReader reader(2, encode_sections(2));
  reader.read_section(kCriticalSection, [] { ADD_FAILURE() << "the section is missing"; });
  EXPECT_EQ(read_known_values(reader), (std::vector{1, 2, 4, 1, 5}));
  EXPECT_OK(reader.check_complete());
}

TEST(StateSectionTest, FindsSectionAndItsDescriptorsInAnyOrder) {
  SavedState snapshot = encode_sections(2);
  const int descriptor = snapshot.descriptors.front().get();
  StateReader reader(2, std::move(snapshot));
  ASSERT_TRUE(reader.has_section(kOptionalSection));
  reader.read_section(kOptionalSection, [&] {
    EXPECT_EQ(reader.read<uint8_t>(), 3);
    EXPECT_EQ(reader.read_descriptor().get(), descriptor);
  });
  EXPECT_EQ(read_known_values(reader), (std::vector{1, 2, 4, 1, 5}));
  EXPECT_OK(reader.check_complete());
}

TEST(StateSectionTest, RejectsPartlyReadSection) {
  StateReader reader(2, encode_sections(2));
  read_known_values(reader);
  reader.read_section(kOptionalSection, [&] { reader.read<uint8_t>(); });
  EXPECT_THAT(reader.check_complete().error().message, HasSubstr("section 'p'"));
}

TEST(StateSectionTest, NeverDropsCriticalSection) {
  const auto encode_critical_section = [](uint32_t format) {
    StateWriter writer(format);
    writer.write_section(kCriticalSection, [&] { writer.write(true); });
    return writer.take_state();
  };
  StateReader reader(2, encode_critical_section(2).value());
  EXPECT_THAT(reader.check_complete().error().message, HasSubstr("section 'c'"));
}

TEST(StateSectionTest, RejectsMissingMandatorySection) {
  StateReader reader(2, StateWriter(2).take_state().value());
  reader.read_section(kOldSection, [] {});
  EXPECT_THAT(reader.check_complete().error().message, HasSubstr("'o' is missing"));
}

TEST(StateSectionTest, RejectsEveryTruncation) {
  for (size_t size = 0; size < encode_sections(2).bytes.size(); ++size) {
    SavedState snapshot = encode_sections(2);
    snapshot.bytes.resize(size);
    EXPECT_FALSE(StateReader(2, std::move(snapshot)).get_status()) << size;
  }
}

}  // namespace
}  // namespace rollfs

// The bytes of the write channel, which protocol 1.1 fixes.
#include "fs/forwarding/forwarding_codec.h"

#include "rpc/protocol_version.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr std::string_view kRequestHex =
    "0100 0300 01 0807060504030201 0900000000000000 0a000000 00ca9a3b00000000"
    "0b00000000000000 0c000000 0010000000000000 03 01000000 0d00000000000000 6162";
constexpr std::string_view kReplyHex =
    "0100 0300 02 0807060504030201 0000000000000000 00000000 00ca9a3b00000000 01 01";

TEST(ForwardingCodecTest, MatchesTheGoldenBytes) {
  const WriteRequest request{.id = 0x0102030405060708,
                             .file = {11, 12},
                             .receipt_file = InodeId{9, 10},
                             .deadline = TimePoint(1s),
                             .offset = 4096,
                             .is_append = true,
                             .clears_privileges = true,
                             .acknowledged_ids = {13},
                             .data = parse_hex("6162")};
  EXPECT_EQ(encode_forwarding_message(kProtocol13, request), parse_hex(kRequestHex));
  EXPECT_EQ(decode_forwarding_message(parse_hex(kRequestHex)),
            (ForwardingMessage{kProtocol13, request}));

  const WriteReply reply{.id = request.id,
                         .outcome = WriteOutcome::kStale,
                         .is_contended = true,
                         .server_time = TimePoint(1s)};
  EXPECT_EQ(encode_forwarding_message(kProtocol13, reply), parse_hex(kReplyHex));
  EXPECT_EQ(decode_forwarding_message(parse_hex(kReplyHex)),
            (ForwardingMessage{kProtocol13, reply}));
}

TEST(ForwardingCodecTest, QueryMatchesTheGoldenBytes) {
  const WriteRequest query{.id = 1, .file = {11, 12}, .deadline = TimePoint(1s), .is_query = true};
  const Bytes bytes = parse_hex(
      "0100 0300 01 0100000000000000 0000000000000000 00000000 00ca9a3b00000000"
      "0b00000000000000 0c000000 0000000000000000 08 00000000");
  EXPECT_EQ(encode_forwarding_message(kProtocol13, query), bytes);
  EXPECT_EQ(decode_forwarding_message(bytes), (ForwardingMessage{kProtocol13, query}));
}

TEST(ForwardingCodecTest, ReadMessagesMatchTheGoldenBytes) {
  const ReadRequest request{.id = 1, .file = {11, 12}, .offset = 4096, .size = 2};
  const ReadReply reply{.id = 1, .inode = {std::byte{5}}, .data = parse_hex("6162")};
  const std::string header = "0100000000000000" + std::string(40, '0');
  Bytes request_bytes =
      parse_hex("0100 0300 03" + header + "0b00000000000000 0c000000 0010000000000000 02000000");
  Bytes reply_bytes = parse_hex("0100 0300 04" + header + "05" + std::string(126, '0') + "6162");
  EXPECT_EQ(encode_forwarding_message(kProtocol13, request), request_bytes);
  EXPECT_EQ(decode_forwarding_message(request_bytes), (ForwardingMessage{kProtocol13, request}));
  EXPECT_EQ(encode_forwarding_message(kProtocol13, reply), reply_bytes);
  EXPECT_EQ(decode_forwarding_message(reply_bytes), (ForwardingMessage{kProtocol13, reply}));

  request_bytes.pop_back();
  reply_bytes.resize(reply_bytes.size() + kMaxForwardedReadSize - 1);
  for (const Bytes& input : {request_bytes, reply_bytes}) {
    EXPECT_EQ(get_error_code(decode_forwarding_message(input)), EPROTO);
  }
}

TEST(ForwardingCodecTest, RejectsMalformedMessages) {
  const auto get_decoding_error = [](ByteSpan input) {
    return get_error_code(decode_forwarding_message(input));
  };
  for (const std::string_view hex : {kRequestHex, kReplyHex}) {
    const Bytes valid = parse_hex(hex);
    // A request with one byte of data is valid.
    for (size_t size = 0; size < valid.size() - (hex == kRequestHex ? 1 : 0); ++size) {
      EXPECT_EQ(get_decoding_error(ByteSpan(valid).first(size)), EPROTO) << size;
    }
    Bytes oversized = valid;
    oversized.resize(valid.size() + kMaxForwardedSize);
    EXPECT_EQ(get_decoding_error(oversized), EPROTO);
  }
  // The type, the flags and the count of acknowledgements; the outcome and the contention flag.
  for (const auto& [hex, index] :
       {std::pair(kRequestHex, 4), std::pair(kRequestHex, 53), std::pair(kRequestHex, 57),
        std::pair(kReplyHex, 33), std::pair(kReplyHex, 34)}) {
    Bytes input = parse_hex(hex);
    input.at(index) = std::byte{0xff};
    EXPECT_EQ(get_decoding_error(input), EPROTO) << index;
  }
}

}  // namespace
}  // namespace rollfs

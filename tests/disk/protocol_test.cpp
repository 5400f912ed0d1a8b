// The wire format, and the reaction of the server to malformed requests.
#include <fmt/format.h>

#include "disk/disk_fixture.h"
#include "disk/handshake.h"

namespace rollfs {
namespace {

std::string encode_hex(const BufferList& frame) {
  std::string text;
  for (const Buffer& buffer : frame) {
    text += fmt::format("{:02x}", fmt::join(buffer.get_span(), ""));
  }
  return text;
}

template <Packed T>
std::string encode_hex(const T& value) {
  return encode_hex(BufferList{Buffer::copy_from(as_bytes(value))});
}

TEST(DiskWireFormatTest, MatchesGoldenBytes) {
  const Buffer payload = Buffer::copy_from(as_bytes(std::string_view("ab")));
  EXPECT_EQ(encode_hex(encode_disk_request({7, DiskOpcode::kWriteDurable, 0x200, 2}, {payload})),
            "0700000000000000"
            "03"
            "0002000000000000"
            "0200000000000000"
            "6162");
  EXPECT_EQ(encode_hex(encode_disk_response(7, payload)),
            "0700000000000000"
            "00000000"
            "6162");
  EXPECT_EQ(encode_hex(encode_disk_response(7, make_error(kErrorFenced, "ab"))),
            "0700000000000000"
            "34000000"
            "6162");
  EXPECT_EQ(encode_hex(DiskChallenge{.nonce = {std::byte{9}}}),
            "524f4c4c4449534b"
            "01000000"
            "09" +
                std::string(30, '0'));
  EXPECT_EQ(encode_hex(DiskLogin{{std::byte{9}}, {std::byte{8}}, DiskLane::kBulk}),
            "09" + std::string(30, '0') + "08" + std::string(30, '0') + "01");
  EXPECT_EQ(encode_hex(DiskDescription{1, 2, 512, 3}),
            "0100000000000000"
            "0200000000000000"
            "00020000"
            "0300000000000000");
  EXPECT_EQ(encode_hex(BufferList{encode_disk_statistics({.read_count = 1, .initiator_count = 2})}),
            "01" + std::string(142, '0') + "0200000000000000");
}

class MalformedRequestTest : public testing::Test, public DiskFixture {
 public:
  std::unique_ptr<Connection> log_in(DiskLane lane) {
    const DiskEndpoint endpoint = resolve_disk_endpoints(disk.get_url(), {}).value().front();
    return run_on_first(connect_to_disk(first_process.get_environment(), endpoint, {.lane = lane}))
        .value()
        .connection;
  }

  int receive_error_code(Connection& connection) {
    const Buffer frame = run_on_first(connection.receive()).value();
    return get_error_code(decode_disk_response(frame).value().result);
  }

  int execute_request(Connection& connection, const DiskRequestHeader& header,
                      size_t payload_size = 0) {
    connection.send(encode_disk_request(header, {Buffer::copy_from({}, payload_size)}));
    return receive_error_code(connection);
  }

  void TearDown() override {
    EXPECT_EQ(disk.compute_digest(), initial_digest);
    EXPECT_OK(run_on_second(second->read(0, 512)));
  }

  const uint64_t initial_digest = disk.compute_digest();
};

TEST_F(MalformedRequestTest, InvalidCommandGetsAnErrorAndKeepsTheConnection) {
  const std::unique_ptr<Connection> connection = log_in(DiskLane::kSmall);
  EXPECT_EQ(execute_request(*connection, {1, DiskOpcode{99}}), EOPNOTSUPP);
  EXPECT_EQ(execute_request(*connection, {2, DiskOpcode::kInjectPowerLoss}), EOPNOTSUPP);
  EXPECT_EQ(execute_request(*connection, {3, DiskOpcode::kWrite, 0, 1024}, 512), EINVAL);
  EXPECT_EQ(execute_request(*connection, {4, DiskOpcode::kRead, 0, 512}, 512), EINVAL);
  EXPECT_EQ(execute_request(*connection, {5, DiskOpcode::kRead, 0, kGiB}), EINVAL);
  EXPECT_EQ(execute_request(*connection, {6, DiskOpcode::kRead, 0, 512}), 0);
  EXPECT_EQ(execute_request(*log_in(DiskLane::kControl), {7, DiskOpcode::kWrite, 0, 512}, 512),
            EOPNOTSUPP);
}

TEST_F(MalformedRequestTest, InvalidFrameSizeClosesTheConnection) {
  for (const size_t size : {size_t{0}, sizeof(DiskRequestHeader) - 1, kMaxDiskFrameSize + 1}) {
    const std::unique_ptr<Connection> connection = log_in(DiskLane::kSmall);
    connection->send({Buffer::copy_from({}, size)});
    EXPECT_NE(receive_error_code(*connection), 0);
    EXPECT_EQ(get_error_code(run_on_first(connection->receive())), ECONNRESET);
  }
}

TEST_F(MalformedRequestTest, ExceedingTheWindowClosesTheConnection) {
  disk.set_latency(1s, 0s);
  const std::unique_ptr<Connection> connection = log_in(DiskLane::kSmall);
  for (size_t index = 0; index <= kDiskWindowCommandCount; ++index) {
    connection->send(encode_disk_request({index + 1, DiskOpcode::kFlush}, {}));
  }
  for (size_t index = 0; index < kDiskWindowCommandCount; ++index) {
    ASSERT_EQ(receive_error_code(*connection), 0);
  }
  EXPECT_EQ(receive_error_code(*connection), EPROTO);
}

TEST_F(MalformedRequestTest, CommandInsteadOfALoginIsRefused) {
  const Address address = resolve_disk_endpoints(disk.get_url(), {}).value().front().address;
  const std::unique_ptr<Connection> connection =
      run_on_first(first_process.get_environment().network.connect(address)).value();
  ASSERT_OK(run_on_first(connection->receive()));
  EXPECT_EQ(execute_request(*connection, {1, DiskOpcode::kWrite, 0, 512}, 512), EACCES);
}

TEST_F(MalformedRequestTest, RandomHeadersGetResponses) {
  const std::unique_ptr<Connection> connection = log_in(DiskLane::kBulk);
  Random& random = simulator->get_random();
  for (uint64_t request_id = 1; request_id <= 2000; ++request_id) {
    const DiskRequestHeader header{request_id, static_cast<DiskOpcode>(random.generate_below(40)),
                                   random.generate_integer(), random.generate_integer()};
    connection->send(encode_disk_request(header, {}));
    const Buffer frame = run_on_first(connection->receive()).value();
    ASSERT_EQ(decode_disk_response(frame).value().request_id, request_id);
  }
}

}  // namespace
}  // namespace rollfs

// The production server, with real files, threads and loopback sockets.
#include "tools/disk_server/disk_server.h"

#include <fstream>

#include "disk/control_client.h"
#include "disk/disk_fixture.h"
#include "disk/protocol.h"
#include "runtime/combinators.h"
#include "runtime/reactor.h"
#include "support/probe_counter.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiskServerTest : public testing::Test {
 public:
  void SetUp() override {
    options = {.image_directory = directory / "image",
               .geometry = {.size = 200 * kTiB},
               .listen_address = {"127.0.0.1", 0},
               .thread_count = 3};
  }

  // A restart keeps the port.
  Result<> restart_server() {
    server.reset();
    server = TRY(DiskServer::start(options));
    options.listen_address = server->get_address();
    return {};
  }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task, Duration timeout = 120s) {
    return reactor->run_for_result(run_with_timeout(environment.loop, timeout, std::move(task)));
  }

  Result<std::unique_ptr<BlockDevice>> open_device(const std::string& key_file = {}) {
    return run_task(open_block_device(environment, server->get_url(), {.key_file = key_file}));
  }

  std::string write_file(const std::string& name, const std::string& contents) {
    std::ofstream(directory / name) << contents;
    return directory / name;
  }

  TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path();
  DiskServerOptions options;
  std::unique_ptr<DiskServer> server;
  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  Environment environment = reactor->get_environment();
};

TEST_F(DiskServerTest, DataAndReservationsSurviveARestart) {
  ASSERT_OK(restart_server());
  const std::unique_ptr<BlockDevice> device = open_device().value();
  ASSERT_OK(run_task(device->register_key(7)));
  ASSERT_OK(run_task(device->reserve()));
  // These cross a chunk boundary, cross a row of stripes and touch the end of the disk.
  const std::array offsets = {(4 * kMiB) - 512, (124 * kMiB) - 4096, (200 * kTiB) - (64 * kKiB)};
  Bytes data(64 * kKiB);
  environment.random.fill_bytes(data);
  for (const uint64_t offset : offsets) {
    ASSERT_OK(run_task(device->write(offset, {Buffer::copy_from(data)}, Durability::kVolatile)));
  }
  ASSERT_OK(run_task(device->flush()));

  ASSERT_OK(restart_server());
  for (const uint64_t offset : offsets) {
    EXPECT_EQ(copy_bytes(run_task(device->read(offset, data.size())).value()), data);
  }
  EXPECT_OK(run_task(write_filled(*device, 0, 512, 1)));
  const std::unique_ptr<BlockDevice> unregistered = open_device().value();
  EXPECT_EQ(get_error_code(run_task(write_filled(*unregistered, 0, 512, 1))), kErrorFenced);
  EXPECT_THAT(run_task(unregistered->read_keys()).value(), ElementsAre(7));
}

TEST_F(DiskServerTest, StreamLanesTransferDataAcrossARestart) {
  ASSERT_OK(restart_server());
  const std::unique_ptr<BlockDevice> device = open_device().value();
  Buffer data = Buffer::allocate(3 * kMiB);
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(restart_server());
    for (ProbeCounter probes; probes.get_count("disk.stream_lane_connected") < kStreamLaneCount;) {
      environment.random.fill_bytes(data.get_mutable_span());
      std::vector<Task<Result<>>> writes;
      while (writes.size() < 8) {
        writes.push_back(device->write(writes.size() * data.size(),
                                       {data.slice(0, 100), data.slice(100, data.size() - 100)},
                                       Durability::kVolatile));
      }
      ASSERT_OK(run_task(run_all(environment.loop, std::move(writes))));
      for (uint64_t index = 0; index < 8; ++index) {
        const Buffer result = run_task(device->read(index * data.size(), data.size())).value();
        ASSERT_TRUE(as_text(result.get_span()) == as_text(data.get_span()));
      }
    }
  }
}

TEST_F(DiskServerTest, GrowsForConnectedClientsAndKeepsItsSizeAcrossARestart) {
  options.geometry.size = kGiB;
  ASSERT_OK(restart_server());
  const std::unique_ptr<BlockDevice> device = open_device().value();
  ASSERT_OK(run_task(write_filled(*device, kGiB - 512, 512, 1)));
  DiskControlClient client(environment, server->get_url());
  EXPECT_EQ(get_error_code(run_task(client.grow_disk(kMiB))), EINVAL);
  EXPECT_EQ(get_error_code(run_task(client.grow_disk(kTiB + 1))), EINVAL);
  ASSERT_OK(run_task(client.grow_disk(kTiB)));
  ASSERT_OK(run_task(write_filled(*device, kTiB - 512, 512, 2)));
  EXPECT_EQ(device->get_size(), kTiB);

  options.geometry.size = kTiB;
  ASSERT_OK(restart_server());
  EXPECT_EQ(copy_bytes(run_task(device->read(kGiB - 512, 512)).value()), make_filled_bytes(512, 1));
  EXPECT_EQ(copy_bytes(run_task(device->read(kTiB - 512, 512)).value()), make_filled_bytes(512, 2));
}

TEST_F(DiskServerTest, DiscardAffectsOnlyItsRange) {
  ASSERT_OK(restart_server());
  const std::unique_ptr<BlockDevice> device = open_device().value();
  const uint64_t start = (5 * kMiB) + 512;
  const uint64_t end = (3 * kTiB) + 1024;
  ASSERT_OK(run_task(write_filled(*device, start - 512, 1024, 1)));
  ASSERT_OK(run_task(write_filled(*device, end - 512, 1024, 1)));
  ASSERT_OK(run_task(device->discard(start, end - start)));
  for (const auto& [offset, value] :
       {std::pair(start - 512, 1), {start, 0}, {end - 512, 0}, {end, 1}}) {
    EXPECT_EQ(copy_bytes(run_task(device->read(offset, 512)).value()),
              make_filled_bytes(512, value));
  }
}

TEST_F(DiskServerTest, RefusesASecondServerAndAnotherGeometry) {
  const DiskServerOptions second_options = options;
  ASSERT_OK(restart_server());
  EXPECT_THAT(DiskServer::start(second_options).error().message, HasSubstr("in use"));
  options.geometry.size = kGiB;
  EXPECT_THAT(restart_server().error().message, HasSubstr("has size 219902325555200"));
  options.geometry = {200 * kTiB, 4096};
  EXPECT_EQ(get_error_code(restart_server()), EINVAL);
}

TEST_F(DiskServerTest, RefusesAnInvalidGeometryWithoutCreatingAnImage) {
  for (const ImageGeometry geometry :
       {ImageGeometry{0, 512}, {1000, 512}, {kGiB, 1024}, {kGiB, 0}, {1000 * kTiB, 512}}) {
    options.geometry = geometry;
    EXPECT_EQ(get_error_code(restart_server()), EINVAL);
  }
  EXPECT_FALSE(std::filesystem::exists(options.image_directory));
}

TEST_F(DiskServerTest, RefusesADamagedImage) {
  ASSERT_OK(restart_server());
  write_file("image/reservations", "damaged");
  EXPECT_THAT(restart_server().error().message, HasSubstr("reservations has an invalid checksum"));
  write_file("image/stripe-03", "");
  EXPECT_THAT(restart_server().error().message, HasSubstr("stripe-03 has 0 bytes"));
  write_file("image/header", "");
  EXPECT_THAT(restart_server().error().message, HasSubstr("header has an invalid checksum"));
}

TEST_F(DiskServerTest, ClientDoesNotUseAnotherImageAtTheSameAddress) {
  ASSERT_OK(restart_server());
  const std::unique_ptr<BlockDevice> device = open_device().value();
  options.image_directory = directory / "other-image";
  ASSERT_OK(restart_server());
  EXPECT_EQ(get_error_code(run_task(write_filled(*device, 0, 512, 1), 200ms)), ETIMEDOUT);
  options.image_directory = directory / "image";
  ASSERT_OK(restart_server());
  EXPECT_OK(run_task(write_filled(*device, 0, 512, 1)));
}

TEST_F(DiskServerTest, RefusesToStartOnANonLoopbackAddressWithoutAKey) {
  // The invalid size keeps the server from serving even if the guard were missing.
  options.geometry.size = 0;
  for (const char* host : {"0.0.0.0", "::"}) {
    options.listen_address.host = host;
    EXPECT_THAT(restart_server().error().message, HasSubstr("requires --key-file"));
  }
}

TEST_F(DiskServerTest, AuthenticatesWithTheKeyFile) {
  options.key_file = write_file("key", "the correct access key");
  ASSERT_OK(restart_server());
  EXPECT_OK(open_device(options.key_file));
  EXPECT_EQ(get_error_code(open_device()), EACCES);
  EXPECT_EQ(get_error_code(open_device(write_file("other", "a different access key"))), EACCES);
  EXPECT_EQ(get_error_code(open_device(write_file("short", "short"))), EINVAL);
  EXPECT_EQ(get_error_code(open_device(directory / "missing")), ENOENT);
  DiskControlClient control(environment, server->get_url());
  EXPECT_EQ(get_error_code(run_task(control.inject_power_loss())), EACCES);

  ASSERT_EQ(::setenv("ROLLFS_DISK_KEY_FILE", options.key_file.c_str(), 1), 0);
  EXPECT_OK(open_device());
  ASSERT_EQ(::unsetenv("ROLLFS_DISK_KEY_FILE"), 0);
}

Task<Result<>> write_repeatedly(BlockDevice& device, uint8_t value) {
  for (int count = 0; count < 100; ++count) {
    CO_TRY(co_await write_filled(device, 0, 64 * kKiB, value,
                                 count % 10 == 0 ? Durability::kDurable : Durability::kVolatile));
  }
  co_return {};
}

Task<Result<>> check_sectors_repeatedly(BlockDevice& device) {
  for (int count = 0; count < 300; ++count) {
    const Buffer data = CO_TRY(co_await device.read(0, 64 * kKiB));
    for (size_t offset = 0; offset < data.size(); offset += kTestSectorSize) {
      const ByteSpan sector = data.get_span().subspan(offset, kTestSectorSize);
      if (std::ranges::count(sector, sector.front()) != kTestSectorSize) {
        co_return make_error(kErrorCorrupt, "the sector at offset {} is torn", offset);
      }
    }
  }
  co_return {};
}

Task<Result<>> inject_power_losses(EventLoop& loop, DiskControlClient& control) {
  for (int count = 0; count < 5; ++count) {
    co_await sleep_for(loop, 10ms);
    CO_TRY(co_await control.inject_power_loss());
  }
  co_return {};
}

TEST_F(DiskServerTest, SectorsStayAtomicAcrossThreadsAndPowerLosses) {
  ASSERT_OK(restart_server());
  DiskControlClient control(environment, server->get_url());
  std::vector<std::unique_ptr<BlockDevice>> devices;
  std::vector<Task<Result<>>> tasks;
  for (uint8_t value = 1; value <= 6; ++value) {
    devices.push_back(open_device().value());
    tasks.push_back(write_repeatedly(*devices.back(), value));
    tasks.push_back(check_sectors_repeatedly(*devices.back()));
  }
  tasks.push_back(inject_power_losses(environment.loop, control));
  EXPECT_OK(run_task(run_all(environment.loop, std::move(tasks))));
  EXPECT_EQ(run_task(control.get_statistics()).value().power_loss_count, 5);
}

}  // namespace
}  // namespace rollfs

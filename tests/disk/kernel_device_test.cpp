// The block device backend on a loop device, with mock reservations. Requires root.
#include "disk/kernel_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>

#include <latch>

#include "base/saved_state.h"
#include "disk/content_signature.h"
#include "disk_fixture.h"
#include "mock_reservation_port.h"
#include "support/temporary_directory.h"

namespace rollfs {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Return;

constexpr uint64_t kDeviceSize = 32 * kMiB;

// The parameter is the sector size.
class KernelDeviceTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
    if (!control.is_valid()) {
      GTEST_SKIP() << "loop devices are not available";
    }
    ASSERT_EQ(::ftruncate(image_.get(), kDeviceSize), 0);
    const loop_config config{.fd = static_cast<uint32_t>(image_.get()),
                             .block_size = GetParam(),
                             .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
    int status = 0;
    do {  // A concurrent test may take the same free device.
      path_ = fmt::format("/dev/loop{}", ::ioctl(control.get(), LOOP_CTL_GET_FREE));
      loop_device_ = FileDescriptor(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
      status = ::ioctl(loop_device_.get(), LOOP_CONFIGURE, &config);
    } while (status != 0 && errno == EBUSY);
    if (status != 0) {
      GTEST_SKIP() << "cannot configure " << path_;
    }
    device_ = open_device();
  }

  // Sets `port_` to the port of the new device.
  std::unique_ptr<BlockDevice> open_device(Duration lock_timeout = 60s) {
    const auto create_port = [this](dev_t) {
      auto port = std::make_unique<NiceReservationPort>();
      port_ = port.get();
      return port;
    };
    return run_task(open_kernel_device(*reactor_, path_, {lock_timeout, create_port})).value();
  }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return reactor_->run_for_result(std::move(task));
  }

  void expect_refusal(const std::string& cause) {
    const Result<> result = run_task(device_->register_key(1));
    ASSERT_EQ(get_error_code(result), EOPNOTSUPP);
    EXPECT_THAT(result.error().message,
                testing::AllOf(HasSubstr("cannot fence"), HasSubstr(cause)));
  }

  const uint32_t sector_size_ = GetParam();
  TemporaryDirectory directory_;
  FileDescriptor image_{::open(directory_.get_path().c_str(), O_TMPFILE | O_RDWR, 0600)};
  FileDescriptor loop_device_;
  std::string path_;
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  EventLoop& loop_ = reactor_->get_environment().loop;
  MockReservationPort* port_ = nullptr;
  std::unique_ptr<BlockDevice> device_;
};

TEST_P(KernelDeviceTest, TransfersUnalignedBufferListsOfEverySize) {
  EXPECT_EQ(device_->get_sector_size(), sector_size_);
  for (const size_t size : {size_t{sector_size_}, 68 * kKiB, BlockDevice::kMaxTransferSize}) {
    Bytes data(size);
    reactor_->get_environment().random.fill_bytes(data);
    const Buffer buffer = Buffer::copy_from(data);
    ASSERT_OK(run_task(device_->write(sector_size_, {buffer.slice(0, 7), buffer.slice(7, size - 7)},
                                      Durability::kDurable)));
    Bytes stored(size);
    ASSERT_EQ(::pread(image_.get(), stored.data(), size, sector_size_), size);
    EXPECT_EQ(stored, data);
    EXPECT_EQ(copy_bytes(run_task(device_->read(sector_size_, size)).value()), data);
  }
}

TEST_P(KernelDeviceTest, SeesTheWriteOfAnotherHost) {
  ASSERT_OK(run_task(device_->read(0, sector_size_)));
  const Bytes data = make_filled_bytes(sector_size_, 7);
  ASSERT_EQ(::pwrite(image_.get(), data.data(), data.size(), 0), data.size());
  EXPECT_EQ(copy_bytes(run_task(device_->read(0, sector_size_)).value()), data);
}

TEST_P(KernelDeviceTest, CompletesMoreCommandsThanTheRingHolds) {
  std::vector<Task<Result<>>> writes;
  writes.reserve(500);
  for (size_t index = 0; index < 500; ++index) {
    writes.push_back(write_filled(*device_, index * 8 * kKiB, (1 + index % 2) * 4 * kKiB, index));
  }
  ASSERT_OK(run_task(run_all(loop_, std::move(writes), 500)));
  for (size_t index = 0; index < 500; ++index) {
    ASSERT_EQ(copy_bytes(run_task(device_->read(index * 8 * kKiB, 4 * kKiB)).value()),
              make_filled_bytes(4 * kKiB, index));
  }
}

TEST_P(KernelDeviceTest, RejectsInvalidRangesAndFollowsAResize) {
  EXPECT_EQ(get_error_code(run_task(device_->read(sector_size_ / 2, sector_size_))), EINVAL);
  EXPECT_EQ(get_error_code(run_task(device_->read(0, 8 * kMiB))), EINVAL);
  EXPECT_EQ(get_error_code(run_task(write_filled(*device_, kDeviceSize, sector_size_, 1))), EINVAL);
  ASSERT_EQ(::ftruncate(image_.get(), 2 * kDeviceSize), 0);
  ASSERT_EQ(::ioctl(loop_device_.get(), LOOP_SET_CAPACITY), 0);
  EXPECT_EQ(device_->get_size(), 2 * kDeviceSize);
  EXPECT_OK(run_task(write_filled(*device_, kDeviceSize, sector_size_, 1)));
}

TEST_P(KernelDeviceTest, HostLockAdmitsOneWriterAndAnyReader) {
  ASSERT_OK(run_task(device_->register_key(1)));
  const auto second = open_device(/*lock_timeout=*/0s);
  EXPECT_CALL(*port_, register_key).Times(0);
  EXPECT_OK(run_task(second->read(0, sector_size_)));
  EXPECT_EQ(get_error_code(run_task(second->register_key(2))), EBUSY);
  EXPECT_EQ(get_error_code(run_task(write_filled(*second, 0, sector_size_, 1))), EBUSY);
  device_.reset();
  EXPECT_OK(run_task(open_device()->register_key(3)));
}

TEST_P(KernelDeviceTest, HostLockOutlivesTheDeviceWhileAReservationCommandRuns) {
  ASSERT_OK(run_task(device_->register_key(1)));
  const auto reply = std::make_shared<std::latch>(1);
  EXPECT_CALL(*port_, reserve).WillOnce([reply] {
    reply->wait();
    return Result<>();
  });
  ASSERT_EQ(get_error_code(run_task(run_with_timeout(loop_, 10ms, device_->reserve()))), ETIMEDOUT);
  testing::Mock::AllowLeak(port_);  // The worker thread destroys it.
  device_.reset();
  EXPECT_EQ(get_error_code(run_task(open_device(0s)->register_key(2))), EBUSY);
  reply->count_down();
  EXPECT_OK(run_task(open_device()->register_key(2)));
}

TEST_P(KernelDeviceTest, SuccessorInheritsTheKeyAndTheHostLock) {
  ASSERT_OK(run_task(device_->register_key(7)));
  StateWriter writer(1);
  device_->save_initiator(writer);
  const auto successor = open_device(0s);
  EXPECT_CALL(*port_, register_key).Times(0);
  EXPECT_CALL(*port_, preempt_and_abort(7, 8));
  StateReader reader(1, writer.take_state().value());
  successor->restore_initiator(reader);
  ASSERT_OK(reader.check_complete());
  device_.reset();
  EXPECT_OK(run_task(successor->preempt_and_abort(8)));
  EXPECT_OK(run_task(write_filled(*successor, 0, sector_size_, 1)));
  EXPECT_EQ(get_error_code(run_task(open_device(0s)->register_key(9))), EBUSY);
}

TEST_P(KernelDeviceTest, HolderOnScsiAlsoPreemptsItselfAndRestoresItsPaths) {
  ASSERT_OK(run_task(device_->register_key(1)));
  ON_CALL(*port_, is_scsi_device).WillByDefault(Return(true));
  {
    const testing::InSequence sequence;
    EXPECT_CALL(*port_, read_reservation).WillOnce(Return(2));
    EXPECT_CALL(*port_, preempt_and_abort(1, 2));
    EXPECT_CALL(*port_, confirm_registration(1));
    EXPECT_CALL(*port_, read_reservation).WillOnce(Return(1));
    EXPECT_CALL(*port_, preempt_and_abort(1, 3));
    EXPECT_CALL(*port_, preempt_and_abort(1, 1));
    EXPECT_CALL(*port_, confirm_registration(1));
  }
  EXPECT_OK(run_task(device_->preempt_and_abort(2)));
  EXPECT_OK(run_task(device_->preempt_and_abort(3)));
}

TEST_P(KernelDeviceTest, HolderThatToleratesLateWritesPreemptsOnlyTheVictim) {
  ASSERT_OK(run_task(device_->register_key(1)));
  ON_CALL(*port_, is_scsi_device).WillByDefault(Return(true));
  ON_CALL(*port_, read_reservation).WillByDefault(Return(1));
  device_->tolerate_late_writes();
  EXPECT_CALL(*port_, preempt_and_abort(1, 2));
  EXPECT_OK(run_task(device_->preempt_and_abort(2)));
}

TEST_P(KernelDeviceTest, KeepsItsRegistrationThroughAnOutageAfterAPreemption) {
  ASSERT_OK(run_task(device_->register_key(1)));
  ON_CALL(*port_, is_scsi_device).WillByDefault(Return(true));
  EXPECT_CALL(*port_, confirm_registration(1))
      .WillOnce(Return(make_error(kErrorUnreachable)))
      .WillOnce(Return(Result<>()));
  EXPECT_OK(run_task(device_->preempt_and_abort(2)));
  EXPECT_OK(run_task(write_filled(*device_, 0, sector_size_, 1)));
}

TEST_P(KernelDeviceTest, RefusesEachMissingFencingCapability) {
  ON_CALL(*port_, preempt_and_abort).WillByDefault(Return(make_error(EOPNOTSUPP, "no abort")));
  expect_refusal("no abort");
  ON_CALL(*port_, is_persistence_active).WillByDefault(Return(false));
  expect_refusal("ignores the request");
  EXPECT_CALL(*port_, register_key).Times(0);
  ON_CALL(*port_, read_capabilities).WillByDefault(Return(ReservationCapabilities{true, false}));
  expect_refusal("do not persist");
  ON_CALL(*port_, read_capabilities).WillByDefault(Return(ReservationCapabilities{false, true}));
  expect_refusal("Registrants Only");
}

TEST_P(KernelDeviceTest, ReadsButNeverRegistersOnADeviceWithoutReservations) {
  device_ = run_task(open_kernel_device(*reactor_, path_)).value();
  EXPECT_EQ(run_task(device_->read_reservation()).value(), std::nullopt);
  expect_refusal("not a SCSI, NVMe or dm-multipath device");
  EXPECT_EQ(get_error_code(run_task(open_kernel_device(*reactor_, "/dev/null"))), ENOTBLK);
}

TEST_P(KernelDeviceTest, FlushAndDiscardFailWithoutARegistration) {
  ASSERT_OK(run_task(device_->register_key(1)));
  ON_CALL(*port_, read_reservation).WillByDefault(Return(2));
  ON_CALL(*port_, read_keys).WillByDefault(Return(std::vector<ReservationKey>{2, 1, 2, 1}));
  EXPECT_THAT(run_task(device_->read_keys()).value(), ElementsAre(1, 2));
  EXPECT_OK(run_task(device_->flush()));
  EXPECT_OK(run_task(device_->discard(0, kMiB)));
  ON_CALL(*port_, read_keys).WillByDefault(Return(std::vector<ReservationKey>{2}));
  EXPECT_EQ(get_error_code(run_task(device_->flush())), kErrorFenced);
  EXPECT_EQ(get_error_code(run_task(device_->discard(0, kMiB))), kErrorFenced);
}

TEST_P(KernelDeviceTest, DiscardDoesNotWaitForTheThreadOfReservationCommands) {
  ASSERT_OK(run_task(write_filled(*device_, 0, kMiB, 7)));
  const auto is_discarded = [this] {
    std::byte value{};
    return ::pread(image_.get(), &value, 1, 0) == 1 && value == std::byte{0};
  };
  std::latch release(1);
  EXPECT_CALL(*port_, read_reservation).WillRepeatedly([&] {
    release.wait();
    return std::optional<ReservationKey>();
  });
  EXPECT_FALSE(run_task(run_with_timeout(loop_, 100ms, device_->read_reservation())));
  for (int attempt = 0; attempt < 100 && !is_discarded(); ++attempt) {
    std::ignore = run_task(run_with_timeout(loop_, 100ms, device_->discard(0, kMiB)));
  }
  EXPECT_TRUE(is_discarded());
  release.count_down();
  EXPECT_OK(run_task(device_->read_keys()));
}

TEST_P(KernelDeviceTest, WaitsForAnUnreachableDeviceAndBoundsOtherRetries) {
  ASSERT_OK(run_task(device_->register_key(1)));
  EXPECT_CALL(*port_, reserve(_));
  EXPECT_CALL(*port_, reserve(_))
      .Times(10)
      .WillRepeatedly(Return(make_error(kErrorUnreachable)))
      .RetiresOnSaturation();
  EXPECT_OK(run_task(device_->reserve()));
  EXPECT_CALL(*port_, unregister_key).Times(10).WillRepeatedly(Return(make_error(EIO)));
  EXPECT_EQ(get_error_code(run_task(device_->unregister_key())), EIO);
}

TEST_P(KernelDeviceTest, RecognizesAPartitionTable) {
  EXPECT_OK(check_no_foreign_signature(path_));
  Bytes sector(sector_size_);
  // One Linux partition of 8 sectors at sector 8, and the boot signature.
  for (const auto& [offset, value] :
       {std::pair(450, 0x83), {454, 8}, {458, 8}, {510, 0x55}, {511, 0xaa}}) {
    sector[offset] = static_cast<std::byte>(value);
  }
  ASSERT_OK(run_task(device_->write(0, {Buffer::copy_from(sector)}, Durability::kDurable)));
  EXPECT_EQ(get_error_code(check_no_foreign_signature(path_)), EEXIST);
}

INSTANTIATE_TEST_SUITE_P(SectorSizes, KernelDeviceTest, testing::Values(512, 4096));

}  // namespace
}  // namespace rollfs

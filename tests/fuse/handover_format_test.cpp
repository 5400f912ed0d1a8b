// The golden bytes of the mount's part of handover format 1. Released binaries read and write
// them, so they never change.
#include "node/handover_format.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <future>

#include "daemon/upgrade/handover_protocol.h"
#include "fuse/handover_samples.h"
#include "fuse/manual_lease.h"
#include "fuse/memory_filesystem.h"
#include "fuse/protocol/file_handle.h"
#include "fuse/protocol/kernel_mount.h"
#include "fuse/session/session.h"
#include "fuse/state/inode_table.h"
#include "fuse/state/process_lineage.h"
#include "runtime/combinators.h"
#include "support/hex.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

constexpr uint32_t kFormat = 2;

std::string encode_hex(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

void expect_bytes(ByteSpan bytes, std::string_view expected) {
  EXPECT_EQ(encode_hex(bytes), encode_hex(parse_hex(expected)));
}

template <typename T>
void expect_encoding(const T& value, std::string_view expected) {
  StateWriter writer(kBaseHandoverFormat);
  writer.write(value);
  expect_bytes(writer.take_state()->bytes, expected);
}

void expect_section(const Bytes& state, std::string_view tag, std::string_view expected) {
  StateReader reader(kFormat, {state});
  Bytes content;
  reader.read_section({tag}, [&] {
    for (auto value = reader.read<uint8_t>(); reader.get_status(); value = reader.read<uint8_t>()) {
      content.push_back(std::byte{value});
    }
  });
  expect_bytes(content, expected);
}

FileDescriptor open_null_device() {
  return FileDescriptor(::open("/dev/null", O_RDONLY | O_CLOEXEC));
}

TEST(HandoverFormatTest, EncodesMessages) {
  expect_encoding(HandoverHello{7, "1.0", {1, 2}},
                  "07000000 03000000 312e30 02000000 01000000 02000000");
  expect_encoding(
      MountDescription{1, "v", "/m", {"d", "o", "n"}, {2, 3, 4, 5}, 6, true, 7, 8},
      "01000000 01000000 76 02000000 2f6d 01000000 64 01000000 6f 01000000 6e"
      "02000000 03000000 04000000 05000000 06000000 01 0700000000000000 0800000000000000");
  expect_encoding(HandoverPause{TimePoint(258ns), 3}, "0201000000000000 03000000");
  expect_encoding(SupervisorHeader{1, 2, true}, "01000000 02000000 01");
  expect_bytes(encode_refusal({EINVAL, "no"}).bytes, "02000000 6e6f");
  EXPECT_THAT(HandoverCommandLine("/b", kDaemonRole, 3, "/m").arguments,
              testing::ElementsAre("/b", "handover", "daemon", "3", "/m"));
  EXPECT_EQ(kSupervisorRole, "supervisor");
}

// The kernel keeps file handles across a handover.
TEST(HandoverFormatTest, EncodesFileHandle) {
  EXPECT_EQ(encode_file_handle({.loss_count = 2, .serial_number = 3, .reports_closes = 1}),
            0x8000'0003'0000'0002U);
}

TEST(HandoverFormatTest, EncodesKernelMount) {
  constexpr std::string_view kMount = "02000000 2f6d 2a00000000000000 01";
  SavedState snapshot{parse_hex(kMount)};
  snapshot.descriptors.push_back(open_null_device());
  snapshot.descriptors.push_back(open_null_device());
  const int device = snapshot.descriptors.front().get();
  StateReader reader(kBaseHandoverFormat, std::move(snapshot));
  const KernelMount mount = KernelMount::restore_state(reader).value();
  EXPECT_OK(reader.check_complete());
  EXPECT_EQ(mount.get_mountpoint(), "/m");
  EXPECT_EQ(mount.get_channel().get_descriptor(), device);
  StateWriter writer(kBaseHandoverFormat);
  mount.save_state(writer);
  expect_bytes(writer.take_state()->bytes, kMount);
}

TEST(HandoverFormatTest, EncodesAndDecodesInodeTable) {
  InodeTable table;
  std::ignore = table.add_lookup({7, 3}, false);
  KernelInode& file = table.get_inode(table.add_lookup({7, 3}, false).value());
  file.name_expiry = TimePoint(9ns);
  std::tie(file.open_count, file.read_write_count, file.loss_count, file.next_handle_number) =
      std::tuple(4, 3, 2, 5);
  file.needs_flush = file.has_reference = true;
  table.set_name({FUSE_ROOT_ID, "ab"}, 2);
  std::ignore = table.add_lookup({8, 1}, false);
  KernelInode& directory = table.get_inode(table.add_lookup({9, 1}, true).value());
  directory.has_cached_attributes = true;
  directory.is_recently_used = false;
  table.erase_inode(3);
  table.mark_freed(4);
  StateWriter writer(kFormat);
  table.save_state(writer);
  const Bytes state = writer.take_state()->bytes;
  expect_section(state, "fuse.inodes", kInodeTable);

  InodeTable restored;
  StateReader reader(kFormat, {state});
  restored.restore_state(reader);
  ASSERT_OK(reader.check_complete());
  EXPECT_EQ(restored.find_inode({7, 3}), 2);
  EXPECT_EQ(restored.find_inode({9, 1}), 0);
  EXPECT_EQ(restored.get_non_directory_count(), 1);
  EXPECT_EQ(restored.remove_name({FUSE_ROOT_ID, "ab"}), 2);
  EXPECT_EQ(restored.add_lookup({9, 1}, true).value(), 3);
}

class SessionStateTest : public testing::Test {
 protected:
  Result<> restore_session(ByteSpan bytes) {
    session_.reset();
    session_ = TRY(FuseSession::create(*reactor_, FuseChannel(device_.first.get_descriptor()),
                                       *shared_state_, {}));
    SavedState snapshot{{bytes.begin(), bytes.end()}};
    StateReader reader(kFormat, std::move(snapshot));
    InodeTable table;
    table.restore_state(reader);
    TRY(reader.get_status());
    TRY(session_->restore_state(std::move(table), reader));
    return reader.check_complete();
  }

  // Does what a restored node does if it was fenced during the handover.
  Task<Result<>> rejoin_and_stop() {
    TaskScope tasks(reactor_->get_environment().loop);
    ManualLease lease;
    lease.set_expiry(TimePoint::max());
    MemoryFilesystem filesystem;
    std::optional<Result<>> serving_result;
    WaitQueue serving_ended;
    tasks.spawn_inline(
        store_result(session_->serve_requests(lease), serving_result, serving_ended));
    session_->detach_filesystem({});
    co_await session_->attach_filesystem(filesystem);
    co_await session_->stop();
    tasks.cancel_all();
    co_return serving_result.value_or(Result<>());
  }

  // Returns the errno in each reply that the session has sent, by request identifier.
  [[nodiscard]] std::map<uint64_t, int> read_replies() const {
    std::map<uint64_t, int> error_codes;
    const int socket = device_.second.get_descriptor();
    for (fuse_out_header header{}; ::recv(socket, &header, sizeof(header), MSG_DONTWAIT) > 0;) {
      Bytes body(header.len - sizeof(header));
      EXPECT_TRUE(body.empty() || ::recv(socket, body.data(), body.size(), MSG_DONTWAIT) > 0);
      if (header.unique != 0) {
        error_codes[header.unique] = -header.error;
      }
    }
    return error_codes;
  }

  Bytes state_ = encode_sample_session_state();
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::pair<HandoverChannel, HandoverChannel> device_ = HandoverChannel::create_pair().value();
  SharedState::Pointer shared_state_ = SharedState::create().value();
  std::unique_ptr<FuseSession> session_;
};

TEST_F(SessionStateTest, SavesWhatItRestoredAndSendsNothing) {
  ASSERT_OK(restore_session(state_));
  EXPECT_OK(check_inherited_protocol(session_->get_protocol().value()));
  StateWriter writer(kFormat);
  ASSERT_OK(session_->save_state(writer));
  const SavedState snapshot = writer.take_state().value();
  for (const auto& [tag, hex] : kSessionSections) {
    expect_section(snapshot.bytes, tag, hex);
  }
  EXPECT_EQ(get_error_code(device_.second.receive_message(0s)), ETIMEDOUT);
}

TEST_F(SessionStateTest, SavesTheOptionalSectionsThatItRestored) {
  constexpr auto kSections = std::to_array<std::pair<std::string_view, std::string_view>>({
      // One file: inode, and the counts of write-only, writable and executing descriptors.
      {"fuse.descriptor_counts", "01000000 0200000000000000 01000000 01000000 01000000"},
      {"fuse.immutable_files", "01000000 0200000000000000"},
      // No program has a layout, and one has a data version.
      {"fuse.running_programs", "00000000"},
      {"fuse.program_versions", "01000000 0200000000000000 07000000"},
      {"fuse.watched_pages",
       // One mapped file: record number, inode.
       "01000000 0700000000000000 0200000000000000"
       // One monitored file: inode, three flags, and one process with its count of read bytes.
       "01000000 0200000000000000 01 00 01 01000000 3a300000 0010000000000000"
       // The last page number, the tick, and no watched file.
       "0500000000000000 0600000000000000 00000000"},
  });
  StateWriter sample(kFormat);
  for (const auto& [tag, hex] : kSections) {
    write_sample_section(sample, tag, hex);
  }
  ASSERT_OK(restore_session(encode_sample_session_state(std::move(sample))));
  StateWriter writer(kFormat);
  ASSERT_OK(session_->save_state(writer));
  const SavedState snapshot = writer.take_state().value();
  for (const auto& [tag, hex] : kSections) {
    SCOPED_TRACE(tag);
    expect_section(snapshot.bytes, tag, hex);
  }
}

// The content of the section "fuse.process_lineage": each process with its parent.
TEST(HandoverFormatTest, EncodesAndDecodesProcessLineage) {
  constexpr std::string_view kLineage = "02000000 0a000000 00000000 14000000 0a000000";
  RecoveryRecord record;
  ProcessLineage lineage(record);
  StateReader reader(kBaseHandoverFormat, {parse_hex(kLineage)});
  lineage.restore_state(reader);
  ASSERT_OK(reader.check_complete());
  EXPECT_THAT(lineage.list_ancestors(20), testing::ElementsAre(10));
  StateWriter writer(kBaseHandoverFormat);
  lineage.save_state(writer);
  expect_bytes(writer.take_state()->bytes, kLineage);
}

TEST_F(SessionStateTest, AnswersInheritedRequestsAfterFence) {
  ASSERT_EQ(::fcntl(device_.first.get_descriptor(), F_SETFL, O_NONBLOCK), 0);
  ASSERT_OK(restore_session(state_));
  ASSERT_OK(reactor_->run(rejoin_and_stop()));
  // The file of the GETATTR is not in the new filesystem, and the SETLKW waits until the stop.
  EXPECT_EQ(read_replies(), (std::map<uint64_t, int>{{12, ESTALE}, {14, ENOTCONN}}));
  EXPECT_EQ(session_->get_inode_table().get_inode(2).loss_count, 3) << "its lock was lost";
}

TEST_F(SessionStateTest, RejectsEveryTruncation) {
  for (size_t size = 0; size < state_.size(); ++size) {
    EXPECT_EQ(get_error_code(restore_session(std::span(state_).first(size))), EBADMSG) << size;
  }
}

TEST_F(SessionStateTest, RejectsRequestForUnknownInode) {
  // The opcode, the identifier and the inode of the GETATTR.
  const auto fields =
      std::ranges::search(state_, parse_hex("03000000 0c00000000000000 0200000000000000"));
  ASSERT_FALSE(fields.empty());
  fields.back() = std::byte{1};
  EXPECT_EQ(get_error_code(restore_session(state_)), EBADMSG);
}

TEST(HandoverProtocolTest, RefusesKernelProtocolThatItWouldMisread) {
  const KernelProtocol protocol{38, 0x50440423, 0x10, 1 * kMiB};
  EXPECT_OK(check_inherited_protocol(protocol));
  for (const auto change : std::to_array<void (*)(KernelProtocol&)>({
           [](KernelProtocol& changed) { changed.flags |= FUSE_WRITEBACK_CACHE; },
           [](KernelProtocol& changed) { changed.flags &= ~FUSE_ASYNC_READ; },
           [](KernelProtocol& changed) { changed.extended_flags |= 1U << 31U; },
           [](KernelProtocol& changed) { changed.minor_version = 999; },
           [](KernelProtocol& changed) { changed.max_write_size = 1 * kGiB; },
       })) {
    KernelProtocol changed = protocol;
    change(changed);
    EXPECT_EQ(get_error_code(check_inherited_protocol(changed)), EPROTO);
  }
}

TEST(HandoverProtocolTest, ChoosesCommonFormat) {
  EXPECT_EQ(choose_handover_format(std::array{99U, kFormat}).value(), kFormat);
  EXPECT_THAT(choose_handover_format(std::array{98U, 99U}).error().message, HasSubstr("[98, 99]"));
}

TEST(HandoverChannelTest, EncodesFrame) {
  auto [sender, receiver] = HandoverChannel::create_pair().value();
  SavedState content{parse_hex("abcd")};
  content.descriptors.push_back(open_null_device());
  ASSERT_OK(sender.send_message(HandoverMessageType::kNodeState, content, 0s));
  Bytes frame(23);
  ASSERT_EQ(::recv(receiver.get_descriptor(), frame.data(), frame.size(), MSG_DONTWAIT), 23);
  expect_bytes(frame, "5246484f 04000000 01000000 0200000000000000 abcd 00");
}

TEST(HandoverChannelTest, AllocatesOnlyForContentThatArrives) {
  auto [sender, receiver] = HandoverChannel::create_pair().value();
  const Bytes header = parse_hex("5246484f 04000000 00000000 0000000010000000");  // 64 GiB
  ASSERT_EQ(::send(sender.get_descriptor(), header.data(), header.size(), 0), header.size());
  EXPECT_EQ(get_error_code(receiver.receive_message(0s)), ETIMEDOUT);
  rusage usage{};
  ASSERT_EQ(::getrusage(RUSAGE_SELF, &usage), 0);
  EXPECT_LT(usage.ru_maxrss * kKiB, 4 * kGiB);
}

TEST(HandoverChannelTest, PassesMoreThanOneSocketBufferAndDescriptorGroup) {
  auto channels = HandoverChannel::create_pair().value();
  SavedState content{Bytes(40 * kMiB, std::byte{7})};
  content.descriptors.resize(300);
  std::ranges::generate(content.descriptors, open_null_device);
  auto received =
      std::async(std::launch::async, [&] { return channels.second.receive_message(60s); });
  ASSERT_OK(channels.first.send_message(HandoverMessageType::kNodeState, content, 60s));
  const HandoverMessage message = received.get().value();
  EXPECT_TRUE(message.content.bytes == content.bytes);
  EXPECT_EQ(message.content.descriptors.size(), 300);
  EXPECT_EQ(get_error_code(channels.first.send_message(message.type, content, 1ms)), ETIMEDOUT);
  channels.first = HandoverChannel({});
  EXPECT_EQ(get_error_code(channels.second.receive_message(60s)), EPIPE);
}

}  // namespace
}  // namespace rollfs

#include "daemon/upgrade/handover_channel.h"

#include <poll.h>
#include <sys/socket.h>

#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr uint32_t kFrameMagic = 0x4f484652;  // "RFHO"
constexpr uint64_t kMaxContentSize = 64 * kGiB;
// More memory is allocated only as the content arrives, so a header alone cannot exhaust it.
constexpr uint64_t kInitialContentSize = 32 * kMiB;
constexpr size_t kMaxDescriptorsPerByte = 253;  // SCM_MAX_FD

// The content follows. The descriptors come last, in groups that are attached to one zero byte.
struct FrameHeader {
  Le32 magic;
  Le32 type;
  Le32 descriptor_count;
  Le64 content_size;
};
static_assert(sizeof(FrameHeader) == 20);

struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorsPerByte * sizeof(int))> bytes;
};

void attach_descriptors(msghdr& message, ControlBuffer& control,
                        std::span<const FileDescriptor> descriptors) {
  message.msg_control = control.bytes.data();
  message.msg_controllen = CMSG_SPACE(descriptors.size() * sizeof(int));
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  for (size_t index = 0; index < descriptors.size(); ++index) {
    const int descriptor = descriptors[index].get();
    std::memcpy(CMSG_DATA(header) + (index * sizeof(int)), &descriptor, sizeof(int));
  }
}

void take_descriptors(const msghdr& message, std::vector<FileDescriptor>& descriptors) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) {
    return;
  }
  for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof(int));
    descriptors.emplace_back(descriptor);
  }
}

Failure make_closed_error() { return make_error(EPIPE, "the handover socket was closed"); }

}  // namespace

Result<std::pair<HandoverChannel, HandoverChannel>> HandoverChannel::create_pair() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("cannot create the handover socket");
  }
  return std::pair(HandoverChannel(FileDescriptor(sockets[0])),
                   HandoverChannel(FileDescriptor(sockets[1])));
}

Result<> HandoverChannel::send_message(HandoverMessageType type, const SavedState& content,
                                       Duration timeout) {
  const TimePoint deadline = SystemClock().get_time() + timeout;
  const FrameHeader header{kFrameMagic, static_cast<uint32_t>(type),
                           static_cast<uint32_t>(content.descriptors.size()), content.bytes.size()};
  TRY(send_bytes(as_bytes(header), {}, deadline));
  TRY(send_bytes(content.bytes, {}, deadline));
  for (std::span remaining(content.descriptors); !remaining.empty();) {
    const size_t count = std::min(remaining.size(), kMaxDescriptorsPerByte);
    TRY(send_bytes(std::array{std::byte{0}}, remaining.first(count), deadline));
    remaining = remaining.subspan(count);
  }
  return {};
}

Result<HandoverMessage> HandoverChannel::receive_message(Duration timeout) {
  const TimePoint deadline = SystemClock().get_time() + timeout;
  SavedState content;
  FrameHeader header{};
  TRY(receive_bytes(std::as_writable_bytes(std::span(&header, 1)), content.descriptors, deadline));
  if (header.magic != kFrameMagic || header.content_size > kMaxContentSize) {
    return make_error(EBADMSG,
                      "the handover socket carries no valid message (magic {:#x}, size {})",
                      header.magic.value(), header.content_size.value());
  }
  for (size_t offset = 0; offset < header.content_size; offset = content.bytes.size()) {
    content.bytes.resize(std::min(header.content_size.value(), kInitialContentSize + (2 * offset)));
    TRY(receive_bytes(std::span(content.bytes).subspan(offset), content.descriptors, deadline));
  }
  for (size_t count = 0; count < header.descriptor_count; count += kMaxDescriptorsPerByte) {
    std::array<std::byte, 1> carrier{};
    TRY(receive_bytes(carrier, content.descriptors, deadline));
  }
  if (content.descriptors.size() != header.descriptor_count) {
    return make_error(EMFILE, "only {} of {} descriptors were received", content.descriptors.size(),
                      header.descriptor_count.value());
  }
  return HandoverMessage{static_cast<HandoverMessageType>(header.type.value()), std::move(content)};
}

Task<Result<>> HandoverChannel::wait_until_readable(Reactor& reactor) {
  const auto watch = CO_TRY(reactor.watch_descriptor(socket_.get()));
  pollfd entry{.fd = socket_.get(), .events = POLLIN};
  while (::poll(&entry, 1, 0) <= 0) {
    co_await watch->readable.wait();
  }
  co_return {};
}

Result<> HandoverChannel::send_bytes(ByteSpan bytes, std::span<const FileDescriptor> descriptors,
                                     TimePoint deadline) {
  while (!bytes.empty()) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg() only reads the bytes.
    iovec data{const_cast<std::byte*>(bytes.data()), bytes.size()};
    msghdr message{.msg_iov = &data, .msg_iovlen = 1};
    ControlBuffer control{};
    if (!descriptors.empty()) {
      attach_descriptors(message, control, descriptors);
    }
    if (const ssize_t size = ::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
        size >= 0) {
      bytes = bytes.subspan(size);
    } else {
      TRY(wait_for_retry(POLLOUT, deadline));
    }
  }
  return {};
}

Result<> HandoverChannel::receive_bytes(MutableByteSpan bytes,
                                        std::vector<FileDescriptor>& descriptors,
                                        TimePoint deadline) {
  while (!bytes.empty()) {
    iovec data{bytes.data(), bytes.size()};
    ControlBuffer control{};
    msghdr message{.msg_iov = &data,
                   .msg_iovlen = 1,
                   .msg_control = control.bytes.data(),
                   .msg_controllen = control.bytes.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size == 0) {
      return make_closed_error();
    }
    if (size > 0) {
      take_descriptors(message, descriptors);
      bytes = bytes.subspan(size);
    } else {
      TRY(wait_for_retry(POLLIN, deadline));
    }
  }
  return {};
}

Result<> HandoverChannel::wait_for_retry(int16_t events, TimePoint deadline) {
  if (errno == EPIPE || errno == ECONNRESET) {
    return make_closed_error();
  }
  if (errno != EAGAIN && errno != EINTR) {
    return make_system_error("cannot use the handover socket");
  }
  const Duration timeout = deadline - SystemClock().get_time();
  if (timeout <= 0s) {
    return make_error(ETIMEDOUT, "the other end of the handover socket does not answer");
  }
  const timespec timeout_spec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  pollfd entry{.fd = socket_.get(), .events = events};
  ::ppoll(&entry, 1, &timeout_spec, nullptr);
  return {};
}

}  // namespace rollfs

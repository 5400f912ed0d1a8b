#include "fuse/host/worker_protocol.h"

#include <sys/socket.h>

#include <cstring>

#include "base/saved_state.h"
#include "fs/filesystem.h"

namespace rollfs {

template <>
inline constexpr auto kLastEnumerator<WorkerJobKind> = WorkerJobKind::kWakeFutexes;
template <>
inline constexpr auto kLastEnumerator<JobStage> = JobStage::kFinished;
template <>
inline constexpr auto kStateFields<WorkerJobKey> =
    std::tuple(&WorkerJobKey::kind, &WorkerJobKey::inode, &WorkerJobKey::entry_inode);
template <>
inline constexpr auto kStateFields<WorkerTarget> = std::tuple(
    &WorkerTarget::node_id, &WorkerTarget::id, &WorkerTarget::path, &WorkerTarget::is_open);
template <>
inline constexpr auto kStateFields<PathElement> =
    std::tuple(&PathElement::parent_number, &PathElement::name);
template <>
inline constexpr auto kStateFields<FileRange> = std::tuple(&FileRange::begin, &FileRange::end);
template <>
inline constexpr auto kStateFields<FutexWait> =
    std::tuple(&FutexWait::file_offset, &FutexWait::expected_value);
template <>
inline constexpr auto kStateFields<WorkerArguments> = std::tuple(
    &WorkerArguments::path, &WorkerArguments::ranges, &WorkerArguments::offsets,
    &WorkerArguments::waits, &WorkerArguments::may_walk_path, &WorkerArguments::min_dirty_size);
template <>
inline constexpr auto kStateFields<Permissions> =
    std::tuple(&Permissions::mode, &Permissions::user_id, &Permissions::group_id);
template <>
inline constexpr auto kStateFields<KernelAttributes> = std::tuple(
    &KernelAttributes::permissions, &KernelAttributes::link_count, &KernelAttributes::size);
template <>
inline constexpr auto kStateFields<WorkerResult> =
    std::tuple(&WorkerResult::error_code, &WorkerResult::fetched, &WorkerResult::cached,
               &WorkerResult::dirty_offsets);

namespace {

// A `struct cmsghdr` and its data.
struct DescriptorControl {
  size_t length = CMSG_LEN(sizeof(int));
  int level = SOL_SOCKET;
  int type = SCM_RIGHTS;
  int descriptor = -1;
};
static_assert(sizeof(DescriptorControl) == CMSG_SPACE(sizeof(int)));

// `descriptor` may be -1.
Result<> send_values(int socket, int descriptor, const auto&... values) {
  StateWriter writer(kFirstSectionedFormat);
  writer.write(values...);
  Bytes bytes = TRY(writer.take_state()).bytes;
  iovec data{bytes.data(), bytes.size()};
  DescriptorControl control{.descriptor = descriptor};
  const msghdr message{.msg_iov = &data,
                       .msg_iovlen = 1,
                       .msg_control = &control,
                       .msg_controllen = descriptor < 0 ? 0 : sizeof(control)};
  if (TEMP_FAILURE_RETRY(::sendmsg(socket, &message, MSG_NOSIGNAL)) < 0) {
    return make_error(errno == ECONNRESET ? EPIPE : errno);
  }
  return {};
}

// Returns the descriptor of the message, or an invalid one.
Result<FileDescriptor> receive_values(int socket, auto&... values) {
  const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC));
  if (size <= 0) {
    return make_error(size < 0 && errno == EAGAIN ? EAGAIN : EPIPE);
  }
  Bytes bytes(size);
  iovec data{bytes.data(), bytes.size()};
  DescriptorControl control;
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = sizeof(control)};
  if (::recvmsg(socket, &message, MSG_CMSG_CLOEXEC) != size) {
    return make_error(EPIPE);
  }
  FileDescriptor descriptor(control.descriptor);
  StateReader reader(kFirstSectionedFormat, {.bytes = std::move(bytes)});
  reader.read_into(values...);
  TRY(reader.check_complete());
  return descriptor;
}

}  // namespace

Result<> send_command(int socket, uint64_t job_id, const WorkerCall& call) {
  return send_values(socket, call.pipe ? call.pipe->get() : -1, job_id, call.key, call.target,
                     call.arguments);
}

Result<WorkerCommand> receive_command(int socket) {
  WorkerCommand command;
  WorkerCall& call = command.call;
  call.pipe = std::make_shared<FileDescriptor>(
      TRY(receive_values(socket, command.job_id, call.key, call.target, call.arguments)));
  return command;
}

Result<> send_report(int socket, const WorkerReport& report) {
  return send_values(socket, -1, report.job_id, report.stage, report.thread_id,
                     report.proc_thread_id, report.result);
}

Result<WorkerReport> receive_report(int socket) {
  WorkerReport report;
  TRY(receive_values(socket, report.job_id, report.stage, report.thread_id, report.proc_thread_id,
                     report.result));
  return report;
}

}  // namespace rollfs

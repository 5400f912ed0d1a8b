// The part of WritablePages that reports the stores which a hole punch can discard.
//
// After the reply, fuse_file_fallocate() removes the pages of the range without a write-back,
// zeroes its parts of other pages, and does not exclude faults. So a READ of such a page waits
// until the call has ended. But if the call waits for that page, the READ must be served first, and
// a store to the page can then vanish. A page that is only partly zeroed stays dirty, so its
// write-back shows whether it had a store.
#include <linux/falloc.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "base/log.h"
#include "base/probe.h"
#include "fuse/data/writable_pages.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/thread_status.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1ms;
// After these times, the worse case is assumed.
constexpr Duration kCallTimeout = 2s;
constexpr Duration kScanTimeout = 5s;
constexpr Duration kReaderTimeout = 500ms;

bool has_overlap(FileRange first, FileRange second) {
  return std::max(first.begin, second.begin) < std::min(first.end, second.end);
}

// After its call, the thread can wait for the same page in a fault.
bool may_wait_in_hole_punch(uint32_t thread_id) {
  if (!may_wait_for_page_lock(thread_id)) {
    return false;
  }
  const std::optional<BlockedSystemCall> call = try_read_blocked_system_call(thread_id);
  return (call && call->number == SYS_fallocate) || is_io_uring_worker(thread_id) ||
         read_thread_file(thread_id, "syscall").empty();
}

// True if the sender of an unanswered READ is seen not to wait for it, so that it is readahead.
bool has_left_request(uint32_t thread_id) {
  constexpr Duration kMinCpuTime = 40ms;  // Twice the error of the counter.
  const auto read_cpu_time = [&] {
    return read_thread_activity(thread_id).value_or(ThreadActivity()).cpu_time;
  };
  const Duration first_cpu_time = read_cpu_time();
  for (Duration time{0}; time < kReaderTimeout; time += kPollInterval) {
    const std::string function = read_thread_file(thread_id, "wchan");  // "0" while it runs.
    if ((function.size() > 1 && function.find("fuse") == std::string::npos &&
         function.find("request_wait") == std::string::npos) ||
        read_cpu_time() - first_cpu_time >= kMinCpuTime) {
      return true;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

}  // namespace

// The kernel zeroes the range in its pages after the reply, when it could have newer data. Any
// descriptor that is opened until then can cache such a page.
bool WritablePages::zeroes_pages(const Request& request) const {
  return request.header.opcode == FUSE_FALLOCATE &&
         (request.get_argument<fuse_fallocate_in>().mode &
          (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0 &&
         services_.table.get_inode(request.header.nodeid).has_reference;
}

void WritablePages::begin_hole_punch(File& file, const Request& request) {
  const auto input = request.get_argument<fuse_fallocate_in>();
  const uint64_t page_size = ::getpagesize();
  const FileRange pages{input.offset / page_size * page_size,
                        round_up(input.offset + input.length, page_size)};
  const FileRange whole_pages{round_up(input.offset, page_size),
                              (input.offset + input.length) / page_size * page_size};
  file.hole_punch = std::make_shared<HolePunch>(HolePunch{
      pages, whole_pages, request.header.pid,
      services_.workers.start_job([channel = services_.writer.get_channel(), inode = file.inode] {
        channel.wait_for_inode_lock(inode);
      })});
  tasks_.spawn(finish_hole_punch(file.inode, file.hole_punch));
}

// The call has zeroed part of each page that was served before its end, and that can be newer.
Task<> WritablePages::finish_hole_punch(KernelInodeId inode, std::shared_ptr<HolePunch> punch) {
  co_await punch->end->wait();
  if (!files_.contains(inode)) {
    co_return;
  }
  const FileReference file = open_file(inode);
  if (punch->has_served_page) {
    const ChangeGuard guard(*this, inode);
    std::ignore = co_await flush_file(inode);
    co_await services_.pages.invalidate_ranges(inode, {punch->pages});
  }
}

// The sender of such a request holds the kernel's inode lock, and can wait for a page READ.
void WritablePages::detect_end_of_hole_punch(const Request& request) {
  if (File* file = find_file(request.header.nodeid);
      file != nullptr && holds_inode_lock(request, file->inode)) {
    file->hole_punch.reset();
  }
}

bool WritablePages::File::may_discard_pages(FileRange range) const {
  return hole_punch && !hole_punch->end->is_finished() && has_overlap(range, hole_punch->pages);
}

Task<Result<>> WritablePages::wait_for_hole_punch(File& file, FileRange range, uint32_t reader_id) {
  const std::shared_ptr<HolePunch> punch = file.hole_punch;
  const auto is_running = [&] { return file.hole_punch == punch && !punch->end->is_finished(); };
  const TimePoint deadline = services_.loop.get_time() + kCallTimeout;
  for (bool is_blocked = false; is_running() && !is_blocked;) {
    is_blocked = services_.loop.get_time() >= deadline ||
                 co_await call_on_worker(services_.workers,
                                         std::bind_front(may_wait_in_hole_punch, punch->thread_id));
    co_await punch->end->wait_until(services_.loop.get_time() + kPollInterval);
  }
  // Readahead may fail. The kernel then requests only the page that a thread uses.
  const auto is_retry = [&](FileRange refused) {
    return refused.begin <= range.begin && range.end <= refused.end;
  };
  if (is_running() && std::cmp_greater(range.end - range.begin, ::getpagesize()) &&
      std::ranges::none_of(punch->refused_ranges, is_retry)) {
    punch->refused_ranges.push_back(range);
    co_return make_error(EAGAIN);
  }
  if (!is_running()) {
    co_return {};
  }
  const InodeId id = services_.table.get_inode(file.inode).id;
  const auto may_store = std::make_shared<std::atomic<bool>>(true);
  const auto scan =
      services_.workers.start_job([may_store, device = services_.device_number, id, reader_id] {
        *may_store = may_have_writable_mapping(device, id.number, static_cast<pid_t>(reader_id));
      });
  co_await scan->wait_until(services_.loop.get_time() + kScanTimeout);
  // Readahead can also have one page, or repeat a refused range.
  if (is_running() && *may_store &&
      co_await call_on_worker(services_.workers, std::bind_front(has_left_request, reader_id))) {
    co_return make_error(EAGAIN);
  }
  if (is_running() && *may_store && has_overlap(range, punch->whole_pages)) {
    count_probe("fuse.punched_page_served");
    log_warning("a store to inode {} may be lost: thread {} read [{}, {}) during its hole punch",
                id.number, reader_id, range.begin, range.end);
    services_.errors.record_possible_loss(id);
    file.hole_punch.reset();
  }
  punch->has_served_page |= is_running();
  punch->may_zero_stores |= is_running() && *may_store;
  co_return {};
}

void WritablePages::check_punched_pages(File& file, const Request& request) {
  const auto input = request.get_argument<fuse_write_in>();
  const FileRange range{input.offset, input.offset + input.size};
  if (std::erase_if(file.punched_pages, std::bind_front(has_overlap, range)) > 0) {
    const InodeId id = services_.table.get_inode(file.inode).id;
    log_warning("a store to inode {} may be lost: [{}, {}) was changed during its hole punch",
                id.number, range.begin, range.end);
    services_.errors.record_possible_loss(id);
  }
}

}  // namespace rollfs

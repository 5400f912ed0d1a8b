#include "fuse/host/perf_fork_reader.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <atomic>
#include <ctime>

#include "base/file_descriptor.h"

namespace rollfs {
namespace {

constexpr size_t kRingSize = 256 * kKiB;

// PERF_RECORD_FORK and PERF_RECORD_EXIT. An identifier is 0 outside this PID namespace.
struct TaskRecord {
  perf_event_header header;
  pid_t process_id;
  pid_t parent_id;
  pid_t thread_id;
  pid_t parent_thread_id;
  int64_t time_ns;
};

size_t get_mapping_size() { return ::getpagesize() + kRingSize; }

// Only the header is valid for another type of record.
TaskRecord read_record(const perf_event_mmap_page& page, uint64_t offset) {
  const std::span data(reinterpret_cast<const std::byte*>(&page) + page.data_offset, kRingSize);
  std::array<std::byte, sizeof(TaskRecord)> bytes{};
  for (std::byte& byte : bytes) {
    byte = data[offset++ % kRingSize];
  }
  return std::bit_cast<TaskRecord>(bytes);
}

}  // namespace

void PerfForkReader::Unmapper::operator()(perf_event_mmap_page* page) const {
  ::munmap(page, get_mapping_size());
}

Result<PerfForkReader> PerfForkReader::create() {
  perf_event_attr attributes{.type = PERF_TYPE_SOFTWARE,
                             .size = sizeof(attributes),
                             .config = PERF_COUNT_SW_DUMMY,
                             .task = 1,
                             .use_clockid = 1,
                             .clockid = CLOCK_BOOTTIME};
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  PerfForkReader reader;
  for (int cpu = 0, count = ::get_nprocs_conf(); cpu < count; ++cpu) {
    const FileDescriptor event(static_cast<int>(
        ::syscall(SYS_perf_event_open, &attributes, -1, cpu, -1, PERF_FLAG_FD_CLOEXEC)));
    if (!event.is_valid() && errno == ENODEV) {
      continue;  // The CPU is offline.
    }
    void* const address = event.is_valid()
                              ? ::mmap(nullptr, get_mapping_size(), PROT_READ | PROT_WRITE,
                                       MAP_SHARED, event.get(), 0)
                              : MAP_FAILED;
    if (address == MAP_FAILED) {
      return make_system_error("cannot open the perf events of CPU {}", cpu);
    }
    Ring& ring = reader.rings_.emplace_back();
    ring.page.reset(static_cast<perf_event_mmap_page*>(address));  // It keeps the event open.
    ring.last_record_time = now.tv_sec * 1s;
  }
  return reader;
}

// The record of a process precedes its first instruction. So the second pass finds the ancestors of
// all processes that are no younger than one from the first.
std::optional<Duration> PerfForkReader::read_forks(
    const std::function<void(pid_t, pid_t)>& handle_fork) {
  std::optional<Duration> drop_time;
  for (Ring& ring : rings_) {
    drain_ring(ring, drop_time);
  }
  if (pending_forks_.empty()) {
    return drop_time;
  }
  const Duration end_time = pending_forks_.rbegin()->first;
  for (Ring& ring : rings_) {
    drain_ring(ring, drop_time);
  }
  while (!pending_forks_.empty() && pending_forks_.begin()->first <= end_time) {
    std::apply(handle_fork, pending_forks_.extract(pending_forks_.begin()).mapped());
  }
  return drop_time;
}

// The kernel writes PERF_RECORD_LOST only before the next record that fits.
void PerfForkReader::drain_ring(Ring& ring, std::optional<Duration>& drop_time) {
  const auto record_drop = [&] {
    drop_time = std::min(drop_time.value_or(Duration::max()), ring.last_record_time);
  };
  const uint64_t head = std::atomic_ref(ring.page->data_head).load(std::memory_order_acquire);
  const uint64_t tail = ring.page->data_tail;
  for (uint64_t offset = tail; offset < head;) {
    const TaskRecord record = read_record(*ring.page, offset);
    offset += record.header.size;
    if (record.header.type == PERF_RECORD_LOST) {
      record_drop();
    } else if (record.header.type == PERF_RECORD_FORK || record.header.type == PERF_RECORD_EXIT) {
      ring.last_record_time = Duration(record.time_ns);
    }
    if (record.header.type == PERF_RECORD_FORK && record.process_id > 0 &&
        record.thread_id == record.process_id) {
      pending_forks_.emplace(record.time_ns, std::pair(record.process_id, record.parent_id));
    }
  }
  std::atomic_ref(ring.page->data_tail).store(head, std::memory_order_seq_cst);
  if (std::atomic_ref(ring.page->data_head).load() - tail > kRingSize - (4 * sizeof(TaskRecord))) {
    record_drop();
  }
}

}  // namespace rollfs

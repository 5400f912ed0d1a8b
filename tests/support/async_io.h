// Runs reads and writes through Linux AIO and io_uring. A result is a negated errno for a failure.
#pragma once

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace rollfs {

inline int64_t run_aio(uint16_t opcode, const FileDescriptor& file, const void* buffer, size_t size,
                       int64_t offset, int flags = 0) {
  aio_context_t context = 0;
  CHECK(::syscall(SYS_io_setup, 1, &context) == 0);
  iocb request{};
  request.aio_lio_opcode = opcode;
  request.aio_fildes = file.get();
  request.aio_buf = reinterpret_cast<uintptr_t>(buffer);
  request.aio_nbytes = size;
  request.aio_offset = offset;
  request.aio_rw_flags = flags;
  std::array requests{&request};
  io_event event{};
  CHECK(::syscall(SYS_io_submit, context, 1, requests.data()) == 1);
  CHECK(::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) == 1);
  ::syscall(SYS_io_destroy, context);
  return event.res;
}

class IoRing {
 public:
  IoRing() : ring_(static_cast<int>(::syscall(SYS_io_uring_setup, kEntryCount, &parameters_))) {
    if (is_available()) {
      queues_ = static_cast<char*>(map_page(IORING_OFF_SQ_RING));
      entries_ = static_cast<io_uring_sqe*>(map_page(IORING_OFF_SQES));
    }
  }
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  ~IoRing() {
    ::munmap(queues_, ::getpagesize());
    ::munmap(entries_, ::getpagesize());
  }

  [[nodiscard]] bool is_available() const { return ring_.is_valid(); }

  // Call it at most kEntryCount times.
  int64_t run_transfer(uint8_t opcode, const FileDescriptor& file, const void* address,
                       uint32_t count, uint64_t offset, int flags = 0, uint8_t entry_flags = 0) {
    const uint32_t index = submission_count_++;
    CHECK(index < kEntryCount);
    io_uring_sqe& entry = entries_[index];
    entry.opcode = opcode;
    entry.flags = entry_flags;
    entry.fd = file.get();
    entry.len = count;
    // NOLINTBEGIN(*-union-access)
    entry.addr = reinterpret_cast<uintptr_t>(address);
    entry.off = offset;
    entry.rw_flags = flags;
    // NOLINTEND(*-union-access)
    get_field<uint32_t>(parameters_.sq_off.array)[index] = index;
    *get_field<std::atomic<uint32_t>>(parameters_.sq_off.tail) = submission_count_;
    while (*get_field<std::atomic<uint32_t>>(parameters_.cq_off.tail) != submission_count_) {
      ::syscall(SYS_io_uring_enter, ring_.get(), 1, submission_count_, IORING_ENTER_GETEVENTS,
                nullptr, 0);
    }
    return get_field<io_uring_cqe>(parameters_.cq_off.cqes)[index].res;
  }

 private:
  static constexpr uint32_t kEntryCount = 16;

  [[nodiscard]] void* map_page(off_t offset) const {
    void* address =
        ::mmap(nullptr, ::getpagesize(), PROT_READ | PROT_WRITE, MAP_SHARED, ring_.get(), offset);
    CHECK(address != MAP_FAILED);
    return address;
  }

  template <typename T>
  T* get_field(uint32_t offset) {
    return reinterpret_cast<T*>(queues_ + offset);
  }

  io_uring_params parameters_{};
  FileDescriptor ring_;
  char* queues_ = nullptr;
  io_uring_sqe* entries_ = nullptr;
  uint32_t submission_count_ = 0;
};

}  // namespace rollfs

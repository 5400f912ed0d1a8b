#include "disk/io_ring.h"

#include <liburing.h>

#include <list>
#include <thread>

#include "base/scope_exit.h"
#include "base/units.h"
#include "disk/block_device.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSmallTransferSize = 4 * kKiB;
constexpr size_t kSmallSlotCount = 128;
// A bulk transfer takes one slot per 256 KiB. The total stays below the 32 commands that the iSCSI
// initiator allows per LUN by default, and takes 50 ms at 1 Gbit/s.
constexpr size_t kBulkSlotSize = 256 * kKiB;
constexpr size_t kBulkSlotCount = 24;
static_assert(kBulkSlotCount * kBulkSlotSize >= BlockDevice::kMaxTransferSize);
constexpr Duration kSubmitRetryDelay = 1ms;

// A counting semaphore that serves its waiters in order, so that large requests do not starve.
class SlotQueue {
 public:
  explicit SlotQueue(size_t slot_count) : free_slot_count_(slot_count) {}

  Task<> acquire_slots(size_t slot_count) {
    Ticket ticket;
    tickets_.push_back(ticket);
    const ScopeExit leave_queue([&] {
      ticket.unlink();
      wake_first_waiter();
    });
    while (&tickets_.front() != &ticket || free_slot_count_ < slot_count) {
      co_await ticket.changed.wait();
    }
    free_slot_count_ -= slot_count;
  }

  void release_slots(size_t slot_count) {
    free_slot_count_ += slot_count;
    wake_first_waiter();
  }

 private:
  struct Ticket : ListHook {
    WaitQueue changed;
  };

  void wake_first_waiter() {
    if (!tickets_.empty()) {
      tickets_.front().changed.notify_all();
    }
  }

  size_t free_slot_count_;
  IntrusiveList<Ticket> tickets_;
};

struct Command {
  std::list<Command>::iterator position;
  SlotQueue* queue = nullptr;
  size_t slot_count = 0;
  SharedDescriptor descriptor;
  Buffer buffer;
  std::optional<int> result;  // A byte count or a negated errno value.
  bool is_cancelled = false;
  WaitQueue completed;
};

// Everything that the kernel refers to while it executes a command.
struct KernelResources {
  ~KernelResources() {
    if (is_initialized) {
      ::io_uring_queue_exit(&ring);
    }
  }

  io_uring ring{};
  bool is_initialized = false;
  std::list<Command> commands;
};

void discard_completions(io_uring& ring, size_t completion_count) {
  while (completion_count > 0) {
    io_uring_cqe* completion = nullptr;
    if (::io_uring_wait_cqe(&ring, &completion) == 0) {
      ::io_uring_cqe_seen(&ring, completion);
      --completion_count;
    }
  }
}

class EventLoopRing final : public IoRing {
 public:
  EventLoopRing(EventLoop& loop, std::unique_ptr<KernelResources> kernel,
                std::unique_ptr<DescriptorWatch> watch, uint32_t sector_size)
      : loop_(loop),
        kernel_(std::move(kernel)),
        watch_(std::move(watch)),
        sector_size_(sector_size) {
    tasks_.spawn(process_ring());
  }

  ~EventLoopRing() override {
    tasks_.cancel_all();
    watch_.reset();
    CHECK(kernel_->commands.size() == cancelled_count_);
    const size_t submitted_count = cancelled_count_ - ::io_uring_sq_ready(&kernel_->ring);
    if (submitted_count > 0) {
      std::thread([kernel = std::move(kernel_), submitted_count] {
        discard_completions(kernel->ring, submitted_count);
      }).detach();
    }
  }

  Task<Result<Buffer>> read(SharedDescriptor descriptor, uint64_t offset, size_t size) override {
    return execute_command(IORING_OP_READ, std::move(descriptor), offset, size, {});
  }

  Task<Result<>> write(SharedDescriptor descriptor, uint64_t offset, BufferList data) override {
    const size_t size = get_total_size(data);
    CO_TRY(co_await execute_command(IORING_OP_WRITE, std::move(descriptor), offset, size,
                                    std::move(data)));
    co_return {};
  }

  Task<Result<>> flush(SharedDescriptor descriptor) override {
    CO_TRY(co_await execute_command(IORING_OP_FSYNC, std::move(descriptor), 0, 0, {}));
    co_return {};
  }

  Task<> drain_cancelled_commands() override {
    while (cancelled_count_ > 0) {
      co_await cancelled_command_completed_.wait();
    }
  }

 private:
  Task<Result<Buffer>> execute_command(io_uring_op opcode, SharedDescriptor descriptor,
                                       uint64_t offset, size_t size, BufferList data) {
    const bool is_bulk = size > kMaxSmallTransferSize;
    SlotQueue& queue = is_bulk ? bulk_queue_ : small_queue_;
    const size_t slot_count = is_bulk ? (size + kBulkSlotSize - 1) / kBulkSlotSize : 1;
    co_await queue.acquire_slots(slot_count);

    Command& command = kernel_->commands.emplace_front();
    command.position = kernel_->commands.begin();
    command.queue = &queue;
    command.slot_count = slot_count;
    command.descriptor = std::move(descriptor);
    const ScopeExit release([&] { release_command(command); });
    if (size > 0) {
      command.buffer = Buffer::allocate_aligned(size, sector_size_);
    }
    std::byte* output = command.buffer.get_mutable_span().data();
    for (const Buffer& part : data) {
      output = std::ranges::copy(part.get_span(), output).out;
    }
    enqueue_command(command, opcode, offset);
    while (!command.result) {
      co_await command.completed.wait();
    }
    if (*command.result < 0) {
      co_return make_error(-*command.result);
    }
    if (static_cast<size_t>(*command.result) != size) {
      co_return make_error(EIO, "only {} bytes were transferred", *command.result);
    }
    co_return std::move(command.buffer);
  }

  void enqueue_command(Command& command, io_uring_op opcode, uint64_t offset) {
    io_uring_sqe* entry = ::io_uring_get_sqe(&kernel_->ring);
    CHECK(entry != nullptr);  // The ring has an entry for each slot.
    const MutableByteSpan bytes = command.buffer.get_mutable_span();
    ::io_uring_prep_rw(opcode, entry, command.descriptor->get(), bytes.data(), bytes.size(),
                       offset);
    entry->rw_flags = opcode == IORING_OP_WRITE ? RWF_DSYNC : 0;
    ::io_uring_sqe_set_data(entry, &command);
    watch_->readable.notify_all();  // Wakes process_ring(), which submits a batch.
  }

  void release_command(Command& command) {
    if (command.result) {
      kernel_->commands.erase(command.position);
    } else {
      command.is_cancelled = true;
      ++cancelled_count_;
    }
  }

  void complete_command(Command& command, int result) {
    command.queue->release_slots(command.slot_count);
    command.result = result;
    command.completed.notify_all();
    if (command.is_cancelled) {
      kernel_->commands.erase(command.position);
      --cancelled_count_;
      cancelled_command_completed_.notify_all();
    }
  }

  Task<> process_ring() {
    io_uring* const ring = &kernel_->ring;
    while (true) {
      ::io_uring_submit(ring);  // After a failure, such as ENOMEM, the entries stay in the ring.
      for (io_uring_cqe* entry = nullptr; ::io_uring_peek_cqe(ring, &entry) == 0;) {
        complete_command(*static_cast<Command*>(::io_uring_cqe_get_data(entry)), entry->res);
        ::io_uring_cqe_seen(ring, entry);
      }
      if (::io_uring_sq_ready(ring) > 0) {
        co_await sleep_for(loop_, kSubmitRetryDelay);
      } else {
        co_await watch_->readable.wait();
      }
    }
  }

  EventLoop& loop_;
  std::unique_ptr<KernelResources> kernel_;
  std::unique_ptr<DescriptorWatch> watch_;
  uint32_t sector_size_;
  SlotQueue small_queue_{kSmallSlotCount};
  SlotQueue bulk_queue_{kBulkSlotCount};
  size_t cancelled_count_ = 0;
  WaitQueue cancelled_command_completed_;
  TaskScope tasks_{loop_};
};

}  // namespace

Result<std::unique_ptr<IoRing>> IoRing::create(Reactor& reactor, uint32_t sector_size) {
  auto kernel = std::make_unique<KernelResources>();
  const int status = ::io_uring_queue_init(kSmallSlotCount + kBulkSlotCount, &kernel->ring, 0);
  if (status < 0) {
    return add_context({.code = -status},
                       "cannot set up io_uring (check kernel.io_uring_disabled and seccomp)");
  }
  kernel->is_initialized = true;
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_descriptor(kernel->ring.ring_fd));
  return std::make_unique<EventLoopRing>(reactor.get_environment().loop, std::move(kernel),
                                         std::move(watch), sector_size);
}

}  // namespace rollfs

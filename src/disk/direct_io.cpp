#include "disk/direct_io.h"

#include <sys/uio.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/copy_bytes.h"
#include "base/scope_exit.h"
#include "base/units.h"
#include "disk/aio_context.h"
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
  uint16_t opcode = 0;
  SharedDescriptor descriptor;
  uint64_t offset = 0;
  size_t slot_count = 0;
  Buffer buffer;
  std::optional<int64_t> result;  // A byte count or a negated errno value.
  bool is_cancelled = false;
  WaitQueue completed;
};

// The commands of one size class. Each class has its own AioContext, so that a submission that
// blocks delays only its own class.
class CommandQueue {
 public:
  static Result<std::unique_ptr<CommandQueue>> create(Reactor& reactor, size_t slot_count) {
    auto queue = std::make_unique<CommandQueue>(reactor.get_environment().loop, slot_count);
    queue->context_ = TRY(AioContext::create(slot_count));
    queue->watch_ = TRY(reactor.watch_descriptor(queue->context_->get_event_descriptor()));
    queue->tasks_.spawn(queue->process_completions());
    return queue;
  }

  CommandQueue(EventLoop& loop, size_t slot_count) : slots_(slot_count), tasks_(loop) {}
  ~CommandQueue() { CHECK(commands_.size() == cancelled_count_); }

  Task<> acquire_slots(size_t slot_count) { return slots_.acquire_slots(slot_count); }

  // Takes over the slots of `command`, and returns its result.
  Task<int64_t> execute_command(std::shared_ptr<Command> command) {
    const MutableByteSpan bytes = command->buffer.get_mutable_span();
    iocb request{};
    request.aio_data = next_tag_++;
    request.aio_lio_opcode = command->opcode;
    request.aio_rw_flags = command->opcode == IOCB_CMD_PWRITE ? RWF_DSYNC : 0;
    request.aio_fildes = command->descriptor->get();
    request.aio_buf = reinterpret_cast<uintptr_t>(bytes.data());
    request.aio_nbytes = bytes.size();
    request.aio_offset = static_cast<int64_t>(command->offset);
    commands_.emplace(request.aio_data, command);
    context_->submit_command(request, command);
    const ScopeExit detect_cancellation([&] {
      command->is_cancelled = !command->result;
      cancelled_count_ += command->is_cancelled ? 1 : 0;
    });
    while (!command->result) {
      co_await command->completed.wait();
    }
    co_return *command->result;
  }

  [[nodiscard]] bool has_cancelled_commands() const { return cancelled_count_ > 0; }
  auto wait_for_cancelled_command() { return cancelled_command_completed_.wait(); }

 private:
  Task<> process_completions() {
    while (true) {
      for (const AioContext::Completion& completion : context_->take_completions()) {
        complete_command(*commands_.at(completion.tag), completion.result);
        commands_.erase(completion.tag);
      }
      co_await watch_->readable.wait();  // Each write is an edge, so the counter is never read.
    }
  }

  void complete_command(Command& command, int64_t result) {
    slots_.release_slots(command.slot_count);
    command.result = result;
    command.completed.notify_all();
    if (command.is_cancelled) {
      --cancelled_count_;
      cancelled_command_completed_.notify_all();
    }
  }

  SlotQueue slots_;
  std::unique_ptr<AioContext> context_;
  std::unique_ptr<DescriptorWatch> watch_;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<Command>> commands_;
  uint64_t next_tag_ = 0;
  size_t cancelled_count_ = 0;
  WaitQueue cancelled_command_completed_;
  TaskScope tasks_;
};

// Returns a buffer of `size` bytes that starts with `data`.
Buffer make_aligned_buffer(const BufferList& data, size_t size, size_t alignment) {
  if (data.size() == 1 &&
      reinterpret_cast<uintptr_t>(data.front().get_span().data()) % alignment == 0) {
    return data.front();
  }
  Buffer buffer = Buffer::allocate_aligned(size, alignment);
  std::byte* output = buffer.get_mutable_span().data();
  for (const Buffer& part : data) {
    output = copy_bytes(part.get_span(), output);
  }
  return buffer;
}

class QueuedDirectIo final : public DirectIo {
 public:
  QueuedDirectIo(std::unique_ptr<CommandQueue> small_queue,
                 std::unique_ptr<CommandQueue> bulk_queue, uint32_t sector_size)
      : small_queue_(std::move(small_queue)),
        bulk_queue_(std::move(bulk_queue)),
        sector_size_(sector_size) {}

  Task<Result<Buffer>> read(SharedDescriptor descriptor, uint64_t offset, size_t size) override {
    return execute_command(IOCB_CMD_PREAD, std::move(descriptor), offset, size, {});
  }

  Task<Result<>> write(SharedDescriptor descriptor, uint64_t offset, BufferList data) override {
    const size_t size = get_total_size(data);
    CO_TRY(co_await execute_command(IOCB_CMD_PWRITE, std::move(descriptor), offset, size,
                                    std::move(data)));
    co_return {};
  }

  Task<Result<>> flush(SharedDescriptor descriptor) override {
    CO_TRY(co_await execute_command(IOCB_CMD_FSYNC, std::move(descriptor), 0, 0, {}));
    co_return {};
  }

  Task<> drain_cancelled_commands() override {
    while (small_queue_->has_cancelled_commands() || bulk_queue_->has_cancelled_commands()) {
      CommandQueue& queue = small_queue_->has_cancelled_commands() ? *small_queue_ : *bulk_queue_;
      co_await queue.wait_for_cancelled_command();
    }
  }

 private:
  Task<Result<Buffer>> execute_command(uint16_t opcode, SharedDescriptor descriptor,
                                       uint64_t offset, size_t size, BufferList data) {
    const bool is_bulk = size > kMaxSmallTransferSize;
    CommandQueue& queue = is_bulk ? *bulk_queue_ : *small_queue_;
    const size_t slot_count = is_bulk ? divide_rounding_up(size, kBulkSlotSize) : 1;
    co_await queue.acquire_slots(slot_count);

    const auto command = std::make_shared<Command>();
    command->opcode = opcode;
    command->descriptor = std::move(descriptor);
    command->offset = offset;
    command->slot_count = slot_count;
    if (size > 0) {
      command->buffer = make_aligned_buffer(data, size, sector_size_);
    }
    const int64_t result = co_await queue.execute_command(command);
    if (result < 0) {
      co_return make_error(static_cast<int>(-result));
    }
    if (static_cast<size_t>(result) != size) {
      co_return make_error(EIO, "only {} bytes were transferred", result);
    }
    co_return std::move(command->buffer);
  }

  std::unique_ptr<CommandQueue> small_queue_;
  std::unique_ptr<CommandQueue> bulk_queue_;
  uint32_t sector_size_;
};

}  // namespace

Result<std::unique_ptr<DirectIo>> DirectIo::create(Reactor& reactor, uint32_t sector_size) {
  std::unique_ptr<CommandQueue> small_queue = TRY(CommandQueue::create(reactor, kSmallSlotCount));
  std::unique_ptr<CommandQueue> bulk_queue = TRY(CommandQueue::create(reactor, kBulkSlotCount));
  return std::make_unique<QueuedDirectIo>(std::move(small_queue), std::move(bulk_queue),
                                          sector_size);
}

}  // namespace rollfs

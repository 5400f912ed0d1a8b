// A context of Linux AIO. Unlike io_uring, it is enabled on every supported distribution.
#pragma once

#include <linux/aio_abi.h>

#include <memory>
#include <vector>

#include "base/result.h"

namespace rollfs {

// No method blocks. io_submit() does, while the queue of the device is full or frozen, so a thread
// calls it, in the order of submit_command().
class AioContext {
 public:
  struct Completion {
    uint64_t tag = 0;    // The `aio_data` of the command.
    int64_t result = 0;  // A byte count or a negated errno value.
  };

  // At most `capacity` commands may be submitted and not yet taken.
  static Result<std::unique_ptr<AioContext>> create(size_t capacity);
  AioContext(const AioContext&) = delete;
  AioContext& operator=(const AioContext&) = delete;
  // Drops the commands that the thread has not started.
  ~AioContext();

  // `resources` owns the buffer and the descriptor of `command`. It is released when the completion
  // is taken or, after destruction, when the kernel has completed the command.
  void submit_command(const iocb& command, std::shared_ptr<const void> resources);
  std::vector<Completion> take_completions();

  // An eventfd that is written after each completion.
  [[nodiscard]] int get_event_descriptor() const;

 private:
  struct State;

  explicit AioContext(State& state) : state_(state) {}

  State& state_;  // The thread owns it, because its destruction blocks.
};

}  // namespace rollfs

// One lane of an initiator: flow control, reconnection and reissue of commands.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/saved_state.h"
#include "disk/handshake.h"
#include "runtime/task_scope.h"

namespace rollfs {

class CommandChannel {
 public:
  struct Reply {
    Result<Buffer> result;
    uint64_t power_cycle_id = 0;  // Of the disk when it executed the command.
  };

  // Connects when the first command arrives if `connection` is null. Never uses a server whose
  // image differs from `description`.
  CommandChannel(Environment environment, DiskEndpoint endpoint, DiskClientIdentity identity,
                 const DiskDescription& description, std::unique_ptr<Connection> connection);

  // Assigns the request_id, and waits for the response through any number of reconnections.
  // Commands are sent in the order of the calls.
  Task<Reply> execute_command(DiskRequestHeader header, BufferList payload);

  // Returns the channel of the stream lane `index` of the same initiator.
  [[nodiscard]] std::unique_ptr<CommandChannel> create_stream_channel(size_t index) const;
  // True if the server lacks this stream lane. The commands that were waiting have then failed
  // without effect, and there must be no further one.
  [[nodiscard]] bool is_unsupported() const { return is_unsupported_; }

  // True if commands have been waiting since before `time`, and none has completed since.
  [[nodiscard]] bool is_stalled_since(TimePoint time) const {
    return waiting_command_count_ > 0 && stall_start_time_ < time;
  }

  // Returns when a write was last sent a second time.
  [[nodiscard]] TimePoint get_write_reissue_time() const { return write_reissue_time_; }

  // As of the latest connection.
  [[nodiscard]] const DiskDescription& get_description() const { return description_; }

  // Returns once no command that was cancelled before this call can execute any more.
  Task<> drain_cancelled_commands();

  // See BlockDevice::save_initiator() and restore_initiator().
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  // Lives in the frame of execute_command(), and is in `unsent_` or referenced by `unanswered_`.
  struct Command : ListHook {
    DiskRequestHeader header;
    BufferList payload;
    std::optional<Reply> reply;
    WaitQueue completed;
  };

  struct SentCommand {
    Command* command;  // Null after cancellation.
    uint64_t transfer_size;
  };

  void send_commands();
  void complete_command(DiskResponse response);
  void requeue_unanswered_commands();
  Task<> maintain_connection();
  Task<> reconnect();
  Task<Result<DiskConnection>> connect_lane();
  void fail_commands(const Error& error);
  [[nodiscard]] bool is_stream_lane() const { return identity_.lane >= DiskLane::kFirstStream; }
  Task<> receive_responses(Completion<Error>& failure);
  Task<> detect_stall(Completion<Error>& failure);

  Environment environment_;
  DiskEndpoint endpoint_;
  DiskClientIdentity identity_;
  DiskDescription description_;
  std::unique_ptr<Connection> connection_;
  bool is_login_due_ = false;  // Even without a command.
  bool is_unsupported_ = false;

  uint64_t last_request_id_ = 0;
  IntrusiveList<Command> unsent_;
  boost::container::flat_map<uint64_t, SentCommand> unanswered_;
  uint64_t unanswered_size_ = 0;
  TimePoint last_progress_time_;
  TimePoint write_reissue_time_ = TimePoint::min();
  size_t waiting_command_count_ = 0;
  TimePoint stall_start_time_;  // Unlike `last_progress_time_`, a reconnection keeps it.
  Duration stall_timeout_;
  WaitQueue command_queued_;
  WaitQueue command_retired_;
  TaskScope scope_;
};

}  // namespace rollfs

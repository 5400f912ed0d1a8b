// Tells all members when scratch files last changed each shared directory, without a lock or the
// disk. Each node sends its times to the coordinator in batches, and that sends the merged batches
// to all, so the message rate does not depend on the rate of files.
#pragma once

#include "format/directory.h"
#include "fs/directory/relay_groups.h"
#include "fs/volume.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The later change of the two, and the last time at which another node than its writer made one.
DirectoryTimesRecord merge_times(const DirectoryTimesRecord& first,
                                 const DirectoryTimesRecord& second);

enum class ScratchTimesKind : uint8_t {
  kBatch = 0,
  kRequest = 1,  // For all the times that the receiver has.
  kReplyEnd = 2,
  kRelay = 3,  // A batch that the receiver passes on to the members in `relay_slots`.
};

Bytes encode_scratch_times(ProtocolVersion version, ScratchTimesKind kind,
                           std::span<const DirectoryTimesRecord> times, SlotRange relay_slots = {});

struct ScratchTimesMessage {
  ProtocolVersion version;
  ScratchTimesKind kind = ScratchTimesKind::kBatch;
  std::vector<DirectoryTimesRecord> times;
  SlotRange relay_slots;

  bool operator==(const ScratchTimesMessage&) const = default;
};
Result<ScratchTimesMessage> decode_scratch_times(ByteSpan message);

class ScratchTimeExchange {
 public:
  // The delay of a time at its writer, and again at the coordinator.
  static constexpr Duration kBatchDelay = 200ms;
  // The same for the first time of a directory, until which all creates there count as persistent.
  static constexpr Duration kFirstTimeDelay = 5ms;

  struct ScratchTimes {
    DirectoryTimesRecord times;
    TimePoint update_time;
    uint64_t update_epoch = 0;  // That of the view at `update_time`.
    // Set if this node is to store the last change, and take_own_changes() has not returned it.
    std::optional<InodeId> own_directory;
    // Set while this node has reported a time that the record lacked.
    std::optional<InodeId> reported_directory;
    // What this node last reported for the directory, and the time in its record then.
    Timestamp reported_time;
    Timestamp reported_record_time;
  };

  struct OwnChange {
    InodeId directory;
    Timestamp time;
  };

  ScratchTimeExchange(Volume& volume, Transport& transport);
  ScratchTimeExchange(const ScratchTimeExchange&) = delete;
  ScratchTimeExchange& operator=(const ScratchTimeExchange&) = delete;
  ~ScratchTimeExchange() { transport_.set_handler(Channel::kScratchTimes, nullptr); }

  // `time` exceeds that of find().
  void record_change(InodeId directory, Timestamp time);
  // Returns null if no scratch file has changed the directory recently. Any other call or a
  // suspension invalidates the pointer.
  ScratchTimes* find(RecordNumber directory);
  // Returns the changes of this node that have been the last in their directory for `min_age`.
  std::vector<OwnChange> take_own_changes(Duration min_age);
  // Makes the reported changes that are `min_age` old count as this node's: their writer is gone.
  void adopt_reported_changes(Duration min_age);
  // The same for those whose writer has left the view, or has joined again since.
  void adopt_changes_of_departed_writers();
  void erase_older_than(Duration max_age);
  // Returns when find() has a result for some directory.
  Task<> wait_for_times();
  // True while a new incarnation or daemon waits for the times from before its start.
  [[nodiscard]] bool is_fetching() const { return is_fetching_; }
  Task<> wait_until_fetched();
  // Sends the batch without its delay.
  void send_batch();

 private:
  Result<> receive_message(NodeId sender, ByteSpan message);
  ScratchTimes& merge_change(const DirectoryTimesRecord& change, bool should_send);
  [[nodiscard]] bool is_coordinator() const;
  void send_times(std::span<const NodeId> receivers, std::span<const DirectoryTimesRecord> times,
                  ScratchTimesKind last_kind, SlotRange relay_slots = {});
  Task<> fetch_times();
  Task<> run_sender();

  Volume& volume_;
  Transport& transport_;
  boost::unordered_flat_map<RecordNumber, ScratchTimes> directories_;
  std::vector<RecordNumber> batch_;  // May have duplicates.
  TimePoint send_time_ = TimePoint::max();
  WaitQueue send_time_changed_;
  WaitQueue directory_added_;
  bool is_fetching_ = true;
  WaitQueue fetched_;
  TaskScope tasks_;
};

}  // namespace rollfs

// Predicts whether the name of a new file is removed again at once, as that of a scratch file is.
// Such a change waits for the periodic commit, and its time reaches other nodes late.
#pragma once

#include "fs/directory/directory_times.h"
#include "runtime/continuation.h"

namespace rollfs {

// A candidate is a regular file that this node has just created for reading and writing. Its name
// proves persistent if the file is written, synchronized or closed. A slow unlink is no proof: it
// indicates overload, which slower, persistent changes would prolong.
class ScratchPredictor {
 public:
  // An unused file then counts as persistent too. Exceeds the longest stall.
  static constexpr Duration kMaxCandidateAge = 40s;

  ScratchPredictor(Volume& volume, DirectoryCache& directories, DirectoryTimes& times);

  bool predict_scratch_file(const LockedDirectory& directory, const NewFile& file);
  // `late_time` is the result of DirectoryTimes::record_change().
  void record_creation(InodeId id, const NewFile& file, InodeId parent, uint64_t name_hash,
                       std::optional<Timestamp> late_time);
  // Call it for a name of `id` that is about to be removed. True if that makes it a scratch file.
  bool take_scratch_file(InodeId id, Directory& parent, uint64_t name_hash);

  [[nodiscard]] bool is_candidate(InodeId id) const;
  [[nodiscard]] bool has_late_time(InodeId id) const {
    return is_candidate(id) && candidates_.at(id.number).late_time.has_value();
  }
  // Takes the name of a candidate for persistent, and returns when all nodes see its time.
  Task<Result<>> confirm_name(InodeId id);
  void start_confirmation(InodeId id);
  Task<Result<>> confirm_all_names();
  // Makes `call`, which uses the file `id` and returns a task, after confirm_name().
  auto confirm_name_before(InodeId id, auto call) {
    return is_candidate(id) ? and_then(confirm_name(id), std::move(call)) : call();
  }
  // Ends the background work.
  void stop() { tasks_.cancel_all(); }

 private:
  struct Candidate {
    InodeId id;
    InodeId parent;
    uint64_t name_hash = 0;
    TimePoint creation_time;
    std::optional<Timestamp> late_time;
    bool is_persistent = false;  // It remains only until `late_time` is published.
  };

  Task<Result<>> publish_late_time(InodeId id);
  Task<Result<>> confirm_old_names();
  Task<> run_expiry();

  Volume& volume_;
  DirectoryCache& directories_;
  DirectoryTimes& times_;
  boost::unordered_flat_map<RecordNumber, Candidate> candidates_;
  WaitQueue candidate_added_;
  TaskScope tasks_;
};

}  // namespace rollfs

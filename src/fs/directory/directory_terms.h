// While a busy directory has a term, a change of a name takes no lock from other users. It counts
// in a tally of its node, and is announced to one server, which readers of the times query.
// See docs/design/directory-terms.md.
#pragma once

#include "fs/directory/directory_cache.h"
#include "fs/directory/term_exchange.h"

namespace rollfs {

// Invariants: a change returns only when its server has it, or can no longer answer. An open term
// has a tally in some slot table, since opening it writes one.
class DirectoryTerms {
 public:
  DirectoryTerms(Volume& volume, Transport& transport, SlotTable& table,
                 DirectoryCache& directories, ScratchTimeExchange& scratch_times,
                 std::function<TimePoint()> get_lease_expiry);

  // Takes over the tallies in `source`, which is the table of an earlier daemon of any slot.
  // Precedes the opening of the AdoptionBarrier for that slot.
  Task<Result<>> adopt_tallies(SlotTable& source);
  // Follows the adoption of this node's own table.
  void start(AdoptionBarrier& barrier);
  void handle_view_change() { exchange_.handle_view_change(); }
  [[nodiscard]] bool has_tallies() const { return !tallies_.is_empty(); }
  // That term can have closed since.
  [[nodiscard]] bool has_joined_term(InodeId directory) const {
    const auto found = check_times_.lower_bound({directory});
    return found != check_times_.end() && found->first.directory == directory;
  }
  // Closes the terms that this node has joined. The caller holds no lock.
  Task<Result<>> close_joined_terms();
  // The same, and joins no further one.
  Task<Result<>> stop();

  // Call it for a change that has taken a lock from other nodes. True if a term would pay off.
  // Requires DirectoryTimes::lock_for_reading().
  bool sample_change_rate(const Directory& directory);
  void start_opening(InodeId id) { start_task(id, open_term_if_absent(id)); }
  // Precedes record_change(), under the same index lock. Fails with kErrorTermBusy.
  Result<> join_term(const LockedDirectory& directory);
  // Belongs to the step that changes an entry. Sets LockedDirectory::announcement.
  void record_change(const LockedDirectory& directory, Timestamp time, int subdirectory_delta);

  // Makes Directory::term_summary include every change that has returned. Fails with
  // kErrorTermBusy, and the caller then releases its locks and calls wait_for_retry().
  Task<Result<>> refresh_summary(const LockedDirectory& directory);
  Task<Result<>> wait_for_retry(uint32_t retry_count) {
    return exchange_.wait_for_retry(retry_count);
  }

  // Returns when the current term of each directory, if any, is closed. The caller holds no lock.
  Task<Result<>> close_terms(std::array<InodeId, 2> directories);
  // Returns the result of `change`, which returns a task. After kErrorTermBusy, closes the terms of
  // `directories` and repeats it. The caller holds no lock.
  template <typename Change>
  std::invoke_result_t<Change&> run_change(std::array<InodeId, 2> directories, Change change) {
    while (true) {
      auto result = co_await change();
      if (result || result.error().code != kErrorTermBusy) {
        co_return std::move(result);
      }
      CO_TRY(co_await close_terms(directories));
    }
  }

 private:
  enum class Maintenance : uint8_t { kCheck, kClose, kRenew };

  struct RateSample {
    InodeId directory;
    bool is_shared = false;
    TimePoint time;
    uint64_t update_count = 0;
  };

  [[nodiscard]] bool can_join_term() const;
  Task<> announce_change(TermId id, std::shared_ptr<Announcement> announcement);

  // These require the index lock in EX.
  Task<Result<>> open_term(const LockedDirectory& directory);
  Task<Result<>> close_locked_term(const LockedDirectory& directory);

  Task<Result<>> open_term_if_absent(InodeId id);
  // Returns no directory, and leaves the term, if that is closed.
  Task<Result<LockedDirectory>> lock_open_term(TermId id, LockMode mode,
                                               std::optional<Duration> timeout = {});
  Task<Result<>> try_close_term(TermId id, Duration timeout, bool renews);
  Task<Result<>> close_term(TermId id);
  void leave_term(TermId id);

  void schedule_check(TermId id, Duration delay);
  void start_task(InodeId id, Task<Result<>> task);
  Task<> run_task(InodeId id, Task<Result<>> task);
  Task<Result<>> maintain_term(TermId id, Maintenance maintenance);
  Task<> run_maintenance();

  Volume& volume_;
  DirectoryCache& directories_;
  TallyTable tallies_;
  WaitQueue term_added_;
  std::map<TermId, TimePoint> check_times_;  // Of the joined terms.
  // Those that further changes can join, since their tasks have not started.
  std::map<TermId, std::shared_ptr<Announcement>> unsent_announcements_;
  std::array<RateSample, 1024> rate_samples_;  // By the hash of the directory.
  std::set<InodeId> maintained_directories_;
  std::optional<uint32_t> last_term_sequence_;
  bool is_running_ = false;
  TermExchange exchange_;
  TaskScope announcers_{volume_.get_loop()};
  TaskScope maintenance_tasks_{volume_.get_loop()};
};

}  // namespace rollfs

// The holders and the request queue of one lock, as its master records them.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "dlm/lock_router.h"
#include "dlm/lock_snapshot.h"

namespace rollfs {

// The mutators only record; process_queue() makes the decisions and sends the messages. The list
// hook belongs to the LRU list of LockMaster.
class LockResource : public ListHook {
 public:
  explicit LockResource(LockName name) : name_(name) {}

  [[nodiscard]] LockName get_name() const { return name_; }
  [[nodiscard]] bool is_unused() const { return holders_.empty() && requests_.empty(); }
  [[nodiscard]] bool has_value() const { return value_ != LockValue{}; }
  [[nodiscard]] LockMode get_held_mode(NodeId node) const;
  [[nodiscard]] std::map<NodeId, LockMode> list_holders() const;

  void discard_value() { value_ = {}; }
  void apply_request(NodeId node, const LockRequest& request);
  void apply_release(NodeId node, const LockRelease& release);
  void apply_report(NodeId node, const ReportedLock& lock);
  // Records `mode` as an upper bound, unless `node` has reported the lock itself.
  void apply_proxy_report(NodeId node, LockMode mode);
  // Follows the complete report of `node`, and removes it if it did not report this lock. Returns
  // true if it was a holder.
  bool confirm_holder(NodeId node);
  // Lowers each mode from a proxy report to what the modes that other nodes have reported
  // themselves permit. Requires that the queue has not been processed yet.
  void tighten_proxy_modes();
  // Removes the requests of former members, and their locks unless they await recovery. Returns
  // true if it removed anything.
  bool remove_departed_nodes(const LockRouter& router);

  // Grants and denies what it can, and tells each holder about changes of its conflicts.
  // `resources` has the locks of the shard.
  void process_queue(LockRouter& router, const LockTable<LockResource>& resources);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Holder {
    NodeId node;
    LockMode mode = LockMode::kNull;
    LockMode announced_mode = LockMode::kNull;  // Below `mode` until the grant is sent.
    LockConflicts announced_conflicts;
    bool is_provisional = false;  // `mode` is from a proxy report.

    static constexpr auto get_state_fields() {
      return std::tuple(&Holder::node, &Holder::mode, &Holder::announced_mode,
                        &Holder::announced_conflicts, &Holder::is_provisional);
    }
  };

  struct Request {
    NodeId node;
    LockMode mode = LockMode::kNull;
    LockQueueing queueing = LockQueueing::kFair;
    bool accepts_read_mode = false;  // Not saved: a grant of `mode` answers the request too.

    static constexpr auto get_state_fields() {
      return std::tuple(&Request::node, &Request::mode, &Request::queueing);
    }
  };

  std::vector<Request>::iterator find_queue_position(const Request& request);
  Holder* find_holder(NodeId node);
  Holder& find_or_add_holder(NodeId node);
  [[nodiscard]] bool is_owner(const Holder& holder) const;
  [[nodiscard]] bool is_blocking(const Holder& holder, LockMode mode) const;
  void lower_update_requests();
  [[nodiscard]] bool has_conflicting_holder(NodeId node, LockMode mode) const;
  [[nodiscard]] LockMode find_conflict(const Holder& holder, LockQueueing queueing) const;
  void grant_requests(LockRouter& router);
  void notify_holders(LockRouter& router, const LockTable<LockResource>& resources);
  [[nodiscard]] std::vector<NodeId> list_watchers(NodeId receiver, size_t max_count,
                                                  const LockTable<LockResource>& resources) const;

  LockName name_;
  boost::container::small_vector<Holder, 1> holders_;
  std::vector<Request> requests_;  // In order of arrival. None is covered by its node's mode.
  // Zero while a node holds the lock in PW or EX. The value moves to that holder and returns with
  // its release, so losing the holder cannot leave an outdated value. The exception is an owner,
  // which holds PW and has returned a value that it no longer changes.
  LockValue value_{};
};

}  // namespace rollfs

#include "dlm/lock_resource.h"

#include <algorithm>

#include "base/probe.h"
#include "dlm/lock_watch.h"
#include "rpc/protocol_version.h"

namespace rollfs {

void LockResource::apply_request(NodeId node, const LockRequest& request) {
  std::erase_if(requests_, [&](const Request& queued) {
    return queued.node == node && queued.queueing == request.queueing;
  });
  // A covered request is a cancellation, or has crossed the grant that answers it.
  if (!is_covering(get_held_mode(node), request.mode)) {
    const Request queued{node, request.mode, request.queueing, request.accepts_read_mode};
    requests_.insert(find_queue_position(queued), queued);
  }
}

// A reader joins the readers that are queued. The requests that it passes wait for those anyway,
// and the lock then changes between readers and writers once per queue, not after every writer.
std::vector<LockResource::Request>::iterator LockResource::find_queue_position(
    const Request& request) {
  const auto is_reader = [](const Request& queued) {
    return queued.queueing == LockQueueing::kFair && queued.mode == LockMode::kProtectedRead;
  };
  if (!is_reader(request)) {
    return requests_.end();
  }
  const auto last_reader = std::find_if(requests_.rbegin(), requests_.rend(), is_reader);
  return last_reader == requests_.rend() || find_holder(request.node) != nullptr
             ? requests_.end()
             : last_reader.base();
}

void LockResource::apply_release(NodeId node, const LockRelease& release) {
  Holder* holder = find_holder(node);
  // Every grant raises the mode, so a mismatch identifies a release that crossed a grant. The
  // client will adopt the granted mode.
  if (holder == nullptr || holder->mode != release.previous_mode) {
    count_probe("dlm.release_crossed_grant");
    return;
  }
  if (can_write_value(holder->mode)) {
    value_ = release.value;
  }
  if (release.mode == LockMode::kNull) {
    holders_.erase(holders_.begin() + (holder - holders_.data()));
    return;
  }
  holder->mode = holder->announced_mode = release.mode;
  holder->announced_conflicts.remove_compatible(release.mode);
  if (release.mode == LockMode::kProtectedWrite) {
    holder->announced_conflicts = {};  // An owner has forgotten them.
  }
}

void LockResource::apply_report(NodeId node, const ReportedLock& lock) {
  Holder& holder = find_or_add_holder(node);
  holder.mode = holder.announced_mode = lock.mode;
  holder.announced_conflicts.remove_compatible(lock.mode);
  holder.is_provisional = false;
  // PR excludes writers, so this copy is current. CR and CW do not, and a writer keeps its copy.
  if (lock.mode == LockMode::kProtectedRead) {
    value_ = lock.value;
  }
}

void LockResource::apply_proxy_report(NodeId node, LockMode mode) {
  Holder& holder = find_or_add_holder(node);
  if (holder.mode == LockMode::kNull || holder.is_provisional) {
    holder.mode = holder.announced_mode = join_modes(holder.mode, mode);
    holder.is_provisional = true;
  }
}

bool LockResource::confirm_holder(NodeId node) {
  const Holder* holder = find_holder(node);
  if (holder != nullptr && holder->is_provisional) {
    count_probe("dlm.provisional_holder_removed");
    holders_.erase(holders_.begin() + (holder - holders_.data()));
  }
  return holder != nullptr;
}

// An earlier master that still runs cannot grant a conflicting mode either: it never receives the
// release of a mode that was reported here.
void LockResource::tighten_proxy_modes() {
  LockMode reported_mode = LockMode::kNull;
  for (const Holder& holder : holders_) {
    if (!holder.is_provisional) {
      reported_mode = join_modes(reported_mode, holder.mode);
    }
  }
  LockMode max_mode = get_strongest_compatible_mode(reported_mode);
  if (reported_mode == LockMode::kProtectedWrite) {
    max_mode = LockMode::kProtectedRead;  // A reader beside an owner.
  } else if (reported_mode == LockMode::kProtectedRead && has_value()) {
    max_mode =
        LockMode::kProtectedWrite;  // An owner, which keeps readers out if the value is lost.
  }
  for (Holder& holder : holders_) {
    if (holder.is_provisional && !is_covering(max_mode, holder.mode)) {
      count_probe("dlm.proxy_mode_tightened");
      holder.mode = holder.announced_mode = meet_modes(holder.mode, max_mode);
    }
  }
  const auto removed = std::ranges::remove(holders_, LockMode::kNull, &Holder::mode);
  holders_.erase(removed.begin(), removed.end());
}

bool LockResource::remove_departed_nodes(const LockRouter& router) {
  const size_t previous_count = holders_.size() + requests_.size();
  std::erase_if(requests_, [&](const Request& request) { return !router.is_member(request.node); });
  const auto has_departed = [&](const Holder& holder) {
    return !router.can_hold_locks(holder.node);
  };
  holders_.erase(std::remove_if(holders_.begin(), holders_.end(), has_departed), holders_.end());
  return holders_.size() + requests_.size() != previous_count;
}

void LockResource::process_queue(LockRouter& router, const LockTable<LockResource>& resources) {
  lower_update_requests();
  grant_requests(router);
  notify_holders(router, resources);
}

LockResource::Holder* LockResource::find_holder(NodeId node) {
  const auto holder = std::ranges::find(holders_, node, &Holder::node);
  return holder == holders_.end() ? nullptr : &*holder;
}

LockResource::Holder& LockResource::find_or_add_holder(NodeId node) {
  Holder* holder = find_holder(node);
  return holder != nullptr ? *holder : holders_.emplace_back(Holder{.node = node});
}

std::map<NodeId, LockMode> LockResource::list_holders() const {
  std::map<NodeId, LockMode> modes;
  for (const Holder& holder : holders_) {
    modes.emplace(holder.node, holder.mode);
  }
  return modes;
}

LockMode LockResource::get_held_mode(NodeId node) const {
  const auto holder = std::ranges::find(holders_, node, &Holder::node);
  return holder != holders_.end() ? holder->mode : LockMode::kNull;
}

bool LockResource::is_owner(const Holder& holder) const {
  return holder.mode == LockMode::kProtectedWrite && holder.announced_mode == holder.mode &&
         has_value();
}

bool LockResource::is_blocking(const Holder& holder, LockMode mode) const {
  return !are_compatible(holder.mode, mode) &&
         (mode != LockMode::kProtectedRead || !is_owner(holder));
}

void LockResource::lower_update_requests() {
  if (std::ranges::none_of(requests_, &Request::accepts_read_mode) ||
      std::ranges::none_of(holders_, std::bind_front(&LockResource::is_owner, this))) {
    return;
  }
  for (Request& request : requests_) {
    if (request.accepts_read_mode && find_holder(request.node) == nullptr) {
      count_probe("dlm.update_request_lowered");
      request.mode = LockMode::kProtectedRead;
      request.accepts_read_mode = false;
    }
  }
}

bool LockResource::has_conflicting_holder(NodeId node, LockMode mode) const {
  return std::ranges::any_of(holders_, [&](const Holder& holder) {
    return holder.node != node && is_blocking(holder, mode);
  });
}

// A conversion waits in the same queue as a new request, and its node still answers callbacks. Two
// converting holders therefore cannot deadlock: the later one gives up its mode.
void LockResource::grant_requests(LockRouter& router) {
  LockMode awaited_mode = LockMode::kNull;  // The join of the blocked fair requests so far.
  for (size_t index = 0; index < requests_.size();) {
    const Request request = requests_[index];
    const auto position = requests_.begin() + static_cast<ptrdiff_t>(index);
    // The first test only avoids a search of the holders for each entry of a long queue.
    const LockMode mode = are_compatible(request.mode, awaited_mode)
                              ? join_modes(request.mode, get_held_mode(request.node))
                              : request.mode;
    if (are_compatible(mode, awaited_mode) && !has_conflicting_holder(request.node, mode)) {
      find_or_add_holder(request.node).mode = mode;
      const auto is_answered = [&](const Request& queued) {
        return queued.node == request.node && is_covering(mode, queued.mode);
      };
      requests_.erase(std::remove_if(position, requests_.end(), is_answered), requests_.end());
    } else if (request.queueing == LockQueueing::kTry) {
      router.send_to_client(request.node, LockDenial{name_, request.mode});
      requests_.erase(position);
    } else {
      if (request.queueing == LockQueueing::kFair) {
        awaited_mode = join_modes(awaited_mode, mode);
      }
      ++index;
    }
  }
}

// Returns the mode of the first request with `queueing` that `holder` blocks, or kNull.
LockMode LockResource::find_conflict(const Holder& holder, LockQueueing queueing) const {
  for (const Request& request : requests_) {
    if (request.queueing != queueing) {
      continue;
    }
    if (request.node == holder.node) {
      if (queueing == LockQueueing::kFair) {
        break;  // Later requests wait for the conversion, whose grant will announce them.
      }
      continue;
    }
    // A conversion between CW and PR needs their join. Among compatible holders, that join
    // conflicts with the same modes as the request alone.
    if (is_blocking(holder, request.mode)) {
      return request.mode;
    }
  }
  return LockMode::kNull;
}

std::vector<NodeId> LockResource::list_watchers(NodeId receiver, size_t max_count,
                                                const LockTable<LockResource>& resources) const {
  std::vector<NodeId> watchers;
  if (name_.type >= kWatchTypeOffset) {
    return watchers;
  }
  if (const auto watch = resources.find(make_watch_name(name_)); watch != resources.end()) {
    for (const Holder& holder : (*watch)->holders_) {
      if (holder.node != receiver) {
        watchers.push_back(holder.node);
      }
      if (watchers.size() == max_count) {
        break;
      }
    }
  }
  return watchers;
}

void LockResource::notify_holders(LockRouter& router, const LockTable<LockResource>& resources) {
  const bool has_yielding_request =
      std::ranges::find(requests_, LockQueueing::kYielding, &Request::queueing) != requests_.end();
  for (Holder& holder : holders_) {
    const LockConflicts conflicts{
        find_conflict(holder, LockQueueing::kFair),
        has_yielding_request ? find_conflict(holder, LockQueueing::kYielding) : LockMode::kNull};
    if (holder.mode != holder.announced_mode) {
      // N readers would otherwise get N watchers each.
      const size_t max_watcher_count =
          holder.mode == LockMode::kProtectedRead ? kMaxReaderWatcherCount : SIZE_MAX;
      router.send_to_client(holder.node,
                            LockGrant{name_, holder.announced_mode, holder.mode, conflicts, value_,
                                      list_watchers(holder.node, max_watcher_count, resources)});
      if (can_write_value(holder.mode)) {
        value_ = {};
      }
    } else if (conflicts != holder.announced_conflicts) {
      router.send_to_client(holder.node, LockCallback{name_, conflicts});
    }
    holder.announced_mode = holder.mode;
    holder.announced_conflicts = conflicts;
  }
}

void LockResource::save_state(StateWriter& writer) const {
  writer.write(holders_, requests_);
  write_lock_value(writer, value_);
}

void LockResource::restore_state(StateReader& reader) {
  reader.read_into(holders_, requests_);
  value_ = read_lock_value(reader);
}

}  // namespace rollfs

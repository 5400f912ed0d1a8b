#include "fuse/names/name_pins.h"

#include "base/probe.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

// Keeps the threads that are released from saturating the lock of the parent.
constexpr Duration kReleaseDelay = 2ms;

}  // namespace

NamePin::~NamePin() { owner.lift_pin(*this); }

std::shared_ptr<NamePin> NamePins::acquire_pin(InodeId directory) {
  std::shared_ptr<NamePin> pin = pins_[directory].lock();
  if (!pin) {
    pin = std::make_shared<NamePin>(*this, directory, ++last_number_);
    pins_[directory] = pin;
  }
  return pin;
}

std::shared_ptr<NamePin> NamePins::pin_current_name(InodeId directory, bool is_renamer_waiting) {
  const bool is_new = !pins_.contains(directory);
  std::shared_ptr<NamePin> pin = acquire_pin(directory);
  const KernelInode& inode = table_.get_inode(table_.find_inode(directory));
  if (is_new && !inode.names.empty() && !inode.metadata.has_outdated_name) {
    pin->is_renamer_waiting = is_renamer_waiting;
    add_name(*pin, *inode.names.front());
  }
  return pin;
}

void NamePins::add_name(NamePin& pin, NameView name) {
  if (pin.is_lifted || std::count(pin.names.begin(), pin.names.end(), name) > 0) {
    return;
  }
  pin.names.push_back({name.parent, std::string(name.text)});
  if (parents_[name.parent].pins.emplace(pin.number, &pin).second) {
    pin.parents.push_back(name.parent);
    invalidate_attributes_(name.parent);
  }
}

void NamePins::lift_pin(NamePin& pin) {
  if (std::exchange(pin.is_lifted, true)) {
    return;
  }
  for (const KernelInodeId parent : std::exchange(pin.parents, {})) {
    parents_.at(parent).pins.erase(pin.number);
    if (parents_.at(parent).pins.empty()) {
      parents_.erase(parent);
    }
  }
  pin.names.clear();
  pins_.erase(pin.directory);
  pin.lifted.notify_all();
}

void NamePins::keep_until_moved(std::shared_ptr<NamePin> pin, NameView name) {
  pin->is_renamer_waiting = false;
  pin->local_move_time = loop_.get_time();
  pin->local_name = {name.parent, std::string(name.text)};
  record_actual_name(pin->directory, name);
  local_moves_.spawn(wait_for_local_move(std::move(pin), name.parent));
}

Task<> NamePins::wait_for_local_move([[maybe_unused]] std::shared_ptr<NamePin> pin,
                                     KernelInodeId parent) {
  const std::shared_ptr<WorkerThreads::Job> job =
      workers_.start_job([channel = channel_, parent] { channel.wait_for_inode_lock(parent); });
  co_await job->wait_until(loop_.get_time() + kMoveTimeout);
  co_await sleep_for(loop_, 0s);  // Reads the lookups that were queued before the move.
}

std::shared_ptr<NamePin> NamePins::find_pin(InodeId directory) const {
  const auto found = pins_.find(directory);
  return found == pins_.end() ? nullptr : found->second.lock();
}

std::shared_ptr<NamePin> NamePins::find_pin(NameView name) const {
  const auto get_rename_time = [&](const NamePin& pin) {
    return name == pin.local_name ? pin.local_move_time : TimePoint::min();
  };
  const NamePin* found = nullptr;
  if (const auto parent = parents_.find(name.parent); parent != parents_.end()) {
    for (const auto& [number, pin] : parent->second.pins) {
      if (std::count(pin->names.begin(), pin->names.end(), name) > 0 &&
          (found == nullptr || get_rename_time(*pin) > get_rename_time(*found))) {
        found = pin;
      }
    }
  }
  return found == nullptr ? nullptr : find_pin(found->directory);
}

Task<bool> NamePins::must_resolve(NamePin& pin, const Request& request, NameView name,
                                  TimePoint start_time, std::optional<InodeId> actual_inode) {
  if (actual_inode == pin.directory || std::count(pin.names.begin(), pin.names.end(), name) == 0) {
    co_return false;
  }
  // The call of a released thread can be later than the pin, so it must see all that has returned.
  const std::shared_ptr<NamePin> actual_pin = actual_inode ? find_pin(*actual_inode) : nullptr;
  const bool is_change_running =
      pin.is_renamer_waiting && (!actual_inode || (actual_pin && actual_pin->is_renamer_waiting));
  if (!is_change_running &&
      parents_.at(name.parent).released_thread_ids.contains(request.header.pid)) {
    co_return false;
  }
  // No DirectoryMover would repair a move back, so only a revalidation may get the old answer.
  if (start_time > pin.local_move_time) {
    co_return (!actual_pin || name == pin.local_name) &&
        co_await inspect_caller(request) == CallPhase::kRevalidation;
  }
  pin.may_have_moved_back |= pin.names.back() != name && pin.lookup_name != name;
  co_return true;
}

bool NamePins::record_actual_name(InodeId directory, NameView name) {
  const std::shared_ptr<NamePin> pin = find_pin(directory);
  if (pin) {
    std::erase(pin->names, name);  // The last name is the newest.
    add_name(*pin, name);
  }
  return pin != nullptr;
}

NamePin* NamePins::find_last_pin(KernelInodeId parent, uint64_t max_number) const {
  const auto found = parents_.find(parent);
  if (found == parents_.end()) {
    return nullptr;
  }
  const auto end = found->second.pins.upper_bound(max_number);
  return end == found->second.pins.begin() ? nullptr : std::prev(end)->second;
}

Task<> NamePins::wait_until_unblocked(const Request& request, CallPhase phase) {
  const KernelInodeId parent = request.header.nodeid;
  const uint32_t thread_id = request.header.pid;
  const TimePoint release_time = loop_.get_time() + kReleaseDelay;
  for (const uint64_t max_number = last_number_;
       NamePin* const pin = find_last_pin(parent, max_number);) {
    if (phase == CallPhase::kPathWalk) {
      co_await pin->lifted.wait();
    } else if (!co_await pin->lifted.wait_until(release_time) && is_blocked(parent)) {
      count_probe("fuse.thread_released_from_pin");
      parents_.at(parent).released_thread_ids.insert(thread_id);
      co_return;
    }
  }
  // All callers outside the PID namespace share the identifier 0.
  if (is_blocked(parent) && thread_id != 0) {
    parents_.at(parent).released_thread_ids.erase(thread_id);
  }
}

Task<CallPhase> NamePins::inspect_caller(const Request& request) {
  return call_on_worker(workers_,
                        [thread_id = request.header.pid] { return read_call_phase(thread_id); });
}

}  // namespace rollfs

#include "disk/multipath_reservations.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/log.h"

namespace rollfs {
namespace {

Failure make_no_path_error() {
  return make_error(kErrorUnreachable, "no path to the device is usable");
}

using PathList = std::vector<const ReservationPath*>;

// The host issues no other command meanwhile, so the timeout is well below the lease.
Result<> retry_until_answered(const std::function<Result<>()>& command) {
  constexpr Duration kRetryTimeout = 1s;
  constexpr Duration kRetryDelay = 20ms;
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  while (true) {
    Result<> result = command();
    if (result || result.error().code == kErrorFenced ||
        std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Returns one of `paths` that is registered with `key`.
Result<const ReservationPath*> find_witness(const PathList& paths, ReservationKey key) {
  const ReservationPath* witness = nullptr;
  const Result<> outcome = retry_until_answered([&] {
    Result<> failure = make_error(kErrorFenced);
    for (const ReservationPath* path : paths) {
      Result<> result = path->port->confirm_registration(key);
      if (result) {
        witness = path;
        return result;
      }
      if (result.error().code != kErrorFenced) {
        failure = std::move(result);
      }
    }
    return failure;
  });
  if (!outcome) {
    return make_error(kErrorFenced, "no reachable path is registered with key {:#x}", key);
  }
  return witness;
}

// A preemption removes `key` from all paths at once. So if a witness still has it after the
// `new_paths` were registered, no preemption has been undone, whatever became of those commands.
Result<> extend_registration(const PathList& witnesses, const PathList& new_paths,
                             ReservationKey key) {
  for (const ReservationPath* path : new_paths) {
    if (const Result<> result =
            retry_until_answered([&] { return path->port->register_key(key); })) {
      log_info("registered the path {}", path->name);
    } else {
      log_warning("cannot register the path {}: {}", path->name, result.error().to_string());
    }
  }
  const Result<const ReservationPath*> witness = find_witness(witnesses, key);
  if (witness) {
    return {};
  }
  for (const ReservationPath* path : new_paths) {
    std::ignore = path->port->unregister_key(key);  // Otherwise the coordinator removes it.
  }
  return Failure(witness.error());
}

class MultipathPort final : public ReservationPort {
 public:
  MultipathPort(PathLister list_paths, bool is_lio)
      : list_paths_(std::move(list_paths)), is_lio_(is_lio) {}

  Result<ReservationCapabilities> read_capabilities() override {
    return call_any_path(&ReservationPort::read_capabilities);
  }

  Result<bool> is_scsi_device() override { return call_any_path(&ReservationPort::is_scsi_device); }

  Result<bool> has_volatile_cache() override {
    return call_any_path(&ReservationPort::has_volatile_cache);
  }

  Result<bool> is_persistence_active() override {
    return call_any_path(&ReservationPort::is_persistence_active);
  }

  Result<> register_key(ReservationKey key) override {
    return call_every_path(&ReservationPort::register_key, key);
  }

  Result<> confirm_registration(ReservationKey key) override {
    const std::vector<ReservationPath> paths = TRY(list_paths_in_order());
    // Otherwise a write has conflicted, possibly on a path that was unreachable earlier.
    const bool follows_preemption = std::exchange(has_preempted_, false);
    PathList witnesses;
    PathList new_paths;
    PathList silent_paths;
    for (const ReservationPath& path : paths) {
      if (!witnesses.empty() &&
          (path.is_failed || (follows_preemption && unreachable_names_.contains(path.name)))) {
        continue;
      }
      if (const Result<> result = confirm_on_path(path, key); result) {
        witnesses.push_back(&path);
      } else {
        (result.error().code == kErrorFenced ? new_paths : silent_paths).push_back(&path);
      }
    }
    if (new_paths.empty()) {
      return witnesses.empty() ? make_no_path_error() : Result<>();
    }
    // NVMe paths share one registration. A witness that has the key after the conflicts proves
    // that its registration is separate from those of `new_paths`.
    const ReservationPath* witness =
        TRY(find_witness(witnesses.empty() ? silent_paths : witnesses, key));
    return extend_registration(witnesses.empty() ? PathList{witness} : witnesses, new_paths, key);
  }

  Result<> unregister_key(ReservationKey key) override {
    return call_every_path(&ReservationPort::unregister_key, key);
  }

  Result<> reserve(ReservationKey key) override {
    return call_any_path(&ReservationPort::reserve, key);
  }

  // LIO continues a preemption that has timed out, and deadlocks on a second one from another path.
  Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) override {
    has_preempted_ = true;
    const std::vector<ReservationPath> paths = TRY(list_paths_());
    if (const auto path = std::ranges::find(paths, timed_out_name_, &ReservationPath::name);
        is_lio_ && path != paths.end()) {
      Result<> result = path->port->preempt_and_abort(key, victim);
      if (!result && result.error().code != kErrorFenced) {
        return result;
      }
      timed_out_name_.clear();
      if (result) {
        return result;
      }
    }
    Result<> result = call_any_path(&ReservationPort::preempt_and_abort, key, victim);
    if (result) {
      timed_out_name_.clear();
    }
    return result;
  }

  Result<> preempt(ReservationKey key, ReservationKey victim) override {
    has_preempted_ = true;
    return call_any_path(&ReservationPort::preempt, key, victim);
  }

  Result<std::vector<ReservationKey>> read_keys() override {
    return call_any_path(&ReservationPort::read_keys);
  }

  Result<std::vector<ReservationKey>> select_host_keys(std::vector<ReservationKey> keys) override {
    return call_any_path(&ReservationPort::select_host_keys, keys);
  }

  Result<std::optional<ReservationKey>> read_reservation() override {
    return call_any_path(&ReservationPort::read_reservation);
  }

 private:
  // Working paths come first, then those that did not answer their last command, then failed ones.
  Result<std::vector<ReservationPath>> list_paths_in_order() {
    std::vector<ReservationPath> paths = TRY(list_paths_());
    std::ranges::sort(paths, {}, [&](const ReservationPath& path) {
      return std::tuple(path.is_failed, unreachable_names_.contains(path.name), path.name);
    });
    return paths;
  }

  // Returns false if `result` shows that `path` is unreachable or does not answer.
  bool record_reachability(const ReservationPath& path, const auto& result) {
    if (!result && (result.error().code == kErrorUnreachable || result.error().code == ETIMEDOUT)) {
      unreachable_names_.insert(path.name);
      return false;
    }
    unreachable_names_.erase(path.name);
    return true;
  }

  // A query comes first, because it finds a dead path within a much shorter timeout.
  Result<> confirm_on_path(const ReservationPath& path, ReservationKey key) {
    if (!record_reachability(path, path.port->read_reservation())) {
      return make_no_path_error();
    }
    return path.port->confirm_registration(key);
  }

  // A conflict says nothing about the other paths: this one may be unregistered, or may not be the
  // one that holds the reservation. It is the result only if no path succeeds.
  template <typename T, typename... Keys>
  Result<T> call_any_path(Result<T> (ReservationPort::*method)(Keys...), const Keys&... keys) {
    Failure failure = make_no_path_error();
    const std::vector<ReservationPath> paths = TRY(list_paths_in_order());
    for (const ReservationPath& path : paths) {
      if (path.is_failed && failure.value().code == kErrorFenced) {
        break;
      }
      Result<T> result = std::invoke(method, *path.port, keys...);
      record_reachability(path, result);
      if (result) {
        return result;
      }
      if (result.error().code == ETIMEDOUT) {
        timed_out_name_ = path.name;
        return add_context(result.error(), path.name);
      }
      if (failure.value().code == kErrorUnreachable) {
        failure = add_context(result.error(), path.name);
      }
    }
    return failure;
  }

  // Succeeds if one path does and the others are unreachable or unregistered.
  Result<> call_every_path(Result<> (ReservationPort::*method)(ReservationKey),
                           ReservationKey key) {
    Result<> outcome = make_no_path_error();
    const std::vector<ReservationPath> paths = TRY(list_paths_in_order());
    for (const ReservationPath& path : paths) {
      if (path.is_failed && outcome) {
        break;
      }
      const Result<> result = std::invoke(method, *path.port, key);
      if (result) {
        outcome = {};
        continue;
      }
      const Failure failure = add_context(result.error(), path.name);
      if (failure.value().code == kErrorUnreachable) {
        log_warning("skipping an unreachable path: {}", failure.value().to_string());
      } else if (failure.value().code != kErrorFenced) {
        return failure;
      } else if (!outcome) {
        outcome = failure;
      }
    }
    return outcome;
  }

  PathLister list_paths_;
  bool is_lio_;
  std::set<std::string> unreachable_names_;
  std::string timed_out_name_;  // The path of a preemption that may still be running.
  bool has_preempted_ = false;  // Since the last confirm_registration().
};

}  // namespace

std::unique_ptr<ReservationPort> create_multipath_port(PathLister list_paths, bool is_lio) {
  return std::make_unique<MultipathPort>(std::move(list_paths), is_lio);
}

}  // namespace rollfs

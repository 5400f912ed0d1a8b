#include "disk/multipath_reservations.h"

#include <algorithm>
#include <set>

#include "base/log.h"

namespace rollfs {
namespace {

Failure make_no_path_error() {
  return make_error(kErrorUnreachable, "no path to the device is usable");
}

// A preemption removes `key` from all paths at once. So if `witness` still has it after `path` was
// registered, no preemption has been undone. That holds only if the two registrations are separate,
// which a different key proves first: NVMe paths, for example, share one.
Result<> extend_registration(ReservationPort& witness, ReservationPort& path, ReservationKey key) {
  for (const ReservationKey path_key : {std::max<ReservationKey>(~key, 1), key}) {
    TRY(path.register_key(path_key));
    if (Result<> result = witness.confirm_registration(key); !result) {
      std::ignore = path.unregister_key(path_key);  // Otherwise the coordinator removes it.
      return result;
    }
  }
  return {};
}

class MultipathPort final : public ReservationPort {
 public:
  explicit MultipathPort(PathLister list_paths) : list_paths_(std::move(list_paths)) {}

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
    ReservationPort* witness = nullptr;
    std::vector<const ReservationPath*> new_paths;
    for (const ReservationPath& path : paths) {
      if (path.is_failed && witness != nullptr) {
        break;
      }
      if (const Result<> result = path.port->confirm_registration(key); result) {
        witness = path.port.get();
      } else if (result.error().code == kErrorFenced) {
        new_paths.push_back(&path);
      }
    }
    if (witness == nullptr && new_paths.empty()) {
      return make_no_path_error();
    }
    if (witness == nullptr) {
      return make_error(kErrorFenced, "no reachable path is registered with key {:#x}", key);
    }
    for (const ReservationPath* path : new_paths) {
      if (const Result<> result = extend_registration(*witness, *path->port, key); !result) {
        return make_error(kErrorFenced, "cannot register the path {}: {}", path->name,
                          result.error().to_string());
      }
      log_info("registered the path {}", path->name);
    }
    return {};
  }

  Result<> unregister_key(ReservationKey key) override {
    return call_every_path(&ReservationPort::unregister_key, key);
  }

  Result<> reserve(ReservationKey key) override {
    return call_any_path(&ReservationPort::reserve, key);
  }

  Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) override {
    return call_any_path(&ReservationPort::preempt_and_abort, key, victim);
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
      if (!result && result.error().code == kErrorUnreachable) {
        unreachable_names_.insert(path.name);
      } else {
        unreachable_names_.erase(path.name);
      }
      if (result) {
        return result;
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
  std::set<std::string> unreachable_names_;
};

}  // namespace

std::unique_ptr<ReservationPort> create_multipath_port(PathLister list_paths) {
  return std::make_unique<MultipathPort>(std::move(list_paths));
}

}  // namespace rollfs

#include "disk/multipath_reservations.h"

#include "base/log.h"

namespace rollfs {
namespace {

Failure make_no_path_error() {
  return make_error(kErrorUnreachable, "no path to the device is usable");
}

class MultipathPort final : public ReservationPort {
 public:
  explicit MultipathPort(PathLister list_paths) : list_paths_(std::move(list_paths)) {}

  Result<ReservationCapabilities> read_capabilities() override {
    return call_any_path(&ReservationPort::read_capabilities);
  }

  Result<bool> is_persistence_active() override {
    return call_any_path(&ReservationPort::is_persistence_active);
  }

  Result<> register_key(ReservationKey key) override {
    return call_every_path(&ReservationPort::register_key, key);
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

  Result<std::optional<ReservationKey>> read_reservation() override {
    return call_any_path(&ReservationPort::read_reservation);
  }

 private:
  // A conflict says nothing about the other paths: this one may be unregistered, or may not be the
  // one that holds the reservation. It is the result only if no path succeeds.
  template <typename T, typename... Keys>
  Result<T> call_any_path(Result<T> (ReservationPort::*method)(Keys...), Keys... keys) {
    Failure failure = make_no_path_error();
    const std::vector<ReservationPath> paths = TRY(list_paths_());
    for (const ReservationPath& path : paths) {
      Result<T> result = std::invoke(method, *path.port, keys...);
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
    const std::vector<ReservationPath> paths = TRY(list_paths_());
    for (const ReservationPath& path : paths) {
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
};

}  // namespace

std::unique_ptr<ReservationPort> create_multipath_port(PathLister list_paths) {
  return std::make_unique<MultipathPort>(std::move(list_paths));
}

}  // namespace rollfs

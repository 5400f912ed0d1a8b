#include "fuse/operations/kernel_retries.h"

#include "base/scope_exit.h"

namespace rollfs {
namespace {

constexpr Duration kRetryTimeout = 1s;
constexpr Duration kExtendedRetryTimeout = 60s;

}  // namespace

bool KernelRetries::is_retrying(uint32_t thread_id, NameView name) const {
  const auto found = retries_.find(thread_id);
  return found != retries_.end() &&
         std::count(found->second.names.begin(), found->second.names.end(), name) > 0;
}

bool KernelRetries::is_retried_target(uint32_t thread_id, NameView name) const {
  if (!expects_lookups(thread_id)) {
    return false;
  }
  const std::optional<Name>& source = retries_.at(thread_id).found_name;
  return source && name != *source;
}

bool KernelRetries::has_unfinished_renames() const {
  return pending_freeze_count_ > 0 || std::ranges::any_of(retries_, [&](const auto& entry) {
           const Retry& retry = entry.second;
           const TimePoint end_time = retry.start_time + kRetryTimeout;
           return retry.freeze ||
                  (retry.is_known_rename && !retry.names.empty() && loop_.get_time() < end_time);
         });
}

void KernelRetries::begin_retry(uint32_t thread_id, std::initializer_list<NameView> names,
                                std::optional<InodeId> found_file) {
  end_retry(thread_id);
  // All callers outside the PID namespace share the identifier 0.
  if (found_file && thread_id == 0) {
    filesystem_.drop_references(*found_file, 1);
    found_file.reset();
  }
  Retry& retry = retries_[thread_id] = {.found_file = found_file, .start_time = loop_.get_time()};
  for (const NameView name : names) {
    retry.names.push_back({name.parent, std::string(name.text)});
  }
  start_timeout(thread_id, kRetryTimeout);
}

Task<Result<>> KernelRetries::lock_parents(uint32_t thread_id, std::set<InodeId> parents) {
  Retry retry = std::move(retries_.extract(thread_id).mapped());
  ++pending_freeze_count_;
  const ScopeExit finish_freeze([this] { --pending_freeze_count_; });
  retry.freeze = CO_TRY(co_await filesystem_.lock_subdirectories(parents));
  retry.frozen_parents = std::move(parents);
  retries_[thread_id] = std::move(retry);
  start_timeout(thread_id, kRetryTimeout);
  co_return {};
}

void KernelRetries::prepare_change(uint32_t thread_id, const std::set<InodeId>& parents) {
  if (const auto found = retries_.find(thread_id);
      found != retries_.end() && !std::ranges::includes(found->second.frozen_parents, parents)) {
    found->second.freeze = nullptr;
  }
}

std::optional<InodeId> KernelRetries::record_lookup(uint32_t thread_id, NameView name, bool exists,
                                                    bool is_revalidation) {
  const auto found = retries_.find(thread_id);
  if (found == retries_.end()) {
    return std::nullopt;
  }
  Retry& retry = found->second;
  const bool is_retried_name = is_retrying(thread_id, name);
  if (exists) {
    if (is_retried_name && !retry.found_name) {
      retry.found_name = {name.parent, std::string(name.text)};
    } else if (is_retried_name && is_retried_target(thread_id, name) && !is_revalidation) {
      retry.names.clear();  // The kernel may end the call without a further request.
    }
    return std::nullopt;
  }
  const std::optional<InodeId> file =
      is_retried_name ? std::exchange(retry.found_file, std::nullopt) : std::nullopt;
  // A rename continues if only its target is absent.
  if (file || retry.found_file ||
      (!is_revalidation && (!retry.found_name || name == *retry.found_name))) {
    end_retry(thread_id);
  }
  return file;
}

void KernelRetries::end_retry(uint32_t thread_id) {
  if (const auto retry = retries_.extract(thread_id)) {
    if (const std::optional<InodeId> file = retry.mapped().found_file) {
      filesystem_.drop_references(*file, 1);
    }
  }
}

void KernelRetries::end_all_retries() {
  while (!retries_.empty()) {
    end_retry(retries_.begin()->first);
  }
}

void KernelRetries::extend_timeout(uint32_t thread_id) {
  retries_.at(thread_id).is_known_rename = true;
  start_timeout(thread_id, kExtendedRetryTimeout);
}

void KernelRetries::start_timeout(uint32_t thread_id, Duration timeout) {
  const TimePoint expiry = retries_.at(thread_id).expiry = loop_.get_time() + timeout;
  expiries_.spawn(expire_retry(thread_id, expiry));
}

Task<> KernelRetries::expire_retry(uint32_t thread_id, TimePoint expiry) {
  co_await sleep_until(expiry);
  if (is_retrying(thread_id) && retries_.at(thread_id).expiry == expiry) {
    end_retry(thread_id);
  }
}

}  // namespace rollfs

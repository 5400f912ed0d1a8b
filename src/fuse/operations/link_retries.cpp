#include "fuse/operations/link_retries.h"

namespace rollfs {
namespace {

// Twice the longest stall.
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kExpectedRetryDuration = 1s;
// The path of the target can have 40 symbolic links, each with two lookups.
constexpr size_t kMaxLookupCount = 96;

}  // namespace

void LinkRetries::begin_retry(const fuse_in_header& header, NameView target) {
  const TimePoint now = loop_.get_time();
  std::erase_if(retries_, [&](const auto& entry) { return entry.second.expiry <= now; });
  retries_[header.pid] = {
      header.unique, {target.parent, std::string(target.text)}, now + kRetryTimeout};
}

void LinkRetries::record_lookup(uint32_t thread_id, InodeId parent, std::string_view name,
                                InodeId id) {
  const auto found = retries_.find(thread_id);
  if (found == retries_.end()) {
    return;
  }
  if (found->second.expiry <= loop_.get_time()) {
    retries_.erase(found);
    return;
  }
  std::vector<Source>& lookups = found->second.lookups;
  lookups.insert(lookups.begin(), {parent, std::string(name), id});
  lookups.resize(std::min(lookups.size(), kMaxLookupCount));
}

bool LinkRetries::has_recent_retry() const {
  return std::ranges::any_of(retries_, [&](const auto& entry) {
    return entry.second.expiry - kRetryTimeout + kExpectedRetryDuration > loop_.get_time();
  });
}

std::optional<LinkRetries::Source> LinkRetries::end_retry(const fuse_in_header& header, InodeId id,
                                                          NameView target) {
  const auto retry = retries_.extract(header.pid);
  if (!retry || retry.mapped().request_id == header.unique || target != retry.mapped().target) {
    return std::nullopt;
  }
  const auto source = std::ranges::find(retry.mapped().lookups, id, &Source::id);
  return source == retry.mapped().lookups.end() ? Source{} : *source;
}

}  // namespace rollfs

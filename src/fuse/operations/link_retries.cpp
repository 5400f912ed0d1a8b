#include "fuse/operations/link_retries.h"

namespace rollfs {
namespace {

// Twice the longest stall.
constexpr Duration kRetryTimeout = 60s;

}  // namespace

void LinkRetries::begin_retry(uint32_t thread_id, NameView target) {
  const TimePoint now = loop_.get_time();
  std::erase_if(retries_, [&](const auto& entry) { return entry.second.expiry <= now; });
  retries_[thread_id] = {{target.parent, std::string(target.text)}, now + kRetryTimeout};
}

void LinkRetries::record_lookup(uint32_t thread_id, InodeId parent, std::string_view name,
                                InodeId id) {
  const auto found = retries_.find(thread_id);
  if (found == retries_.end()) {
    return;
  }
  std::optional<Source>& source = found->second.source;
  if (!source || (source->parent == parent && source->name == name)) {
    source = {parent, std::string(name), id};
  } else if (id != InodeId{}) {
    source = Source{};  // The retry has ended without a LINK, since one would find no second file.
  }
}

std::optional<LinkRetries::Source> LinkRetries::end_retry(uint32_t thread_id, NameView target) {
  const auto retry = retries_.extract(thread_id);
  if (!retry || target != retry.mapped().target) {
    return std::nullopt;
  }
  return retry.mapped().source.value_or(Source{});
}

}  // namespace rollfs

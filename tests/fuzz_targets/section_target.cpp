// The sections of a handover that a sample state lacks. Mutation would not find their tags.
#include "base/saved_state.h"
#include "fuzz_targets/fuzz_target.h"
#include "node/handover_format.h"

namespace rollfs {
namespace {

constexpr size_t kMaxSeedSize = 64;

// The section is critical, so the state is rejected unless a component reads it.
Bytes prepend_section(ByteSpan state, const std::string& tag, ByteSpan content) {
  StateWriter writer(kBaseHandoverFormat);
  writer.write(detail::StateFragment{.tag = tag, .is_critical = true, .size = content.size()});
  const Bytes fragment = writer.take_state()->bytes;
  const size_t list_size = ByteReader(state.last(sizeof(Le32))).read<Le32>();
  const ByteSpan values = state.first(state.size() - sizeof(Le32) - list_size);
  ByteReader list(state.subspan(values.size(), list_size));
  const uint32_t fragment_count = list.read<Le32>();
  return concatenate_bytes(content, values, Le32(fragment_count + 1), fragment,
                           list.get_remaining(), Le32(list_size + fragment.size()));
}

}  // namespace

FuzzTarget make_section_target(const std::shared_ptr<const Bytes>& state,
                               const std::vector<std::string>& tags,
                               const std::function<Result<>(Bytes)>& restore_state) {
  std::vector<FuzzTarget> parts;
  for (const std::string& tag : tags) {
    const auto run_input = [=](ByteSpan content) {
      return restore_state(prepend_section(*state, tag, content));
    };
    // Zeros encode empty containers and default values.
    Bytes seed;
    while (seed.size() < kMaxSeedSize && !run_input(seed)) {
      seed.emplace_back();
    }
    parts.push_back({run_input, {seed}});
  }
  return combine_targets(std::move(parts));
}

}  // namespace rollfs

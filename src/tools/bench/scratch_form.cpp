#include "tools/bench/scratch_form.h"

#include <fmt/format.h>

#include <algorithm>

namespace rollfs {
namespace {

// Indexed by ScratchForm.
constexpr std::array<std::string_view, 3> kScratchFormNames = {"unlink-first", "write-first",
                                                               "mixed"};

struct WeightedSequence {
  uint64_t mixed_percentage = 0;
  ScratchSequence sequence;
};

// The first elements are indexed by ScratchForm.
constexpr auto kSequences = std::to_array<WeightedSequence>({
    {30, {.unlinks_before_write = true}},
    {30, {}},
    {15,
     {.kind = FarmKind::kWriteOnlyScratch,
      .open_flags = O_WRONLY | O_CREAT | O_TRUNC,
      .reads_after_reopen = true}},
    {10, {.kind = FarmKind::kChmodScratch, .unlinks_before_write = true, .changes_mode = true}},
    {10,
     {.kind = FarmKind::kReopenedScratch,
      .reads_after_reopen = true,
      .closes_before_reopen = true}},
    {4, {.kind = FarmKind::kLastingScratch, .keeps_name = true}},
    {1, {.kind = FarmKind::kOwnDirectoryScratch, .has_own_directory = true}},
});

}  // namespace

std::string_view get_scratch_form_name(ScratchForm form) {
  return kScratchFormNames.at(static_cast<size_t>(form));
}

Result<ScratchForm> parse_scratch_form(std::string_view name) {
  const auto* const match = std::ranges::find(kScratchFormNames, name);
  if (match == kScratchFormNames.end()) {
    return make_error(EINVAL, "invalid scratch form '{}': expected one of {}", name,
                      fmt::join(kScratchFormNames, ", "));
  }
  return static_cast<ScratchForm>(match - kScratchFormNames.begin());
}

const ScratchSequence& select_scratch_sequence(ScratchForm form, BenchRandom& random) {
  if (form != ScratchForm::kMixed) {
    return kSequences.at(static_cast<size_t>(form)).sequence;
  }
  size_t index = 0;
  for (uint64_t percentile = random.generate_below(100);
       percentile >= kSequences.at(index).mixed_percentage; ++index) {
    percentile -= kSequences.at(index).mixed_percentage;
  }
  return kSequences.at(index).sequence;
}

}  // namespace rollfs

// The call sequences with which the farm workload makes its scratch files.
#pragma once

#include <fcntl.h>

#include "tools/bench/farm_operation.h"

namespace rollfs {

enum class ScratchForm : uint8_t { kUnlinkFirst, kWriteFirst, kMixed };

std::string_view get_scratch_form_name(ScratchForm form);
Result<ScratchForm> parse_scratch_form(std::string_view name);

// The differences from: create, write, unlink, read back, close.
struct ScratchSequence {
  FarmKind kind = FarmKind::kLocalScratch;
  int open_flags = O_RDWR | O_CREAT | O_EXCL;
  bool unlinks_before_write = false;
  bool changes_mode = false;          // Calls fchmod() after the create.
  bool reads_after_reopen = false;    // Opens a second descriptor after the write.
  bool closes_before_reopen = false;  // Closes the first descriptor before that.
  bool keeps_name = false;            // The name lasts for ExpiringFiles::kLifetime.
  bool has_own_directory = false;
};

// Only the mixed form draws from `random`.
const ScratchSequence& select_scratch_sequence(ScratchForm form, BenchRandom& random);

}  // namespace rollfs

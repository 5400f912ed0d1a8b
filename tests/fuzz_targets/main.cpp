// The libFuzzer entry points.
// Usage: rollfs_fuzzer --list
//        rollfs_fuzzer --target=NAME [--seeds=DIRECTORY] [LIBFUZZER_ARGUMENT...]
// --seeds writes the seeds before libFuzzer starts.
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "fuzz_targets/fuzz_target.h"

namespace rollfs {
namespace {

FuzzTarget selected_target;

void write_seeds(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  for (size_t index = 0; index < selected_target.seeds.size(); ++index) {
    std::ofstream(directory / fmt::format("seed-{}", index), std::ios::binary)
        << as_text(selected_target.seeds[index]);
  }
}

// libFuzzer ignores the arguments that start with two dashes.
void apply_argument(std::string_view argument) {
  for (const FuzzTargetFactory& factory : list_fuzz_targets()) {
    if (argument == "--list") {
      fmt::print("{}\n", factory.name);
    } else if (argument == fmt::format("--target={}", factory.name)) {
      selected_target = factory.make_target();
    }
  }
  if (argument == "--list") {
    std::exit(EXIT_SUCCESS);
  }
  if (constexpr std::string_view kOption = "--seeds="; argument.starts_with(kOption)) {
    write_seeds(argument.substr(kOption.size()));
  }
}

}  // namespace
}  // namespace rollfs

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  for (const char* argument : std::span(*arguments, *argument_count)) {
    rollfs::apply_argument(argument);
  }
  if (!rollfs::selected_target.run_input) {
    fmt::print(stderr, "error: pass --target=NAME, with a name that --list prints\n");
    std::exit(EXIT_FAILURE);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = rollfs::selected_target.run_input(std::as_bytes(std::span(data, size)));
  return 0;
}
// NOLINTEND(readability-identifier-naming)

#include "cli/upgrade_convert_command.h"

#include <fmt/format.h>

#include "node/admin/format_conversion.h"
#include "runtime/reactor.h"

namespace rollfs {
namespace {

struct ConvertArguments {
  std::string disk_location;
  std::vector<std::string> option_lists;
};

Task<Result<>> convert_and_report(Environment environment, NodeOptions options) {
  const auto print_percent = [last_percent = uint32_t{0}](uint32_t percent) mutable {
    if (percent != std::exchange(last_percent, percent)) {
      fmt::print(stderr, "{}% converted\n", percent);
    }
  };
  const ConversionOutcome outcome =
      CO_TRY(co_await convert_volume(environment, std::move(options), print_percent));
  fmt::print("{}\n", outcome == ConversionOutcome::kAlreadyConverted
                         ? "the volume already has disk format 2"
                         : "converted the volume to disk format 2; to give its old data checksums, "
                           "mount it and run `rollfs scrub start MOUNTPOINT --add-checksums`");
  co_return {};
}

Result<> run_convert(const ConvertArguments& arguments) {
  const MountOptions mount_options =
      TRY(parse_mount_options(fmt::format("{}", fmt::join(arguments.option_lists, ","))));
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const Environment environment = reactor->get_environment();
  const Result<> result = reactor->run(convert_and_report(
      environment, {.open_disk = make_disk_opener(environment, arguments.disk_location),
                    .mount = mount_options}));
  return result ? result : add_context(result.error(), arguments.disk_location);
}

}  // namespace

void add_upgrade_convert_command(CLI::App& parent, CommandAction& action) {
  const auto arguments = std::make_shared<ConvertArguments>();
  CLI::App* command = parent.add_subcommand(
      "convert", "Convert an unmounted or crashed volume from disk format 1 to format 2");
  command->add_option("DISK", arguments->disk_location, kDiskArgumentDescription)->required();
  command
      ->add_option("-o,--options", arguments->option_lists,
                   "Comma-separated, as for `rollfs mount`: listen=HOST:PORT, cache_size=SIZE, "
                   "adopt_device")
      ->allow_extra_args(false);
  command->footer(
      "Releases before 1.3.0 refuse the converted volume. After an interruption, run it again.\n\n"
      "Example:\n  rollfs upgrade convert /dev/mapper/farm");
  bind_action(*command, action, run_convert, arguments);
}

}  // namespace rollfs

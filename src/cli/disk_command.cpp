#include "cli/disk_command.h"

#include <csignal>
#include <cstdio>

#include "base/heap.h"
#include "base/parse.h"
#include "cli/disk_check_command.h"
#include "cli/parsed_option.h"
#include "disk/control_client.h"
#include "runtime/reactor.h"
#include "tools/disk_server/disk_server.h"

namespace rollfs {
namespace {

Result<> serve_disk(const DiskServerOptions& options) {
  retain_freed_memory();
  // Blocked before the threads start, so that only sigwait() receives them.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  CHECK(pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr) == 0);

  const std::unique_ptr<DiskServer> server = TRY(DiskServer::start(options));
  fmt::print("listening on {}\n", server->get_url());
  std::fflush(stdout);
  int signal_number = 0;
  CHECK(sigwait(&stop_signals, &signal_number) == 0);
  return {};
}

struct GrowArguments {
  std::string url;
  uint64_t size = 0;
  std::string key_file;
};

Result<> run_disk_grow(const GrowArguments& arguments) {
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  DiskControlClient client(reactor->get_environment(), arguments.url, arguments.key_file);
  return reactor->run(client.grow_disk(arguments.size));
}

void add_disk_grow_command(CLI::App& disk, CommandAction& action) {
  const auto arguments = std::make_shared<GrowArguments>();
  CLI::App* command = disk.add_subcommand("grow", "Enlarge the image of a running stand-in");
  command->add_option("URL", arguments->url, "tcp://HOST:PORT")->required();
  add_parsed_option(*command, "--size", arguments->size, parse_size,
                    "New size, which a later `disk serve` needs too")
      ->required();
  command->add_option("--key-file", arguments->key_file,
                      "File with the access key (default: $ROLLFS_DISK_KEY_FILE)");
  command->footer("Example:\n  rollfs disk grow tcp://127.0.0.1:7600 --size 400T");
  bind_action(*command, action, run_disk_grow, arguments);
}

}  // namespace

void add_disk_command(CLI::App& app, CommandAction& action) {
  const auto options = std::make_shared<DiskServerOptions>();
  CLI::App* disk = app.add_subcommand("disk", "Check a shared disk, or run the stand-in for one");
  disk->require_subcommand(1);
  add_disk_check_command(*disk, action);
  add_disk_grow_command(*disk, action);
  CLI::App* command = disk->add_subcommand("serve", "Serve a sparse image over TCP until SIGTERM");
  command
      ->add_option("IMAGE_DIRECTORY", options->image_directory,
                   "Directory of the image; created if missing")
      ->required();
  add_parsed_option(*command, "--size", options->geometry.size, parse_size,
                    "Size of the disk, such as 200T")
      ->required();
  command->add_option("--sector-size", options->geometry.sector_size, "512 or 4096")
      ->capture_default_str();
  add_parsed_option(*command, "--listen", options->listen_address, parse_address,
                    "HOST:PORT; port 0 selects a free port")
      ->default_str(options->listen_address.to_string());
  command->add_option("--key-file", options->key_file,
                      "File with the access key (default: $ROLLFS_DISK_KEY_FILE); required unless "
                      "HOST is a loopback address");
  add_parsed_option(*command, "--latency", options->latency, parse_duration,
                    "Delay of every command, such as 500us");
  add_parsed_option(*command, "--jitter", options->jitter, parse_duration,
                    "Maximum additional random delay of every command");
  command
      ->add_option("--threads", options->thread_count,
                   "Threads for small commands, and as many again for bulk transfers")
      ->capture_default_str();
  command->footer(
      "Example:\n  rollfs disk serve /srv/image --size 200T --listen 127.0.0.1:7600 "
      "--latency 500us");
  bind_action(*command, action, serve_disk, options);
}

}  // namespace rollfs

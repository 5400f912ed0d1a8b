#include "cli/disk_command.h"

#include <csignal>
#include <cstdio>

#include "base/heap.h"
#include "base/parse.h"
#include "cli/disk_check_command.h"
#include "cli/parsed_option.h"
#include "cli/port_options.h"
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

// Each subcommand sets the fields that it uses.
struct ControlArguments {
  std::string url;
  std::string key_file;
  uint64_t size = 0;
  PortLimits limits;
};

using ControlRequest = Task<Result<>> (*)(DiskControlClient&, const ControlArguments&);

template <ControlRequest kRequest>
Result<> run_control_request(const ControlArguments& arguments) {
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  DiskControlClient client(reactor->get_environment(), arguments.url, arguments.key_file);
  return reactor->run(kRequest(client, arguments));
}

Task<Result<>> request_growth(DiskControlClient& client, const ControlArguments& arguments) {
  return client.grow_disk(arguments.size);
}

Task<Result<>> request_limits(DiskControlClient& client, const ControlArguments& arguments) {
  return client.set_limits(arguments.limits);
}

Task<Result<>> request_statistics(DiskControlClient& client,
                                  const ControlArguments& /*arguments*/) {
  print_disk_statistics(CO_TRY(co_await client.get_statistics()));
  co_return {};
}

void add_control_commands(CLI::App& disk, CommandAction& action) {
  const auto arguments = std::make_shared<ControlArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Result<> (*run)(const ControlArguments&)) -> CLI::App& {
    CLI::App& command = *disk.add_subcommand(name, description);
    command.add_option("URL", arguments->url, "tcp://HOST:PORT")->required();
    command.add_option("--key-file", arguments->key_file,
                       "File with the access key (default: $ROLLFS_DISK_KEY_FILE)");
    bind_action(command, action, run, arguments);
    return command;
  };
  CLI::App& grow = add_command("grow", "Enlarge the image of a running stand-in",
                               run_control_request<request_growth>);
  add_parsed_option(grow, "--size", arguments->size, parse_size,
                    "New size, which a later `disk serve` needs too")
      ->required();
  grow.footer("Example:\n  rollfs disk grow tcp://127.0.0.1:7600 --size 400T");

  CLI::App& limit = add_command("limit", "Replace both limits of a running stand-in",
                                run_control_request<request_limits>);
  add_limit_options(limit, "--", arguments->limits);
  limit.footer("Example:\n  rollfs disk limit tcp://127.0.0.1:7600 --bandwidth 200M --iops 20K");

  add_command("stats", "Print the counters of a running stand-in as JSON",
              run_control_request<request_statistics>)
      .footer("Example:\n  rollfs disk stats tcp://127.0.0.1:7600");
}

}  // namespace

void add_disk_command(CLI::App& app, CommandAction& action) {
  const auto options = std::make_shared<DiskServerOptions>();
  CLI::App* disk = app.add_subcommand("disk", "Check a shared disk, or run the stand-in for one");
  disk->require_subcommand(1);
  add_disk_check_command(*disk, action);
  add_control_commands(*disk, action);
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
  add_limit_options(*command, "--", options->limits);
  PortRole& role = options->geometry.role;
  CLI::Option* port_count = command->add_option_function<uint32_t>(
      "--port-count", [&role](uint32_t count) { role.count = count; },
      "Number of servers that share the disk; clients list them as tcp://HOST:PORT+HOST:PORT");
  command
      ->add_option_function<uint32_t>(
          "--port-index", [&role](uint32_t index) { role.index = index; },
          "Position of this server in that list, from 0")
      ->needs(port_count);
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

#include "cli/node_command.h"

#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

struct NodeArguments {
  std::string mountpoint;
  std::string node;
};

Result<nlohmann::json> send_node_command(std::string_view command, const NodeArguments& arguments) {
  return call_daemon(arguments.mountpoint, {{"command", command}, {"node", arguments.node}},
                     kClusterCommandTimeout);
}

Result<> run_evict(const NodeArguments& arguments) {
  const nlohmann::json member = TRY(send_node_command(kEvictNodeCommand, arguments));
  fmt::print("evicted node {} ({})\n", member.at("node_id").get<int>(),
             member.at("name").get<std::string>());
  return {};
}

Result<> run_forget(const NodeArguments& arguments) {
  TRY(send_node_command(kForgetNodeCommand, arguments));
  fmt::print("forgot node {}\n", arguments.node);
  return {};
}

Result<> run_end_quarantine(const NodeArguments& arguments) {
  TRY(send_node_command(kEndQuarantineCommand, arguments));
  fmt::print("ended all quarantines\n");
  return {};
}

void add_node_arguments(CLI::App& command, CommandAction& action,
                        Result<> (*run)(const NodeArguments&), const std::string& description) {
  const auto arguments = std::make_shared<NodeArguments>();
  command.add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command.add_option("NODE", arguments->node, description)->required();
  bind_action(command, action, run, arguments);
}

}  // namespace

void add_node_command(CLI::App& app, CommandAction& action) {
  CLI::App* parent = app.add_subcommand("node", "Evict a member, or clean up after a failed node");
  parent->require_subcommand(1);

  CLI::App* evict = parent->add_subcommand("evict", "Fence a member and recover its log and locks");
  add_node_arguments(*evict, action, run_evict, "The name or the node_id of a member");
  evict->footer(
      "The member loses its file locks and its unwritten data, and rejoins if it still runs.\n\n"
      "Example:\n  rollfs node evict /mnt/farm render17:/mnt/farm");

  CLI::App* forget =
      parent->add_subcommand("forget", "Stop an absent node from blocking a version change");
  add_node_arguments(*forget, action, run_forget, "A name from `rollfs upgrade status`");
  forget->footer("Example:\n  rollfs node forget /mnt/farm render17:/mnt/farm");

  CLI::App* end = parent->add_subcommand(
      "end-quarantine", "Reuse the space that the writes of failed nodes may still hit");
  const auto arguments = std::make_shared<NodeArguments>();
  end->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  bind_action(*end, action, run_end_quarantine, arguments);
  end->footer(
      "A quarantine ends by itself after one hour. End it sooner only if the array holds no\n"
      "command of a failed node or path, since such a command would overwrite newer data.\n\n"
      "Example:\n  rollfs node end-quarantine /mnt/farm");
}

}  // namespace rollfs

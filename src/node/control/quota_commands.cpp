#include "node/control/quota_commands.h"

#include "fs/quota/quota_service.h"
#include "node/control/control_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using QuotaHandler = Task<Result<Json>> (*)(QuotaService&, const Json& request);

Json encode_key(QuotaKey key) {
  return {{"type", kQuotaTypeNames.at(static_cast<size_t>(key.type))}, {"id", key.id}};
}

int64_t to_size(int64_t block_count) { return block_count * static_cast<int64_t>(kBlockSize); }

Json encode_report(const QuotaReport& report) {
  const QuotaAmount limit = report.limit.value_or(QuotaLimit().amount);
  Json output = encode_key(report.key);
  output.update(
      {{"path", report.path.empty() ? Json() : Json(report.path)},
       {"used_bytes", to_size(std::max<int64_t>(report.used.block_count, 0))},
       {"used_inodes", std::max<int64_t>(report.used.inode_count, 0)},
       {"max_bytes", limit.block_count == kUnlimited ? Json() : Json(to_size(limit.block_count))},
       {"max_inodes", limit.inode_count == kUnlimited ? Json() : Json(limit.inode_count)},
       {"is_being_assigned", report.is_being_assigned}});
  return output;
}

Json encode_reports(const std::vector<QuotaReport>& reports) {
  Json list = Json::array();
  std::ranges::transform(reports, std::back_inserter(list), encode_report);
  return list;
}

Result<QuotaTarget> decode_target(const Json& request) {
  const auto name = TRY(get_control_argument<std::string>(request, "type"));
  const auto id = TRY(get_control_argument<uint64_t>(request, "id"));
  const size_t index = std::ranges::find(kQuotaTypeNames, name) - kQuotaTypeNames.begin();
  const auto type = static_cast<QuotaType>(index);
  if (index == kQuotaTypeNames.size() || (type != QuotaType::kProject && id > UINT32_MAX)) {
    return make_error(EINVAL, "there is no {} with the ID {}", name, id);
  }
  return QuotaTarget{type, id};
}

Result<std::optional<int64_t>> decode_limit(const Json& request, const std::string& name) {
  if (!request.contains(name)) {
    return std::nullopt;
  }
  const auto count = TRY(get_control_argument<uint64_t>(request, name));
  return std::min<uint64_t>(count, kUnlimited);
}

Task<Result<Json>> handle_get(QuotaService& quotas, const Json& request) {
  const QuotaTarget target = CO_TRY(decode_target(request));
  const bool is_exact = co_await quotas.try_collect_usage();
  Json output = encode_report(CO_TRY(co_await quotas.read_report(target)));
  output["is_exact"] = is_exact;
  co_return output;
}

Task<Result<Json>> handle_set(QuotaService& quotas, const Json& request) {
  const QuotaTarget target = CO_TRY(decode_target(request));
  LimitChange change;
  change.block_count = CO_TRY(decode_limit(request, "block_count"));
  change.inode_count = CO_TRY(decode_limit(request, "inode_count"));
  CO_TRY(co_await quotas.set_limit(target, change));
  co_return co_await handle_get(quotas, request);
}

Task<Result<Json>> handle_delete(QuotaService& quotas, const Json& request) {
  if (request.contains("project_id")) {
    const auto id = CO_TRY(get_control_argument<uint64_t>(request, "project_id"));
    if (id > UINT32_MAX) {
      co_return make_error(EINVAL, "there is no project with the ID {}", id);
    }
    CO_TRY(co_await quotas.delete_project_limit(id));
    co_return Json::object();
  }
  const QuotaTarget target = CO_TRY(decode_target(request));
  CO_TRY(co_await quotas.delete_limit(target));
  co_return Json::object();
}

Task<Result<Json>> handle_list(QuotaService& quotas, const Json& request) {
  const bool includes_unlimited = CO_TRY(get_control_argument<bool>(request, "includes_unlimited"));
  const bool is_exact = co_await quotas.try_collect_usage();
  const std::vector<QuotaReport> reports = CO_TRY(co_await quotas.read_reports(includes_unlimited));
  co_return Json{{"quotas", encode_reports(reports)}, {"is_exact", is_exact}};
}

Task<Result<Json>> handle_check(QuotaService& quotas, const Json& request) {
  const bool repairs = CO_TRY(get_control_argument<bool>(request, "repairs"));
  const CheckedAccounts accounts = CO_TRY(co_await quotas.check_accounts(repairs));
  Json output{{"account_count", accounts.size()},
              {"busy_accounts", Json::array()},
              {"wrong_accounts", Json::array()}};
  for (const auto& [key, account] : accounts) {
    if (account.is_busy || account.is_wrong()) {
      Json entry = encode_key(key);
      entry.update({{"used_bytes", to_size(account.counted.block_count)},
                    {"used_inodes", account.counted.inode_count},
                    {"scanned_bytes", to_size(account.scanned.block_count)},
                    {"scanned_inodes", account.scanned.inode_count}});
      output[account.is_busy ? "busy_accounts" : "wrong_accounts"].push_back(std::move(entry));
    }
  }
  co_return output;
}

Task<Result<Json>> handle_summary(QuotaService& quotas, const Json& /*request*/) {
  const SpaceSummary summary = co_await quotas.read_summary();
  Json output = Json::object();
  if (const std::optional<SpaceUsage>& usage = summary.usage) {
    output["space"] = {{"max_bytes", usage->total_blocks * kBlockSize},
                       {"used_bytes", (usage->total_blocks - usage->free_blocks) * kBlockSize},
                       {"max_inodes", usage->total_inodes},
                       {"used_inodes", usage->total_inodes - usage->free_inodes}};
  }
  if (summary.quotas) {
    output["quotas"] = encode_reports(*summary.quotas);
  }
  co_return output;
}

Task<Result<>> store_answer(QuotaHandler handler, const Json& request, Json& output,
                            ClusterFilesystem& filesystem) {
  output = CO_TRY(co_await handler(filesystem.get_quotas(), request));
  co_return {};
}

Task<Result<Json>> run_handler(Node& node, QuotaHandler handler, ControlRequest request) {
  Json output;
  CO_TRY(co_await node.run_with_filesystem(
      std::bind_front(store_answer, handler, std::cref(request.message), std::ref(output))));
  co_return output;
}

Task<Result<Json>> handle_own_quota(Node& node, ControlRequest request) {
  const QuotaTarget target = TRY(decode_target(request.message));
  if (target.type != QuotaType::kUser || target.id != request.user_id) {
    return make_error(EACCES, "user {} may read only its own quota; `df` shows that of a directory",
                      request.user_id);
  }
  return run_handler(node, handle_get, std::move(request));
}

}  // namespace

void add_quota_commands(ControlCommandTable& commands, Node& node) {
  commands.emplace(make_public_command_name(kQuotaGetCommand),
                   std::bind_front(handle_own_quota, std::ref(node)));
  for (const auto& [name, handler] : {std::pair(kQuotaSetCommand, &handle_set),
                                      {kQuotaGetCommand, handle_get},
                                      {kQuotaDeleteCommand, handle_delete},
                                      {kQuotaListCommand, handle_list},
                                      {kQuotaCheckCommand, handle_check},
                                      {kSpaceSummaryCommand, handle_summary}}) {
    commands.emplace(name, std::bind_front(run_handler, std::ref(node), handler));
  }
}

}  // namespace rollfs

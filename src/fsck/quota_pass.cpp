#include "format/system_files.h"
#include "fsck/passes.h"
#include "fsck/repair_allocator.h"
#include "fsck/repair_passes.h"

namespace rollfs {
namespace {

using ChildPath = std::vector<size_t>;

bool is_on_path(QuotaKey key, const ChildPath& path) {
  size_t depth = 0;
  return std::ranges::all_of(
      path, [&](size_t index) { return QuotaNode::get_child_index(key, depth++) == index; });
}

// Adds the accounts of the subtree to `context.quota_totals`.
Task<Result<>> check_quota_node(CheckContext& context, RecordNumber number, ChildPath path,
                                std::set<RecordNumber>& visited_records) {
  if (path.size() > QuotaNode::kMaxDepth || !visited_records.insert(number).second) {
    co_return make_error(kErrorCorrupt, "it has two parents, or is too deep in the table");
  }
  const Metadata sector = CO_TRY(co_await (
      number == kSystemRecord ? read_system_sector(context) : context.reader.read_record(number)));
  const QuotaNode node = CO_TRY(decode_quota_record(number, sector, context.superblock));
  for (const auto& [key, account] : node.accounts) {
    if (!is_on_path(key, path)) {
      co_return make_error(kErrorCorrupt, "{} belongs elsewhere in the table", key.to_string());
    }
    QuotaShare& total = context.quota_totals[key];
    total.delta += account.used;
    total.grant += -account.granted;
  }
  path.emplace_back();
  for (const RecordNumber child : node.children) {
    if (child != 0) {
      context.claim_units(UnitKind::kRecord, child, 1, Owner::from_inode(kSystemRecord));
      CO_TRY(co_await context.report_damage(
          "quota record", child, check_quota_node(context, child, path, visited_records)));
    }
    ++path.back();
  }
  co_return {};
}

using QuotaNodes = std::map<RecordNumber, QuotaNode>;

Result<> insert_account(QuotaNodes& nodes, RepairAllocator& allocator, QuotaKey key,
                        QuotaAmount used) {
  QuotaNode* node = &nodes[kSystemRecord];
  for (size_t depth = 0; node->accounts.size() == QuotaNode::kCapacity; ++depth) {
    RecordNumber& child = node->children.at(QuotaNode::get_child_index(key, depth));
    if (child == 0) {
      child = TRY(allocator.allocate_units(UnitKind::kRecord, 1)).first;
    }
    node = &nodes[child];
  }
  node->accounts[key].used = used;
  return {};
}

}  // namespace

Task<Result<>> check_quotas(CheckContext& context) {
  std::set<RecordNumber> visited_records;
  if (co_await read_system_sector(context)) {  // Else check_system_files() reports it.
    CO_TRY(co_await context.report_damage(
        "quota record", kSystemRecord,
        check_quota_node(context, kSystemRecord, {}, visited_records)));
  }
  for (const auto& [key, used] : context.quota_usage) {
    context.quota_totals.try_emplace(key);
  }
  for (const auto& [key, total] : context.quota_totals) {
    if (const QuotaAmount used = context.quota_usage[key]; used != total.delta) {
      context.add_problem("quota of {}: it owns {} blocks and {} inodes, but {} and {} are counted",
                          key.to_string(), used.block_count, used.inode_count,
                          total.delta.block_count, total.delta.inode_count);
    }
    if (!total.grant.is_zero()) {
      context.add_problem("quota of {}: the grants of the slots are off by {} blocks and {} inodes",
                          key.to_string(), total.grant.block_count, total.grant.inode_count);
    }
  }
  co_return {};
}

Task<Result<>> rebuild_quota_table(RepairContext& context) {
  RepairAllocator allocator(context);
  QuotaNodes nodes;
  for (const auto& [key, used] : context.quota_usage) {
    if (!used.is_zero() && !insert_account(nodes, allocator, key, used)) {
      context.slot_entries.push_back(encode_quota_counter({key, 0, used.block_count}));
      context.slot_entries.push_back(encode_quota_counter({key, 1, used.inode_count}));
    }
  }
  const Metadata system_sector = CO_TRY(co_await read_system_sector(context));
  std::vector<SectorUpdate> updates;
  for (const auto& [number, node] : nodes) {
    Metadata record = encode_quota_record(number, system_sector, node);
    updates.push_back(context.make_record(number, record.type, std::move(record.payload)));
    if (number != kSystemRecord) {
      context.claim_units(UnitKind::kRecord, number, 1, Owner::from_inode(kSystemRecord));
    }
  }
  context.sort_claims();
  co_return co_await context.write_sectors(std::move(updates));
}

}  // namespace rollfs

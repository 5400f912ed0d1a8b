#include "fs/quota/quota_table.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/system_files.h"
#include "fs/space/sector_replacement.h"
#include "fs/system/system_record.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentReadCount = 32;
// An upper bound of the free records that the SpaceManager of one node keeps.
constexpr uint64_t kMaxPooledRecordCount = 512;

// The nodes that one call has read.
class LoadedTable {
 public:
  struct Node {
    SectorPtr sector;  // Null if the record is damaged or unwritten.
    QuotaNode content;
    size_t depth = 0;
  };

  explicit LoadedTable(const Volume& volume) : volume_(volume) {}

  std::map<RecordNumber, Node>& get_nodes() { return nodes_; }

  // Loads, level by level, the paths of `keys`, or all nodes without any.
  Task<Result<>> load_nodes(std::optional<std::vector<QuotaKey>> keys) {
    nodes_[kSystemRecord];
    CO_TRY(co_await load_node(kSystemRecord));
    for (size_t depth = 0; depth < QuotaNode::kMaxDepth; ++depth) {
      std::vector<Task<Result<>>> loads;
      for (const RecordNumber child : list_children(keys, depth)) {
        if (nodes_.try_emplace(child, Node{.depth = depth + 1}).second) {
          loads.push_back(load_node(child));
        }
      }
      if (loads.empty()) {
        break;
      }
      CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads), kMaxConcurrentReadCount));
    }
    co_return {};
  }

  // Returns the node with the account of `key`, or else the last loaded one of its path.
  std::pair<const RecordNumber, Node>& find_node(QuotaKey key) {
    for (auto found = nodes_.find(kSystemRecord);;) {
      const Node& node = found->second;
      const auto child = nodes_.find(get_child(node, key));
      if (node.content.accounts.contains(key) || child == nodes_.end() ||
          child->second.depth <= node.depth) {
        return *found;
      }
      found = child;
    }
  }

 private:
  static RecordNumber get_child(const Node& node, QuotaKey key) {
    return node.content.children.at(QuotaNode::get_child_index(key, node.depth));
  }

  std::vector<RecordNumber> list_children(const std::optional<std::vector<QuotaKey>>& keys,
                                          size_t depth) {
    std::vector<RecordNumber> children;
    if (keys) {
      for (const QuotaKey key : *keys) {
        if (const Node& node = find_node(key).second; !node.content.accounts.contains(key)) {
          children.push_back(get_child(node, key));
        }
      }
      return children;
    }
    for (const auto& [number, node] : nodes_) {
      if (node.depth == depth) {
        std::ranges::copy(node.content.children, std::back_inserter(children));
      }
    }
    return children;
  }

  Task<Result<>> load_node(RecordNumber number) {
    const Result<SectorPtr> sector = co_await volume_.load_record(number);
    Result<QuotaNode> content =
        sector ? decode_quota_record(number, (*sector)->get_content(), volume_.superblock)
               : Failure(sector.error());
    // The damage of record 0 has its own report.
    if (number != kSystemRecord &&
        (content ? (*sector)->get_content().type == MetadataType::kUnwritten
                 : content.error().code == kErrorCorrupt)) {
      volume_.report_damage(make_quota_damage_report());
    }
    if (!content) {
      co_return content.error().code == kErrorCorrupt ? Result<>() : Failure(content.error());
    }
    if ((*sector)->get_content().type != MetadataType::kUnwritten) {
      nodes_.at(number).sector = *sector;
      nodes_.at(number).content = std::move(*content);
    }
    co_return {};
  }

  const Volume& volume_;
  std::map<RecordNumber, Node> nodes_;
};

void store_node(const Volume& volume, RecordNumber number, const LoadedTable::Node& node) {
  Metadata record = encode_quota_record(number, node.sector->get_content(), node.content);
  volume.log.update_sector(node.sector, record.type, std::move(record.payload));
}

Task<Result<>> replace_unreadable_nodes(const Volume& volume, LoadedTable& table) {
  for (auto& [number, node] : table.get_nodes()) {
    if (node.sector) {
      continue;
    }
    const Result<SectorPtr> sector = co_await volume.load_record(number);
    if (!sector && !is_damage(sector.error())) {
      co_return Failure(sector.error());
    }
    const bool is_damaged = !sector || (*sector)->get_content().type != MetadataType::kUnwritten;
    if (number != kSystemRecord || is_damaged) {
      log_error("record {} of the quota table is damaged; run `rollfs quota check --repair`",
                number);
    }
    if (number == kSystemRecord) {
      node.sector = CO_TRY(co_await replace_system_record(volume, is_damaged));
      continue;
    }
    Metadata record = encode_quota_record(number, {}, {});
    node.sector = CO_TRY(co_await replace_sector(
        volume, volume.superblock.get_record_offset(number), record.type, record.payload));
  }
  co_return {};
}

Task<Result<RecordClaim>> claim_node_record(SpaceManager& space) {
  if (space.get_records().get_count() > 0) {
    co_return co_await space.claim_record();
  }
  std::vector<RecordClaim> claims = CO_TRY(co_await space.claim_reserved_records(1));
  co_return std::move(claims.front());
}

// Does nothing if the account needs a record, unless `may_claim_record`.
Task<Result<>> add_missing_account(const Volume& volume, SpaceManager& space, LoadedTable& table,
                                   QuotaKey key, bool may_claim_record) {
  auto& [number, node] = table.find_node(key);
  if (node.content.accounts.contains(key) || node.content.accounts.size() < QuotaNode::kCapacity) {
    node.content.accounts.try_emplace(key);
    co_return {};
  }
  if (!may_claim_record) {
    co_return {};
  }
  RecordClaim claim = CO_TRY(co_await claim_node_record(space));
  CO_TRY(co_await volume.log.wait_for_capacity());
  count_probe("fs.quota_table_extended");
  const RecordNumber child_number = claim.get_number();
  node.content.children.at(QuotaNode::get_child_index(key, node.depth)) = child_number;
  LoadedTable::Node& child = table.get_nodes()[child_number];
  child = {.sector = claim.consume(), .depth = node.depth + 1};
  child.content.accounts.try_emplace(key);
  store_node(volume, number, node);
  store_node(volume, child_number, child);
  co_return {};
}

void evict_for_account(QuotaAccounts& accounts, QuotaKey new_key, const AccountEvictor& try_evict) {
  const auto evicted = std::ranges::find_if(
      accounts, [&](const auto& item) { return try_evict(new_key, item.first, item.second); });
  if (evicted != accounts.end()) {
    count_probe("fs.quota_account_evicted");
    accounts.erase(evicted);
    accounts.try_emplace(new_key);
  }
}

}  // namespace

Task<Result<bool>> can_add_quota_accounts(const Volume& volume, SpaceManager& space) {
  // No node can take the records in the pool of another.
  const uint64_t free_count = CO_TRY(co_await space.get_usage()).free_inodes;
  if (free_count > (volume.view->members.size() - 1) * kMaxPooledRecordCount) {
    co_return true;
  }
  LoadedTable table(volume);
  CO_TRY(co_await table.load_nodes(std::nullopt));
  co_return std::ranges::none_of(table.get_nodes(), [](const auto& item) {
    return item.second.content.accounts.size() >= QuotaNode::kCapacity;
  });
}

Task<Result<QuotaAccounts>> read_quota_accounts(const Volume& volume, std::vector<QuotaKey> keys) {
  LoadedTable table(volume);
  if (!keys.empty()) {
    CO_TRY(co_await table.load_nodes(keys));
  }
  QuotaAccounts accounts;
  for (const QuotaKey key : keys) {
    const QuotaAccounts& stored = table.find_node(key).second.content.accounts;
    accounts[key] = stored.contains(key) ? stored.at(key) : QuotaAccount{};
  }
  co_return accounts;
}

Task<Result<QuotaAccounts>> read_all_quota_accounts(const Volume& volume) {
  LoadedTable table(volume);
  CO_TRY(co_await table.load_nodes(std::nullopt));
  QuotaAccounts accounts;
  for (auto& [number, node] : table.get_nodes()) {
    accounts.merge(node.content.accounts);
  }
  co_return accounts;
}

Task<Result<>> replace_damaged_quota_nodes(const Volume& volume) {
  const LockGuard guard =
      CO_TRY(co_await volume.lock(LockType::kSystemFiles, 0, LockMode::kExclusive));
  volume.locks.release_when_idle(make_lock_name(LockType::kSystemFiles));
  LoadedTable table(volume);
  CO_TRY(co_await table.load_nodes(std::nullopt));
  co_return co_await replace_unreadable_nodes(volume, table);
}

Task<Result<>> update_quota_accounts(Volume& volume, SpaceManager& space,
                                     std::vector<QuotaKey> keys,
                                     std::function<void(QuotaKey, QuotaAccount&)> update_account,
                                     AccountEvictor try_evict) {
  CHECK(keys.size() <= kMaxUpdatedAccountCount);
  const LockGuard guard =
      CO_TRY(co_await volume.lock(LockType::kSystemFiles, 0, LockMode::kExclusive));
  // The next user is probably another node, which the failure of this one would stall.
  volume.locks.release_when_idle(make_lock_name(LockType::kSystemFiles));
  LoadedTable table(volume);
  CO_TRY(co_await table.load_nodes(keys));
  CO_TRY(co_await replace_unreadable_nodes(volume, table));
  bool may_claim_record = true;
  for (const QuotaKey key : keys) {
    if (const Result<> result =
            co_await add_missing_account(volume, space, table, key, may_claim_record);
        !result) {
      may_claim_record = false;
      log_warning("cannot add {} to the quota table: {}", key.to_string(),
                  result.error().to_string());
    }
  }
  CO_TRY(co_await volume.log.wait_for_capacity());

  count_probe("fs.quota_table_updated");
  for (const QuotaKey key : keys) {
    auto& [number, node] = table.find_node(key);
    if (try_evict && !node.content.accounts.contains(key)) {
      evict_for_account(node.content.accounts, key, try_evict);
    }
    if (node.content.accounts.contains(key)) {
      update_account(key, node.content.accounts.at(key));
      store_node(volume, number, node);
    }
  }
  std::vector<uint64_t> offsets;
  for (const auto& [number, node] : table.get_nodes()) {
    offsets.push_back(node.sector->get_offset());
  }
  co_return co_await volume.log.flush_sectors(std::move(offsets));
}

}  // namespace rollfs

// Reads and changes the accounts in the quota table. Nothing is cached between two calls.
#pragma once

#include "format/quota.h"
#include "fs/space/space_manager.h"

namespace rollfs {

using QuotaAccounts = std::map<QuotaKey, QuotaAccount>;

// These take no lock, and see every update_quota_accounts() that has returned. Missing and damaged
// accounts count as empty.
Task<Result<QuotaAccounts>> read_quota_accounts(const Volume& volume, std::vector<QuotaKey> keys);
Task<Result<QuotaAccounts>> read_all_quota_accounts(const Volume& volume);

// Empties the damaged nodes. Takes kSystemFiles in EX.
Task<Result<>> replace_damaged_quota_nodes(const Volume& volume);

inline constexpr size_t kMaxUpdatedAccountCount = 32;

// True if every new account has room in its node, or a record is free for another node.
Task<Result<bool>> can_add_quota_accounts(const Volume& volume, SpaceManager& space);

// Returns true if it has taken over the usage of `key`, whose entry `new_key` then gets.
using AccountEvictor = std::function<bool(QuotaKey new_key, QuotaKey key, const QuotaAccount&)>;

// Calls `update_account` for each of `keys` in one step, and writes the result home. Skips a key
// whose new account needs a record if none is free and `try_evict` makes no room. Takes
// kSystemFiles in EX. Must not be cancelled.
Task<Result<>> update_quota_accounts(Volume& volume, SpaceManager& space,
                                     std::vector<QuotaKey> keys,
                                     std::function<void(QuotaKey, QuotaAccount&)> update_account,
                                     AccountEvictor try_evict = {});

}  // namespace rollfs

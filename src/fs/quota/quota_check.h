// Compares the quota counters of a mounted volume with its inodes.
#pragma once

#include "fs/operations/entry_operations.h"
#include "fs/quota/quota_manager.h"

namespace rollfs {

struct CheckedAccount {
  QuotaAmount counted;   // By the quota table.
  QuotaAmount scanned;   // From the inodes.
  bool is_busy = false;  // Its usage changed during the scan, so the two need not agree.

  [[nodiscard]] bool is_wrong() const { return !is_busy && counted != scanned; }
};

using CheckedAccounts = std::map<QuotaKey, CheckedAccount>;

// Converts and charges the inodes that the conversion to disk format 2 has skipped.
Task<Result<>> convert_skipped_inodes(const NamespaceServices& services);

// Reads all inodes without locks. With `repairs`, which must follow convert_skipped_inodes(), it
// corrects the accounts that it returns as wrong.
Task<Result<CheckedAccounts>> check_quota_accounts(Volume& volume, QuotaManager& quotas,
                                                   bool repairs);

}  // namespace rollfs

// The usage counters and the limits of users, groups and projects. See
// docs/design/disk-format.md#quotas.
#pragma once

#include <map>

#include "format/inode.h"
#include "format/slot.h"

namespace rollfs {

// The values are part of the disk format. A project is a directory tree.
enum class QuotaType : uint8_t { kUser = 0, kGroup = 1, kProject = 2 };
inline constexpr auto kQuotaTypeNames =
    std::to_array<std::string_view>({"user", "group", "directory"});

struct QuotaKey {
  QuotaType type = QuotaType::kUser;
  uint32_t id = 0;

  [[nodiscard]] uint64_t to_integer() const { return (static_cast<uint64_t>(type) << 32U) | id; }
  [[nodiscard]] std::string to_string() const;
  auto operator<=>(const QuotaKey&) const = default;
  friend size_t hash_value(QuotaKey key) { return key.to_integer(); }
};

struct QuotaAmount {
  int64_t block_count = 0;
  int64_t inode_count = 0;

  bool operator==(const QuotaAmount&) const = default;
  QuotaAmount operator+(QuotaAmount other) const {
    return {block_count + other.block_count, inode_count + other.inode_count};
  }
  QuotaAmount operator-() const { return {-block_count, -inode_count}; }
  QuotaAmount operator-(QuotaAmount other) const { return *this + -other; }
  QuotaAmount& operator+=(QuotaAmount other) { return *this = *this + other; }
  [[nodiscard]] bool is_zero() const { return *this == QuotaAmount{}; }
  // A component that `request` does not need may be negative.
  [[nodiscard]] bool covers(QuotaAmount request) const {
    return (request.block_count <= 0 || request.block_count <= block_count) &&
           (request.inode_count <= 0 || request.inode_count <= inode_count);
  }
};
inline constexpr std::array kQuotaComponents{&QuotaAmount::block_count, &QuotaAmount::inode_count};

// Exceeds the units of every volume.
inline constexpr int64_t kUnlimited = int64_t{1} << 46U;

// The accounts to which an inode is charged.
class QuotaOwners {
 public:
  QuotaOwners() = default;
  // Project 0 has no account.
  QuotaOwners(uint32_t user_id, uint32_t group_id, uint32_t project_id)
      : keys_{{{QuotaType::kUser, user_id},
               {QuotaType::kGroup, group_id},
               {QuotaType::kProject, project_id}}},
        count_(project_id == 0 ? 2 : 3) {}

  [[nodiscard]] const QuotaKey* begin() const { return keys_.data(); }
  [[nodiscard]] const QuotaKey* end() const { return keys_.data() + count_; }
  void add_key(QuotaKey key) { keys_.at(count_++) = key; }
  bool operator==(const QuotaOwners&) const = default;

 private:
  std::array<QuotaKey, 3> keys_{};
  size_t count_ = 0;
};

struct QuotaCharge {
  QuotaOwners owners;
  QuotaAmount amount;

  bool operator==(const QuotaCharge&) const = default;
};

inline QuotaOwners get_quota_owners(const InodeFields& fields) {
  return {fields.user_id, fields.group_id, fields.project_id};
}

// Every inode in the layout of format 2 is charged, except the root directory.
inline QuotaCharge get_quota_charge(RecordNumber number, const InodeFields& fields) {
  if (!fields.has_format_2 || number == kRootInode.number) {
    return {};
  }
  return {get_quota_owners(fields),
          {static_cast<int64_t>(std::min<uint64_t>(fields.block_count, kUnlimited)), 1}};
}

using QuotaUsage = std::map<QuotaKey, QuotaAmount>;
void add_charge(QuotaUsage& usage, const QuotaCharge& charge);

// The part of an account that one slot table holds, in up to four kQuota entries.
struct QuotaShare {
  static constexpr size_t kCounterCount = 4;

  QuotaAmount delta;  // Charges that QuotaAccount::used lacks.
  QuotaAmount grant;  // Its part of QuotaAccount::granted.

  int64_t& get_counter(size_t index) {
    return (index < 2 ? delta : grant).*kQuotaComponents.at(index % 2);
  }
};

struct QuotaCounter {
  QuotaKey key;
  size_t index = 0;  // For QuotaShare::get_counter().
  int64_t value = 0;

  bool operator==(const QuotaCounter&) const = default;
};

SlotEntry encode_quota_counter(const QuotaCounter& counter);
// Returns nothing unless `entry` is a valid kQuota entry.
std::optional<QuotaCounter> decode_quota_counter(const SlotEntry& entry);

struct QuotaAccount {
  QuotaAmount used;           // Adding the deltas of all slots gives the charges of the inodes.
  QuotaAmount granted;        // What nodes may charge beyond `used` without asking.
  uint32_t change_count = 0;  // Wraps. A merge raises it if its node has changed the usage.

  bool operator==(const QuotaAccount&) const = default;
};

// One record of the quota table, a trie by the hash of the key. An account is in the first node of
// its path that had room for it. The root is part of the system record.
struct QuotaNode {
  static constexpr size_t kCapacity = 10;
  static constexpr size_t kMaxDepth = 31;

  std::map<QuotaKey, QuotaAccount> accounts;
  std::array<RecordNumber, 4> children{};  // 0 if there is none.

  // `depth` is that of this node: 0 for the root.
  static size_t get_child_index(QuotaKey key, size_t depth);
  bool operator==(const QuotaNode&) const = default;
};

Bytes encode_quota_node(const QuotaNode& node);
// Empty `bytes` stand for an empty node.
Result<QuotaNode> decode_quota_node(ByteSpan bytes, const Superblock& superblock);
// These also handle the root, whose `sector` is the system record.
Result<QuotaNode> decode_quota_record(RecordNumber number, const Metadata& sector,
                                      const Superblock& superblock);
Metadata encode_quota_record(RecordNumber number, const Metadata& sector, const QuotaNode& node);

struct QuotaLimit {
  QuotaAmount amount{kUnlimited, kUnlimited};
  InodeId directory;  // The root of a project.

  bool operator==(const QuotaLimit&) const = default;
};

// An unfinished move of a directory tree from one project to another.
struct ProjectAssignment {
  uint32_t old_project = 0;
  uint32_t new_project = 0;
  InodeId root;
  std::vector<InodeId> pending_directories;  // `root`, then each directory that has moved since.

  [[nodiscard]] bool involves_project(uint32_t project) const {
    return project == old_project || project == new_project;
  }
  bool operator==(const ProjectAssignment&) const = default;
};

// The content of SystemFile::kQuotaLimits.
struct QuotaLimits {
  static constexpr size_t kMaxCount = 7000;

  std::map<QuotaKey, QuotaLimit> limits;
  std::optional<ProjectAssignment> assignment;

  [[nodiscard]] std::optional<QuotaKey> find_project(InodeId directory) const;
  bool operator==(const QuotaLimits&) const = default;
};

Bytes encode_quota_limits(const QuotaLimits& limits);
// Empty `bytes` stand for no limits.
Result<QuotaLimits> decode_quota_limits(ByteSpan bytes, const Superblock& superblock);

}  // namespace rollfs

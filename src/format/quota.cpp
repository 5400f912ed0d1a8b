#include "format/quota.h"

#include "format/system_files.h"

namespace rollfs {
namespace {

// The number of a kQuota entry: the value, then 2 bits each for the type and the index.
constexpr uint32_t kValueShift = 4;
constexpr uint32_t kTypeShift = 2;
constexpr uint64_t kTwoBits = 3;

struct DiskKey {
  uint8_t type = 0;
  Le32 id;
};

struct DiskAmount {
  boost::endian::little_int48_t block_count;
  boost::endian::little_int48_t inode_count;
};

struct DiskAccount {
  DiskKey key;
  DiskAmount used;
  DiskAmount granted;
  Le32 change_count;
};
static_assert(kEnvelopeSize + kSystemPointersSize + sizeof(QuotaNode::children) +
                  (QuotaNode::kCapacity * sizeof(DiskAccount)) <=
              512);

struct DiskInodeId {
  Le64 number;
  Le32 generation;
};

struct DiskLimit {
  DiskKey key;
  DiskAmount amount;
  DiskInodeId directory;
};
static_assert(QuotaLimits::kMaxCount * sizeof(DiskLimit) < kMaxSystemFileSize * 4 / 5);

struct DiskAssignment {
  Le32 old_project;
  Le32 new_project;
  DiskInodeId root;
};

DiskKey encode_key(QuotaKey key) { return {static_cast<uint8_t>(key.type), key.id}; }

Result<QuotaKey> decode_key(DiskKey key) {
  if (key.type >= kQuotaTypeNames.size()) {
    return make_error(kErrorCorrupt, "unknown quota type {}", key.type);
  }
  return QuotaKey{static_cast<QuotaType>(key.type), key.id};
}

DiskAmount encode_amount(QuotaAmount amount) { return {amount.block_count, amount.inode_count}; }
QuotaAmount decode_amount(DiskAmount amount) { return {amount.block_count, amount.inode_count}; }
DiskInodeId encode_directory(InodeId id) { return {id.number, id.generation}; }

Result<InodeId> decode_directory(DiskInodeId id, const Superblock& superblock) {
  if (!superblock.is_valid_record(id.number)) {
    return make_error(kErrorCorrupt, "the quota limits name record {}", id.number.value());
  }
  return InodeId{id.number, id.generation};
}

Result<ProjectAssignment> read_assignment(ByteReader& reader, const Superblock& superblock) {
  const auto header = reader.read<DiskAssignment>();
  const InodeId root = TRY(decode_directory(header.root, superblock));
  ProjectAssignment assignment{header.old_project, header.new_project, root};
  while (!reader.is_complete() && !reader.has_failed()) {
    const InodeId id = TRY(decode_directory(reader.read<DiskInodeId>(), superblock));
    assignment.pending_directories.push_back(id);
  }
  return assignment;
}

}  // namespace

std::string QuotaKey::to_string() const {
  return fmt::format(
      "{} {}",
      type == QuotaType::kProject ? "project" : kQuotaTypeNames.at(static_cast<size_t>(type)), id);
}

void add_charge(QuotaUsage& usage, const QuotaCharge& charge) {
  for (const QuotaKey key : charge.owners) {
    usage[key] += charge.amount;
  }
}

SlotEntry encode_quota_counter(const QuotaCounter& counter) {
  return {SlotEntryKind::kQuota,
          (static_cast<uint64_t>(counter.value) << kValueShift) |
              (static_cast<uint64_t>(counter.key.type) << kTypeShift) | counter.index,
          counter.key.id};
}

std::optional<QuotaCounter> decode_quota_counter(const SlotEntry& entry) {
  const Result<QuotaKey> key =
      decode_key({static_cast<uint8_t>((entry.number >> kTypeShift) & kTwoBits), entry.detail});
  if (entry.kind != SlotEntryKind::kQuota || !key) {
    return std::nullopt;
  }
  return QuotaCounter{*key, entry.number & kTwoBits,
                      static_cast<int64_t>(entry.number) >> kValueShift};
}

// An odd factor gives different keys different paths.
size_t QuotaNode::get_child_index(QuotaKey key, size_t depth) {
  return ((key.to_integer() * 0x9e3779b97f4a7c15) >> (2 * (kMaxDepth - depth))) & kTwoBits;
}

Bytes encode_quota_node(const QuotaNode& node) {
  Bytes bytes;
  for (const RecordNumber child : node.children) {
    append_packed(bytes, Le64(child));
  }
  for (const auto& [key, account] : node.accounts) {
    append_packed(bytes, DiskAccount{encode_key(key), encode_amount(account.used),
                                     encode_amount(account.granted), account.change_count});
  }
  return bytes;
}

Result<QuotaNode> decode_quota_node(ByteSpan bytes, const Superblock& superblock) {
  QuotaNode node;
  if (bytes.empty()) {
    return node;
  }
  ByteReader reader(bytes);
  for (RecordNumber& child : node.children) {
    child = reader.read<Le64>();
    if (child != 0 && !superblock.is_valid_record(child)) {
      return make_error(kErrorCorrupt, "a node of the quota table points to record {}", child);
    }
  }
  while (!reader.is_complete()) {
    const auto encoded = reader.read<DiskAccount>();
    const QuotaKey key = TRY(decode_key(encoded.key));
    const QuotaAccount account{decode_amount(encoded.used), decode_amount(encoded.granted),
                               encoded.change_count};
    if (reader.has_failed() || node.accounts.size() == QuotaNode::kCapacity ||
        !node.accounts.emplace(key, account).second) {
      return make_error(kErrorCorrupt, "malformed node of the quota table with {} bytes",
                        bytes.size());
    }
  }
  return node;
}

Result<QuotaNode> decode_quota_record(RecordNumber number, const Metadata& sector,
                                      const Superblock& superblock) {
  if (number == kSystemRecord) {
    TRY(decode_system_record(sector, superblock));
    return decode_quota_node(get_quota_root(sector), superblock);
  }
  TRY(check_type(sector, MetadataType::kQuotaNode));
  return decode_quota_node(sector.payload, superblock);
}

Metadata encode_quota_record(RecordNumber number, const Metadata& sector, const QuotaNode& node) {
  if (number != kSystemRecord) {
    return {.type = MetadataType::kQuotaNode, .payload = encode_quota_node(node)};
  }
  Bytes payload = sector.payload;
  payload.resize(kSystemPointersSize);
  append_bytes(payload, encode_quota_node(node));
  return {.type = MetadataType::kSystemRecord, .payload = std::move(payload)};
}

std::optional<QuotaKey> QuotaLimits::find_project(InodeId directory) const {
  for (const auto& [key, limit] : limits) {
    if (key.type == QuotaType::kProject && limit.directory == directory) {
      return key;
    }
  }
  return std::nullopt;
}

Bytes encode_quota_limits(const QuotaLimits& limits) {
  Bytes bytes;
  append_packed(bytes, Le32(limits.limits.size()));
  for (const auto& [key, limit] : limits.limits) {
    append_packed(bytes, DiskLimit{encode_key(key), encode_amount(limit.amount),
                                   encode_directory(limit.directory)});
  }
  if (const std::optional<ProjectAssignment>& assignment = limits.assignment) {
    append_packed(bytes, DiskAssignment{assignment->old_project, assignment->new_project,
                                        encode_directory(assignment->root)});
    for (const InodeId id : assignment->pending_directories) {
      append_packed(bytes, encode_directory(id));
    }
  }
  return bytes;
}

Result<QuotaLimits> decode_quota_limits(ByteSpan bytes, const Superblock& superblock) {
  QuotaLimits limits;
  if (bytes.empty()) {
    return limits;
  }
  ByteReader reader(bytes);
  const uint32_t limit_count = reader.read<Le32>();
  for (uint32_t index = 0; index < limit_count && !reader.has_failed(); ++index) {
    const auto encoded = reader.read<DiskLimit>();
    const QuotaKey key = TRY(decode_key(encoded.key));
    QuotaLimit limit{decode_amount(encoded.amount)};
    if (key.type == QuotaType::kProject) {
      limit.directory = TRY(decode_directory(encoded.directory, superblock));
    }
    limits.limits[key] = limit;
  }
  if (!reader.is_complete()) {
    limits.assignment = TRY(read_assignment(reader, superblock));
  }
  if (reader.has_failed()) {
    return make_error(kErrorCorrupt, "malformed quota limits of {} bytes", bytes.size());
  }
  return limits;
}

}  // namespace rollfs

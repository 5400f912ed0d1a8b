#include "fsck/snapshot_scan.h"

#include <sys/stat.h>

#include "fsck/bucket_reader.h"
#include "fsck/extent_walk.h"
#include "fsck/xattr_check.h"
#include "runtime/combinators.h"
#include "wal/record_chain.h"

namespace rollfs {
namespace {

constexpr size_t kOriginBatchSize = 4096;
constexpr size_t kMaxConcurrentOriginCount = 64;
constexpr size_t kMaxConcurrentReadCount = 16;  // Per origin.

// What the snapshots in `epochs` expect of a record of a directory.
struct DirectoryReference {
  MetadataType type = MetadataType::kUnwritten;
  RecordNumber directory = 0;
  EpochRange epochs;
};
using Origins = std::map<RecordNumber, DirectoryReference>;

struct SharedState {
  CheckContext& context;
  SnapshotContents contents;
  Origins next_origins;

  [[nodiscard]] RecordReader get_reader() const {
    return std::bind_front(&VolumeReader::read_record, &context.reader);
  }
};

bool is_loss(const Error& error) { return error.code == kErrorCorrupt || error.code == ESTALE; }

Result<RecordNumber> decode_directory_number(const Metadata& record, const Superblock& superblock) {
  if (record.type == MetadataType::kDirectoryIndex) {
    return TRY(decode_directory_index(record, superblock)).fields.directory;
  }
  if (record.type == MetadataType::kDirectoryBucket) {
    return TRY(decode_bucket(record, superblock)).directory;
  }
  return TRY(decode_directory_times(record)).directory;
}

// Collects what several states of one record refer to.
class StateWalk {
 public:
  struct UsedExtent {
    Extent extent;
    EpochRange epochs;
  };

  StateWalk(const CheckContext& context, RecordNumber origin)
      : context_(context), origin_(origin) {}

  Task<Result<>> walk_states(std::vector<RecordCopy> states) {
    std::vector<Task<Result<>>> reads;
    reads.reserve(states.size());
    for (const RecordCopy& state : states) {
      reads.push_back(record_loss(state.epochs, add_state(state.content, state.epochs)));
    }
    while (!reads.empty()) {
      CO_TRY(co_await run_all(context_.loop, std::exchange(reads, {}), kMaxConcurrentReadCount));
      // A level at a time, so that a node has the epochs of all its parents when it is read.
      if (!nodes_.empty()) {
        auto level = nodes_.extract(std::prev(nodes_.end()));
        for (auto& [block, node] : level.mapped()) {
          reads.push_back(record_loss(node.reference.epochs, add_child(node, level.key())));
        }
      }
    }
    co_return {};
  }

  // Runs `task`, and turns its damage into a loss.
  Task<Result<>> record_loss(EpochRange epochs, Task<Result<>> task) {
    const Result<> result = co_await task;
    if (result || !is_loss(result.error())) {
      co_return result;
    }
    losses.push_back({epochs, fmt::format("record {}: {}", origin_, result.error().to_string())});
    co_return {};
  }

  std::map<std::pair<BlockNumber, uint32_t>, UsedExtent> extents;  // Of data and of metadata.
  Origins records;
  std::map<InodeId, EpochRange> inodes;
  std::vector<SnapshotContents::Loss> losses;

 private:
  struct PendingNode {
    UsedExtent reference;
    RecordNumber directory = 0;  // 0 in a file.
  };

  void add_extent(Extent extent, EpochRange epochs) {
    UsedExtent& used = extents[{extent.value, extent.length}];
    used = {std::move(extent), join_epochs(used.epochs, epochs)};
  }

  void add_metadata_block(BlockNumber block, Epoch birth_epoch, EpochRange epochs) {
    add_extent({.length = 1, .value = block, .birth_epoch = birth_epoch}, epochs);
  }

  void add_record(RecordNumber number, DirectoryReference reference) {
    reference.epochs = join_epochs(reference.epochs, records[number].epochs);
    records[number] = reference;
  }

  void add_node(ExtentNode node, RecordNumber directory, EpochRange epochs) {
    for (Extent& extent : node.extents) {
      if (node.level > 0) {
        PendingNode& child = nodes_[node.level][extent.value];
        child = {{std::move(extent), join_epochs(child.reference.epochs, epochs)}, directory};
      } else if (directory != 0) {
        add_record(extent.value, {MetadataType::kDirectoryBucket, directory, epochs});
      } else if (!extent.is_unwritten) {
        add_extent(std::move(extent), epochs);
      }
    }
  }

  Task<Result<>> add_child(PendingNode child, uint16_t parent_level) {
    const auto& [reference, epochs] = child.reference;
    add_metadata_block(reference.value, reference.birth_epoch, epochs);
    const Metadata block = CO_TRY(co_await context_.reader.read_block(reference.get_pointer()));
    const TreeKind kind = child.directory != 0 ? TreeKind::kDirectory : TreeKind::kFile;
    ExtentNode node =
        CO_TRY(decode_child_node(block, reference, parent_level, kind, context_.superblock));
    add_node(std::move(node), child.directory, epochs);
    co_return {};
  }

  Task<Result<>> add_inode(const Metadata& content, EpochRange epochs) {
    InodeRecord inode = CO_TRY(decode_inode(content, context_.superblock));
    const InodeFields& fields = inode.fields;
    if (fields.link_count == 0 && epochs != EpochRange()) {
      co_return {};
    }
    add_node(std::move(inode.root), /*directory=*/0, epochs);
    if (S_ISDIR(fields.mode)) {
      add_record(fields.index_record, {MetadataType::kDirectoryIndex, origin_, epochs});
    }
    if (fields.xattr_block != 0) {
      add_metadata_block(fields.xattr_block, fields.xattr_birth_epoch, epochs);
      CO_TRY(co_await read_xattr_block(context_, {fields.xattr_block, fields.xattr_checksum}));
    }
    co_return {};
  }

  Result<> add_index(const Metadata& content, EpochRange epochs) {
    auto [fields, root] = TRY(decode_directory_index(content, context_.superblock));
    if (fields.is_removed && epochs != EpochRange()) {
      return {};
    }
    add_node(std::move(root), fields.directory, epochs);
    if (fields.times_record != 0) {
      add_record(fields.times_record, {MetadataType::kDirectoryTimes, fields.directory, epochs});
    }
    return {};
  }

  Task<Result<>> add_bucket(const Metadata& content, EpochRange epochs) {
    BucketRecord bucket = CO_TRY(decode_bucket(content, context_.superblock));
    if (bucket.block != 0) {
      add_metadata_block(bucket.block, bucket.birth_epoch, epochs);
    }
    const auto entries = CO_TRY(co_await read_bucket_entries(context_, std::move(bucket)));
    for (const BucketEntry& entry : entries) {
      inodes[entry.inode] = join_epochs(inodes[entry.inode], epochs);
    }
    co_return {};
  }

  // `epochs` is empty for the live state.
  Task<Result<>> add_state(const Metadata& content, EpochRange epochs) {
    switch (content.type) {
      case MetadataType::kInode:
        return add_inode(content, epochs);
      case MetadataType::kDirectoryIndex:
        return add_index(content, epochs);
      case MetadataType::kDirectoryBucket:
        return add_bucket(content, epochs);
      default:
        return Result<>();
    }
  }

  const CheckContext& context_;
  RecordNumber origin_;
  std::map<uint16_t, std::map<BlockNumber, PendingNode>> nodes_;  // By the level of the parent.
};

// A chain loses its oldest states, so the first snapshot that has the inode ends the check.
Task<Result<>> check_inode(SharedState& shared, RecordNumber bucket, InodeId id,
                           EpochRange epochs) {
  for (; epochs != EpochRange(); epochs = narrow_to_snapshots({epochs.begin + 1, epochs.end},
                                                              shared.context.complete_snapshots)) {
    const Result<Metadata> content =
        co_await read_record_at(id.number, epochs.begin, shared.get_reader());
    if (!content && !is_loss(content.error())) {
      co_return Failure(content.error());
    }
    const Result<InodeRecord> inode =
        decode_inode(content.value_or(Metadata()), shared.context.superblock);
    if (inode && inode->fields.generation == id.generation && inode->fields.link_count > 0) {
      break;
    }
    shared.contents.losses.push_back(
        {{epochs.begin, epochs.begin + 1},
         fmt::format("record {}: it lists inode {}, which is lost", bucket, id.number)});
  }
  co_return {};
}

// Adds the states of one record to the contents.
class OriginScan {
 public:
  OriginScan(SharedState& shared, RecordNumber origin, DirectoryReference reference)
      : shared_(shared), context_(shared.context), origin_(origin), reference_(reference) {}

  Task<Result<>> run() {
    CO_TRY(co_await walk_.record_loss(reference_.epochs, scan_states()));
    std::ranges::move(walk_.losses, std::back_inserter(shared_.contents.losses));
    co_return {};
  }

 private:
  Task<Result<>> scan_states() {
    const Metadata head = CO_TRY(co_await context_.reader.read_record(origin_));
    std::vector<RecordCopy> states =
        CO_TRY(co_await read_record_copies(origin_, head, shared_.get_reader()));
    const bool is_live = context_.list_unowned_units(UnitKind::kRecord, {origin_, 1}).empty();
    for (const RecordCopy& copy : states) {
      shared_.contents.copies.push_back({origin_, copy.number, copy.epochs});
    }
    const Epoch head_epoch = get_record_history(head).epoch;
    const Epoch first_epoch = states.empty() ? head_epoch : states.back().epochs.begin;
    const EpochRange lost_epochs =
        get_lost_epochs(states.empty() ? head : states.back().content, first_epoch);
    CO_TRY(co_await walk_.record_loss(lost_epochs, check_reference(head, states)));
    const EpochRange head_epochs =
        narrow_to_snapshots({std::max(head_epoch, reference_.epochs.begin),
                             check_content(head) ? reference_.epochs.end : 0},
                            context_.complete_snapshots);
    if (!is_live && (!states.empty() || head_epochs != EpochRange())) {
      shared_.contents.records[origin_] = head_epochs;
      states.push_back({origin_, head_epochs, head});
    }
    for (RecordCopy& state : states) {
      state.epochs = narrow_to_snapshots(state.epochs, context_.complete_snapshots);
    }
    std::erase_if(states, [](const RecordCopy& state) { return state.epochs == EpochRange(); });
    CO_TRY(co_await walk_.walk_states(std::move(states)));
    StateWalk live(context_, origin_);
    if (is_live && !walk_.extents.empty()) {
      CO_TRY(co_await live.walk_states({{origin_, {}, head}}));
    }
    co_return co_await add_references(live);
  }

  // A repair can give a lost record to the same directory again, in `first_epoch`. With any other
  // `first_state`, such as a copy of another record, the epoch says nothing about the loss.
  [[nodiscard]] EpochRange get_lost_epochs(const Metadata& first_state, Epoch first_epoch) const {
    const auto [begin, end] = reference_.epochs;
    const bool is_reassigned = begin < first_epoch && check_content(first_state);
    return narrow_to_snapshots({begin, is_reassigned ? std::min(first_epoch, end) : end},
                               context_.complete_snapshots);
  }

  [[nodiscard]] Result<> check_content(const Metadata& content) const {
    TRY(check_type(content, reference_.type));
    const RecordNumber directory = TRY(decode_directory_number(content, context_.superblock));
    if (directory != reference_.directory) {
      return make_error(kErrorCorrupt, "it belongs to directory {} instead of {}", directory,
                        reference_.directory);
    }
    return {};
  }

  [[nodiscard]] Result<> check_reference(const Metadata& head,
                                         const std::vector<RecordCopy>& copies) const {
    const Epoch snapshot = reference_.epochs.begin;
    if (reference_.epochs == EpochRange()) {
      return {};
    }
    const auto copy = std::ranges::find_if(
        copies, [&](const RecordCopy& state) { return state.epochs.contains(snapshot); });
    if (copy == copies.end() && get_record_history(head).epoch > snapshot) {
      return make_error(kErrorCorrupt, "directory {} needs a copy of it", reference_.directory);
    }
    return check_content(copy == copies.end() ? head : copy->content);
  }

  Task<Result<>> add_references(const StateWalk& live) {
    std::vector<Task<Result<>>> checks;
    for (const auto& [key, used] : walk_.extents) {
      std::vector<Extent> parts = list_former_parts(used, live);
      for (const Extent& part : parts) {
        add_blocks({part.value, part.length}, used.epochs);
      }
      if (context_.verifies_data && !parts.empty()) {
        checks.push_back(
            walk_.record_loss(used.epochs, verify_file_data(context_, std::move(parts))));
      }
    }
    for (const auto& [id, epochs] : walk_.inodes) {
      if (context_.is_suspect_inode(id)) {
        checks.push_back(check_inode(shared_, origin_, id, epochs));
      }
    }
    for (const auto& [number, reference] : walk_.records) {
      shared_.next_origins[number] = reference;
    }
    return run_all(context_.loop, std::move(checks), kMaxConcurrentReadCount);
  }

  // Omits the blocks that the live state has, and will retain for the snapshots of `used`.
  static std::vector<Extent> list_former_parts(const StateWalk::UsedExtent& used,
                                               const StateWalk& live) {
    const Extent& extent = used.extent;
    const BlockNumber end = extent.value + extent.length;
    std::vector<Extent> parts;
    BlockNumber block = extent.value;
    const auto add_part_until = [&](BlockNumber part_end) {
      if (block < part_end) {
        parts.push_back(extent.clip_to(extent.key + (block - extent.value),
                                       extent.key + (part_end - extent.value)));
      }
    };
    auto next = live.extents.lower_bound({block, 0});
    for (next = next == live.extents.begin() ? next : std::prev(next);
         next != live.extents.end() && next->first.first < end; ++next) {
      if (const Extent& kept = next->second.extent; kept.birth_epoch <= used.epochs.begin) {
        add_part_until(kept.value);
        block = std::max(block, kept.value + kept.length);
      }
    }
    add_part_until(end);
    return parts;
  }

  void add_blocks(UnitRange blocks, EpochRange epochs) {
    uint64_t reused_count = blocks.count;
    for (const UnitRange range : context_.list_unowned_units(UnitKind::kBlock, blocks)) {
      shared_.contents.blocks.push_back({origin_, range, epochs});
      reused_count -= range.count;
    }
    if (reused_count > 0) {
      walk_.losses.push_back(
          {epochs, fmt::format("record {}: {} of its blocks from block {} have a later owner",
                               origin_, reused_count, blocks.first)});
    }
  }

  SharedState& shared_;
  CheckContext& context_;
  RecordNumber origin_;
  DirectoryReference reference_;
  StateWalk walk_{context_, origin_};
};

Task<Result<>> scan_origin(SharedState& shared, RecordNumber origin, DirectoryReference reference) {
  OriginScan scan(shared, origin, reference);
  co_return co_await scan.run();
}

// scan_origin() omits the state of a live bucket, which the snapshots since its last change share.
Task<Result<>> check_suspect_entries(SharedState& shared) {
  const CheckContext& context = shared.context;
  for (std::span entries(context.suspect_entries); !entries.empty();) {
    std::vector<Task<Result<>>> checks;
    for (; !entries.empty() && checks.size() < kOriginBatchSize; entries = entries.subspan(1)) {
      const auto& [bucket, bucket_epoch, inode] = entries.front();
      const EpochRange epochs =
          narrow_to_snapshots({bucket_epoch, kMaxEpoch}, context.complete_snapshots);
      checks.push_back(check_inode(shared, bucket, inode, epochs));
    }
    CO_TRY(co_await run_all(context.loop, std::move(checks), kMaxConcurrentOriginCount));
  }
  co_return {};
}

// Inodes refer to indexes, and those to the other records of a directory.
int get_reference_depth(MetadataType type) {
  if (type == MetadataType::kInode || type == MetadataType::kFreeRecord) {
    return 0;
  }
  return type == MetadataType::kDirectoryIndex ? 1 : 2;
}

}  // namespace

EpochRange join_epochs(EpochRange left, EpochRange right) {
  if (left == EpochRange() || right == EpochRange()) {
    return left == EpochRange() ? right : left;
  }
  return {std::min(left.begin, right.begin), std::max(left.end, right.end)};
}

EpochRange narrow_to_snapshots(EpochRange epochs, const SnapshotSet& snapshots) {
  const std::optional<Epoch> newest = snapshots.find_newest(epochs);
  return newest ? EpochRange{*std::ranges::lower_bound(snapshots.epochs, epochs.begin), *newest + 1}
                : EpochRange();
}

Task<Result<SnapshotContents>> scan_snapshots(CheckContext& context) {
  context.sort_claims();
  SharedState shared{context};
  boost::unordered_flat_set<RecordNumber> scanned_origins;  // Damage can lead to one twice.
  for (int depth = 0; depth <= get_reference_depth(MetadataType::kDirectoryBucket); ++depth) {
    Origins origins = std::exchange(shared.next_origins, {});
    for (const auto& [number, type] : context.origins) {
      if (get_reference_depth(type) == depth) {
        origins.try_emplace(number);
      }
    }
    FsckProgress progress{.phase = "checking snapshots", .total_count = origins.size()};
    for (auto next = origins.begin(); next != origins.end();) {
      std::vector<Task<Result<>>> scans;
      for (; next != origins.end() && scans.size() < kOriginBatchSize; ++next) {
        ++progress.completed_count;
        if (scanned_origins.insert(next->first).second) {
          scans.push_back(scan_origin(shared, next->first, next->second));
        }
      }
      CO_TRY(co_await run_all(context.loop, std::move(scans), kMaxConcurrentOriginCount));
      context.report_progress(progress);
    }
  }
  CO_TRY(co_await check_suspect_entries(shared));
  co_return std::move(shared.contents);
}

}  // namespace rollfs

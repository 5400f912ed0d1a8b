#include "fsck/directory_contents.h"

#include <sys/stat.h>

#include <algorithm>

#include "fsck/bucket_reader.h"
#include "fsck/extent_walk.h"
#include "fsck/repair_passes.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentBucketCount = 32;

class DirectorySalvage {
 public:
  DirectorySalvage(RepairContext& context, RecordNumber number)
      : context_(context), number_(number) {}

  Task<Result<DirectoryContents>> run() {
    CO_TRY(record_damage(co_await read_index()));
    std::vector<RecordNumber> unindexed_records = list_unindexed_buckets();
    if (!has_intact_index_) {
      for (const RecordNumber record : std::exchange(unindexed_records, {})) {
        add_damage(fmt::format("its index lacks bucket {}", record));
        buckets_.push_back({0, kHashKeyCount, record});
      }
    }
    // By position, so that the outcome does not depend on the order in which the reads complete.
    std::vector<std::vector<BucketEntry>> entries(buckets_.size());
    std::vector<Task<Result<>>> reads;
    reads.reserve(buckets_.size());
    for (size_t index = 0; index < buckets_.size(); ++index) {
      reads.push_back(tolerate_damage(read_bucket(buckets_[index], entries[index])));
    }
    CO_TRY(co_await run_all(context_.loop, std::move(reads), kMaxConcurrentBucketCount));
    std::vector<BucketEntry> pending_names = list_pending_names();
    for (std::vector<BucketEntry>& bucket_entries : entries) {
      for (BucketEntry& entry : std::exchange(bucket_entries, {})) {
        CO_TRY(co_await recreate_listed_directory(entry));
        add_entry(std::move(entry));
      }
    }
    const auto stored_count = std::ssize(contents_.entries);
    for (BucketEntry& entry : pending_names) {
      CO_TRY(co_await recreate_listed_directory(entry));
      add_entry(std::move(entry));
    }
    contents_.pending_entries.assign(contents_.entries.begin() + stored_count,
                                     contents_.entries.end());
    for (const RecordNumber record : unindexed_records) {
      const Result<> result = co_await read_unindexed_bucket(record);
      if (!result && result.error().code != kErrorCorrupt) {
        co_return Failure(result.error());
      }
    }
    sort_entries(contents_.entries);
    if (contents_.fields &&
        contents_.fields->subdirectory_count != count_subdirectories(contents_.entries)) {
      add_damage("its subdirectory count is wrong");
    }
    co_return std::move(contents_);
  }

 private:
  void add_damage(std::string message) {
    if (!contents_.damage) {
      contents_.damage = Error{kErrorCorrupt, std::move(message)};
    }
  }

  Result<> record_damage(Result<> result) {
    if (!result && result.error().code == kErrorCorrupt) {
      add_damage(result.error().to_string());
      return {};
    }
    return result;
  }

  Task<Result<>> tolerate_damage(Task<Result<>> task) { co_return record_damage(co_await task); }

  Result<> adopt_record(RecordNumber record, RecordNumber recorded_directory) {
    if (recorded_directory != number_ || record == kRootInode.number) {
      return make_error(kErrorCorrupt, "record {} belongs to directory {}", record,
                        recorded_directory);
    }
    contents_.records.push_back(record);
    return {};
  }

  Task<Result<>> read_index() {
    const RecordNumber record = context_.directories.at(number_).index_record;
    if (record == 0) {
      co_return {};  // The inode is new.
    }
    const Metadata sector = CO_TRY(co_await context_.reader.read_record(record));
    DirectoryIndexRecord index = CO_TRY(decode_directory_index(sector, context_.superblock));
    CO_TRY(adopt_record(record, index.fields.directory));
    contents_.fields = index.fields;
    TreeContents tree =
        CO_TRY(co_await read_tree_contents(context_, std::move(index.root), TreeKind::kDirectory));
    contents_.blocks = std::move(tree.node_blocks);
    buckets_ = std::move(tree.extents);
    if (tree.damage) {
      co_return Failure(std::move(*tree.damage));
    }
    has_intact_index_ = !index.fields.is_removed && partitions_hash_keys(buckets_);
    if (!has_intact_index_) {
      add_damage("its index is inconsistent");
    }
    if (index.fields.has_term()) {  // A repair empties the slot tables.
      const TermId term{{number_, context_.find_inode(number_)->generation}, index.fields.term};
      apply_term_summary(index.fields, context_.slots.term_summaries[term]);
      contents_.fields = index.fields;
      add_damage("it has an open term");
    }
    if (index.fields.times_record == 0) {
      co_return {};
    }
    const Metadata times_sector =
        CO_TRY(co_await context_.reader.read_record(index.fields.times_record));
    const DirectoryTimesRecord times = CO_TRY(decode_directory_times(times_sector));
    CO_TRY(adopt_record(index.fields.times_record, times.directory));
    if (index.fields.is_shared && times.modification_time > index.fields.change_time) {
      index.fields.modification_time = times.modification_time;
      contents_.fields = index.fields;
    }
    co_return {};
  }

  std::vector<RecordNumber> list_unindexed_buckets() {
    std::set<RecordNumber> indexed;
    for (const Extent& bucket : buckets_) {
      if (!indexed.insert(bucket.value).second) {
        add_damage(fmt::format("its index lists bucket {} twice", bucket.value));
      }
    }
    std::vector<RecordNumber> records;
    for (auto [bucket, end] = context_.buckets.equal_range(number_); bucket != end; ++bucket) {
      if (!indexed.contains(bucket->second)) {
        records.push_back(bucket->second);
      }
    }
    return records;
  }

  // An interrupted repair leaves buckets in unused records.
  Task<Result<>> read_unindexed_bucket(RecordNumber record) {
    const bool is_in_use = CO_TRY(co_await is_record_in_use(context_, record));
    if (!is_in_use) {
      co_return {};
    }
    const Metadata sector = CO_TRY(co_await context_.reader.read_record(record));
    const BucketRecord bucket = CO_TRY(decode_bucket(sector, context_.superblock));
    std::vector<BucketEntry> entries = CO_TRY(co_await read_bucket_entries(context_, bucket));
    std::erase_if(entries,
                  [this](const BucketEntry& entry) { return !names_.insert(entry.name).second; });
    contents_.unindexed_buckets.push_back({record, bucket.block, std::move(entries)});
    co_return {};
  }

  Task<Result<>> recreate_listed_directory(const BucketEntry& entry) {
    return S_ISDIR(entry.file_type) && context_.find_inode(entry.inode.number) == nullptr
               ? recreate_if_damaged(entry.inode)
               : Result<>();
  }

  // The repair empties the slot tables that list them.
  std::vector<BucketEntry> list_pending_names() {
    std::vector<BucketEntry> entries;
    const InodeId id{number_, context_.find_inode(number_)->generation};
    for (auto [item, end] = context_.pending_names.equal_range(id); item != end; ++item) {
      add_damage("it has pending names");
      entries.push_back(item->second);
    }
    return entries;
  }

  Task<Result<>> read_bucket(Extent keys, std::vector<BucketEntry>& entries) {
    const Metadata sector = CO_TRY(co_await context_.reader.read_record(keys.value));
    BucketRecord bucket = CO_TRY(decode_bucket(sector, context_.superblock));
    CO_TRY(adopt_record(keys.value, bucket.directory));
    if (bucket.block != 0) {
      contents_.blocks.push_back(bucket.block);
    }
    entries = CO_TRY(co_await read_bucket_entries(context_, std::move(bucket)));
    if (!entries.empty() && (get_hash_key(entries.front().hash) < keys.key ||
                             get_hash_key(entries.back().hash) >= keys.get_end())) {
      add_damage(fmt::format("bucket {} has names of another bucket", keys.value));
    }
    co_return {};
  }

  // An intact record of another kind means that the entry is stale.
  Task<Result<>> recreate_if_damaged(InodeId id) {
    const std::optional<Metadata> sector =
        CO_TRY(ignore_damage(co_await context_.reader.read_record(id.number)));
    const bool is_damaged = !sector || (sector->type == MetadataType::kInode &&
                                        !decode_inode(*sector, context_.superblock));
    if (is_damaged && context_.find_inode(id.number) == nullptr) {
      context_.add_new_directory(id, "lost its inode; it now has owner root and mode 0700");
    }
    co_return {};
  }

  void add_entry(BucketEntry entry) {
    const InodeSummary* inode = context_.find_inode(entry.inode.number);
    if (inode == nullptr || inode->generation != entry.inode.generation) {
      add_damage("it lists a lost inode");
      contents_.dangling_entries.push_back(std::move(entry));
      return;
    }
    if (std::exchange(entry.file_type, inode->file_type) != inode->file_type) {
      add_damage(fmt::format("the entry '{}' has the wrong file type", entry.name));
    }
    // A second entry of a name is from a misplaced or unindexed bucket, which is damage already.
    if (names_.insert(entry.name).second) {
      contents_.entries.push_back(std::move(entry));
    }
  }

  RepairContext& context_;
  RecordNumber number_;
  bool has_intact_index_ = false;
  std::vector<Extent> buckets_;
  boost::unordered_flat_set<std::string> names_;
  DirectoryContents contents_;
};

}  // namespace

Task<Result<DirectoryContents>> salvage_directory_contents(RepairContext& context,
                                                           RecordNumber number) {
  DirectorySalvage salvage(context, number);
  co_return co_await salvage.run();
}

void sort_entries(std::vector<BucketEntry>& entries) {
  std::ranges::sort(entries, {},
                    [](const BucketEntry& entry) { return std::tie(entry.hash, entry.name); });
}

uint32_t count_subdirectories(const std::vector<BucketEntry>& entries) {
  return std::ranges::count(entries, S_IFDIR, &BucketEntry::file_type);
}

}  // namespace rollfs

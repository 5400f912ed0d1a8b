#include "format/directory.h"

#include <sodium.h>

#include <bit>
#include <tuple>

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

constexpr uint32_t kFlagShared = 1;
constexpr uint32_t kFlagRemoved = 2;
constexpr int kFileTypeShift = 12;

struct DiskIndex {
  Le64 directory;
  Le32 flags;
  Le64 bucket_epoch;
  Le32 subdirectory_count;
  DiskTimestamp modification_time;
  DiskTimestamp change_time;
  Le64 times_record;
  Le16 last_writer;
  Le16 writer_change_count;
  DiskHistory history;
  Le64 term;
};
static_assert(sizeof(DiskIndex) == 76 && offsetof(DiskIndex, history) == kIndexHistoryOffset);

// A history replaces the block number, so that it leaves as many bytes for inline entries.
enum class BucketLayout : uint8_t { kBlock = 0, kHistory = 1, kHistoryAndBlock = 2 };

struct DiskBucket {
  boost::endian::little_uint56_t directory;
  BucketLayout layout;
  Le64 block_or_history;
};
static_assert(sizeof(DiskBucket) == 16 &&
              offsetof(DiskBucket, block_or_history) == kBucketHistoryOffset);

// The name follows.
struct DiskEntry {
  Le64 inode_number;
  Le32 generation;
  uint8_t file_type;
  uint8_t name_length;
};
static_assert(sizeof(DiskEntry) == 14);

struct DiskTimes {
  Le64 directory;
  DiskTimestamp modification_time;
  Le16 last_writer;
  DiskTimestamp writer_change_time;
};
static_assert(sizeof(DiskTimes) == kDirectoryTimesSize);

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

uint64_t hash_name(std::string_view name, const Superblock& superblock) {
  Le64 hash = 0;
  crypto_shorthash_siphash24(
      hash.data(), reinterpret_cast<const unsigned char*>(name.data()), name.size(),
      reinterpret_cast<const unsigned char*>(superblock.name_hash_key.data()));
  return hash;
}

size_t get_index_root_capacity(const Superblock& superblock) {
  return get_extent_capacity(superblock.get_payload_capacity() - sizeof(DiskIndex));
}

Bytes encode_directory_index(const DirectoryIndexFields& fields, const ExtentNode& root) {
  Bytes payload;
  append_packed(payload, DiskIndex{
                             .directory = fields.directory,
                             .flags = (fields.is_shared ? kFlagShared : 0) |
                                      (fields.is_removed ? kFlagRemoved : 0),
                             .bucket_epoch = fields.bucket_epoch,
                             .subdirectory_count = fields.subdirectory_count,
                             .modification_time = encode_timestamp(fields.modification_time),
                             .change_time = encode_timestamp(fields.change_time),
                             .times_record = fields.times_record,
                             .last_writer = fields.last_writer,
                             .writer_change_count = fields.writer_change_count,
                             .history = encode_history(fields.history),
                             .term = fields.term,
                         });
  append_extent_node(payload, root);
  return payload;
}

Result<DirectoryIndexRecord> decode_directory_index(const Metadata& metadata,
                                                    const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kDirectoryIndex));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskIndex>();
  const DirectoryIndexFields fields{
      .directory = encoded.directory,
      .is_shared = (encoded.flags & kFlagShared) != 0,
      .is_removed = (encoded.flags & kFlagRemoved) != 0,
      .bucket_epoch = encoded.bucket_epoch,
      .subdirectory_count = encoded.subdirectory_count,
      .modification_time = decode_timestamp(encoded.modification_time),
      .change_time = decode_timestamp(encoded.change_time),
      .times_record = encoded.times_record,
      .last_writer = encoded.last_writer,
      .writer_change_count = encoded.writer_change_count,
      .history = decode_history(encoded.history),
      .term = encoded.term,
  };
  if (fields.has_term() && !fields.is_shared) {
    return make_error(kErrorCorrupt, "directory index has the term {:#x}, but is not shared",
                      fields.term);
  }
  if ((fields.is_shared || fields.times_record != 0) &&
      !superblock.is_valid_record(fields.times_record)) {
    return make_error(kErrorCorrupt, "directory index has the invalid times record {}",
                      fields.times_record);
  }
  ExtentNode root =
      TRY(decode_extent_node(reader.get_remaining(), TreeKind::kDirectory, superblock));
  return DirectoryIndexRecord{fields, std::move(root)};
}

size_t get_encoded_entry_size(std::string_view name) { return sizeof(DiskEntry) + name.size(); }

Bytes encode_bucket_entries(const std::vector<BucketEntry>& entries) {
  Bytes bytes;
  for (const BucketEntry& entry : entries) {
    append_packed(bytes, DiskEntry{entry.inode.number, entry.inode.generation,
                                   static_cast<uint8_t>(entry.file_type >> kFileTypeShift),
                                   static_cast<uint8_t>(entry.name.size())});
    append_bytes(bytes, as_bytes(entry.name));
  }
  return bytes;
}

Result<std::vector<BucketEntry>> decode_bucket_entries(ByteSpan bytes,
                                                       const Superblock& superblock) {
  std::vector<BucketEntry> entries;
  for (ByteReader reader(bytes); !reader.is_complete();) {
    const auto encoded = reader.read<DiskEntry>();
    const std::string_view name = as_text(reader.read_bytes(encoded.name_length));
    BucketEntry entry{.hash = hash_name(name, superblock),
                      .name = std::string(name),
                      .inode = {encoded.inode_number, encoded.generation},
                      .file_type = uint32_t{encoded.file_type} << kFileTypeShift};
    const bool is_sorted = entries.empty() || std::tie(entries.back().hash, entries.back().name) <
                                                  std::tie(entry.hash, entry.name);
    if (!is_valid_name(name) || !is_sorted || !superblock.is_valid_record(entry.inode.number)) {
      return make_error(kErrorCorrupt, "malformed directory entry at index {} of a bucket",
                        entries.size());
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

bool has_bucket_history(ByteSpan payload) {
  return ByteReader(payload).read<DiskBucket>().layout != BucketLayout::kBlock;
}

size_t get_bucket_inline_capacity(const Superblock& superblock) {
  return superblock.get_payload_capacity() - sizeof(DiskBucket);
}

Bytes encode_bucket(const BucketRecord& bucket) {
  Bytes payload;
  const auto history = std::bit_cast<Le64>(encode_history(bucket.history));
  const uint64_t address = pack_address(bucket.block, bucket.birth_epoch);
  if (bucket.history.is_empty()) {
    append_packed(payload, DiskBucket{bucket.directory, BucketLayout::kBlock, address});
  } else if (bucket.block == 0) {
    append_packed(payload, DiskBucket{bucket.directory, BucketLayout::kHistory, history});
  } else {
    append_packed(payload, DiskBucket{bucket.directory, BucketLayout::kHistoryAndBlock, history});
    append_packed(payload, Le64(address));
  }
  if (bucket.checksum != kNoChecksum) {
    append_packed(payload, Le32(bucket.checksum));
  }
  append_bytes(payload, bucket.inline_entries);
  return payload;
}

Result<BucketRecord> decode_bucket(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kDirectoryBucket));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskBucket>();
  BucketRecord bucket{.directory = encoded.directory, .block = encoded.block_or_history};
  if (encoded.layout != BucketLayout::kBlock) {
    bucket.history = decode_history(std::bit_cast<DiskHistory>(encoded.block_or_history));
    bucket.block = encoded.layout == BucketLayout::kHistory ? 0 : reader.read<Le64>().value();
  }
  if (get_address_number(bucket.block) != 0) {
    bucket.birth_epoch = get_address_epoch(bucket.block);
    bucket.block = get_address_number(bucket.block);
  }
  if (bucket.block != 0 && !reader.is_complete()) {
    bucket.checksum = reader.read<Le32>();
  }
  const ByteSpan entries = reader.get_remaining();
  if (reader.has_failed() || encoded.layout > BucketLayout::kHistoryAndBlock ||
      (bucket.block != 0 &&
       (!entries.empty() || !superblock.is_valid_block_range(bucket.block, 1)))) {
    return make_error(kErrorCorrupt, "malformed directory bucket: block {}, {} inline bytes",
                      bucket.block, entries.size());
  }
  bucket.inline_entries.assign(entries.begin(), entries.end());
  return bucket;
}

Bytes encode_directory_times(const DirectoryTimesRecord& times) {
  Bytes payload;
  append_packed(payload, DiskTimes{times.directory, encode_timestamp(times.modification_time),
                                   times.last_writer, encode_timestamp(times.writer_change_time)});
  if (!times.history.is_empty()) {
    append_packed(payload, encode_history(times.history));
  }
  return payload;
}

Result<DirectoryTimesRecord> decode_directory_times(const Metadata& metadata) {
  TRY(check_type(metadata, MetadataType::kDirectoryTimes));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskTimes>();
  const auto history = reader.is_complete() ? DiskHistory{} : reader.read<DiskHistory>();
  if (!reader.is_complete()) {
    return make_error(kErrorCorrupt, "directory times record has {} bytes",
                      metadata.payload.size());
  }
  return DirectoryTimesRecord{encoded.directory, decode_timestamp(encoded.modification_time),
                              encoded.last_writer, decode_timestamp(encoded.writer_change_time),
                              decode_history(history)};
}

}  // namespace rollfs

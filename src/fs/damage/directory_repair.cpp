#include "fs/damage/directory_repair.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/damage/home_reader.h"
#include "fs/space/sector_replacement.h"

namespace rollfs {
namespace {

bool has_parent(const InodeFields& fields, InodeId directory) {
  return fields.link_count > 0 && (S_ISDIR(fields.mode) ? fields.parent == directory
                                                        : fields.last_parent == directory.number);
}

class DirectoryRebuilder {
 public:
  DirectoryRebuilder(const NamespaceServices& services, InodeId id)
      : services_(services), volume_(services.volume), id_(id) {}

  // Takes no lock. A later bucket is in the readable part of the index, and so is a later name.
  Task<Result<>> scan_volume(const bool& is_cancelled) {
    HomeRecordScanner scanner(volume_);
    for (RecordNumber first = 0; first < get_record_end(volume_.superblock);) {
      if (is_cancelled) {
        co_return make_error(ECANCELED);
      }
      const RecordBatch batch = CO_TRY(co_await scanner.read_batch(first));
      for (const auto& [number, record] : batch.records) {
        add_record(number, record);
      }
      first = batch.end;
    }
    co_return {};
  }

  Task<Result<>> rebuild_under_locks() {
    // Moves the pending names to their buckets.
    const LockGuard names_guard = CO_TRY(
        co_await volume_.lock(LockType::kPendingNames, id_.number, LockMode::kProtectedRead));
    directory_.guard =
        CO_TRY(co_await volume_.lock(LockType::kDirectoryIndex, id_.number, LockMode::kExclusive));
    const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id_));
    if (fields.link_count == 0) {
      co_return make_error(ESTALE);
    }
    CO_TRY(co_await volume_.log.checkpoint());
    CO_TRY(co_await add_indexed_buckets(fields.index_record));
    for (const RecordNumber bucket : buckets_) {
      CO_TRY(co_await salvage_bucket(bucket));
    }
    CO_TRY(co_await replace_index());
    for (const InodeId child : unnamed_children_) {
      const Result<> result = co_await add_name(child);
      if (!result && result.error().code != ESTALE) {
        co_return result;
      }
    }
    volume_.kernel_cache.invalidate_attributes(id_);
    co_return co_await volume_.log.checkpoint();
  }

 private:
  struct KeptBucket {
    RecordNumber number = 0;  // 0 if only `cached_entries` are left of it.
    uint64_t last_key = 0;
    std::vector<BucketEntry> cached_entries;
  };

  void add_record(RecordNumber number, const Metadata& record) {
    if (record.type == MetadataType::kDirectoryBucket) {
      const Result<BucketRecord> bucket = decode_bucket(record, volume_.superblock);
      if (bucket && bucket->directory == id_.number &&
          (bucket->block != 0 || !bucket->inline_entries.empty())) {
        buckets_.insert(number);
      }
    } else if (record.type == MetadataType::kInode && number != id_.number) {
      const Result<InodeRecord> inode = decode_inode(record, volume_.superblock);
      if (inode && has_parent(inode->fields, id_)) {
        unnamed_children_.insert({number, inode->fields.generation});
      }
    }
  }

  Task<Result<>> add_indexed_buckets(RecordNumber index_record) {
    const auto index = co_await read_home_index(volume_, id_.number, index_record);
    if (!index) {
      co_return co_await require_damage(volume_, index.error());
    }
    for (uint64_t key = 0; key != UINT64_MAX;) {
      const HomeLeaf leaf =
          co_await read_home_leaf(volume_, index->root, TreeKind::kDirectory, key);
      if (!leaf.node) {
        CO_TRY(co_await require_damage(volume_, leaf.node.error()));
      }
      for (const Extent& range : leaf.node.value_or(ExtentNode()).extents) {
        buckets_.insert(range.value);
      }
      key = leaf.end_key;
    }
    co_return {};
  }

  Task<Result<>> salvage_bucket(RecordNumber number) {
    KeptBucket kept{.number = number};
    auto entries = co_await read_home_bucket(volume_, id_.number, number);
    if (!entries) {
      CO_TRY(co_await require_damage(volume_, entries.error()));
      if (!services_.buckets.is_current(number)) {
        co_return {};
      }
      const LockedBucket cached = CO_TRY(co_await services_.buckets.lock(
          {id_.number, /*is_covered=*/true}, number, LockMode::kExclusive));
      kept = {.cached_entries = cached->get_entries()};
      entries = kept.cached_entries;
    }
    if (entries->empty()) {
      co_return {};
    }
    for (const BucketEntry& entry : *entries) {
      unnamed_children_.erase(entry.inode);
      subdirectory_count_ += S_ISDIR(entry.file_type) ? 1 : 0;
    }
    const uint64_t first_key = get_hash_key(entries->front().hash);
    kept.last_key = get_hash_key(entries->back().hash);
    if (const auto next = kept_buckets_.upper_bound(kept.last_key);
        next != kept_buckets_.begin() && std::prev(next)->second.last_key >= first_key) {
      co_return make_error(kErrorCorrupt, "bucket {} overlaps another one", number);
    }
    kept_buckets_.emplace(first_key, std::move(kept));
    co_return {};
  }

  // A bucket does not record its range, so each one extends to the first name of the next.
  Task<Result<>> replace_index() {
    if (kept_buckets_.empty()) {
      kept_buckets_.emplace();
    }
    const size_t new_bucket_count = std::ranges::count_if(
        kept_buckets_, [](const auto& kept) { return kept.second.number == 0; });
    std::vector<RecordClaim> claims =
        CO_TRY(co_await services_.space.claim_records(1 + new_bucket_count));
    const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id_, LockMode::kExclusive));
    const Reservation reservation = CO_TRY(co_await services_.space.reserve(
        new_bucket_count + (kept_buckets_.size() / ExtentTree::kMinBlocksPerNode),
        SpacePriority::kRemoval));

    services_.buckets.evict_directory(id_.number);
    auto claim = claims.begin();
    inode->modify_fields().index_record = claim->get_number();
    directory_.directory =
        services_.directories.create_index(id_, std::move(*claim++), volume_.get_timestamp(), {});
    directory_->modify_fields().subdirectory_count = subdirectory_count_;
    uint64_t begin = 0;
    for (auto next = kept_buckets_.begin(); next != kept_buckets_.end();) {
      KeptBucket& kept = next->second;
      if (kept.number == 0) {
        const std::shared_ptr<Bucket> bucket =
            services_.buckets.create(id_.number, std::move(*claim++));
        std::ranges::for_each(kept.cached_entries, std::bind_front(&Bucket::put, bucket));
        kept.number = bucket->get_number();
      }
      const uint64_t end = ++next == kept_buckets_.end() ? kHashKeyCount : next->first;
      directory_->buckets.replace(begin, end,
                                  {{begin, static_cast<uint32_t>(end - begin), kept.number}});
      begin = end;
    }
    count_probe("fs.directory_rebuilt");
    co_return {};
  }

  // Returns a bucket with room for `entry`, to whose name it appends '+' while that exists.
  Task<Result<LockedBucket>> lock_vacant_name(BucketEntry& entry) {
    while (true) {
      entry.hash = CO_TRY(check_and_hash_name(entry.name, volume_.superblock));
      LockedBucket bucket = CO_TRY(
          co_await services_.directories.lock_bucket(directory_, entry.hash, LockMode::kExclusive));
      if (bucket->find(entry.hash, entry.name) != nullptr) {
        entry.name += '+';
      } else if (bucket->has_capacity_for(entry.name)) {
        co_return bucket;
      } else {
        RecordClaim claim = CO_TRY(co_await services_.space.claim_record());
        CO_TRY(co_await services_.directories.split_bucket(directory_, get_hash_key(entry.hash),
                                                           {&claim, 1}, ClaimContent::kArbitrary,
                                                           SpacePriority::kRemoval));
      }
    }
  }

  Task<Result<>> add_name(InodeId child) {
    BucketEntry entry{.name = fmt::format("#{}", child.number), .inode = child};
    const LockedBucket bucket = CO_TRY(co_await lock_vacant_name(entry));
    const LockedInode inode = CO_TRY(co_await services_.inodes.lock(child, LockMode::kExclusive));
    if (!has_parent(inode->get_fields(), id_)) {
      co_return {};  // It has been moved or removed since the scan.
    }
    const Reservation reservation =
        CO_TRY(co_await services_.space.reserve(0, SpacePriority::kRemoval));
    // Its name here may have been removed instead of lost. A link count that is too high only
    // leaks.
    if (inode->get_fields().has_removed_link) {
      ++inode->modify_fields().link_count;
    }
    directory_->modify_fields().subdirectory_count += inode->is_directory() ? 1 : 0;
    log_warning("inode {} had no name, and is now {} in directory {}", child.number, entry.name,
                id_.number);
    entry.file_type = inode->get_fields().mode & S_IFMT;
    bucket->put(std::move(entry));
    co_return {};
  }

  const NamespaceServices& services_;
  Volume& volume_;
  InodeId id_;
  LockedDirectory directory_;
  std::set<RecordNumber> buckets_;
  std::set<InodeId> unnamed_children_;
  std::map<uint64_t, KeptBucket> kept_buckets_;  // By the hash key of their first name.
  uint32_t subdirectory_count_ = 0;
};

}  // namespace

Task<Result<>> rebuild_directory(const NamespaceServices& services, InodeId id,
                                 const bool& is_cancelled) {
  if (services.volume.superblock.is_converting) {
    co_return make_error(EBUSY, "the conversion to disk format 2 is unfinished");
  }
  DirectoryRebuilder rebuilder(services, id);
  CO_TRY(co_await rebuilder.scan_volume(is_cancelled));
  const Result<> result = co_await rebuilder.rebuild_under_locks();
  // The release makes the kernel forget the lost names.
  services.volume.locks.release_when_idle(make_lock_name(LockType::kDirectoryIndex, id.number));
  co_return result;
}

Task<Result<>> recreate_directory_inode(const NamespaceServices& services, InodeId id,
                                        InodeId parent) {
  const Volume& volume = services.volume;
  const LockGuard guard =
      CO_TRY(co_await volume.lock(LockType::kInode, id.number, LockMode::kExclusive));
  const Result<Metadata> record = co_await read_home_record(volume, id.number);
  if (record) {
    co_return make_error(kErrorCorrupt, "record {} is valid, and may have another owner",
                         id.number);
  }
  CO_TRY(co_await require_damage(volume, record.error()));
  const Timestamp now = volume.get_timestamp();
  const InodeFields fields{.generation = id.generation,
                           .mode = S_IFDIR | S_IRWXU,
                           .link_count = 1,
                           .access_time = now,
                           .change_time = now,
                           .index_record = id.number,  // Fails every read of the index.
                           .parent = parent,
                           .has_format_2 = true};
  log_warning("recreating the inode of directory {}, with owner root and mode 0700", id.number);
  CO_TRY(co_await replace_sector(volume, volume.superblock.get_record_offset(id.number),
                                 MetadataType::kInode, encode_inode(fields, {})));
  co_return {};
}

}  // namespace rollfs

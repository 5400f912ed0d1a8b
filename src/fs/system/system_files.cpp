#include "fs/system/system_files.h"

#include "base/log.h"
#include "fs/inode/block_reader.h"
#include "fs/system/system_record.h"

namespace rollfs {

SystemFiles::SystemFiles(Volume& volume, SpaceManager& space) : volume_(volume), space_(space) {
  volume.set_hooks(LockType::kSystemFiles, *this);
}

Task<Result<>> SystemFiles::prepare_downconversion(LockName /*name*/, LockMode /*granted_mode*/,
                                                   LockMode target_mode, LockValue& /*value*/) {
  if (target_mode != LockMode::kProtectedRead) {
    cached_files_.clear();
  }
  return volume_.flush_record(kSystemRecord);
}

Task<Result<SystemFiles::StoredFile>> SystemFiles::load_file(SystemFile file) {
  StoredFile stored;
  const Result<SectorPtr> sector = co_await volume_.load_record(kSystemRecord);
  const Result<SystemRecord> record =
      sector ? decode_system_record((*sector)->get_content(), volume_.superblock)
             : Failure(sector.error());
  if (!record && record.error().code != kErrorCorrupt) {
    co_return Failure(record.error());
  }
  const auto read_content = [&](SystemFile name) {
    return read_system_file(record->at(static_cast<size_t>(name)), volume_.superblock,
                            std::bind_front(read_metadata_block, std::cref(volume_)));
  };
  stored.record = record && (*sector)->get_content().type != MetadataType::kUnwritten
                      ? *record
                      : make_replacement_record(volume_, /*is_damaged=*/!record);
  const auto is_lost = [&](SystemFile name) {
    return stored.record.at(static_cast<size_t>(name)) == kLostPointer;
  };
  // A loss stays listed until its file is restored. A node reads the other files before it can
  // store a report.
  if (file == SystemFile::kDamageList &&
      (!record || is_lost(SystemFile::kSnapshotTable) || is_lost(SystemFile::kQuotaLimits))) {
    report_lost_pointers(volume_);
  }
  if (record) {
    stored.sector = *sector;
    stored.content = CO_TRY(co_await read_content(file));
  } else {
    stored.content.damage = record.error();
  }
  if (!stored.content.damage) {
    co_return stored;
  }
  const std::optional<SystemFile> copy = record ? get_other_copy(file) : std::nullopt;
  log_error("system file {} is damaged, and {}: {}", static_cast<int>(file),
            copy ? "is read from its copy" : "counts as empty", stored.content.damage->to_string());
  if (copy) {
    stored.content.bytes = CO_TRY(co_await read_content(*copy)).bytes;
  }
  co_return stored;
}

Task<Result<Bytes>> SystemFiles::read_file(SystemFile file) {
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSystemFiles, 0, LockMode::kProtectedRead));
  if (!cached_files_.contains(file)) {
    StoredFile stored = CO_TRY(co_await load_file(file));
    cached_files_[file] = std::move(stored.content.bytes);
  }
  co_return cached_files_.at(file);
}

Task<Result<>> SystemFiles::scrub_files() {
  const auto keep_content = [](ByteSpan bytes) { return Bytes(bytes.begin(), bytes.end()); };
  for (const SystemFile file :
       {SystemFile::kDamageList, SystemFile::kScrubCursor, SystemFile::kConversionCursor,
        SystemFile::kQuotaLimits, SystemFile::kQuotaLimitsCopy, SystemFile::kSnapshotTable,
        SystemFile::kSnapshotTableCopy, SystemFile::kDeadLists}) {
    CO_TRY(co_await update_file(file, keep_content));
  }
  co_return {};
}

Task<Result<>> SystemFiles::discard_if_damaged(SystemFile file) {
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSystemFiles, 0, LockMode::kExclusive));
  cached_files_.clear();
  StoredFile stored = CO_TRY(co_await load_file(file));
  if (stored.record.at(static_cast<size_t>(file)) == kLostPointer) {
    co_return make_error(kErrorCorrupt, "record 0 is damaged");
  }
  if (!stored.sector || !stored.content.damage || !stored.content.bytes.empty()) {
    co_return {};
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  for (const SystemFile name : {file, get_other_copy(file).value_or(file)}) {
    stored.record.at(static_cast<size_t>(name)) = {};
  }
  store_pointers(stored);
  co_return co_await volume_.log.commit();
}

void SystemFiles::store_pointers(const StoredFile& stored) {
  Bytes payload = encode_system_record(stored.record);
  append_bytes(payload, get_quota_root(stored.sector->get_content()));
  volume_.log.update_sector(stored.sector, MetadataType::kSystemRecord, std::move(payload));
}

BlockPointer SystemFiles::replace_blocks(const std::vector<BlockNumber>& old_blocks, ByteSpan bytes,
                                         Reservation& reservation) {
  BlockPool& blocks = space_.get_blocks();
  BlockPointer next;
  for (size_t index = divide_rounding_up(bytes.size(), kSystemBlockCapacity); index-- > 0;) {
    const ByteSpan rest = bytes.subspan(index * kSystemBlockCapacity);
    const ByteSpan part = rest.first(std::min(rest.size(), kSystemBlockCapacity));
    const Metadata block{MetadataType::kSystemBlock, 0,
                         encode_system_block({next, Bytes(part.begin(), part.end())})};
    next = blocks.write_metadata_block(reservation, volume_.get_device(), block,
                                       /*has_checksum=*/true);
  }
  for (const BlockNumber block : old_blocks) {
    blocks.free({block, 1}, {});
  }
  return next;
}

Task<Result<>> SystemFiles::update_file(SystemFile file,
                                        std::function<Result<Bytes>(ByteSpan)> change_content) {
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSystemFiles, 0, LockMode::kExclusive));
  StoredFile stored = CO_TRY(co_await load_file(file));
  const auto cached = cached_files_.try_emplace(file, stored.content.bytes).first;
  const Bytes bytes = CO_TRY(change_content(cached->second));
  if (bytes == stored.content.bytes && !stored.content.damage) {
    co_return co_await volume_.commit_record(kSystemRecord);
  }
  // The repair searches for the earlier content only while the pointer is marked as lost.
  if (stored.record.at(static_cast<size_t>(file)) == kLostPointer && cached->second.empty() &&
      !bytes.empty()) {
    co_return make_error(kErrorCorrupt,
                         "record 0 is damaged, and this change would discard what it pointed to; "
                         "run `rollfs fsck --repair` first");
  }
  co_return co_await store_file(file, std::move(stored), bytes.size(), 0,
                                [&bytes](Reservation&) { return Bytes(bytes); });
}

Task<Result<>> SystemFiles::replace_file(SystemFile file, size_t max_size, uint64_t block_count,
                                         std::function<Bytes(Reservation&)> make_content) {
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSystemFiles, 0, LockMode::kExclusive));
  StoredFile stored = CO_TRY(co_await load_file(file));
  co_return co_await store_file(file, std::move(stored), max_size, block_count,
                                std::move(make_content));
}

Task<Result<>> SystemFiles::store_file(SystemFile file, StoredFile stored, size_t max_size,
                                       uint64_t block_count,
                                       std::function<Bytes(Reservation&)> make_content) {
  if (max_size > kMaxSystemFileSize) {
    co_return make_error(EFBIG, "a system file cannot have {} bytes", max_size);
  }
  // A sector that seems unwritten may have been overwritten.
  if (!stored.sector || stored.sector->get_content().type == MetadataType::kUnwritten) {
    stored.sector = CO_TRY(co_await replace_system_record(volume_, /*is_damaged=*/!stored.sector));
  }
  std::map<SystemFile, std::vector<BlockNumber>> old_blocks{{file, stored.content.blocks}};
  if (const std::optional<SystemFile> copy = get_other_copy(file)) {
    StoredFile stored_copy = CO_TRY(co_await load_file(*copy));
    old_blocks[*copy] = std::move(stored_copy.content.blocks);
    cached_files_.erase(*copy);
  }
  block_count += old_blocks.size() * divide_rounding_up(max_size, kSystemBlockCapacity);
  Reservation reservation = CO_TRY(co_await space_.reserve(block_count, SpacePriority::kSystem));

  const Bytes bytes = make_content(reservation);
  for (const auto& [name, blocks] : old_blocks) {
    stored.record.at(static_cast<size_t>(name)) = replace_blocks(blocks, bytes, reservation);
  }
  store_pointers(stored);
  cached_files_[file] = bytes;
  reservation = {};
  co_return co_await volume_.log.commit();
}

}  // namespace rollfs

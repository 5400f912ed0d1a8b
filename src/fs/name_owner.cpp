#include "fs/name_owner.h"

namespace rollfs {
namespace {

NameTarget find_target(const Bucket& bucket, uint64_t hash, std::string_view name) {
  const BucketEntry* entry = bucket.find(hash, name);
  return entry != nullptr ? NameTarget{entry->inode, entry->file_type} : NameTarget{};
}

}  // namespace

NameOwner::NameOwner(const NamespaceServices& services, Transport& transport, NameChannel& channel)
    : services_(services),
      transport_(transport),
      channel_(channel),
      tasks_(services.volume.get_loop()) {
  transport_.set_handler(Channel::kName, std::bind_front(&NameOwner::receive_message, this));
  services_.volume.handle_lock_demand = std::bind_front(&NameOwner::drain_lock, this);
}

NameOwner::~NameOwner() {
  transport_.set_handler(Channel::kName, nullptr);
  services_.volume.handle_lock_demand = [](LockName) {};
}

Task<> NameOwner::drain_grants() {
  while (!grants_.empty()) {
    co_await progress_.wait();
  }
}

Result<> NameOwner::receive_message(NodeId sender, ByteSpan encoded) {
  NameMessage message = TRY(NameChannel::decode_message(encoded));
  if (message.type < NameMessageType::kReturn) {
    tasks_.spawn(answer_request(sender, std::move(message)));
  } else if (message.type > NameMessageType::kReturn) {
    services_.names.handle_message(sender, message);
  } else if (grants_.contains(message.key)) {
    tasks_.spawn(apply_return(std::move(message)));
  } else {
    return make_error(EPROTO, "return of the name '{}', which is not reserved", message.key.name);
  }
  return {};
}

Task<> NameOwner::answer_request(NodeId sender, NameMessage request) {
  if (const Result<> result = co_await try_answer_request(sender, request); !result) {
    request.type = NameMessageType::kDeclined;
    channel_.send_message(sender, request);
  }
}

Task<Result<>> NameOwner::try_answer_request(NodeId sender, const NameMessage& request) {
  const NameKey& key = request.key;
  const uint64_t hash = CO_TRY(check_and_hash_name(key.name, services_.volume.superblock));
  while (true) {
    std::shared_ptr<OwnedBucket> owned = CO_TRY(co_await own_bucket(key.parent, hash));
    if (const auto grant = grants_.find(key); grant != grants_.end()) {
      channel_.send_message(grant->second.holder, {NameMessageType::kRecall, key});
      owned.reset();
      for (const NodeId holder = grant->second.holder;
           grants_.contains(key) && grants_.at(key).holder == holder;) {
        co_await progress_.wait();
      }
      continue;
    }
    const NameTarget target = find_target(*owned->bucket, hash, key.name);
    if (request.type == NameMessageType::kLookup ||
        (request.type == NameMessageType::kReserveIfAbsent && target.exists())) {
      channel_.send_message(sender, {NameMessageType::kEntry, key, target, request.request_id});
      co_return {};
    }
    const size_t reserved_size = owned->reserved_size + get_encoded_entry_size(key.name);
    if (!target.exists() && reserved_size > owned->bucket->get_free_size()) {
      const uint32_t width =
          CO_TRY(co_await DirectoryCache::find_bucket(owned->directory, get_hash_key(hash))).length;
      owned.reset();
      const LockedDirectory directory =
          CO_TRY(co_await services_.directories.lock(key.parent, LockMode::kExclusive));
      const Extent range =
          CO_TRY(co_await DirectoryCache::find_bucket(directory, get_hash_key(hash)));
      if (range.length == width) {
        CO_TRY(co_await services_.directories.split_bucket(directory, get_hash_key(hash)));
      }
      continue;
    }
    owned->reserved_size = reserved_size;
    // Spreads the directory over more owners when bucket locks would have been contended.
    const bool is_contended = owned->grant_count++ > 0 && owned->last_holder != sender;
    services_.sharing.score_contention(*owned->directory, is_contended && splits_on_contention_,
                                       hash);
    owned->last_holder = sender;
    channel_.send_message(sender, {NameMessageType::kReserved, key, target, request.request_id});
    if (owned->is_draining) {
      channel_.send_message(sender, {NameMessageType::kDrain, key});
    }
    grants_[key] = {sender, std::move(owned)};
    co_return {};
  }
}

Task<Result<std::shared_ptr<NameOwner::OwnedBucket>>> NameOwner::own_bucket(InodeId parent,
                                                                            uint64_t hash) {
  while (true) {
    LockedDirectory directory =
        CO_TRY(co_await services_.directories.lock(parent, LockMode::kProtectedRead));
    if (!directory->get_fields().is_shared || directory->get_fields().is_removed) {
      co_return make_error(EAGAIN);
    }
    const RecordNumber number =
        CO_TRY(co_await DirectoryCache::find_bucket(directory, get_hash_key(hash))).value;
    if (const auto found = buckets_.find(number); found != buckets_.end()) {
      if (auto owned = found->second.lock(); owned->bucket.bucket && !owned->is_draining) {
        co_return owned;
      }
      directory = {};
      co_await progress_.wait();
      continue;
    }
    std::shared_ptr<OwnedBucket> owned(new OwnedBucket{std::move(directory)},
                                       [this, number](OwnedBucket* bucket) {
                                         std::default_delete<OwnedBucket>()(bucket);
                                         buckets_.erase(number);
                                         progress_.notify_all();
                                       });
    buckets_[number] = owned;
    is_locking_bucket_ = true;
    owned->bucket = CO_TRY(co_await services_.buckets.lock(owned->directory.get_access(), number,
                                                           LockMode::kExclusive));
    // A demand may have preceded `owned`.
    owned->is_draining =
        owned->is_draining || owned->bucket->is_contended() ||
        !services_.volume.locks.acquire_if_cached(
            make_lock_name(LockType::kDirectoryIndex, parent.number), LockMode::kProtectedRead);
    progress_.notify_all();
    co_return owned;
  }
}

Task<> NameOwner::apply_return(NameMessage message) {
  const std::string& name = message.key.name;
  const uint64_t hash = hash_name(name, services_.volume.superblock);
  OwnedBucket& owned = *grants_.at(message.key).owned;
  if (message.target != find_target(*owned.bucket, hash, name)) {
    // A complete design would reserve this block with the name.
    const Result<Reservation> reservation =
        co_await services_.space.reserve(0, SpacePriority::kRemoval);
    CHECK(reservation.has_value());
    if (message.target.exists()) {
      owned.bucket->put({hash, name, message.target.inode, message.target.file_type});
    } else {
      owned.bucket->erase(hash, name);
    }
    services_.sharing.record_change(owned.directory, *owned.bucket, hash);
  }
  owned.reserved_size -= get_encoded_entry_size(name);
  --owned.grant_count;
  grants_.erase(message.key);
  progress_.notify_all();
}

void NameOwner::drain_lock(LockName name) {
  const bool is_bucket = name.type == static_cast<uint8_t>(LockType::kBucket);
  if (std::exchange(is_locking_bucket_, false) || (is_bucket && !buckets_.contains(name.number))) {
    return;
  }
  if (const auto directory = services_.directories.find(name.number);
      !is_bucket && (!directory || !directory->get_fields().is_shared)) {
    return;
  }
  std::set<const OwnedBucket*> drained;
  for (const auto& [number, pointer] : buckets_) {
    const std::shared_ptr<OwnedBucket> owned = pointer.lock();
    if ((is_bucket ? number : owned->directory->get_id().number) == name.number &&
        !std::exchange(owned->is_draining, true)) {
      drained.insert(owned.get());
    }
  }
  for (const auto& [key, grant] : grants_) {
    if (drained.contains(grant.owned.get())) {
      channel_.send_message(grant.holder, {NameMessageType::kDrain, key});
    }
  }
}

}  // namespace rollfs

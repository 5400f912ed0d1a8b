#include "fs/name_client.h"

#include "base/scope_exit.h"
#include "dlm/lock_table.h"

namespace rollfs {
namespace {

constexpr Duration kUnusedTimeout = 20ms;
constexpr Duration kDrainTimeout = 1ms;  // As for the pin of a bucket.
constexpr size_t kMaxRecalledCount = 1024;

}  // namespace

Task<Result<std::optional<NameTarget>>> NameClient::look_up_name(NameKey key, uint64_t hash) {
  const Answer answer =
      CO_TRY(co_await ask_owner(std::move(key), hash,
                                mode_ == ShippingMode::kPlain ? NameMessageType::kLookup
                                                              : NameMessageType::kReserveIfAbsent));
  co_return answer.target;
}

Task<Result<NameClient::ReservedName>> NameClient::reserve_name(NameKey key, uint64_t hash) {
  Answer answer = CO_TRY(co_await ask_owner(std::move(key), hash, NameMessageType::kReserve));
  co_return std::move(answer.reserved);
}

NameClient::ReservedName NameClient::use_if_reserved(const NameKey& key) {
  const auto found = reservations_.find(key);
  if (found == reservations_.end() || std::exchange(found->second->is_in_use, true)) {
    return nullptr;
  }
  return ReservedName(found->second.get());
}

Task<Result<NameClient::Answer>> NameClient::ask_owner(NameKey key, uint64_t hash,
                                                       NameMessageType type) {
  while (reservations_.contains(key)) {
    if (ReservedName reserved = use_if_reserved(key)) {
      co_return Answer{reserved->target, std::move(reserved)};
    }
    const std::shared_ptr<NameReservation> reservation = reservations_.at(key);
    co_await reservation->changed.wait();
  }
  LockName owner_lock = make_lock_name(LockType::kDirectoryIndex, key.parent.number);
  {
    // The owner takes this lock too, so holding it while waiting could deadlock behind an EX
    // request.
    const LockedDirectory directory =
        CO_TRY(co_await directories_.lock(key.parent, LockMode::kProtectedRead));
    // A node that only reads caches buckets under PR locks.
    if (!directory->get_fields().is_shared ||
        (type != NameMessageType::kReserve && directory->creation_credit == 0)) {
      co_return Answer{};
    }
    directory->creation_credit -= type != NameMessageType::kReserve ? 1 : 0;
    if (mode_ != ShippingMode::kDirectory) {
      const Extent range =
          CO_TRY(co_await DirectoryCache::find_bucket(directory, get_hash_key(hash)));
      owner_lock = make_lock_name(LockType::kBucket, range.value);
    }
  }
  const View& view = *volume_.view;
  const NodeId owner =
      view.find_member_in_slot(view.shards[get_shard_index(owner_lock)].master)->id;
  const uint32_t request_id = next_request_id_++;
  Completion<Answer> answer;
  requests_[request_id] = &answer;
  const ScopeExit finish([&] { requests_.erase(request_id); });
  channel_.send_message(owner, {.type = type, .key = std::move(key), .request_id = request_id});
  co_return co_await answer.take_value();
}

void NameClient::change_name(NameReservation& reservation, NameTarget target) {
  const TimePoint now = volume_.get_loop().get_time();
  reservation.target = target;
  reservation.change_mark = volume_.log.get_commit_mark();
  if (target == reservation.owner_target) {
    reservation.expiry = now;
  } else if (!reservation.is_recalled) {
    // After the periodic commit. The rounding puts the returns of an interval into one batch.
    constexpr Duration kInterval = WriteAheadLog::kCommitInterval;
    reservation.expiry = now + 2 * kInterval + 5ms - now.time_since_epoch() % kInterval;
  }
}

std::optional<InodeId> NameClient::take_recalled_inode(const NameKey& key) {
  const auto recalled = recalled_inodes_.extract(key);
  return recalled ? std::optional(recalled.mapped()) : std::nullopt;
}

void NameClient::handle_message(NodeId sender, const NameMessage& message) {
  const TimePoint now = volume_.get_loop().get_time();
  if (message.type == NameMessageType::kRecall || message.type == NameMessageType::kDrain) {
    const auto found = reservations_.find(message.key);
    if (found == reservations_.end()) {
      return;  // The return is in transit.
    }
    NameReservation& reservation = *found->second;
    const bool is_recall = message.type == NameMessageType::kRecall;
    reservation.is_recalled = true;
    reservation.expiry = std::min(reservation.expiry, is_recall ? now : now + kDrainTimeout);
    reservation.changed.notify_all();
    if (is_recall && reservation.target.exists()) {
      volume_.start_record_flush(reservation.target.inode.number);
      if (recalled_inodes_.size() >= kMaxRecalledCount) {
        recalled_inodes_.clear();
      }
      recalled_inodes_[message.key] = reservation.target.inode;
    }
    return;
  }
  Answer answer;
  if (message.type != NameMessageType::kDeclined) {
    answer.target = message.target;
  }
  if (message.type == NameMessageType::kReserved) {
    // Registered here, because a recall may be the next message.
    const auto reservation = std::make_shared<NameReservation>();
    reservation->owner = sender;
    reservation->owner_target = reservation->target = message.target;
    reservation->expiry = now + kUnusedTimeout;
    reservations_[message.key] = reservation;
    answer.reserved.reset(reservation.get());
    tasks_.spawn_inline(return_on_expiry(message.key, reservation));
  }
  if (const auto request = requests_.find(message.request_id); request != requests_.end()) {
    request->second->set_value(std::move(answer));
  }
}

Task<> NameClient::return_on_expiry(NameKey key, std::shared_ptr<NameReservation> reservation) {
  while (reservation->is_in_use || volume_.get_loop().get_time() < reservation->expiry) {
    if (reservation->is_in_use) {
      co_await reservation->changed.wait();
    } else {
      co_await reservation->changed.wait_until(reservation->expiry);
    }
  }
  const ReservedName reserved = use_if_reserved(key);
  // The owner's log must not have the entry before this log has the inode.
  if (reserved->target != reserved->owner_target &&
      !volume_.log.is_durable(reserved->change_mark)) {
    if (const Result<> result = co_await volume_.log.commit(); !result) {
      reserved->target = reserved->owner_target;
    }
  }
  reservations_.erase(key);
  channel_.send_message(reserved->owner,
                        {NameMessageType::kReturn, std::move(key), reserved->target});
}

}  // namespace rollfs

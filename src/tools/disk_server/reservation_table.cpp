#include "tools/disk_server/reservation_table.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kMaxEntryCount = 4 * kMaxInitiatorCount;

struct ReservationRecord {
  InitiatorId initiator;
  Le64 key;
  Le64 last_request_id;
  Le64 generation;
  uint8_t is_holder;
};
static_assert(sizeof(ReservationRecord) == 41);

Failure make_unregistered_error() {
  return make_error(kErrorFenced, "reservation conflict: this initiator is not registered");
}

}  // namespace

Result<ReservationTable> ReservationTable::decode(ByteSpan encoded_table) {
  ReservationTable table;
  for (ByteReader reader(encoded_table); !reader.is_complete();) {
    const auto record = reader.read<ReservationRecord>();
    if (reader.has_failed() || (record.is_holder != 0 && (record.key == 0 || table.holder_))) {
      return make_error(kErrorCorrupt, "reservation record {} is invalid", table.entries_.size());
    }
    table.entries_[record.initiator] = {record.key, record.last_request_id, record.generation};
    table.generation_ = std::max(table.generation_, record.generation.value());
    if (record.is_holder != 0) {
      table.holder_ = record.initiator;
    }
  }
  return table;
}

Bytes ReservationTable::encode() const {
  Bytes output;
  for (const auto& [initiator, entry] : entries_) {
    append_packed(output,
                  ReservationRecord{initiator, entry.key, entry.last_request_id, entry.generation,
                                    static_cast<uint8_t>(holder_ == initiator)});
  }
  return output;
}

Result<std::vector<InitiatorId>> ReservationTable::apply_change(const InitiatorId& initiator,
                                                                const DiskRequestHeader& request) {
  std::vector<InitiatorId> victims;
  if (const auto entry = entries_.find(initiator);
      entry != entries_.end() && entry->second.last_request_id == request.request_id) {
    count_probe("disk.reissued_reservation_change");
    return victims;
  }
  if (request.opcode == DiskOpcode::kRegister) {
    TRY(register_key(initiator, request.argument));
  } else if (request.opcode == DiskOpcode::kUnregister) {
    TRY(unregister_key(initiator));
  } else if (request.opcode == DiskOpcode::kReserve) {
    TRY(reserve(initiator));
  } else {
    CHECK(request.opcode == DiskOpcode::kPreemptAndAbort);
    victims = TRY(preempt_key(initiator, request.argument));
  }
  Entry& entry = entries_[initiator];
  entry.last_request_id = request.request_id;
  entry.generation = ++generation_;
  if (entries_.size() > kMaxEntryCount) {
    evict_oldest_unregistered_entry();
  }
  return victims;
}

ReservationCopy ReservationTable::make_copy() const {
  ReservationTable copy = *this;
  // The newest entry carries the generation of the table.
  std::erase_if(copy.entries_, [&](const auto& entry) {
    return entry.second.key == 0 && entry.second.generation < generation_;
  });
  return {generation_, Buffer::copy_from(copy.encode())};
}

Result<std::vector<InitiatorId>> ReservationTable::apply_copy(ByteSpan encoded_table) {
  if (encoded_table.size() > kMaxEntryCount * sizeof(ReservationRecord)) {
    return make_error(EINVAL, "reservation table of {} bytes has more than {} entries",
                      encoded_table.size(), kMaxEntryCount);
  }
  ReservationTable copy = TRY(decode(encoded_table));
  std::vector<InitiatorId> victims;
  if (copy.generation_ > generation_) {
    for (const auto& [initiator, entry] : entries_) {
      if (entry.key != 0 && entry.key != copy.get_key(initiator)) {
        victims.push_back(initiator);
      }
    }
    *this = std::move(copy);
  }
  return victims;
}

bool ReservationTable::is_write_allowed(const InitiatorId& initiator) const {
  return !holder_ || get_key(initiator) != 0;
}

std::vector<ReservationKey> ReservationTable::get_keys() const {
  std::vector<ReservationKey> keys;
  for (const auto& [initiator, entry] : entries_) {
    if (entry.key != 0) {
      keys.push_back(entry.key);
    }
  }
  return keys;
}

std::optional<ReservationKey> ReservationTable::get_holder_key() const {
  return holder_ ? std::optional(get_key(*holder_)) : std::nullopt;
}

ReservationKey ReservationTable::get_key(const InitiatorId& initiator) const {
  const auto entry = entries_.find(initiator);
  return entry == entries_.end() ? 0 : entry->second.key;
}

Result<> ReservationTable::register_key(const InitiatorId& initiator, ReservationKey key) {
  if (key == 0) {
    return make_error(EINVAL, "reservation key 0 cannot be registered");
  }
  if (get_key(initiator) == 0 && get_keys().size() >= kMaxInitiatorCount) {
    return make_error(ENOSPC, "the disk has its maximum of {} registrations", kMaxInitiatorCount);
  }
  entries_[initiator].key = key;
  return {};
}

Result<> ReservationTable::unregister_key(const InitiatorId& initiator) {
  if (!is_write_allowed(initiator)) {
    return make_unregistered_error();
  }
  entries_[initiator].key = 0;
  if (holder_ == initiator) {
    holder_.reset();
  }
  return {};
}

Result<> ReservationTable::reserve(const InitiatorId& initiator) {
  if (get_key(initiator) == 0) {
    return make_unregistered_error();
  }
  if (holder_ && *holder_ != initiator) {
    return make_error(kErrorFenced, "reservation conflict: key {:#x} holds the reservation",
                      get_key(*holder_));
  }
  holder_ = initiator;
  return {};
}

Result<std::vector<InitiatorId>> ReservationTable::preempt_key(const InitiatorId& initiator,
                                                               ReservationKey victim) {
  if (victim == 0) {
    return make_error(EINVAL, "reservation key 0 cannot be preempted");
  }
  if (get_key(initiator) == 0) {
    return make_unregistered_error();
  }
  const bool is_takeover = get_holder_key() == victim;
  std::vector<InitiatorId> victims;
  for (auto& [candidate, entry] : entries_) {
    // As in SCSI, an initiator can preempt its own key, but stays registered in a takeover.
    if (entry.key == victim && !(is_takeover && candidate == initiator)) {
      entry.key = 0;
      entry.generation = generation_;
      victims.push_back(candidate);
    }
  }
  if (is_takeover) {
    holder_ = initiator;
  } else if (victims.empty()) {
    return make_error(kErrorFenced, "reservation conflict: key {:#x} is not registered", victim);
  }
  return victims;
}

void ReservationTable::evict_oldest_unregistered_entry() {
  entries_.erase(std::ranges::min_element(entries_, {}, [](const auto& entry) {
    return std::pair(entry.second.key != 0, entry.second.generation);
  }));
}

}  // namespace rollfs

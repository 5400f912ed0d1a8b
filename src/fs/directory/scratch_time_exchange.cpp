#include "fs/directory/scratch_time_exchange.h"

#include <algorithm>

#include "base/probe.h"
#include "rpc/messenger.h"

namespace rollfs {
namespace {

constexpr size_t kMaxTimesPerMessage = 4096;
constexpr Duration kRequestInterval = 500ms;

struct ScratchTimesHeader {
  Le16 major_version;
  Le16 minor_version;
  ScratchTimesKind kind;
};

}  // namespace

DirectoryTimesRecord merge_times(const DirectoryTimesRecord& first,
                                 const DirectoryTimesRecord& second) {
  const auto [earlier, later] =
      std::ranges::minmax(first, second, {}, &DirectoryTimesRecord::modification_time);
  DirectoryTimesRecord merged = later;
  merged.writer_change_time = std::max(
      {later.writer_change_time, earlier.writer_change_time,
       earlier.last_writer != later.last_writer ? earlier.modification_time : Timestamp()});
  return merged;
}

Bytes encode_scratch_times(ProtocolVersion version, ScratchTimesKind kind,
                           std::span<const DirectoryTimesRecord> times, SlotRange relay_slots) {
  Bytes message;
  message.reserve(sizeof(ScratchTimesHeader) + (times.size() * kDirectoryTimesSize));
  append_packed(message, ScratchTimesHeader{version.major, version.minor, kind});
  if (kind == ScratchTimesKind::kRelay) {
    append_packed(message, std::array<Le16, 2>{relay_slots.first, relay_slots.last});
  }
  for (const DirectoryTimesRecord& record : times) {
    append_bytes(message, encode_directory_times(record));
  }
  return message;
}

Result<ScratchTimesMessage> decode_scratch_times(ByteSpan message) {
  ByteReader reader(message);
  const auto header = reader.read<ScratchTimesHeader>();
  const SlotRange relay_slots = header.kind == ScratchTimesKind::kRelay
                                    ? SlotRange{reader.read<Le16>(), reader.read<Le16>()}
                                    : SlotRange{};
  if (reader.has_failed() || reader.get_remaining().size() % kDirectoryTimesSize != 0) {
    return make_error(EPROTO, "a message of scratch times has {} bytes", message.size());
  }
  if (header.kind > ScratchTimesKind::kRelay) {
    return make_error(EPROTO, "a message of scratch times has the unknown kind {}",
                      static_cast<int>(header.kind));
  }
  ScratchTimesMessage decoded{
      {header.major_version, header.minor_version}, header.kind, {}, relay_slots};
  decoded.times.reserve(reader.get_remaining().size() / kDirectoryTimesSize);
  for (Metadata record{MetadataType::kDirectoryTimes}; !reader.is_complete();) {
    const ByteSpan payload = reader.read_bytes(kDirectoryTimesSize);
    record.payload.assign(payload.begin(), payload.end());
    decoded.times.push_back(TRY(decode_directory_times(record)));
  }
  return decoded;
}

ScratchTimeExchange::ScratchTimeExchange(Volume& volume, Transport& transport)
    : volume_(volume), transport_(transport), tasks_(volume.get_loop()) {
  transport_.set_handler(Channel::kScratchTimes,
                         std::bind_front(&ScratchTimeExchange::receive_message, this));
  tasks_.spawn(fetch_times());
  tasks_.spawn(run_sender());
}

void ScratchTimeExchange::record_change(InodeId directory, Timestamp time) {
  merge_change({directory.number, time, volume_.slot}, /*should_send=*/true).own_directory =
      directory;
}

ScratchTimeExchange::ScratchTimes& ScratchTimeExchange::merge_change(
    const DirectoryTimesRecord& change, bool should_send) {
  const auto [position, is_first_time] = directories_.try_emplace(change.directory);
  ScratchTimes& known = position->second;
  const TimePoint now = volume_.get_loop().get_time();
  if (change.modification_time > known.times.modification_time) {
    known.update_time = now;
    known.update_epoch = volume_.view->epoch;
    known.own_directory.reset();
  }
  known.times = merge_times(known.times, change);
  directory_added_.notify_all();
  if (should_send && (batch_.empty() || batch_.back() != change.directory)) {
    if (const TimePoint time = now + (is_first_time ? kFirstTimeDelay : kBatchDelay);
        time < send_time_) {
      send_time_ = time;
      send_time_changed_.notify_all();
    }
    batch_.push_back(change.directory);
  }
  return known;
}

ScratchTimeExchange::ScratchTimes* ScratchTimeExchange::find(RecordNumber directory) {
  const auto found = directories_.find(directory);
  return found == directories_.end() ? nullptr : &found->second;
}

std::vector<ScratchTimeExchange::OwnChange> ScratchTimeExchange::take_own_changes(
    Duration min_age) {
  std::vector<OwnChange> changes;
  const TimePoint now = volume_.get_loop().get_time();
  for (auto& [number, known] : directories_) {
    if (known.own_directory && now - known.update_time >= min_age) {
      changes.push_back({*known.own_directory, known.times.modification_time});
      known.own_directory.reset();
    }
  }
  return changes;
}

void ScratchTimeExchange::adopt_reported_changes(Duration min_age) {
  const TimePoint now = volume_.get_loop().get_time();
  for (auto& [number, known] : directories_) {
    if (known.reported_directory && now - known.update_time >= min_age) {
      known.own_directory = std::exchange(known.reported_directory, std::nullopt);
    }
  }
}

void ScratchTimeExchange::adopt_changes_of_departed_writers() {
  for (auto& [number, known] : directories_) {
    const Member* const writer = volume_.view->find_member_in_slot(known.times.last_writer);
    if (known.reported_directory &&
        (writer == nullptr || writer->id.incarnation > known.update_epoch)) {
      known.own_directory = std::exchange(known.reported_directory, std::nullopt);
    }
  }
}

void ScratchTimeExchange::erase_older_than(Duration max_age) {
  const TimePoint now = volume_.get_loop().get_time();
  erase_if(directories_,
           [&](const auto& entry) { return now - entry.second.update_time > max_age; });
}

Task<> ScratchTimeExchange::wait_for_times() {
  while (directories_.empty()) {
    co_await directory_added_.wait();
  }
}

bool ScratchTimeExchange::is_coordinator() const {
  return volume_.view->coordinator.slot == volume_.slot;
}

void ScratchTimeExchange::send_batch() {
  send_time_ = TimePoint::max();
  std::ranges::sort(batch_);
  batch_.erase(std::ranges::unique(batch_).begin(), batch_.end());
  std::vector<DirectoryTimesRecord> times;
  for (const RecordNumber directory : std::exchange(batch_, {})) {
    if (const ScratchTimes* known = find(directory)) {
      times.push_back(known->times);
    }
  }
  if (!times.empty() && is_coordinator() && volume_.view->members.size() > kMaxSmallClusterSize &&
      volume_.has_feature(kScratchTimeRelayFeature)) {
    for (const Relay& relay : choose_relays(*volume_.view)) {
      count_probe("fs.scratch_times_sent");
      send_times({&relay.id, 1}, times, ScratchTimesKind::kRelay, relay.slots);
    }
    return;
  }
  std::vector<NodeId> receivers;
  for (const Member& member : volume_.view->members) {
    if (!times.empty() && member.id.slot != volume_.slot &&
        (is_coordinator() || member.id == volume_.view->coordinator)) {
      count_probe("fs.scratch_times_sent");
      receivers.push_back(member.id);
    }
  }
  send_times(receivers, times, ScratchTimesKind::kBatch);
}

void ScratchTimeExchange::send_times(std::span<const NodeId> receivers,
                                     std::span<const DirectoryTimesRecord> times,
                                     ScratchTimesKind last_kind, SlotRange relay_slots) {
  for (bool is_last = false; !is_last;) {
    const auto part = times.first(std::min(kMaxTimesPerMessage, times.size()));
    times = times.subspan(part.size());
    is_last = times.empty();
    const Bytes message = encode_scratch_times(
        volume_.view->active_version,
        is_last || last_kind == ScratchTimesKind::kRelay ? last_kind : ScratchTimesKind::kBatch,
        part, relay_slots);
    for (const NodeId receiver : receivers) {
      transport_.send(receiver, Channel::kScratchTimes, message);
    }
  }
}

// Asks the coordinator, or on the coordinator another member. A lost member is replaced.
Task<> ScratchTimeExchange::fetch_times() {
  while (is_fetching_) {
    std::optional<NodeId> source;
    for (const Member& member : volume_.view->members) {
      if (member.id.slot != volume_.slot && !member.is_unreachable() &&
          (!source || member.id == volume_.view->coordinator)) {
        source = member.id;
      }
    }
    if (!source) {
      break;
    }
    send_times({&*source, 1}, {}, ScratchTimesKind::kRequest);
    co_await fetched_.wait_until(volume_.get_loop().get_time() + kRequestInterval);
  }
  is_fetching_ = false;
  fetched_.notify_all();
}

Task<> ScratchTimeExchange::wait_until_fetched() {
  while (is_fetching_) {
    co_await fetched_.wait();
  }
}

Result<> ScratchTimeExchange::receive_message(NodeId sender, ByteSpan message) {
  const ScratchTimesMessage decoded = TRY(decode_scratch_times(message));
  if (!volume_.view) {
    return {};
  }
  TRY(check_message_version(decoded.version, volume_.view->active_version,
                            transport_.get_previous_version()));
  for (const DirectoryTimesRecord& change : decoded.times) {
    merge_change(change, /*should_send=*/is_coordinator());
  }
  if (decoded.kind == ScratchTimesKind::kRequest) {
    std::vector<DirectoryTimesRecord> times;
    for (const auto& [number, known] : directories_) {
      times.push_back(known.times);
    }
    send_times({&sender, 1}, times, ScratchTimesKind::kReplyEnd);
  } else if (decoded.kind == ScratchTimesKind::kRelay) {
    send_times(list_relay_receivers(*volume_.view, volume_.get_node_id(), decoded.relay_slots),
               decoded.times, ScratchTimesKind::kBatch);
  } else if (decoded.kind == ScratchTimesKind::kReplyEnd) {
    is_fetching_ = false;
    fetched_.notify_all();
  }
  return {};
}

Task<> ScratchTimeExchange::run_sender() {
  while (true) {
    if (batch_.empty()) {
      co_await send_time_changed_.wait();
    } else if (volume_.get_loop().get_time() < send_time_) {
      co_await send_time_changed_.wait_until(send_time_);
    } else {
      send_batch();
    }
  }
}

}  // namespace rollfs

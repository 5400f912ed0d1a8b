#include "node/admin/volume_growth.h"

#include <algorithm>
#include <numeric>

#include "base/log.h"
#include "format/group.h"
#include "fs/volume.h"
#include "membership/quarantine/transition.h"
#include "membership/view_store.h"
#include "membership/write_superblock.h"
#include "node/admin/stale_metadata.h"
#include "node/superblock_refresh.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Longer than the eviction of a member that cannot answer.
constexpr Duration kAnswerTimeout = 30s;
constexpr Duration kQueryInterval = 250ms;
constexpr Duration kCompletionInterval = 5s;
// Leaves room in the command queue for the heartbeat and for file operations.
constexpr size_t kMaxConcurrentCommandCount = 32;

Task<Result<>> list_if_unopened(MetadataDevice device, const Superblock& superblock,
                                GroupIndex group, std::vector<GroupIndex>& groups) {
  const Result<Metadata> sector = co_await device.read_sector(superblock.get_group_offset(group));
  if (!sector) {
    co_return sector.error().code == kErrorCorrupt ? Result<>() : Failure(sector.error());
  }
  if (decode_group_header(*sector, superblock) == kUnopenedGroupHeader) {
    groups.push_back(group);
  }
  co_return {};
}

}  // namespace

VolumeGrowth::VolumeGrowth(Dependencies dependencies)
    : dependencies_(dependencies), tasks_(dependencies.loop) {
  dependencies_.transport.set_handler(Channel::kGrowth,
                                      std::bind_front(&VolumeGrowth::handle_message, this));
  tasks_.spawn(run_completions());
}

VolumeGrowth::~VolumeGrowth() {
  dependencies_.transport.set_handler(Channel::kGrowth, nullptr);
  if (pending_result_) {
    pending_result_->set_value(
        make_error(EAGAIN, "the node left the cluster during the growth; run it again"));
  }
}

Task<Result<GrowthResult>> VolumeGrowth::grow_volume() {
  if (pending_result_) {
    co_return make_error(EBUSY, "this node is already growing the volume");
  }
  const ResultPointer result = pending_result_ = std::make_shared<ResultPointer::element_type>();
  tasks_.spawn(run_growth(result));
  co_return co_await result->take_value();
}

Task<> VolumeGrowth::run_growth(ResultPointer result) {
  result->set_value(co_await add_groups(/*is_extending=*/true));
  pending_result_.reset();
}

// Every node checks once, which covers a live upgrade, and the coordinator after each view.
Task<> VolumeGrowth::run_completions() {
  for (uint64_t checked_epoch = 0;;) {
    co_await sleep_for(dependencies_.loop, kCompletionInterval);
    const ViewPointer view = dependencies_.membership.get_view();
    const bool is_coordinator = view->coordinator == dependencies_.membership.get_node_id();
    if (checked_epoch == 0 || (is_coordinator && checked_epoch != view->epoch)) {
      const Result<> result = co_await complete_interrupted_growth();
      checked_epoch = result ? view->epoch : 0;
      if (!result) {
        log_warning("cannot complete the growth of the volume yet: {}", result.error().to_string());
      }
    }
  }
}

Task<Result<>> VolumeGrowth::complete_interrupted_growth() {
  Superblock& superblock = dependencies_.superblock;
  CO_TRY(co_await refresh_superblock(dependencies_.disk, superblock));
  std::vector<GroupIndex> unopened;
  CO_TRY(co_await list_if_unopened({dependencies_.disk, superblock}, superblock,
                                   superblock.group_count - 1, unopened));
  if (!unopened.empty()) {
    CO_TRY(co_await add_groups(/*is_extending=*/false));
  }
  co_return {};
}

// A member rejects an address in a group that it does not know. So the new groups first have no
// free space, and get it only when every member has read the new superblock.
Task<Result<GrowthResult>> VolumeGrowth::add_groups(bool is_extending) {
  BlockDevice& disk = dependencies_.disk;
  Superblock& superblock = dependencies_.superblock;
  // Calls can need the lock, so the wait for a member that has yet to see the size precedes it.
  CO_TRY(co_await refresh_superblock(disk, superblock));
  if (const Superblock planned = plan_growth(superblock, disk.get_size());
      is_extending && planned.group_count > superblock.group_count) {
    CO_TRY(co_await wait_for_members(planned.volume_size, 0));
  }
  const LockGuard guard = CO_TRY(co_await dependencies_.locks.acquire(
      make_lock_name(LockType::kGrowth), LockMode::kExclusive, LockQueueing::kFair));
  answers_.clear();
  CO_TRY(co_await refresh_superblock(disk, superblock));

  const Superblock grown = is_extending ? plan_growth(superblock, disk.get_size()) : superblock;
  if (grown.group_count > superblock.group_count) {
    CO_TRY(check_superblock_change(dependencies_.membership.get_view()->quarantine, superblock));
    // A member with a smaller device could not rejoin after the superblock has changed.
    CO_TRY(co_await wait_for_members(grown.volume_size, 0));
    CO_TRY(co_await erase_stale_metadata(dependencies_.loop, disk, grown, superblock.group_count));
    std::vector<GroupIndex> added(grown.group_count - superblock.group_count);
    std::iota(added.begin(), added.end(), superblock.group_count);
    CO_TRY(co_await write_group_headers(grown, std::move(added),
                                        encode_group_header(kUnopenedGroupHeader)));
  }
  // Also if it is unchanged: the last write of a predecessor may be readable, but not durable.
  CO_TRY(co_await write_superblock(disk, grown));
  CO_TRY(co_await wait_for_members(grown.volume_size, grown.group_count));

  std::vector<GroupIndex> unopened = CO_TRY(co_await list_unopened_groups());
  // The last group comes last, so that it shows whether the growth is complete.
  std::ranges::sort(unopened);
  const auto last = unopened.end() - (unopened.empty() ? 0 : 1);
  const Bytes header = encode_group_header(make_empty_group_header(grown));
  CO_TRY(co_await write_group_headers(grown, std::vector(unopened.begin(), last), header));
  CO_TRY(co_await write_group_headers(grown, std::vector(last, unopened.end()), header));
  const GrowthResult result{
      .previous_size = grown.get_group_offset(grown.group_count - unopened.size()),
      .size = grown.get_group_offset(grown.group_count),
      .device_size = disk.get_size()};
  log_info("added {} allocation groups; the volume has {} bytes", unopened.size(), result.size);
  co_return result;
}

// A node that is admitted after this has read the view reads the superblock after its admission.
Task<Result<std::vector<Member>>> VolumeGrowth::query_members(
    std::function<bool(NodeId)> has_confirmed) {
  EventLoop& loop = dependencies_.loop;
  ViewStore store(dependencies_.disk, dependencies_.superblock);
  const ViewPointer stored_view = CO_TRY(co_await store.read_newest_view());
  std::vector<Member> awaited = stored_view->members;
  const auto is_settled = [&](const Member& member) {
    const ViewPointer view = dependencies_.membership.get_view();
    return (view->epoch >= stored_view->epoch && view->find_member(member.id) == nullptr) ||
           has_confirmed(member.id);
  };
  for (const TimePoint deadline = loop.get_time() + kAnswerTimeout; loop.get_time() < deadline;) {
    for (const Member& member : awaited) {
      send_message(member.id, {.type = GrowthMessageType::kQuery});
    }
    const TimePoint next_query_time = loop.get_time() + kQueryInterval;
    while (!std::ranges::all_of(awaited, is_settled) &&
           co_await answer_received_.wait_until(next_query_time)) {
    }
    std::erase_if(awaited, is_settled);
    if (awaited.empty()) {
      break;
    }
  }
  co_return awaited;
}

Task<Result<>> VolumeGrowth::wait_for_members(uint64_t device_size, GroupIndex group_count) {
  const auto has_confirmed = [=, this](NodeId id) {
    const auto answer = answers_.find(id);
    return answer != answers_.end() && answer->second.device_size >= device_size &&
           answer->second.group_count >= group_count;
  };
  const std::vector<Member> awaited = CO_TRY(co_await query_members(has_confirmed));
  if (awaited.empty()) {
    co_return {};
  }
  const auto answer = answers_.find(awaited.front().id);
  co_return make_error(
      ETIMEDOUT,
      "{} members have not confirmed a device of {} bytes; node '{}' {}. Rescan the device there, "
      "and run this again",
      awaited.size(), device_size, awaited.front().node_name,
      answer == answers_.end() ? "does not answer"
                               : fmt::format("sees {} bytes", answer->second.device_size));
}

Task<Result<std::vector<GroupIndex>>> VolumeGrowth::list_unopened_groups() {
  const Superblock& superblock = dependencies_.superblock;
  std::vector<GroupIndex> groups;
  std::vector<Task<Result<>>> reads;
  reads.reserve(superblock.group_count);
  for (GroupIndex group = 0; group < superblock.group_count; ++group) {
    reads.push_back(list_if_unopened({dependencies_.disk, superblock}, superblock, group, groups));
  }
  CO_TRY(co_await run_all(dependencies_.loop, std::move(reads), kMaxConcurrentCommandCount));
  co_return groups;
}

// Needs no group lock and no log entry, because no node changes or caches an unopened group.
Task<Result<>> VolumeGrowth::write_group_headers(const Superblock& layout,
                                                 std::vector<GroupIndex> groups, Bytes payload) {
  const MetadataDevice device(dependencies_.disk, layout);
  const Metadata header{MetadataType::kGroupHeader, 0, std::move(payload)};
  std::vector<Task<Result<>>> writes;
  writes.reserve(groups.size());
  for (const GroupIndex group : groups) {
    writes.push_back(device.write_sector(layout.get_group_offset(group), header));
  }
  co_return co_await run_all(dependencies_.loop, std::move(writes), kMaxConcurrentCommandCount);
}

Result<> VolumeGrowth::handle_message(NodeId sender, ByteSpan bytes) {
  const GrowthMessage message = TRY(decode_growth_message(bytes));
  TRY(check_message_version(message.version, dependencies_.membership.get_view()->active_version,
                            dependencies_.transport.get_previous_version()));
  if (message.type == GrowthMessageType::kAnswer) {
    answers_[sender] = message;
  } else if (message.type != GrowthMessageType::kFormatAnswer &&
             unanswered_queries_.emplace(sender, message.type).second) {
    tasks_.spawn(answer_query(sender, message.type));
  }
  answer_received_.notify_all();
  return {};
}

Task<> VolumeGrowth::answer_query(NodeId sender, GrowthMessageType query) {
  const Result<> result = co_await refresh_superblock(dependencies_.disk, dependencies_.superblock);
  if (!result) {
    log_warning("cannot follow a change of the superblock: {}", result.error().to_string());
  }
  if (query == GrowthMessageType::kQuery) {
    send_message(sender, {.type = GrowthMessageType::kAnswer,
                          .device_size = dependencies_.disk.get_size(),
                          .group_count = dependencies_.superblock.group_count});
  } else {
    send_message(sender, {.type = GrowthMessageType::kFormatAnswer});
  }
  unanswered_queries_.erase({sender, query});
}

void VolumeGrowth::send_message(NodeId receiver, GrowthMessage message) {
  message.version = dependencies_.membership.get_view()->active_version;
  dependencies_.transport.send(receiver, Channel::kGrowth, encode_growth_message(message));
}

}  // namespace rollfs

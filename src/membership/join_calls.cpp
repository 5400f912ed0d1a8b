#include "membership/join_calls.h"

#include "membership/shard_assignment.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Exceeds the sequential commands of a coordinator's running round and of the next one.
constexpr int kJoinCommandCount = 12;

// A member other than the coordinator has no call handler, and answers EAGAIN.
Task<Result<>> check_link(MembershipContext& context, const Member& member, Duration timeout) {
  const Result<Bytes> response =
      co_await context.messenger.call({member.host, member.port}, {}, timeout);
  if (response || response.error().code == EAGAIN) {
    co_return {};
  }
  co_return make_error(EHOSTUNREACH, "the link to member {} ({}) fails: {}", member.id.slot,
                       member.node_name, response.error().to_string());
}

Task<> expire_call(MembershipContext& context, Duration timeout,
                   std::optional<Result<Bytes>>& response, WaitQueue& completed) {
  co_await sleep_for(context.loop, timeout);
  for (int index = 0; index < kJoinCommandCount; ++index) {
    std::ignore = co_await context.disk.read(0, context.superblock.sector_size);
  }
  if (!response) {
    response = make_error(ETIMEDOUT, "no response within {} ms and {} disk commands", timeout / 1ms,
                          kJoinCommandCount);
    completed.notify_all();
  }
}

}  // namespace

Task<Result<>> check_member_links(MembershipContext& context, const View& view) {
  const std::vector<size_t> shard_counts = count_shards_by_slot(view);
  std::vector<Task<Result<>>> checks;
  for (const Member& member : view.members) {
    if (member.id != view.coordinator && !member.is_suspect &&
        member.reservation_key != context.options.previous_key &&
        member.reservation_key != context.key &&
        (view.members.size() <= kMaxMasterCount || shard_counts[member.id.slot] > 0)) {
      checks.push_back(check_link(context, member, view.timeouts.lease));
    }
  }
  const Result<> result = co_await run_all(context.loop, std::move(checks), kMaxMasterCount);
  // A newer view that is damaged may lack that member, and only an admission replaces it.
  if (!result && !CO_TRY(co_await context.store.has_intact_other_copy(view.epoch)) &&
      CO_TRY(co_await context.store.read_newest_view())->epoch == view.epoch) {
    co_return {};
  }
  co_return result;
}

Task<Result<Bytes>> call_with_disk_timeout(MembershipContext& context, Address address,
                                           Bytes request, Duration timeout) {
  std::optional<Result<Bytes>> response;
  WaitQueue completed;
  TaskScope scope(context.loop);
  scope.spawn(store_result(
      context.messenger.call(std::move(address), std::move(request), context.options.join_timeout),
      response, completed));
  scope.spawn(expire_call(context, timeout, response, completed));
  while (!response) {
    co_await completed.wait();
  }
  co_return std::move(*response);
}

}  // namespace rollfs

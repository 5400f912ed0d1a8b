#include "membership/copy_detection.h"

#include <algorithm>

#include "membership/messages.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxCalledMemberCount = 64;
// Delays a cold start if a former member's host is down.
constexpr Duration kCallTimeout = 1s;

Task<Result<>> call_member(Messenger& messenger, Address address, Bytes join_request,
                           std::optional<Address>& refusing_address) {
  const Result<Bytes> response =
      co_await messenger.call(address, std::move(join_request), kCallTimeout);
  if (!response && response.error().code == kErrorFenced) {
    refusing_address = std::move(address);
  }
  co_return {};
}

}  // namespace

Task<Result<Bytes>> answer_call_as_member(MembershipContext& context, Bytes request) {
  // The copy can precede a version change.
  for (const ProtocolVersion version : context.options.supported_versions) {
    const Result<MembershipMessage> message = decode_membership_message(request, version);
    if (const auto* join = message ? std::get_if<JoinRequest>(&*message) : nullptr) {
      const ReservationKey key = join->candidate.reservation_key;
      const Result<std::vector<ReservationKey>> keys = co_await context.disk.read_keys();
      if (keys && std::ranges::count(*keys, key) == 0) {
        co_return make_error(kErrorFenced, "reservation key {:#x} is not registered", key);
      }
    }
  }
  co_return make_error(EAGAIN, "the node is not the coordinator");
}

Task<std::optional<Address>> find_member_of_other_disk(MembershipContext& context, const View& view,
                                                       Bytes join_request) {
  std::optional<Address> refusing_address;
  std::vector<Task<Result<>>> calls;
  for (const Member& member : view.members) {
    if (member.id != view.coordinator && calls.size() < kMaxCalledMemberCount) {
      calls.push_back(call_member(context.messenger, {member.host, member.port}, join_request,
                                  refusing_address));
    }
  }
  if (!calls.empty()) {
    std::ignore = co_await run_all(context.loop, std::move(calls));
  }
  co_return refusing_address;
}

}  // namespace rollfs

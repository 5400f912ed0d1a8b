#include "node/admin/secret_rotation.h"

#include <sodium.h>

#include "base/log.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr std::string_view kQuery = "RLLSECRT";
constexpr Duration kQueryTimeout = 3s;
constexpr Duration kRetryInterval = 100ms;
// A member that does not answer is evicted much sooner.
constexpr Duration kStepTimeout = 60s;
constexpr size_t kMaxConcurrentQueryCount = 64;

struct RotationAnswer {
  Le64 view_epoch;
  std::array<unsigned char, crypto_auth_hmacsha256_BYTES> proof;
};

// The key of the proof is the new secret, so a holder of only the old one cannot forge it.
RotationAnswer make_answer(const Superblock& superblock, NodeId id, uint64_t view_epoch) {
  const SecretRotationState& rotation = superblock.rotation;
  const Secret key =
      rotation.has_switched ? superblock.secret : rotation.other_secret.value_or(superblock.secret);
  const std::array<Le64, 4> message{rotation.version, id.slot, id.incarnation, view_epoch};
  RotationAnswer answer{.view_epoch = view_epoch, .proof = {}};
  crypto_auth_hmacsha256(answer.proof.data(),
                         reinterpret_cast<const unsigned char*>(message.data()), sizeof(message),
                         reinterpret_cast<const unsigned char*>(key.data()));
  return answer;
}

void advance_rotation(Superblock& superblock, Environment environment) {
  SecretRotationState& rotation = superblock.rotation;
  if (!rotation.other_secret) {
    environment.random.fill_bytes(rotation.other_secret.emplace());
  } else if (!std::exchange(rotation.has_switched, true)) {
    std::swap(superblock.secret, *rotation.other_secret);
  } else {
    rotation = {rotation.version};
  }
  // With the time, the version also exceeds one that an earlier release has reset on the disk.
  const auto time =
      static_cast<uint64_t>(environment.loop.get_wall_time().time_since_epoch() / 1ms);
  rotation.version = std::max(rotation.version + 1, time);
}

}  // namespace

Task<Result<>> SecretRotation::rotate_secret() {
  if (task_.get_task_count() == 0) {
    result_.reset();
    task_.spawn(store_result(run_steps(), result_, finished_));
  }
  while (!result_) {
    co_await finished_.wait();
  }
  co_return *result_;
}

Task<Result<>> SecretRotation::run_steps() {
  const SecretRotationState& rotation = dependencies_.superblock.rotation;
  CO_TRY(co_await dependencies_.features.refresh_flags());
  for (bool is_finished = false; !is_finished; is_finished = !rotation.other_secret) {
    const uint64_t version = rotation.version;
    if (version != 0) {
      CO_TRY(co_await wait_for_members());
    }
    CO_TRY(co_await dependencies_.features.change_superblock([&](Superblock& superblock) {
      if (superblock.rotation.version == version) {  // Another node may be rotating too.
        advance_rotation(superblock, dependencies_.environment);
      }
    }));
  }
  CO_TRY(co_await wait_for_members());
  log_info("the secret of the volume is rotated");
  co_return {};
}

// A node reads the superblock after its admission. One that has done so before the last step is in
// the view of the coordinator, which this node may have yet to receive.
Task<Result<>> SecretRotation::wait_for_members() {
  EventLoop& loop = dependencies_.environment.loop;
  const TimePoint deadline = loop.get_time() + kStepTimeout;
  Confirmations confirmations{{dependencies_.membership.get_node_id()}};
  while (true) {
    CO_TRY(co_await answer_query());
    const std::shared_ptr<const View> view = dependencies_.membership.get_view();
    std::vector<Task<Result<>>> queries;
    for (const Member& member : view->members) {
      if (!confirmations.member_ids.contains(member.id)) {
        queries.push_back(query_member(member, confirmations));
      }
    }
    const Result<> result = co_await run_all(loop, std::move(queries), kMaxConcurrentQueryCount);
    if (result && view->epoch >= confirmations.max_view_epoch) {
      co_return {};
    }
    if (!result && loop.get_time() >= deadline) {
      co_return add_context(result.error(), "the rotation is unfinished; run the command again");
    }
    co_await sleep_for(loop, kRetryInterval);
  }
}

Task<Result<>> SecretRotation::query_member(Member member, Confirmations& confirmations) {
  const Result<Bytes> response = co_await dependencies_.messenger.inspect_peer(
      {member.host, member.port}, as_bytes(kQuery), kQueryTimeout);
  if (!response) {
    co_return add_context(response.error(), fmt::format("node '{}'", member.node_name));
  }
  const auto answer = ByteReader(*response).read<RotationAnswer>();
  const RotationAnswer expected =
      make_answer(dependencies_.superblock, member.id, answer.view_epoch);
  if (sodium_memcmp(answer.proof.data(), expected.proof.data(), expected.proof.size()) != 0) {
    co_return make_error(EACCES, "node '{}' has not proven the new secret", member.node_name);
  }
  confirmations.member_ids.insert(member.id);
  confirmations.max_view_epoch =
      std::max<uint64_t>(confirmations.max_view_epoch, answer.view_epoch);
  co_return {};
}

bool SecretRotation::is_query(ByteSpan inspection) { return as_text(inspection) == kQuery; }

Task<Result<Bytes>> SecretRotation::answer_query() {
  CO_TRY(co_await dependencies_.features.refresh_flags());
  const Superblock& superblock = dependencies_.superblock;
  dependencies_.messenger.set_secrets(superblock.secret, superblock.rotation.other_secret);
  const Membership& membership = dependencies_.membership;
  Bytes answer;
  append_packed(answer,
                make_answer(superblock, membership.get_node_id(), membership.get_view()->epoch));
  co_return answer;
}

}  // namespace rollfs

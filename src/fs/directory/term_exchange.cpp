#include "fs/directory/term_exchange.h"

#include "base/probe.h"
#include "fs/request_waits.h"

namespace rollfs {
namespace {

// A live upgrade of the receiver can lose a request, and a reader holds the index lock meanwhile.
constexpr Duration kCallTimeout = 2s;
constexpr Duration kMinRetryDelay = 1ms;
constexpr uint32_t kMaxBackoffExponent = 6;
constexpr Duration kRecoveryPollInterval = 20ms;

TermSummary add_up_tallies(std::span<const Tally> tallies) {
  TermSummary total;
  for (const Tally& tally : tallies) {
    total.add_changes(tally.summary);
  }
  return total;
}

}  // namespace

TermExchange::TermExchange(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  transport_.set_handler(Channel::kDirectoryTerm,
                         std::bind_front(&TermExchange::receive_message, this));
}

void TermExchange::handle_view_change() {
  for (const auto& [request_id, call] : calls_) {
    call->progress.notify_all();
  }
}

const Member* TermExchange::find_server(TermId id) const {
  const Member* const member = volume_.view->find_member_in_slot(get_server_slot(id.term));
  return member != nullptr && is_term_server(id.term, member->id) ? member : nullptr;
}

// A recovery ends only after the lease of its node.
bool TermExchange::can_server_answer(TermId id) const {
  return find_server(id) != nullptr ||
         std::ranges::any_of(volume_.view->recoveries, [id](const PendingRecovery& recovery) {
           return is_term_server(id.term, recovery.id);
         });
}

void TermExchange::send_message(std::span<const NodeId> receivers, TermMessage message) {
  message.version = volume_.view->active_version;
  message.view_epoch = volume_.view->epoch;
  const Bytes bytes = encode_term_message(message);
  for (const NodeId receiver : receivers) {
    count_probe("fs.term_message_sent");
    transport_.send(receiver, Channel::kDirectoryTerm, bytes);
  }
}

Task<Result<>> TermExchange::run_call(std::vector<NodeId> receivers, TermMessage request,
                                      Call& call) {
  if (last_request_id_ == 0) {  // A successor can receive the replies to this daemon.
    last_request_id_ = volume_.environment.random.generate_integer();
  }
  const uint64_t request_id = request.request_id = ++last_request_id_;
  call.awaited_nodes.insert(receivers.begin(), receivers.end());
  calls_[request_id] = &call;
  const ScopeExit erase_call([&] { calls_.erase(request_id); });
  send_message(receivers, std::move(request));
  const WaitLedger::Entry wait = add_remote_wait(volume_);
  const TimePoint deadline = volume_.get_loop().get_time() + kCallTimeout;
  const auto has_left = [this](NodeId node) { return volume_.view->find_member(node) == nullptr; };
  while (!call.awaited_nodes.empty() && !call.is_refused) {
    const bool has_progress = co_await call.progress.wait_until(deadline);
    call.is_refused |= !has_progress || std::ranges::any_of(call.awaited_nodes, has_left);
  }
  co_return call.is_refused ? make_error(kErrorTermBusy) : Result<>();
}

Task<Result<TermSummary>> TermExchange::call_server(TermId id, TermMessageKind kind,
                                                    std::vector<Tally> tallies) {
  Call call;
  CO_TRY(co_await run_call({find_server(id)->id},
                           {.kind = kind, .id = id, .tallies = std::move(tallies)}, call));
  co_return add_up_tallies(call.tallies);
}

Task<TermSummary> TermExchange::announce_tallies(TermId id, std::vector<Tally> tallies) {
  while (dependencies_.tallies.contains(id) && can_server_answer(id)) {
    if (find_server(id) != nullptr) {
      if (const Result<TermSummary> summary =
              co_await call_server(id, TermMessageKind::kAnnouncement, tallies)) {
        co_return *summary;
      }
    }
    count_probe("fs.announcement_delayed");
    const WaitLedger::Entry wait = add_remote_wait(volume_);
    co_await sleep_for(volume_.get_loop(), kRecoveryPollInterval);
  }
  co_return {};
}

// Each tally is then in the table of a member. A suspect can stay one for long, and still answer.
bool TermExchange::can_gather() const {
  return is_barrier_open() && volume_.view->recoveries.empty();
}

// A member with a later view can have adopted tallies since, or know of a further writer.
Task<Result<std::vector<Tally>>> TermExchange::gather_tallies(TermId id, TermMessageKind kind) {
  const std::shared_ptr<const View> view = volume_.view;
  if (!can_gather()) {
    co_return make_error(kErrorTermBusy);
  }
  count_probe("fs.tallies_gathered");
  Call call;
  CO_TRY(co_await run_call(view->get_member_ids(), {.kind = kind, .id = id}, call));
  if (call.max_view_epoch > view->epoch) {
    co_return make_error(kErrorTermBusy);
  }
  co_return std::move(call.tallies);
}

Task<Result<TermSummary>> TermExchange::gather_summary(TermId id, TermMessageKind kind) {
  co_return add_up_tallies(CO_TRY(co_await gather_tallies(id, kind)));
}

// The adopter of a failed writer announces its tallies before it opens the barrier.
Task<Result<TermSummary>> TermExchange::read_summary(TermId id) {
  const Member* const server = find_server(id);
  if (server == nullptr) {
    co_return co_await gather_summary(id, TermMessageKind::kGather);
  }
  if (!is_barrier_open()) {
    co_return make_error(kErrorTermBusy);
  }
  count_probe("fs.term_queried");
  co_return co_await call_server(id, TermMessageKind::kQuery, {});
}

Task<Result<TermSummary>> TermExchange::read_final_summary(TermId id) {
  return gather_summary(id, TermMessageKind::kFinalGather);
}

Task<Result<>> TermExchange::wait_for_retry(uint32_t retry_count) {
  if (barrier_ != nullptr) {
    CO_TRY(co_await barrier_->wait_until_open());
  }
  const WaitLedger::Entry wait = add_remote_wait(volume_);
  co_await sleep_for(volume_.get_loop(),
                     kMinRetryDelay * (1U << std::min(retry_count, kMaxBackoffExponent)));
  co_return {};
}

Result<> TermExchange::receive_message(NodeId sender, ByteSpan bytes) {
  TermMessage message = TRY(decode_term_message(bytes));
  if (!volume_.view) {
    return {};
  }
  TRY(check_message_version(message.version, volume_.view->active_version,
                            transport_.get_previous_version()));
  switch (message.kind) {
    case TermMessageKind::kAnnouncement:
    case TermMessageKind::kQuery:
      answer_as_server(sender, std::move(message));
      break;
    case TermMessageKind::kGather:
    case TermMessageKind::kFinalGather:
      tasks_.spawn_inline(answer_gather(sender, std::move(message)));
      break;
    case TermMessageKind::kReply:
    case TermMessageKind::kRefusal:
      receive_reply(sender, message);
      break;
  }
  return {};
}

void TermExchange::receive_reply(NodeId sender, const TermMessage& reply) {
  const auto found = calls_.find(reply.request_id);
  if (found == calls_.end() || found->second->awaited_nodes.erase(sender) == 0) {
    return;
  }
  Call& call = *found->second;
  call.tallies.insert(call.tallies.end(), reply.tallies.begin(), reply.tallies.end());
  call.max_view_epoch = std::max(call.max_view_epoch, reply.view_epoch);
  call.is_refused |= reply.kind == TermMessageKind::kRefusal;
  if (call.is_refused || call.awaited_nodes.empty()) {
    call.progress.notify_all();
  }
}

Task<> TermExchange::answer_gather(NodeId sender, TermMessage request) {
  TermMessage reply{
      .kind = barrier_ != nullptr ? TermMessageKind::kReply : TermMessageKind::kRefusal,
      .request_id = request.request_id,
      .id = request.id,
      .tallies = dependencies_.tallies.list_tallies(request.id)};
  if (request.kind == TermMessageKind::kFinalGather) {
    dependencies_.handle_closing(request.id);
    if (const auto* scratch = dependencies_.scratch_times.find(request.id.directory.number)) {
      reply.tallies.push_back({.summary = {.latest_time = scratch->times.modification_time}});
    }
  }
  if (const WriteAheadLog::CommitMark mark = dependencies_.tallies.get_commit_mark();
      !volume_.log.is_durable(mark)) {
    volume_.log.start_commit();
    if (const Result<> result = co_await volume_.log.wait_for_commit(mark); !result) {
      co_return;
    }
  }
  send_message({&sender, 1}, std::move(reply));
}

void TermExchange::ServedTerm::merge_tallies(std::span<const Tally> tallies) {
  for (const auto& [origin, summary] : tallies) {
    if (TermSummary& known = origins[origin]; summary.change_count > known.change_count) {
      total.add_changes(
          {summary.change_count - known.change_count,
           static_cast<int32_t>(int64_t{summary.subdirectory_delta} - known.subdirectory_delta),
           summary.latest_time});
      known = summary;
    }
  }
}

TermExchange::ServedTerm& TermExchange::get_served_term(TermId id) {
  const auto [position, is_new] = served_terms_.try_emplace(id);
  if (is_new) {
    position->second.measurement_time = volume_.get_loop().get_time();
    dependencies_.handle_new_service();
  }
  return position->second;
}

void TermExchange::answer_as_server(NodeId sender, TermMessage request) {
  ServedTerm& term = get_served_term(request.id);
  term.merge_tallies(request.tallies);
  TermMessage reply{.request_id = request.request_id, .id = request.id};
  if (term.is_complete && volume_.get_loop().get_time() < dependencies_.get_lease_expiry()) {
    reply.tallies.push_back({.summary = term.total});
  } else if (request.kind == TermMessageKind::kQuery) {
    reply.kind = TermMessageKind::kRefusal;
    if (!term.is_complete && !std::exchange(term.is_gathering, true)) {
      tasks_.spawn(complete_served_term(request.id));
    }
  }
  send_message({&sender, 1}, std::move(reply));
}

// Restores what the previous daemon knew. If the term closes meanwhile, nobody reads the result.
Task<> TermExchange::complete_served_term(TermId id) {
  std::ignore = co_await wait_for_retry(0);  // Any error recurs in the reader.
  const Result<std::vector<Tally>> tallies = co_await gather_tallies(id, TermMessageKind::kGather);
  if (const auto found = served_terms_.find(id); found != served_terms_.end()) {
    found->second.is_gathering = false;
    if (tallies) {
      count_probe("fs.served_term_restored");
      found->second.merge_tallies(*tallies);
      found->second.is_complete = true;
    }
  }
}

std::vector<TermExchange::Activity> TermExchange::measure_activity(Duration period) {
  const TimePoint now = volume_.get_loop().get_time();
  std::vector<Activity> activities;
  for (auto& [id, term] : served_terms_) {
    if (now - term.measurement_time >= period) {
      term.measurement_time = now;
      const uint32_t count = term.total.change_count;
      activities.push_back({id, count, count - std::exchange(term.measured_change_count, count)});
    }
  }
  return activities;
}

}  // namespace rollfs

#include "daemon/inspection_service.h"

#include "base/threads.h"
#include "fuse/state/inode_paths.h"
#include "node/control/control_protocol.h"
#include "node/control/lock_queries.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kProcessScanTimeout = 2s;
// A scan visits no further process after this time, and returns what it has found.
constexpr Duration kMaxProcessScanDuration = 1500ms;
// For the processes and paths in one answer. A call carries at most 1 MiB.
constexpr size_t kMaxFileUsesSize = 768 * kKiB;
constexpr Duration kPeerTimeout = 3s;

Bytes encode_json(const Json& value) {
  Bytes bytes;
  append_bytes(bytes, as_bytes(std::string_view(serialize_control_message(value))));
  return bytes;
}

template <typename T>
Result<std::vector<T>> get_item_list(const Json& query, const std::string& name) {
  std::vector<T> items = TRY(get_control_argument<std::vector<T>>(query, name));
  if (items.size() > kMaxInspectionItemCount) {
    return make_error(E2BIG, "'{}' has {} items, above the limit of {}", name, items.size(),
                      kMaxInspectionItemCount);
  }
  return items;
}

// Each file gets its first process before any gets its second. Marks the files that omit one.
void add_file_uses(const std::vector<ProcessFileUse>& uses, std::map<RecordNumber, Json>& files) {
  std::map<RecordNumber, size_t> use_counts;
  std::multimap<size_t, const ProcessFileUse*> uses_by_rank;
  for (const ProcessFileUse& use : uses) {
    uses_by_rank.emplace(use_counts[use.inode_number]++, &use);
  }
  size_t encoded_size = 0;
  for (const auto& [rank, use] : uses_by_rank) {
    Json& file = files[use->inode_number];
    if (use->size) {
      file["last_seen_size"] = *use->size;
    }
    Json process{{"pid", use->process_id}, {"command", use->command}};
    encoded_size += encode_json(process).size() + (rank == 0 ? encode_json(use->path).size() : 0);
    if (encoded_size > kMaxFileUsesSize) {
      file["is_truncated"] = true;
      continue;
    }
    file["processes"].push_back(std::move(process));
    file.emplace("path", use->path);
  }
}

}  // namespace

InspectionService::InspectionService(Reactor& reactor, Node& node, FuseSession& session,
                                     dev_t device_number)
    : reactor_(reactor),
      loop_(reactor.get_environment().loop),
      node_(node),
      session_(session),
      device_number_(device_number) {
  node_.set_inspection_handler(std::bind_front(&InspectionService::answer_peer, this));
}

InspectionService::~InspectionService() { node_.set_inspection_handler(nullptr); }

void InspectionService::add_commands(ControlCommandTable& commands) {
  commands.emplace(kInspectCommand, std::bind_front(&InspectionService::handle_inspect, this));
}

Task<Result<Json>> InspectionService::handle_inspect(ControlRequest request) {
  Json query = CO_TRY(get_control_argument<Json>(request.message, "query"));
  if (!request.message.contains("node_id")) {
    co_return co_await answer_query(std::move(query));
  }
  const auto slot = CO_TRY(get_control_argument<SlotIndex>(request.message, "node_id"));
  co_return co_await query_member(slot, std::move(query));
}

void InspectionService::add_query(std::string_view name, QueryHandler handler) {
  added_queries_.emplace(name, std::move(handler));
}

Task<Result<Json>> InspectionService::query_member(SlotIndex slot, Json query) {
  Incarnation* incarnation = CO_TRY(get_incarnation());
  const Member* member = incarnation->get_membership().get_view()->find_member_in_slot(slot);
  if (member == nullptr) {
    co_return make_error(ENOENT, "node {} is not a member", slot);
  }
  const Bytes response = CO_TRY(co_await incarnation->get_messenger().inspect_peer(
      {member->host, member->port}, encode_json(query), kPeerTimeout));
  co_return parse_control_message(as_text(response));
}

Task<Result<Bytes>> InspectionService::answer_peer(Bytes request) {
  Json query = CO_TRY(parse_control_message(as_text(request)));
  const Json answer = CO_TRY(co_await answer_query(std::move(query)));
  co_return encode_json(answer);
}

Task<Result<Json>> InspectionService::answer_query(Json query) {
  const auto name = CO_TRY(get_control_argument<std::string>(query, "name"));
  if (name == kActivityQuery) {
    co_return report_activity(query);
  }
  if (name == kLockKeysQuery) {
    const bool includes_held = CO_TRY(get_control_argument<bool>(query, "includes_held"));
    Incarnation* incarnation = CO_TRY(get_incarnation());
    co_return Json(list_lock_keys(*incarnation, includes_held));
  }
  if (name == kLockStatesQuery) {
    co_return report_lock_states(query);
  }
  if (name == kOrphansQuery) {
    co_return report_orphans();
  }
  if (name == kOpenFilesQuery) {
    co_return co_await report_open_files(std::move(query));
  }
  if (name == kAclSupportQuery) {
    CO_TRY(co_await node_.refresh_disk_features());
    co_return Json{{"can_enforce_acls", session_.can_enforce_acls()}};
  }
  if (const auto handler = added_queries_.find(name); handler != added_queries_.end()) {
    co_return co_await handler->second(std::move(query));
  }
  co_return make_error(EOPNOTSUPP, "{} '{}'", kUnknownQueryMessage, name);
}

Json InspectionService::report_activity(const Json& query) {
  const TimePoint now = loop_.get_time();
  const NodeStatus status = node_.get_status();
  const RequestBacklog backlog = session_.get_backlog();
  std::vector<LockWait> waits;
  std::vector<PendingOrphan> orphans;
  if (Incarnation* incarnation = node_.find_incarnation()) {
    waits = incarnation->get_locks().list_waits();
    orphans = incarnation->get_filesystem().list_orphans(1);
  }
  Json activity = session_.get_statistics().encode_counters();
  activity.update({{"pid", ::getpid()},
                   {"clock_seconds", now.time_since_epoch() / 1.0s},
                   {"pending_request_count", backlog.count},
                   {"oldest_request_ms", backlog.max_age / 1ms},
                   {"lock_wait_count", waits.size()},
                   {"oldest_lock_wait_ms", waits.empty() ? 0 : (now - waits[0].start_time) / 1ms},
                   {"oldest_orphan_ms", orphans.empty() ? 0 : (now - orphans[0].start_time) / 1ms},
                   {"orphan_count", status.filesystem.orphan_count},
                   {"commit_count", status.filesystem.commit_count},
                   {"lock_messages_sent", status.locks.messages_sent}});
  if (const auto window_ms = get_control_argument<uint32_t>(query, "caller_window_ms")) {
    activity["callers"] = session_.get_statistics().get_callers().encode_counters(
        now - std::chrono::milliseconds(*window_ms));
  }
  return activity;
}

Result<Json> InspectionService::report_lock_states(const Json& query) {
  const std::vector<LockKey> keys = TRY(get_item_list<LockKey>(query, "keys"));
  Incarnation* incarnation = TRY(get_incarnation());
  Json states = encode_lock_states(*incarnation, keys, loop_.get_time());
  std::set<RecordNumber> inode_numbers;
  for (const Json& state : states) {
    if (state.contains("inode")) {
      inode_numbers.insert(state["inode"].get<RecordNumber>());
    }
  }
  const auto paths = find_inode_paths(session_.get_inode_table(), inode_numbers);
  for (Json& state : states) {
    if (state.contains("inode") && paths.contains(state["inode"])) {
      state["path"] = paths.at(state["inode"]);
    }
  }
  return states;
}

Result<Json> InspectionService::report_orphans() {
  Incarnation* incarnation = TRY(get_incarnation());
  const ClusterFilesystem& filesystem = incarnation->get_filesystem();
  Json orphans = Json::array();
  for (const PendingOrphan& orphan : filesystem.list_orphans(kMaxInspectionItemCount)) {
    orphans.push_back(
        {{"inode", orphan.id.number}, {"age_ms", (loop_.get_time() - orphan.start_time) / 1ms}});
  }
  return Json{{"orphan_count", filesystem.get_statistics().orphan_count}, {"orphans", orphans}};
}

Task<Result<Json>> InspectionService::report_open_files(Json query) {
  const auto inode_numbers = CO_TRY(get_item_list<RecordNumber>(query, "inodes"));
  Incarnation* incarnation = CO_TRY(get_incarnation());
  const ClusterFilesystem& filesystem = incarnation->get_filesystem();
  std::map<RecordNumber, Json> files;
  std::set<RecordNumber> referenced_numbers;
  for (const RecordNumber number : inode_numbers) {
    const RecordInspection record = filesystem.inspect_record(number);
    if (record.is_referenced) {
      referenced_numbers.insert(number);
      files[number]["processes"] = Json::array();
    }
    if (record.inode && record.inode->link_count == 0) {
      const WallTime change_time(std::chrono::seconds(record.inode->change_time.seconds + 1));
      files[number]["size"] = record.inode->size;
      files[number]["uid"] = record.inode->user_id;
      files[number]["unchanged_ms"] = (loop_.get_wall_time() - change_time) / 1ms;
    }
  }
  if (!referenced_numbers.empty()) {
    const std::shared_ptr<ProcessScan> scan = CO_TRY(co_await scan_processes(referenced_numbers));
    add_file_uses(scan->uses, files);
    if (scan->is_truncated) {
      for (const RecordNumber number : referenced_numbers) {
        files[number]["is_truncated"] = true;
      }
    }
  }
  co_return Json(files);
}

// At most one thread exists, however long it is blocked.
Task<Result<std::shared_ptr<InspectionService::ProcessScan>>> InspectionService::scan_processes(
    std::set<RecordNumber> inode_numbers) {
  const TimePoint deadline = loop_.get_time() + kProcessScanTimeout;
  const TimePoint stop_time = loop_.get_time() + kMaxProcessScanDuration;
  std::shared_ptr<ProcessScan> scan;
  while (!scan || !scan->is_finished) {
    if (!last_scan_ || last_scan_->is_finished) {
      scan = std::make_shared<ProcessScan>();
      Result<std::jthread> thread = try_start_thread(
          [&reactor = reactor_, scan, inode_numbers, stop_time, device = device_number_] {
            scan->uses = find_file_uses(device, inode_numbers, [&] {
              scan->is_truncated = SystemClock().get_time() >= stop_time;
              return scan->is_truncated;
            });
            reactor.post([scan] {
              scan->is_finished = true;
              scan->finished.notify_all();
            });
          });
      CO_TRY(std::move(thread)).detach();
      last_scan_ = scan;
    }
    const std::shared_ptr<ProcessScan> running_scan = last_scan_;
    if (!co_await running_scan->finished.wait_until(deadline)) {
      co_return make_error(ETIMEDOUT, "reading /proc takes over {} s", kProcessScanTimeout / 1s);
    }
  }
  co_return scan;
}

Result<Incarnation*> InspectionService::get_incarnation() {
  Incarnation* incarnation = node_.find_incarnation();
  if (incarnation == nullptr) {
    return make_error(EAGAIN, "the node is not a member at the moment");
  }
  return incarnation;
}

}  // namespace rollfs

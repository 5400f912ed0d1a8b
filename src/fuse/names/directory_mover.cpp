#include "fuse/names/directory_mover.h"

#include <map>
#include <set>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "format/directory.h"
#include "fuse/state/inode_paths.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kMoveTimeout = NamePins::kMoveTimeout;
constexpr Duration kPollInterval = 2ms;
// A change elsewhere blocks a move only through a third call, which waits for its kernel lock.
constexpr Duration kIndirectDeadlockTimeout = kMoveTimeout / 2;
// Exceeds the longest stall of a call that holds the lock of the old parent.
constexpr Duration kRetryTimeout = 60s;
// Exceeds the eviction of an isolated node, and ends a deadlock within the promised 30 s.
constexpr Duration kStalledCallTimeout = 25s;
// Each further attempt follows a concurrent rename of an ancestor.
constexpr int kMaxAttemptCount = 3;
constexpr int kMaxSearchCount = 64;
constexpr int kMaxFailedMoveCount = 8;
// Moves whose paths cross can undo each other without end, so later lookups extend no deadline.
constexpr int kMaxUntimedLookupCount = 16;

bool is_handle_lookup(const Request& request) {
  return request.header.opcode == FUSE_LOOKUP &&
         !is_valid_name(ArgumentReader(request.arguments).read_string());
}

// Returns the source and the target, or nothing if `request` is no rename.
std::optional<std::array<NameView, 2>> decode_renamed_names(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  if (opcode != FUSE_RENAME && opcode != FUSE_RENAME2) {
    return std::nullopt;
  }
  const size_t size = opcode == FUSE_RENAME ? sizeof(fuse_rename_in) : sizeof(fuse_rename2_in);
  ArgumentReader names(request.arguments.subspan(size));
  return std::array{NameView{request.header.nodeid, names.read_string()},
                    NameView{request.get_argument<fuse_rename_in>().newdir, names.read_string()}};
}

// True if the caller of `request` holds s_vfs_rename_mutex, or one of `parents` exclusively.
bool holds_move_lock(const Request& request, const std::set<KernelInodeId>& parents) {
  constexpr std::array kChanges{FUSE_CREATE,  FUSE_MKNOD,   FUSE_MKDIR,    FUSE_SYMLINK,
                                FUSE_LINK,    FUSE_UNLINK,  FUSE_RMDIR,    FUSE_RENAME,
                                FUSE_RENAME2, FUSE_SETATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR,
                                FUSE_FSYNCDIR};
  const std::optional<std::array<NameView, 2>> names = decode_renamed_names(request);
  return (names && names->front().parent != names->back().parent) ||
         (parents.contains(request.header.nodeid) &&
          std::ranges::count(kChanges, request.header.opcode) > 0);
}

}  // namespace

void DirectoryMover::watch_directory(InodeId id) {
  if (locator_ != nullptr) {
    locator_->start_following(id, nullptr);
  }
}

void DirectoryMover::start_missed_move(InodeId id, NameView name) {
  const InodeTable& table = dependencies_.table;
  if (locator_ != nullptr && table.get_inode(table.find_inode(id)).has_reference) {
    set_outdated_name(id, true);
    const std::shared_ptr<NamePin> pin = dependencies_.pins.acquire_pin(id);
    dependencies_.pins.add_name(*pin, name);
    locator_->start_following(id, pin);
  }
}

void DirectoryMover::watch_all_directories() {
  const InodeTable& table = dependencies_.table;
  for (KernelInodeId inode = FUSE_ROOT_ID + 1; inode < table.get_id_limit(); ++inode) {
    if (const KernelInode& state = table.get_inode(inode);
        state.is_directory && state.has_reference && locator_ != nullptr) {
      locator_->start_following(
          state.id, dependencies_.pins.pin_current_name(state.id, /*is_renamer_waiting=*/false));
    }
  }
}

void DirectoryMover::restore_dentries(const Request& request) {
  InodeTable& table = dependencies_.table;
  for (const NameView name : decode_renamed_names(request).value_or(std::array<NameView, 2>())) {
    if (KernelInode& inode = table.get_inode(table.find_name(name)); inode.is_directory) {
      inode.metadata.has_outdated_name = true;
      if (inode.has_reference) {  // Otherwise the rejoin watches it.
        watch_directory(inode.id);
      }
    }
  }
}

Task<> DirectoryMover::move_directory(InodeId id) {
  const std::shared_ptr<NamePin> pin = dependencies_.pins.acquire_pin(id);
  const ScopeExit release_renamer([&] { pin->is_renamer_waiting = false; });
  EventLoop& loop = dependencies_.loop;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (!co_await start_move(pin)) {
      set_outdated_name(id, true);
      dependencies_.pins.lift_pin(*pin);
      co_return;
    }
    const TimePoint start_time = loop.get_time();
    for (TimePoint deadline = start_time + kMoveTimeout; pin->target;) {
      co_await pin->move_finished.wait_until(loop.get_time() + kPollInterval);
      extend_deadline(*pin, start_time, deadline);
      if (loop.get_time() >= deadline || may_block_move(*pin) ||
          (loop.get_time() >= start_time + kIndirectDeadlockTimeout &&
           !list_changes(kIndirectDeadlockTimeout).empty())) {
        break;
      }
    }
    if (pin->target || !has_outdated_name(id)) {
      co_return;
    }
  }
}

// A request that has arrived has all its kernel locks, so it does not wait for this LOOKUP.
Task<bool> DirectoryMover::wait_for_lock_holders(const PendingRequest& request, InodeId id) {
  std::set<KernelInodeId> parents;
  for (const Move* move : running_moves_) {
    if (move->pin->directory == id) {
      parents.insert(move->old_parents.begin(), move->old_parents.end());
    }
  }
  parents.erase(request.header.nodeid);
  const auto find_holder = [&] {
    const auto holder =
        std::find_if(dependencies_.requests.begin(), request.position, [&](const auto& other) {
          return other.state == RequestState::kRunning && holds_move_lock(other, parents);
        });
    return holder == request.position ? 0 : holder->header.nodeid;
  };
  if (parents.empty() || request.worker_job || find_holder() == 0) {
    co_return false;
  }
  count_probe("fuse.lookup_waited_for_move_locks");
  waiting_request_ids_.insert(request.header.unique);
  const ScopeExit end_wait([&] { waiting_request_ids_.erase(request.header.unique); });
  std::set<KernelInodeId> locked_parents;
  for (KernelInodeId parent = find_holder(); parent != 0 && request.state == RequestState::kRunning;
       parent = find_holder()) {
    locked_parents.insert(parent);
    co_await sleep_for(dependencies_.loop, kPollInterval);
  }
  // The callers release their locks only when they have processed their replies.
  const std::shared_ptr<WorkerThreads::Job> barrier = start_lock_barrier(locked_parents);
  co_await barrier->wait_until(dependencies_.loop.get_time() + kMoveTimeout);
  co_return true;
}

Task<bool> DirectoryMover::may_be_mountpoint(NameView name) {
  const std::string path = build_dentry_path(name);
  const CoveredPaths covered = co_await read_covered_paths();
  co_return covered.may_contain(confirm_dentry_path(name, path));
}

// The dentry can move between the revalidation that holds it and the read of the mount tables.
Task<bool> DirectoryMover::may_detach_mounts(const Request& request, NameView name,
                                             std::optional<InodeId> actual_inode) {
  const InodeTable& table = dependencies_.table;
  if (request.worker_job || running_moves_.empty() ||
      (actual_inode && table.get_inode(table.find_name(name)).id == *actual_inode)) {
    return false;
  }
  std::set<Name> names;
  for (const Move* move : running_moves_) {
    if (move->pin->is_lifted && actual_inode != move->pin->directory &&
        std::count(move->names.begin(), move->names.end(), name) > 0) {
      names.insert(move->names.begin(), move->names.end());
    }
  }
  if (names.empty()) {
    return false;
  }
  return may_have_mounts_below(std::move(names));
}

Task<bool> DirectoryMover::may_have_mounts_below(std::set<Name> names) {
  std::map<Name, std::string> paths;
  for (const Name& name : names) {
    paths[name] = build_dentry_path(name);
  }
  const CoveredPaths covered = co_await read_covered_paths();
  co_return std::ranges::any_of(paths, [&](const auto& entry) {
    return covered.may_contain_below(confirm_dentry_path(entry.first, entry.second));
  });
}

std::string DirectoryMover::confirm_dentry_path(NameView name, const std::string& path) const {
  return path == build_dentry_path(name) ? path : fmt::format(".../{}", name.text);
}

std::string DirectoryMover::build_dentry_path(NameView name) const {
  std::string path = build_inode_path(dependencies_.table, name.parent);
  for (KernelInodeId inode = name.parent; inode != FUSE_ROOT_ID && path.starts_with('/');) {
    const KernelInode& directory = dependencies_.table.get_inode(inode);
    if (directory.metadata.has_outdated_name || dependencies_.pins.find_pin(directory.id)) {
      path = "...";
    }
    inode = directory.names.back()->parent;
  }
  return fmt::format("{}/{}", path == "/" ? "" : path, name.text);
}

Task<CoveredPaths> DirectoryMover::read_covered_paths() const {
  return call_on_worker(
      dependencies_.workers,
      std::bind_front(CoveredPaths::read, dependencies_.worker.get_device_number()));
}

std::shared_ptr<WorkerThreads::Job> DirectoryMover::start_lock_barrier(
    std::set<KernelInodeId> parents) const {
  return dependencies_.workers.start_job(
      [channel = dependencies_.channel, parents = std::move(parents)] {
        for (const KernelInodeId parent : parents) {
          channel.wait_for_inode_lock(parent);
        }
      });
}

Task<Result<>> DirectoryMover::start_move(std::shared_ptr<NamePin> pin) {
  const InodeId id = pin->directory;
  DirectoryLocation location = CO_TRY(co_await locate_directory(id));
  Name target{dependencies_.table.find_inode(location.parent), location.name};
  // The directory of a file handle is looked up before the kernel has it.
  if (const Name* name = find_name(id);
      (dependencies_.table.find_inode(id) == 0 && !dependencies_.table.is_exported()) ||
      (name != nullptr && *name == target && pin->names.size() <= 1 && !has_outdated_name(id))) {
    co_return {};
  }
  // A concurrent rename of an ancestor can make this path wrong, or even cyclic.
  std::vector path = {location};
  for (std::set<InodeId> visited = {kRootInode}; visited.insert(location.parent).second;) {
    // An ancestor can leave its parent between the read of its inode and the search there.
    Result<DirectoryLocation> ancestor = make_error(ENOENT);
    for (int count = 0; count < kMaxSearchCount && !ancestor && ancestor.error().code == ENOENT;
         ++count) {
      ancestor = co_await locate_directory(location.parent);
    }
    location = CO_TRY(std::move(ancestor));
    path.insert(path.begin(), location);
  }
  count_probe("fuse.directory_moved");
  set_outdated_name(id, true);
  pin->path = std::move(path);
  if (!std::exchange(pin->target, std::move(target))) {
    const TimePoint now = dependencies_.loop.get_time();
    moves_.spawn(run_move({pin, now, now + kMoveTimeout}));
  }
  co_return {};
}

// A lookup of the target would unhash the dentry of another directory that has yet to leave it.
Task<> DirectoryMover::run_move(Move move) {
  NamePin& pin = *move.pin;
  NamePins& pins = dependencies_.pins;
  running_moves_.push_back(&move);
  const ScopeExit end_move([&] { std::erase(running_moves_, &move); });
  while (pin.target) {
    move.old_parents.insert(pin.parents.begin(), pin.parents.end());
    move.names.insert(pin.names.begin(), pin.names.end());
    if (const Name* name = find_name(pin.directory)) {
      move.old_parents.insert(name->parent);
      move.names.insert(*name);
    }
    const Name target = *pin.target;
    move.names.insert(target);
    if (const NamePin* occupant = pins.find_pin(target).get();
        occupant == nullptr || occupant == &pin) {
      const bool is_moved = co_await move_dentry(move, target, pin.path);
      if (pin.target == target) {
        finish_move(move.pin, target, is_moved);
        pin.target.reset();
      }
    } else if (occupant->target && pins.find_pin(*occupant->target) == move.pin) {
      count_probe("fuse.exchanged_directory_moved");
      // The kernel can forget the new parent at any time, but not the one that has the dentry.
      const Name temporary{occupant->target->parent,
                           fmt::format(".rollfs-moving-{}", pin.directory.number)};
      pins.add_name(pin, temporary);
      if (!co_await move_dentry(move, temporary, occupant->path)) {
        std::erase_if(pin.names, [&](const Name& other) { return other != temporary; });
      }
    } else {
      co_await sleep_until(check_deadline(move));
    }
  }
  pin.move_finished.notify_all();
}

void DirectoryMover::finish_move(const std::shared_ptr<NamePin>& pin, const Name& target,
                                 bool was_found) {
  const InodeId id = pin->directory;
  const Name* name = find_name(id);
  const bool is_moved = was_found && name != nullptr && name->text == target.text &&
                        (target.parent == 0 || name->parent == target.parent);
  set_outdated_name(id, !is_moved);
  // The reference proves that the filesystem of `locator_` still exists.
  KernelInode& inode = dependencies_.table.get_inode(dependencies_.table.find_inode(id));
  // Only a success resets the count: each follower makes several attempts, and keeps the pin.
  if (is_moved) {
    inode.metadata.failed_move_count = 0;
  } else if (inode.has_reference && inode.metadata.failed_move_count < kMaxFailedMoveCount) {
    ++inode.metadata.failed_move_count;
    locator_->start_following(id, pin);  // The dentry still has its old name.
  }
}

// A lookup of a pinned name moves the dentry back if it follows the move. Only the calls from
// before the pin can make one, so the repetitions end.
Task<bool> DirectoryMover::move_dentry(Move& move, Name name, std::vector<DirectoryLocation> path) {
  NamePin& pin = *move.pin;
  const TimePoint retry_deadline = dependencies_.loop.get_time() + kRetryTimeout;
  while (true) {
    const int error_code = co_await run_lookup(move, name, path);
    while (has_pending_lookup(pin, name)) {
      co_await sleep_until(check_deadline(move));
    }
    if (error_code == ESTALE && dependencies_.loop.get_time() < retry_deadline) {
      // The lookup needs no lock if there is no dentry to move.
      dependencies_.workers.start_job(
          [channel = dependencies_.channel, inode = dependencies_.table.find_inode(pin.directory)] {
            std::ignore = channel.prune_inodes(std::array{inode});
          });
      co_await sleep_until(check_deadline(move));
    } else if (error_code != 0) {
      co_return false;
    } else if (!pin.may_have_moved_back) {
      std::erase_if(pin.names, [&](const Name& other) { return other != name; });
      co_return true;
    }
  }
}

Task<int> DirectoryMover::run_lookup(Move& move, Name name, std::vector<DirectoryLocation> path) {
  NamePin& pin = *move.pin;
  WorkerArguments arguments;
  for (const DirectoryLocation& location : path) {
    arguments.path.push_back({location.parent.number, location.name});
  }
  arguments.path.back().name = name.text;
  pin.lookup_name = name;
  // The thread that moves the dentry back holds the lock of that parent until it has.
  std::vector<KernelInodeId> parents;
  if (std::exchange(pin.may_have_moved_back, false)) {
    parents = pin.parents;
  }
  // That includes a caller that has yet to process a reply from before the rename.
  if (const Name* old_name = find_name(pin.directory);
      old_name != nullptr && move.lookup_count == 0) {
    parents.push_back(old_name->parent);
  }
  if (!parents.empty()) {
    const std::shared_ptr<WorkerThreads::Job> barrier =
        start_lock_barrier({parents.begin(), parents.end()});
    while (!barrier->is_finished()) {
      pin.is_waiting_for_lock = !co_await barrier->wait_until(check_deadline(move));
    }
  }
  const WorkerJobKey key{WorkerJobKind::kMoveDirectory, name.parent,
                         dependencies_.table.find_inode(pin.directory)};
  const std::shared_ptr<WorkerJob> job = dependencies_.worker.start_job(key, std::move(arguments));
  const bool is_timed = ++move.lookup_count > kMaxUntimedLookupCount;
  while (!job->is_finished()) {
    const TimePoint start_time = dependencies_.loop.get_time();
    co_await job->wait_until(check_deadline(move));
    pin.is_waiting_for_lock = dependencies_.worker.is_waiting_for_lock(key);
    if (!is_timed && !pin.is_waiting_for_lock && waiting_request_ids_.empty()) {
      move.deadline += dependencies_.loop.get_time() - start_time;  // Only kernel waits count.
    }
  }
  pin.is_waiting_for_lock = false;
  co_return job->get_result().error_code;
}

TimePoint DirectoryMover::check_deadline(Move& move) const {
  const TimePoint now = dependencies_.loop.get_time();
  extend_deadline(*move.pin, move.start_time, move.deadline);
  if (now >= move.deadline) {
    dependencies_.pins.lift_pin(*move.pin);
  }
  return now + kPollInterval;
}

void DirectoryMover::extend_deadline(const NamePin& pin, TimePoint start_time,
                                     TimePoint& deadline) const {
  const auto may_hold_lock = [&](const PendingRequest& request) {
    const fuse_in_header& header = request.header;
    // A GETATTR can wait for the pin, and the LOOKUP of a file handle for the move. So can a change
    // of a directory, through the move of another node.
    if (request.state != RequestState::kRunning || header.opcode == FUSE_GETATTR ||
        header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2 ||
        header.opcode == FUSE_RMDIR || request.arrival_time > start_time + (kMoveTimeout / 2) ||
        is_handle_lookup(request) || waiting_request_ids_.contains(header.unique)) {
      return false;
    }
    return std::ranges::count(pin.parents, header.nodeid) > 0 ||
           (pin.target && pin.target->parent == header.nodeid);
  };
  const TimePoint now = dependencies_.loop.get_time();
  // A move only tries s_vfs_rename_mutex, so a stream of renames between directories can starve it.
  // A recent one shows that the mutex is no part of a deadlock.
  const auto has_taken_rename_mutex = [&](const PendingRequest& request) {
    return (request.header.opcode == FUSE_RENAME || request.header.opcode == FUSE_RENAME2) &&
           request.get_argument<fuse_rename_in>().newdir != request.header.nodeid &&
           now < request.arrival_time + (kMoveTimeout / 2) && !is_changing_directories();
  };
  // The holder can also be waiting in the kernel, without a request. That ends in a deadlock only
  // through a call that waits for a move, or for a freeze that waits for the renaming node.
  // Any slow call in a directory can be one, since the table may have outdated types for its names.
  const auto may_wait_for_move = [&](const PendingRequest& request) {
    return request.state == RequestState::kWaiting || is_handle_lookup(request) ||
           (request.header.opcode != FUSE_GETATTR &&
            dependencies_.table.get_inode(request.header.nodeid).is_directory &&
            now >= request.arrival_time + kIndirectDeadlockTimeout);
  };
  const bool has_independent_holder =
      pin.is_waiting_for_lock && !is_changing_directories() && waiting_request_ids_.empty() &&
      std::ranges::none_of(dependencies_.requests, may_wait_for_move);
  if (now < start_time + kStalledCallTimeout &&
      (has_independent_holder || std::ranges::any_of(dependencies_.requests, may_hold_lock) ||
       std::ranges::any_of(dependencies_.requests, has_taken_rename_mutex))) {
    deadline = std::max(deadline, now + (kMoveTimeout / 2));
  }
}

bool DirectoryMover::has_pending_lookup(const NamePin& pin, NameView ignored_name) const {
  return std::ranges::any_of(dependencies_.requests, [&](const Request& request) {
    if (request.header.opcode != FUSE_LOOKUP) {
      return false;
    }
    const NameView name{request.header.nodeid, ArgumentReader(request.arguments).read_string()};
    return name != ignored_name && dependencies_.pins.find_pin(name).get() == &pin;
  });
}

const Name* DirectoryMover::find_name(InodeId id) const {
  const auto& names = dependencies_.table.get_inode(dependencies_.table.find_inode(id)).names;
  return names.empty() ? nullptr : names.front();
}

bool DirectoryMover::has_outdated_name(InodeId id) const {
  return dependencies_.table.get_inode(dependencies_.table.find_inode(id))
      .metadata.has_outdated_name;
}

void DirectoryMover::set_outdated_name(InodeId id, bool is_outdated) const {
  if (const KernelInodeId inode = dependencies_.table.find_inode(id)) {
    dependencies_.table.get_inode(inode).metadata.has_outdated_name = is_outdated;
  }
}

Task<Result<DirectoryLocation>> DirectoryMover::locate_directory(InodeId id) {
  const Name* name = find_name(id);
  return locator_->locate_directory(id, name == nullptr ? "" : name->text);
}

std::vector<KernelInodeId> DirectoryMover::list_changed_directories(const Request& request) const {
  const InodeTable& table = dependencies_.table;
  const uint32_t opcode = request.header.opcode;
  const KernelInodeId parent = request.header.nodeid;
  if (opcode == FUSE_RMDIR) {
    return {parent, parent,
            table.find_name({parent, ArgumentReader(request.arguments).read_string()})};
  }
  const std::optional<std::array<NameView, 2>> names = decode_renamed_names(request);
  if (!names) {
    return {};
  }
  const KernelInodeId source = table.find_name(names->front());
  // The table loses the name of a removed directory, which may have a new one by now.
  if (source != 0 && !table.get_inode(source).is_directory) {
    return {};
  }
  return {parent, names->back().parent, source, table.find_name(names->back())};
}

std::shared_ptr<const void> DirectoryMover::begin_directory_change(KernelInodeId parent,
                                                                   KernelInodeId other_parent) {
  std::erase_if(changes_, [](const auto& change) { return change.expired(); });
  auto change = std::make_shared<std::vector<KernelInodeId>>(std::vector{parent, other_parent});
  changes_.push_back(change);
  return change;
}

std::vector<std::vector<KernelInodeId>> DirectoryMover::list_changes(
    Duration min_removal_age) const {
  std::vector<std::vector<KernelInodeId>> changes;
  for (const auto& change : changes_) {
    if (!change.expired()) {
      changes.push_back(*change.lock());
    }
  }
  for (const PendingRequest& request : dependencies_.requests) {
    std::vector directories = list_changed_directories(request);
    const auto is_removed = [&](const Move* move) {
      return directories.back() == 0 ||
             dependencies_.table.find_inode(move->pin->directory) == directories.back();
    };
    if (request.header.opcode == FUSE_RMDIR && min_removal_age > 0s &&
        dependencies_.loop.get_time() < request.arrival_time + min_removal_age &&
        std::ranges::none_of(running_moves_, is_removed)) {
      continue;
    }
    if (!directories.empty()) {
      changes.push_back(std::move(directories));
    }
  }
  return changes;
}

// All moves and renames between two parents also share one kernel lock, s_vfs_rename_mutex. An
// RMDIR waits for no move, except for the name lock of a directory that is itself being moved.
bool DirectoryMover::may_block_move(const NamePin& pin) const {
  if (!pin.target) {
    return false;
  }
  std::set<KernelInodeId> parents(pin.parents.begin(), pin.parents.end());
  const Name* name = find_name(pin.directory);
  parents.insert({pin.target->parent, name == nullptr ? 0 : name->parent});
  return std::ranges::any_of(list_changes(kIndirectDeadlockTimeout),
                             [&](const std::vector<KernelInodeId>& change) {
                               return (parents.size() > 1 && change[0] != change[1]) ||
                                      std::ranges::find_first_of(change, parents) != change.end();
                             });
}

}  // namespace rollfs

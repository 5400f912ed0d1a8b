#include "sim_cluster/simulated_node.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "disk/open_device.h"
#include "fs/inode/scratch_journal.h"
#include "node/frontend/reference_claimer.h"

namespace rollfs {
namespace {

constexpr size_t kListingBatchSize = 100;
constexpr Duration kSupervisorPollInterval = 1s;

std::string_view get_last_component(std::string_view path) {
  return path.substr(path.rfind('/') + 1);
}

Task<Result<DiskSession>> open_simulated_disk(Environment environment, std::string url,
                                              std::string host, const WriteDelay& write_delay,
                                              const uint64_t& size_limit) {
  auto device = CO_TRY(co_await open_block_device(environment, url, {.label = host}));
  co_return DiskSession{
      .device = create_slow_write_device(environment, std::move(device), write_delay, size_limit),
      .local_host = host};
}

}  // namespace

class SimulatedNode::ScopedReference {
 public:
  ScopedReference(SimulatedMount& mount, InodeId id) : mount_(&mount), id_(id) {}
  ScopedReference(ScopedReference&& other) noexcept : mount_(other.mount_), id_(other.release()) {}
  ScopedReference& operator=(ScopedReference&& other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~ScopedReference() { mount_->drop_references(id_, 1); }

  [[nodiscard]] InodeId get() const { return id_; }
  InodeId release() { return std::exchange(id_, kRootInode); }

 private:
  SimulatedMount* mount_;
  InodeId id_;
};

SimulatedNode::SimulatedNode(Simulator& simulator, std::string host, std::string disk_url,
                             NodeOptions options)
    : simulator_(simulator),
      host_(std::move(host)),
      process_(simulator.add_process(host_)),
      options_(std::move(options)) {
  options_.mount.name = host_;
  options_.open_disk = [this, url = std::move(disk_url)] {
    return open_simulated_disk(process_.get_environment(), url, host_, write_delay_,
                               device_size_limit_);
  };
}

SimulatedNode::~SimulatedNode() { kill(); }

Result<> SimulatedNode::start() {
  Result<> result = run_task(run_start());
  if (!result) {
    kill();
  }
  return result;
}

Result<> SimulatedNode::stop() {
  Result<> result = run_task(run_stop());
  kill();
  return result;
}

Task<Result<>> SimulatedNode::run_start() {
  CHECK(!is_running());
  mount_ = std::make_unique<SimulatedMount>(get_loop(), process_.get_environment().random,
                                            mount_options_);
  // calloc() does not touch the pages.
  scratch_memory_.reset(std::calloc(1, ScratchJournal::kDefaultMemorySize), std::free);
  options_.scratch_memory = {static_cast<std::byte*>(scratch_memory_.get()),
                             ScratchJournal::kDefaultMemorySize};
  options_.reference_protection = &protection_;
  node_ = Node::create(process_.get_environment(), options_, *mount_);
  mount_->set_backend(*node_);
  Result<> result = co_await node_->start();
  if (result) {
    supervisor_task_.spawn(run_supervisor());
  } else {
    kill();
  }
  co_return result;
}

Task<Result<>> SimulatedNode::run_stop() {
  CHECK(is_running());
  co_await mount_->drain_calls();
  Result<> result = co_await node_->stop();
  kill();
  co_return result;
}

void SimulatedNode::crash_daemon(Duration delay) {
  const NodeStatus status = get_status();
  NodeOptions options = options_;
  options.restart = {.volume_id = status.volume_id.value_or(0),
                     .join_time = get_loop().get_time() + delay,
                     .rejoin_count = status.rejoin_count};
  std::unique_ptr<Node> node = Node::create(process_.get_environment(), options, *mount_);
  restart_task_.cancel_all();
  mount_->set_backend(*node);
  replace_daemon(std::move(node));
  restart_task_.spawn(run_restarted_daemon());
}

void SimulatedNode::replace_daemon(std::unique_ptr<Node> successor) {
  std::ranges::for_each(command_scopes_, &TaskScope::cancel_all);
  command_ended_.notify_all();
  node_ = std::move(successor);
}

Task<Result<>> SimulatedNode::run_command(
    std::function<Task<Result<>>(ClusterFilesystem&)> start_task) {
  std::optional<Result<>> result;
  const auto scope = command_scopes_.emplace(command_scopes_.end(), get_loop());
  const ScopeExit cancel_command([this, scope] { command_scopes_.erase(scope); });
  if (is_running()) {
    scope->spawn(
        store_result(node_->run_with_filesystem(std::move(start_task)), result, command_ended_));
  }
  while (!result && scope->get_task_count() > 0) {
    co_await command_ended_.wait();
  }
  co_return result.value_or(make_error(EBUSY, "the daemon of {} has ended", host_));
}

Task<> SimulatedNode::run_restarted_daemon() { std::ignore = co_await node_->start(); }

Task<> SimulatedNode::run_supervisor() {
  const VolumeId volume_id = get_status().volume_id.value_or(0);
  while (true) {
    co_await sleep_for(get_loop(), kSupervisorPollInterval);
    if (protection_.may_need_claim(node_->get_lease_expiry(), get_loop().get_time())) {
      co_await claim_references(process_.get_environment(),
                                {.open_disk = options_.open_disk,
                                 .volume_id = volume_id,
                                 .protection = protection_,
                                 .get_lease_expiry = [this] { return node_->get_lease_expiry(); },
                                 .list_references = [this] { return mount_->list_references(); },
                                 .scratch_memory = options_.scratch_memory});
    }
  }
}

void SimulatedNode::kill() {
  supervisor_task_.cancel_all();
  restart_task_.cancel_all();
  replace_daemon(nullptr);
  mount_.reset();
}

NodeStatus SimulatedNode::get_status() const {
  return is_running() ? node_->get_status() : NodeStatus{};
}

Result<SimulatedNode::ScopedReference> SimulatedNode::resolve_path(std::string_view path) {
  CHECK(is_running());
  if (path.empty() || path == "/") {
    return ScopedReference(*mount_, kRootInode);
  }
  const ScopedReference parent = TRY(resolve_parent(path));
  const Entry entry = TRY(run_task(mount_->lookup(parent.get(), get_last_component(path))));
  return ScopedReference(*mount_, entry.attributes.id);
}

Result<SimulatedNode::ScopedReference> SimulatedNode::resolve_parent(std::string_view path) {
  CHECK(path.starts_with('/'));
  return resolve_path(path.substr(0, path.rfind('/')));
}

Result<SimulatedNode::ScopedReference> SimulatedNode::create_entry(std::string_view path,
                                                                   NewFile file) {
  const ScopedReference parent = TRY(resolve_parent(path));
  const Entry entry =
      TRY(run_task(mount_->create(parent.get(), get_last_component(path), std::move(file))));
  return ScopedReference(*mount_, entry.attributes.id);
}

Result<InodeId> SimulatedNode::create_file(std::string_view path) {
  ScopedReference file =
      TRY(create_entry(path, {.mode = S_IFREG | 0644, .is_opened_for_update = true}));
  return file.release();
}

Result<InodeId> SimulatedNode::open_file(std::string_view path) {
  ScopedReference file = TRY(resolve_path(path));
  const InodeId id = file.release();
  mount_->record_open(id);
  return id;
}

void SimulatedNode::close_file(InodeId id) { mount_->drop_references(id, 1); }

Result<std::string> SimulatedNode::read_data(InodeId id, uint64_t offset, size_t size) {
  std::string data;
  while (data.size() < size) {
    const size_t chunk_size = std::min(size - data.size(), Filesystem::kMaxTransferSize);
    const BufferList buffers = TRY(run_task(mount_->read(id, offset + data.size(), chunk_size)));
    for (const Buffer& buffer : buffers) {
      data += as_text(buffer.get_span());
    }
    if (get_total_size(buffers) < chunk_size) {
      break;
    }
  }
  return data;
}

Result<> SimulatedNode::write_data(InodeId id, uint64_t offset, std::string_view data) {
  for (size_t position = 0; position < data.size(); position += Filesystem::kMaxTransferSize) {
    const ByteSpan chunk = as_bytes(data.substr(position, Filesystem::kMaxTransferSize));
    TRY(run_task(mount_->write(id, offset + position, chunk, {})));
  }
  return {};
}

Result<> SimulatedNode::append_data(InodeId id, std::string_view data) {
  return run_task(mount_->write(id, 0, as_bytes(data), {.is_append = true}));
}

Result<> SimulatedNode::truncate_file(InodeId id, uint64_t size) {
  TRY(run_task(mount_->set_attributes(id, {.size = size})));
  return {};
}

Result<> SimulatedNode::synchronize_file(InodeId id) { return run_task(mount_->synchronize(id)); }

Result<Attributes> SimulatedNode::get_attributes(InodeId id) {
  return run_task(mount_->get_attributes(id));
}

Result<> SimulatedNode::write_file(std::string_view path, std::string_view data) {
  const ScopedReference file =
      TRY(create_entry(path, {.mode = S_IFREG | 0644, .is_exclusive = false}));
  const Attributes attributes = TRY(get_attributes(file.get()));
  if (attributes.size > 0) {
    TRY(truncate_file(file.get(), 0));
  }
  return write_data(file.get(), 0, data);
}

Result<std::string> SimulatedNode::read_file(std::string_view path) {
  const ScopedReference file = TRY(resolve_path(path));
  return read_data(file.get(), 0, SIZE_MAX);
}

Result<Attributes> SimulatedNode::get_attributes(std::string_view path) {
  const ScopedReference file = TRY(resolve_path(path));
  return get_attributes(file.get());
}

Result<> SimulatedNode::create_directory(std::string_view path) {
  TRY(create_entry(path, {.mode = S_IFDIR | 0755}));
  return {};
}

Result<> SimulatedNode::create_symlink(std::string_view path, std::string_view target) {
  TRY(create_entry(path, {.mode = S_IFLNK | 0777, .symlink_target = std::string(target)}));
  return {};
}

Result<> SimulatedNode::link_file(std::string_view existing_path, std::string_view new_path) {
  const ScopedReference file = TRY(resolve_path(existing_path));
  const ScopedReference parent = TRY(resolve_parent(new_path));
  TRY(run_task(mount_->link(file.get(), parent.get(), get_last_component(new_path))));
  close_file(file.get());
  return {};
}

Result<> SimulatedNode::unlink_file(std::string_view path) {
  const ScopedReference parent = TRY(resolve_parent(path));
  return run_task(mount_->unlink(parent.get(), get_last_component(path)));
}

Result<> SimulatedNode::remove_directory(std::string_view path) {
  const ScopedReference parent = TRY(resolve_parent(path));
  return run_task(mount_->remove_directory(parent.get(), get_last_component(path)));
}

Result<> SimulatedNode::rename_file(std::string_view source_path, std::string_view target_path,
                                    RenameMode mode) {
  const ScopedReference source_parent = TRY(resolve_parent(source_path));
  const ScopedReference target_parent = TRY(resolve_parent(target_path));
  return run_task(mount_->rename(source_parent.get(), get_last_component(source_path),
                                 target_parent.get(), get_last_component(target_path), mode));
}

Result<std::vector<std::string>> SimulatedNode::list_directory(std::string_view path) {
  const ScopedReference directory = TRY(resolve_path(path));
  std::vector<std::string> names;
  for (uint64_t cookie = 0;;) {
    const auto entries =
        TRY(run_task(mount_->read_directory(directory.get(), cookie, kListingBatchSize)));
    if (entries.empty()) {
      std::ranges::sort(names);
      return names;
    }
    for (const DirectoryEntry& entry : entries) {
      if (entry.name != "." && entry.name != "..") {
        names.push_back(entry.name);
      }
    }
    cookie = entries.back().next_cookie;
  }
}

Result<SpaceUsage> SimulatedNode::get_space_usage() { return run_task(mount_->get_space_usage()); }

}  // namespace rollfs

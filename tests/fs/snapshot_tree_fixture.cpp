#include "fs/snapshot_tree_fixture.h"

#include "disk/open_device.h"
#include "fs/snapshot/snapshot_id.h"
#include "fs/snapshot/snapshot_service.h"
#include "support/seed_selection.h"

namespace rollfs {
namespace {

struct TreeReader {
  Filesystem& filesystem;
  size_t* error_count;
  TreeImage image;

  Task<Result<>> add_file(InodeId id, std::string path) {
    FileImage file{CO_TRY(co_await filesystem.get_attributes(id))};
    file.attributes.id.number = get_snapshot_record(id.number);
    file.attributes.max_cache_duration = {};
    file.xattrs = CO_TRY(co_await filesystem.read_xattrs(id));
    while (!S_ISDIR(file.attributes.mode) && file.data.size() < file.attributes.size) {
      const BufferList buffers = CO_TRY(co_await filesystem.read(id, file.data.size(), kMiB));
      for (const Buffer& buffer : buffers) {
        file.data += as_text(buffer.get_span());
      }
    }
    const bool is_directory = S_ISDIR(file.attributes.mode);
    image.emplace(path, std::move(file));
    co_return is_directory ? co_await add_entries(id, path == "." ? "" : path + "/") : Result<>();
  }

  Task<Result<>> add_entries(InodeId directory, std::string prefix) {
    for (uint64_t cookie = 0;;) {
      const auto entries = CO_TRY(co_await filesystem.read_directory(directory, cookie, 20));
      if (entries.empty()) {
        co_return {};
      }
      for (const DirectoryEntry& entry : entries) {
        cookie = entry.next_cookie;
        if (entry.name == "." || entry.name == "..") {
          continue;
        }
        const Result<> result = co_await add_entry(directory, entry.name, prefix + entry.name);
        if (!result && error_count == nullptr) {
          co_return add_context(result.error(), entry.name);
        }
        if (!result) {
          ++*error_count;
        }
      }
    }
  }

  Task<Result<>> add_entry(InodeId directory, std::string name, std::string path) {
    const InodeId id = CO_TRY(co_await filesystem.lookup(directory, name)).attributes.id;
    const Result<> result = co_await add_file(id, path);
    filesystem.drop_references(id, 1);
    co_return result;
  }
};

}  // namespace

testing::AssertionResult is_same_tree(const Result<TreeImage>& actual, const TreeImage& expected) {
  if (!actual) {
    return is_success(actual);
  }
  for (const auto& [path, file] : expected) {
    const auto found = actual->find(path);
    if (found == actual->end()) {
      return testing::AssertionFailure() << path << " is missing";
    }
    if (found->second != file) {
      return testing::AssertionFailure()
             << path << " has other " << (found->second.data != file.data ? "data" : "attributes");
    }
  }
  for (const auto& [path, file] : *actual) {
    if (!expected.contains(path)) {
      return testing::AssertionFailure() << path << " is unexpected";
    }
  }
  return testing::AssertionSuccess();
}

std::vector<uint64_t> list_seeds() {
  std::vector<uint64_t> seeds;
  std::ranges::copy(SeedSelection(1, 8).get_seeds(), std::back_inserter(seeds));
  return seeds;
}

Epoch SnapshotTreeFixture::create_snapshot(const std::string& name) {
  SnapshotService& snapshots = get_filesystem(0).get_snapshots();
  return require_value(get_node(0).run_task(snapshots.create_snapshot(name))).entry.epoch;
}

Epoch SnapshotTreeFixture::record_snapshot(const std::string& name) {
  const Epoch epoch = create_snapshot(name);
  images_[name] = require_value(read_tree(0, "/"));
  return epoch;
}

void SnapshotTreeFixture::destroy_snapshot(const std::string& name, size_t node_index) {
  SnapshotService& snapshots = get_filesystem(node_index).get_snapshots();
  require_value(get_node(node_index).run_task(snapshots.destroy_snapshot(name)));
  images_.erase(name);
}

void SnapshotTreeFixture::wait_for_cleanup() {
  require_value(get_node(0).run_task(get_filesystem(0).get_snapshots().wait_for_cleanup()));
}

Result<TreeImage> SnapshotTreeFixture::read_tree(size_t node_index, const std::string& path,
                                                 size_t* error_count) {
  SimulatedNode& node = get_node(node_index);
  const InodeId id = TRY(node.open_file(path));
  TreeReader reader{node.get_mount(), error_count};
  const Result<> result = node.run_task(reader.add_file(id, "."));
  node.close_file(id);
  TRY(result);
  return std::move(reader.image);
}

void SnapshotTreeFixture::expect_intact_snapshots(size_t node_index) {
  for (const auto& [name, image] : images_) {
    EXPECT_TRUE(is_same_tree(read_tree(node_index, "/.snapshots/" + name), image)) << name;
  }
}

// Few names, so that they collide and change their types.
std::string SnapshotTreeFixture::generate_path() {
  std::string path;
  for (uint64_t depth = 1 + generate_below(3); depth > 0; --depth) {
    path += fmt::format("/{}", generate_below(4));
  }
  return path;
}

Result<> SnapshotTreeFixture::apply_random_change(SimulatedNode& node) {
  const std::string path = generate_path();
  const auto make_long_path = [&] { return fmt::format("{}/{:0>200}", path, generate_below(80)); };
  const std::string data = generate_data(generate_below(20'000), generate_below(1000));
  switch (generate_below(16)) {
    case 0:
    case 1:
    case 2:
      return node.create_directory(path);
    case 3:
      return node.write_file(path, data);
    case 4:
      return node.create_symlink(path, generate_path());
    case 5:
      return node.link_file(path, generate_path());
    case 6:
      return node.unlink_file(path);
    case 7:
      return node.rename_file(path, generate_path());
    case 8:
      return node.rename_file(path, generate_path(), RenameMode::kExchange);
    case 9:
      for (uint64_t count = generate_below(20); count > 0; --count) {
        TRY(node.write_file(make_long_path(), ""));
      }
      return node.unlink_file(make_long_path());
    case 10: {
      const std::vector<std::string> names = TRY(node.list_directory(path));
      for (const std::string& name : names) {
        std::ignore = node.unlink_file(fmt::format("{}/{}", path, name));
      }
      return node.remove_directory(path);
    }
    default:
      break;
  }
  const InodeId id = TRY(node.open_file(path));
  const ScopeExit close_file([&] { node.close_file(id); });
  const uint64_t offset = generate_below(500'000);
  switch (generate_below(6)) {
    case 0:
      return node.write_data(id, offset, data);
    case 1:
      return node.write_data(id, 0, generate_data(offset, offset));
    case 2:
      return node.truncate_file(id, offset / 4);
    case 3:
      return node.run_task(node.get_mount().change_range(
          id, {offset / 8, 1 + data.size(), generate_below(2) == 0, /*zeroes_data=*/true}));
    case 4:
      return node.run_task(node.get_mount().change_xattr(id, {"user.tag", data.substr(0, 9)}));
    default:
      TRY(node.run_task(node.get_mount().set_attributes(id, {.permissions = offset % 01000})));
      return {};
  }
}

void SnapshotTreeFixture::change_tree(size_t change_count) {
  while (change_count > 0) {
    change_count -=
        apply_random_change(get_node(generate_below(cluster_->get_node_count()))) ? 1 : 0;
  }
}

void SnapshotTreeFixture::create_files(const std::string& directory, size_t file_count,
                                       const std::string& data) {
  require_value(get_node(0).create_directory(directory));
  for (size_t index = 0; index < file_count; ++index) {
    require_value(get_node(0).write_file(fmt::format("{}/{}", directory, index), data));
  }
}

std::unique_ptr<BlockDevice> SnapshotTreeFixture::open_disk() {
  SimulatedProcess& process = cluster_->get_tool_process();
  return require_value(cluster_->get_simulator().run_task(
      process, open_block_device(process.get_environment(), cluster_->get_disk().get_url(), {})));
}

ScrubState SnapshotTreeFixture::run_repairing_scrub() {
  Scrubber& scrubber = get_filesystem(0).get_scrubber();
  require_value(get_node(0).run_task(scrubber.start_scrub({.repairs = true})));
  const auto read_state = [&] {
    return require_value(get_node(0).run_task(scrubber.read_state()));
  };
  EXPECT_TRUE(
      cluster_->wait_until([&] { return read_state().phase == ScrubPhase::kFinished; }, 60s));
  return read_state();
}

RepairReport SnapshotTreeFixture::run_repair() {
  SimulatedProcess& process = cluster_->get_tool_process();
  const std::unique_ptr<BlockDevice> disk = open_disk();
  return require_value(
      cluster_->get_simulator().run_task(process, repair_volume(process.get_environment(), *disk)));
}

}  // namespace rollfs

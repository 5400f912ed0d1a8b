// Creates the files of `rollfs bench populate` through the filesystem layer of one node. Without
// FUSE, that takes a fraction of the time, which matters for tens of millions of files.
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "node/node.h"
#include "runtime/combinators.h"
#include "runtime/reactor.h"
#include "tools/bench/data_pattern.h"
#include "tools/bench/file_layout.h"

namespace rollfs {
namespace {

constexpr size_t kConcurrentBatchCount = 256;  // They share commits.

struct FillerOptions {
  std::string disk_location;
  std::string tree_name;
  uint64_t file_count = 0;
  uint64_t large_count = 0;
  // Processes that run together each create one part. The first includes the large directory.
  uint64_t part_index = 0;
  uint64_t part_count = 1;
};

class VolumeFiller final : public MountFrontend {
 public:
  VolumeFiller(EventLoop& loop, const FillerOptions& options) : loop_(loop), options_(options) {}

  Task<Result<>> run(Node& node) {
    const PopulatedLayouts layouts(options_.file_count, options_.large_count);
    CO_TRY(co_await node.start());
    if (options_.part_index == 0) {
      co_await create_part(layouts.large, 0, 1);
    }
    co_await create_part(layouts.tree, options_.part_index, options_.part_count);
    is_finished_ = true;
    CO_TRY(co_await node.stop());
    co_return result_;
  }

  Task<> attach_filesystem(Filesystem& filesystem) override {
    filesystem_ = &filesystem;
    co_return;
  }

  void detach_filesystem(const std::vector<InodeId>& /*lost_files*/) override {
    CHECK(is_finished_);  // Otherwise the node was evicted, and the files are incomplete.
  }

  // There is no kernel, and so no cache, file lock or handover.
  void resume_filesystem(Filesystem& /*filesystem*/) override {}
  void attach_file_locks(FileLockManager& /*file_locks*/) override {}
  void invalidate_attributes(InodeId /*id*/) override {}
  Task<> invalidate_pages(InodeId /*id*/) override { co_return; }
  Task<> revoke_attributes(InodeId /*id*/) override { co_return; }
  Task<> revoke_name(InodeId /*id*/) override { co_return; }
  Task<> revoke_entries(InodeId /*directory*/) override { co_return; }
  void drop_idle_references(InodeId /*id*/) override {}

 private:
  Task<> create_part(const FileLayout& files, uint64_t part_index, uint64_t part_count) {
    const uint64_t part_size =
        round_up(divide_rounding_up(files.file_count, part_count), FileLayout::kFilesPerDirectory);
    next_index_ = part_index * part_size;
    const uint64_t end_index = std::min(next_index_ + part_size, files.file_count);
    TaskScope scope(loop_);
    for (size_t index = 0; index < kConcurrentBatchCount; ++index) {
      scope.spawn(create_batches(files, end_index));
    }
    co_await scope.join();
  }

  Task<> create_batches(const FileLayout& files, uint64_t end_index) {
    while (result_ && next_index_ < end_index) {
      const uint64_t index =
          std::exchange(next_index_, next_index_ + FileLayout::kFilesPerDirectory);
      if (Result<> result = co_await create_batch(files, index); !result) {
        result_ = std::move(result);
      }
    }
  }

  Task<Result<>> create_batch(const FileLayout& files, uint64_t first_index) {
    std::vector<InodeId> directories;
    InodeId parent = kRootInode;
    const auto path = std::filesystem::path(options_.tree_name) / files.get_directory(first_index);
    for (const std::filesystem::path& name : path) {
      const NewFile directory{.mode = S_IFDIR | 0755, .is_exclusive = false};
      parent = CO_TRY(co_await filesystem_->create(parent, name.native(), directory)).attributes.id;
      directories.push_back(parent);
    }
    const uint64_t end = std::min(first_index + FileLayout::kFilesPerDirectory, files.file_count);
    for (uint64_t index = first_index; index < end; ++index) {
      CO_TRY(co_await create_file(parent, index));
    }
    for (const InodeId id : directories) {
      filesystem_->drop_references(id, 1);
    }
    co_return {};
  }

  Task<Result<>> create_file(InodeId parent, uint64_t index) {
    const std::string name = std::to_string(index);
    const InodeId id =
        CO_TRY(co_await filesystem_->create(parent, name, {.mode = S_IFREG | 0644})).attributes.id;
    if (Bytes data(FileLayout::get_file_size(index)); !data.empty()) {
      generate_pattern(index, 0, data);
      CO_TRY(co_await filesystem_->write(id, 0, data, {}));
    }
    filesystem_->drop_references(id, 1);
    co_return {};
  }

  EventLoop& loop_;
  const FillerOptions& options_;
  Filesystem* filesystem_ = nullptr;
  uint64_t next_index_ = 0;
  bool is_finished_ = false;
  Result<> result_;
};

Result<> fill_volume(const FillerOptions& options) {
  if (options.large_count >= options.file_count || options.part_index >= options.part_count) {
    return make_error(EINVAL,
                      "FILES must exceed LARGE_DIRECTORY_FILES, and --parts must exceed --part");
  }
  MountOptions mount_options =
      TRY(parse_mount_options(fmt::format("name=filler{},cache_size=256M", options.part_index)));
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const Environment environment = reactor->get_environment();
  VolumeFiller filler(environment.loop, options);
  const std::unique_ptr<Node> node = Node::create(
      environment,
      {.open_disk = make_disk_opener(environment, options.disk_location), .mount = mount_options},
      filler);
  return reactor->run(filler.run(*node));
}

}  // namespace
}  // namespace rollfs

int main(int argc, char** argv) {
  CLI::App app("Create the files of `rollfs bench populate --tree TREE` without FUSE");
  rollfs::FillerOptions options;
  app.add_option("DISK", options.disk_location, "tcp://HOST:PORT")->required();
  app.add_option("TREE", options.tree_name)->required();
  app.add_option("FILES", options.file_count)->required();
  app.add_option("LARGE_DIRECTORY_FILES", options.large_count)->required();
  app.add_option("--parts", options.part_count, "The number of processes that share the work");
  app.add_option("--part", options.part_index, "The index of this process");
  CLI11_PARSE(app, argc, argv);
  const rollfs::Result<> result = rollfs::fill_volume(options);
  if (!result) {
    fmt::print(stderr, "volume_filler: {}\n", result.error().to_string());
  }
  return result ? 0 : 1;
}

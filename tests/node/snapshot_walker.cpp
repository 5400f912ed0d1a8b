#include "node/snapshot_walker.h"

#include "base/checksum.h"

namespace rollfs {
namespace {

constexpr std::string_view kDirectoryName = ".snapshots";

class SnapshotWalker {
 public:
  explicit SnapshotWalker(SimulatedMount& mount) : mount_(mount) {}
  SnapshotWalker(const SnapshotWalker&) = delete;
  SnapshotWalker& operator=(const SnapshotWalker&) = delete;
  ~SnapshotWalker() {
    for (const InodeId id : references_) {
      mount_.drop_references(id, 1);
    }
  }

  Task<Result<Attributes>> open_entry(InodeId directory, std::string_view name) {
    const Entry entry = CO_TRY(co_await mount_.lookup(directory, name));
    references_.push_back(entry.attributes.id);
    co_return entry.attributes;
  }

  Task<Result<std::vector<std::string>>> list_names(InodeId directory) {
    std::vector<std::string> names;
    for (uint64_t cookie = 0;;) {
      const auto entries = CO_TRY(co_await mount_.read_directory(directory, cookie, 20));
      if (entries.empty()) {
        co_return names;
      }
      for (const DirectoryEntry& entry : entries) {
        if (entry.name != "." && entry.name != "..") {
          names.push_back(entry.name);
        }
      }
      cookie = entries.back().next_cookie;
    }
  }

  Task<Result<SnapshotContent>> read_tree(const Workload& workload, InodeId root) {
    for (const FileToken token : kSharedDirectories) {
      InodeId id = root;
      if (token != kSharedDirectories.front()) {
        id = CO_TRY(co_await open_entry(root, Workload::get_shared_name(token))).id;
      }
      for (uint32_t partition = 0; partition < workload.partitions.size(); ++partition) {
        CO_TRY(co_await read_directory(workload, id, token, partition));
      }
    }
    for (const auto tokens : {std::span<const FileToken>(kSharedFiles), {kSharedLogs}}) {
      for (const FileToken token : tokens) {
        const Attributes file = CO_TRY(co_await open_entry(root, Workload::get_shared_name(token)));
        CO_TRY(co_await read_file(file));
      }
    }
    for (const auto& [token, count] : missing_name_counts_) {
      if (count != 0) {
        co_return make_error(EILSEQ, "file {:x} has {} more links than names", token, count);
      }
    }
    co_return std::move(content_);
  }

 private:
  void add_read(Operation read) {
    read.is_outcome_known = true;
    content_.description.push_back(read.to_string());
    content_.reads.push_back(read);
  }

  void add_attributes(const Attributes& file) {
    content_.description.push_back(
        fmt::format("file {:x}: mode {:o}, {} links, {} bytes, times {}.{} and {}.{}", file.user_id,
                    file.mode, file.link_count, file.size, file.modification_time.seconds,
                    file.modification_time.nanoseconds, file.change_time.seconds,
                    file.change_time.nanoseconds));
  }

  Task<Result<>> read_directory(const Workload& workload, InodeId id, FileToken token,
                                uint32_t partition) {
    const Attributes attributes = CO_TRY(co_await mount_.get_attributes(id));
    add_attributes(attributes);
    const std::vector<std::string> names = CO_TRY(co_await list_names(id));
    for (uint32_t index = 0; index < workload.get_name_count(partition, token); ++index) {
      const std::string name = workload.get_entry_name(partition, index);
      const Result<Attributes> file = co_await open_entry(id, name);
      if (!file && file.error().code != ENOENT) {
        co_return Failure(file.error());
      }
      if (std::ranges::count(names, name) != (file ? 1 : 0) ||
          (file && (file->mode & S_IFMT) != get_file_type(file->user_id))) {
        co_return make_error(EILSEQ, "the listing or the type of {:x}/{} is wrong", token, name);
      }
      add_read({.partition = partition,
                .key = {token, index},
                .error_code = file ? 0 : ENOENT,
                .result_token = file ? file->user_id : kNoFile});
      if (file) {
        CO_TRY(co_await (S_ISDIR(file->mode)
                             ? read_directory(workload, file->id, file->user_id, partition)
                             : read_file(*file)));
      }
    }
    co_return {};
  }

  Task<Result<>> read_file(Attributes file) {
    add_attributes(file);
    --missing_name_counts_.emplace(file.user_id, file.link_count).first->second;
    if (!S_ISREG(file.mode)) {
      co_return {};
    }
    add_read({.kind = OperationKind::kGetSize, .token = file.user_id, .result_size = file.size});
    for (uint64_t offset = 0; offset <= file.size; offset += Filesystem::kMaxTransferSize) {
      Operation read{.kind = OperationKind::kRead,
                     .token = file.user_id,
                     .offset = offset,
                     .size = Filesystem::kMaxTransferSize};
      const BufferList buffers = CO_TRY(co_await mount_.read(file.id, offset, read.size));
      for (const Buffer& buffer : buffers) {
        read.result_size += buffer.size();
        read.result_checksum = compute_checksum(buffer.get_span(), read.result_checksum);
      }
      add_read(read);
    }
    co_return {};
  }

  SimulatedMount& mount_;
  std::vector<InodeId> references_;
  std::map<FileToken, int64_t> missing_name_counts_;
  SnapshotContent content_;
};

}  // namespace

Task<Result<SnapshotContent>> walk_snapshot(const Workload& workload, SimulatedMount& mount,
                                            std::string name) {
  SnapshotWalker walker(mount);
  const Attributes directory = CO_TRY(co_await walker.open_entry(kRootInode, kDirectoryName));
  const Attributes root = CO_TRY(co_await walker.open_entry(directory.id, name));
  co_return co_await walker.read_tree(workload, root.id);
}

Task<Result<std::vector<std::string>>> list_snapshot_names(SimulatedMount& mount) {
  SnapshotWalker walker(mount);
  const Attributes directory = CO_TRY(co_await walker.open_entry(kRootInode, kDirectoryName));
  co_return co_await walker.list_names(directory.id);
}

}  // namespace rollfs

#include "tools/bench/floor/floor_server.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "base/log.h"
#include "fs/filesystem.h"
#include "fuse/protocol/handshake.h"
#include "fuse/protocol/request.h"

namespace rollfs {
namespace {

// Of the names and attributes of directories. Only the attributes of assets and scratch files are
// cached too, because nothing would invalidate a size after a write through another mount.
constexpr uint64_t kCacheTimeoutSeconds = 1;
// Of the name of a new file.
constexpr uint32_t kNewFileTimeoutNanoseconds = 50'000'000;
constexpr uint32_t kFileOpenFlags =
    FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE | FOPEN_PARALLEL_DIRECT_WRITES;
constexpr size_t kNodesPerDiskThread = 8;
constexpr uint32_t kBlockSize = 4 * kKiB;
constexpr uint64_t kReportedBlockCount = kTiB / kBlockSize;

// Answers the requests of one mount on the thread that reads them.
class FloorConnection {
 public:
  FloorConnection(FloorCluster& cluster, size_t index, FuseChannel channel)
      : tree_(cluster.tree),
        protocol_(cluster.protocol),
        index_(index),
        channel_(channel),
        node_(cluster, index, channel) {
    add_lookup(tree_.get_root());
  }

  // Returns when the connection has ended.
  void serve_requests() {
    Bytes buffer(Filesystem::kMaxTransferSize + kBlockSize);
    while (const Result<size_t> size = channel_.read_request(buffer)) {
      if (*size > 0) {
        ArgumentReader arguments(std::span(buffer).first(*size));
        header_ = arguments.read<fuse_in_header>();
        node_.begin_request(header_, arguments,
                            header_.nodeid == 0 ? *tree_.get_root() : get_inode());
        if (const Result<> result = handle_request(arguments); !result) {
          node_.send_reply(result.error().code, {});
        }
      }
      node_.wait_for_request();
    }
  }

 private:
  struct KnownInode {
    FloorInode::Pointer inode;
    uint64_t lookup_count = 0;
  };

  Result<> handle_request(ArgumentReader& arguments) {
    switch (header_.opcode) {
      case FUSE_INIT:
        return send_reply(as_message(
            TRY(negotiate_protocol(arguments.read<fuse_init_in>(), /*has_acls=*/false))));
      case FUSE_FORGET:
        forget_inode({header_.nodeid, arguments.read<fuse_forget_in>().nlookup});
        return {};
      case FUSE_BATCH_FORGET:
        for (uint32_t count = arguments.read<fuse_batch_forget_in>().count; count > 0; --count) {
          forget_inode(arguments.read<fuse_forget_one>());
        }
        return {};
      case FUSE_INTERRUPT:
        return {};
      case FUSE_STATFS:
        return send_space_usage();
      case FUSE_RELEASEDIR:
        listings_.erase(arguments.read<fuse_release_in>().fh);
        return send_reply();
      case FUSE_FLUSH:
      case FUSE_FSYNC:
      case FUSE_FSYNCDIR:
        return send_reply();
      default:
        return handle_file_request(arguments);
    }
  }

  Result<> handle_file_request(ArgumentReader& arguments) {
    switch (header_.opcode) {
      case FUSE_GETATTR:
        return send_attributes(get_attribute_timeout(get_inode()));
      case FUSE_SETATTR:
        if (const auto input = arguments.read<fuse_setattr_in>(); (input.valid & FATTR_SIZE) != 0) {
          TRY(get_inode().set_size(input.size));
        }
        return send_attributes(0);
      case FUSE_RELEASE:
        get_inode().drop_data_reference();
        return send_reply();
      case FUSE_OPEN:
        TRY(get_inode().add_data_reference());
        return send_reply(as_message(make_open_reply()));
      case FUSE_READLINK:
        return send_data({.size = PATH_MAX});
      case FUSE_READ:
        return send_data(arguments.read<fuse_read_in>());
      case FUSE_WRITE: {
        const auto input = arguments.read<fuse_write_in>();
        TRY(get_inode().write_data(
            (input.flags & O_APPEND) != 0 ? std::nullopt : std::optional(input.offset),
            arguments.get_remaining()));
        return send_reply(as_message(fuse_write_out{.size = input.size}));
      }
      default:
        return handle_directory_request(arguments);
    }
  }

  Result<> handle_directory_request(ArgumentReader& arguments) {
    switch (header_.opcode) {
      case FUSE_LOOKUP: {
        fuse_entry_out entry = add_lookup(TRY(get_inode().find_entry(arguments.read_string())));
        entry.attr_valid = get_attribute_timeout(*inodes_.at(entry.nodeid).inode);
        return send_reply(as_message(entry));
      }
      case FUSE_CREATE: {
        const uint32_t mode = arguments.read<fuse_create_in>().mode;
        fuse_entry_out entry = TRY(create_entry(mode, arguments));
        entry.entry_valid_nsec = kNewFileTimeoutNanoseconds;
        if (protocol_.getattr_route.empty()) {
          entry.attr_valid = get_attribute_timeout(*inodes_.at(entry.nodeid).inode);
        }
        return send_reply(as_message(CreateReply{.entry = entry, .open = make_open_reply()}));
      }
      case FUSE_MKDIR:
        return send_reply(as_message(
            TRY(create_entry(S_IFDIR | arguments.read<fuse_mkdir_in>().mode, arguments))));
      case FUSE_SYMLINK:
        return send_reply(as_message(TRY(create_entry(S_IFLNK | ACCESSPERMS, arguments))));
      case FUSE_UNLINK:
      case FUSE_RMDIR:
        TRY(get_inode().remove_entry(arguments.read_string()));
        return send_reply();
      case FUSE_RENAME: {
        FloorInode& target = *inodes_.at(arguments.read<fuse_rename_in>().newdir).inode;
        const std::string_view name = arguments.read_string();
        TRY(get_inode().move_entry(name, target, arguments.read_string()));
        return send_reply();
      }
      case FUSE_OPENDIR:
        return send_reply(as_message(fuse_open_out{.fh = header_.unique}));
      case FUSE_READDIR:
        return send_entries(arguments.read<fuse_read_in>());
      default:
        return make_error(ENOSYS);
    }
  }

  FloorInode& get_inode() { return *inodes_.at(header_.nodeid).inode; }

  static uint64_t get_attribute_timeout(const FloorInode& inode) {
    return inode.is_directory() || inode.kind != FloorFileKind::kOther ? kCacheTimeoutSeconds : 0;
  }

  [[nodiscard]] fuse_open_out make_open_reply() const {
    return {.open_flags = kFileOpenFlags | (protocol_.is_clustered ? 0 : FOPEN_NOFLUSH)};
  }

  fuse_entry_out add_lookup(const FloorInode::Pointer& inode) {
    ++inodes_.try_emplace(inode->get_number(), KnownInode{inode}).first->second.lookup_count;
    return {.nodeid = inode->get_number(),
            .entry_valid = inode->is_directory() ? kCacheTimeoutSeconds : 0,
            .attr = inode->get_attributes()};
  }

  void forget_inode(fuse_forget_one forget) {
    uint64_t& lookup_count = inodes_.at(forget.nodeid).lookup_count;
    lookup_count -= forget.nlookup;
    if (lookup_count == 0) {
      inodes_.erase(forget.nodeid);
    }
  }

  // `arguments` has the name, which the target follows for a symbolic link.
  Result<fuse_entry_out> create_entry(uint32_t mode, ArgumentReader& arguments) {
    const std::string_view name = arguments.read_string();
    const FloorInode::Pointer inode = tree_.create_inode(mode);
    inode->kind = classify_floor_file(name);
    inode->creator_index = index_;
    if (S_ISREG(mode)) {
      TRY(inode->add_data_reference());  // CREATE also opens the file.
    } else if (S_ISLNK(mode)) {
      TRY(inode->write_data(0, as_bytes(arguments.read_string())));
    }
    TRY(get_inode().add_entry(name, inode));
    return add_lookup(inode);
  }

  // Always succeeds.
  Result<> send_reply(ByteSpan body = {}) {
    node_.send_reply(0, body);
    return {};
  }

  Result<> send_attributes(uint64_t timeout_seconds) {
    return send_reply(as_message(
        fuse_attr_out{.attr_valid = timeout_seconds, .attr = get_inode().get_attributes()}));
  }

  Result<> send_data(const fuse_read_in& input) {
    get_inode().read_data(input.offset, input.size,
                          [&](ByteSpan data) { node_.send_reply(0, data); });
    return {};
  }

  // The kernel ignores a last entry that is cut short.
  Result<> send_entries(const fuse_read_in& input) {
    Bytes& listing = listings_[input.fh];
    if (input.offset == 0) {
      listing = get_inode().encode_entries();
    }
    return send_reply(FloorInode::clamp_range(listing, input.offset, input.size));
  }

  Result<> send_space_usage() {
    const uint64_t free_block_count = kReportedBlockCount - (tree_.get_used_size() / kBlockSize);
    return send_reply(as_message(fuse_statfs_out{.st = {.blocks = kReportedBlockCount,
                                                        .bfree = free_block_count,
                                                        .bavail = free_block_count,
                                                        .bsize = kBlockSize,
                                                        .namelen = NAME_MAX,
                                                        .frsize = kBlockSize}}));
  }

  FloorTree& tree_;
  const FloorProtocol& protocol_;
  size_t index_;
  FuseChannel channel_;
  FloorNode node_;
  fuse_in_header header_{};                                 // Of the current request.
  boost::unordered_flat_map<uint64_t, KnownInode> inodes_;  // By number.
  boost::unordered_flat_map<uint64_t, Bytes> listings_;     // By file handle.
};

}  // namespace

FloorServer::~FloorServer() {
  for (const KernelMount& mount : mounts_) {
    if (const Result<> result = mount.unmount(); !result) {
      log_warning("{}", result.error().to_string());
    }
    mount.abort_connection();
  }
}

Result<> FloorServer::mount_all(const std::vector<std::string>& mountpoints) {
  ::prctl(PR_SET_TIMERSLACK, 1UL);  // The threads inherit it.
  for (size_t index = 0; index < mountpoints.size(); ++index) {
    cluster_.node_endpoints.push_back(TRY(FloorEndpoint::create()));
    if (index % kNodesPerDiskThread == 0) {
      FloorEndpoint& disk = cluster_.disk_endpoints.emplace_back(TRY(FloorEndpoint::create()));
      threads_.emplace_back([&disk](const std::stop_token& token) {
        while (!token.stop_requested()) {
          disk.poll_events(nullptr);
        }
      });
    }
  }
  for (const std::string& mountpoint : mountpoints) {
    TRY(add_mount(mountpoint));
  }
  return {};
}

FloorStatistics FloorServer::take_statistics() {
  return {cluster_.scratch_file_count.exchange(0),
          Duration(cluster_.lock_hold_nanoseconds.exchange(0))};
}

Result<> FloorServer::add_mount(const std::string& mountpoint) {
  const size_t index = mounts_.size();
  const KernelMount& mount = mounts_.emplace_back(
      TRY(KernelMount::create({.source = "floor",
                               .mountpoint = mountpoint,
                               .mount_flags = MS_NOSUID | MS_NODEV | MS_NOATIME})));
  const FuseChannel channel = mount.get_channel();
  // A blocking read() saves the poll() before it.
  if (cluster_.protocol.is_clustered) {
    TRY(cluster_.node_endpoints[index].watch_descriptor(channel.get_descriptor()));
  } else if (::fcntl(channel.get_descriptor(), F_SETFL, 0) != 0) {
    return make_system_error("cannot configure /dev/fuse");
  }
  threads_.emplace_back([=, this] { FloorConnection(cluster_, index, channel).serve_requests(); });
  return {};
}

}  // namespace rollfs

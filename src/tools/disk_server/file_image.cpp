#include "tools/disk_server/file_image.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <deque>

#include "base/checksum.h"
#include "base/units.h"
#include "tools/disk_server/stripe_file.h"

namespace rollfs {
namespace {

// Consecutive chunks go to different files, because the host serializes the writes to one file.
// The count is prime, so that regions with a power-of-two stride spread over all of them.
constexpr uint64_t kChunkSize = 4 * kMiB;
constexpr uint64_t kStripeCount = 31;
constexpr uint64_t kMaxImageSize = 480 * kTiB;  // Keeps each file below the 16 TiB of ext4.

constexpr uint64_t kImageMagic = 0x3147'4d49'4c4c'4f52;  // "ROLLIMG1"
constexpr const char* kHeaderFileName = "header";
constexpr const char* kReservationsFileName = "reservations";
constexpr const char* kOriginFileName = "origin";
constexpr size_t kMaxMetadataSize = kMiB;

// Followed by the PortRole if there are several ports.
struct ImageHeader {
  Le64 magic;
  Le64 image_id;
  Le64 size;
  Le32 sector_size;
};
static_assert(sizeof(ImageHeader) == 28);

// Returns how many of the first `offset` bytes of the image are in stripe `stripe_index`.
uint64_t get_stripe_offset(uint64_t stripe_index, uint64_t offset) {
  constexpr uint64_t kRowSize = kStripeCount * kChunkSize;
  const uint64_t chunk_start = stripe_index * kChunkSize;
  return (offset / kRowSize * kChunkSize) +
         (std::clamp(offset % kRowSize, chunk_start, chunk_start + kChunkSize) - chunk_start);
}

Result<> validate_geometry(ImageGeometry geometry) {
  TRY(geometry.role.validate());
  if (geometry.sector_size != 512 && geometry.sector_size != 4 * kKiB) {
    return make_error(EINVAL, "sector size {} is neither 512 nor 4096", geometry.sector_size);
  }
  if (geometry.size == 0 || geometry.size > kMaxImageSize ||
      geometry.size % geometry.sector_size != 0) {
    return make_error(EINVAL, "image size {} must be a positive multiple of {} and at most {}T",
                      geometry.size, geometry.sector_size, kMaxImageSize / kTiB);
  }
  return {};
}

// Reports the first error of several syncs when its last reference ends.
class SyncGroup {
 public:
  explicit SyncGroup(Image::SyncCallback on_complete) : on_complete_(std::move(on_complete)) {}
  SyncGroup(const SyncGroup&) = delete;
  SyncGroup& operator=(const SyncGroup&) = delete;
  ~SyncGroup() { on_complete_(result_); }

  void add_result(const Result<>& result) {
    const std::scoped_lock lock(mutex_);
    if (result_) {
      result_ = result;
    }
  }

 private:
  Image::SyncCallback on_complete_;
  std::mutex mutex_;
  Result<> result_;
};

// A metadata file is the checksum of its contents, followed by the contents.
Result<Bytes> read_metadata_file(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file.is_valid() || ::fstat(file.get(), &status) != 0) {
    return make_system_error("open {}", path);
  }
  Bytes bytes(std::min<size_t>(status.st_size, kMaxMetadataSize));
  TRY(read_exactly(file.get(), path, 0, bytes));
  ByteReader reader(bytes);
  const uint32_t checksum = reader.read<Le32>();
  const ByteSpan contents = reader.get_remaining();
  if (reader.has_failed() || checksum != compute_checksum(contents)) {
    return make_error(kErrorCorrupt, "{} has an invalid checksum", path);
  }
  return Bytes(contents.begin(), contents.end());
}

class FileImage final : public Image {
 public:
  FileImage(std::filesystem::path path, ImageGeometry geometry)
      : path_(std::move(path)),
        size_(geometry.size),
        sector_size_(geometry.sector_size),
        role_(geometry.role) {}

  Result<> open_files(Random& random) {
    TRY(lock_directory());
    TRY(load_origin());
    if (::access((path_ / kHeaderFileName).c_str(), F_OK) == 0) {
      TRY(load_header());
      return open_stripes(/*is_new=*/false);
    }
    // The header comes last, so an interrupted creation is repeated.
    id_ = random.generate_integer();
    TRY(open_stripes(/*is_new=*/true));
    TRY(store_reservations({}));
    TRY(store_header(size_));
    return sync_parent_directory();
  }

  [[nodiscard]] ImageGeometry get_geometry() const override { return {size_, sector_size_, role_}; }
  [[nodiscard]] uint64_t get_id() const override { return id_ ^ copy_id_; }
  [[nodiscard]] bool needs_sync() const override { return needs_sync_; }

  Result<> read(uint64_t offset, MutableByteSpan output) override {
    return transfer_chunks(&StripeFile::read, offset, output);
  }

  Result<> write(uint64_t offset, ByteSpan data) override {
    return transfer_chunks(&StripeFile::write, offset, data);
  }

  Result<> discard(ImageRange range) override {
    for (const auto& [stripe, stripe_range] : find_stripe_ranges(range)) {
      TRY(stripe->discard(stripe_range));
    }
    return {};
  }

  Result<> grow(uint64_t size) override {
    TRY(validate_geometry({size, sector_size_}));
    for (uint64_t index = 0; index < kStripeCount; ++index) {
      TRY(stripes_[index].resize(get_stripe_offset(index, size)));
    }
    TRY(store_header(size));
    size_ = size;
    return {};
  }

  void start_sync(ImageRange range, SyncCallback on_complete) override {
    const auto group = std::make_shared<SyncGroup>(std::move(on_complete));
    for (const auto& [stripe, stripe_range] : find_stripe_ranges(range)) {
      stripe->start_sync([group](const Result<>& result) { group->add_result(result); });
    }
  }

  Result<Bytes> load_reservations() override { return load_metadata(kReservationsFileName); }

  Result<> store_reservations(ByteSpan encoded_table) override {
    return store_metadata(kReservationsFileName, encoded_table);
  }

 private:
  template <typename Span>
  Result<> transfer_chunks(Result<> (StripeFile::*transfer)(uint64_t, Span), uint64_t offset,
                           Span bytes) {
    while (!bytes.empty()) {
      const uint64_t index = offset / kChunkSize % kStripeCount;
      const size_t size = std::min(bytes.size(), kChunkSize - (offset % kChunkSize));
      TRY((stripes_[index].*transfer)(get_stripe_offset(index, offset), bytes.first(size)));
      bytes = bytes.subspan(size);
      offset += size;
    }
    return {};
  }

  // The part of `range` in one stripe is contiguous there.
  std::vector<std::pair<StripeFile*, ImageRange>> find_stripe_ranges(ImageRange range) {
    std::vector<std::pair<StripeFile*, ImageRange>> ranges;
    for (uint64_t index = 0; index < kStripeCount; ++index) {
      const uint64_t start = get_stripe_offset(index, range.offset);
      const uint64_t end = get_stripe_offset(index, range.get_end());
      if (start < end) {
        ranges.emplace_back(&stripes_[index], ImageRange{start, end - start});
      }
    }
    return ranges;
  }

  Result<> lock_directory() {
    std::error_code error;
    std::filesystem::create_directories(path_, error);
    if (error) {
      return add_context({.code = error.value()}, "create image directory " + path_.string());
    }
    directory_ = FileDescriptor(::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    struct statfs filesystem{};
    if (!directory_.is_valid() || ::fstatfs(directory_.get(), &filesystem) != 0) {
      return make_system_error("open image directory {}", path_.string());
    }
    needs_sync_ = filesystem.f_type != TMPFS_MAGIC;
    if (::flock(directory_.get(), LOCK_EX | LOCK_NB) != 0) {
      return errno == EWOULDBLOCK
                 ? make_error(EBUSY, "image {} is in use by another server", path_.string())
                 : make_system_error("lock image directory {}", path_.string());
    }
    return {};
  }

  Result<> sync_parent_directory() const {
    const FileDescriptor parent(::openat(directory_.get(), "..", O_RDONLY | O_CLOEXEC));
    if (!parent.is_valid() || ::fsync(parent.get()) != 0) {
      return make_system_error("sync the parent directory of {}", path_.string());
    }
    return {};
  }

  Result<> store_header(uint64_t size) const {
    Bytes contents;
    append_packed(contents, ImageHeader{kImageMagic, id_, size, sector_size_});
    if (role_ != PortRole()) {
      append_packed(contents, role_);
    }
    return store_metadata(kHeaderFileName, contents);
  }

  Result<> load_header() {
    const Bytes contents = TRY(load_metadata(kHeaderFileName));
    ByteReader reader(contents);
    const auto header = reader.read<ImageHeader>();
    const PortRole role = reader.get_remaining().empty() ? PortRole() : reader.read<PortRole>();
    if (!reader.is_complete() || header.magic != kImageMagic) {
      return make_error(kErrorCorrupt, "image {} has an unknown format", path_.string());
    }
    if (role != role_) {
      return make_error(EINVAL, "image {} belongs to port {} of {}, not to port {} of {}",
                        path_.string(), role.index.value(), role.count.value(), role_.index.value(),
                        role_.count.value());
    }
    if (ImageGeometry{header.size, header.sector_size, role} != get_geometry()) {
      return make_error(EINVAL, "image {} has size {} and sector size {}, not {} and {}",
                        path_.string(), header.size.value(), header.sector_size.value(),
                        size_.load(), sector_size_);
    }
    id_ = header.image_id;
    return {};
  }

  Result<> open_stripes(bool is_new) {
    for (uint64_t index = 0; index < kStripeCount; ++index) {
      const std::string path = path_ / fmt::format("stripe-{:02}", index);
      const auto size = static_cast<off_t>(get_stripe_offset(index, size_));
      FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | (is_new ? O_CREAT : 0), 0600));
      struct stat status{};
      if (!file.is_valid() || ::fstat(file.get(), &status) != 0) {
        return make_system_error("open {}", path);
      }
      if (is_new && status.st_size == 0) {
        if (::ftruncate(file.get(), size) != 0 || ::fsync(file.get()) != 0) {
          return make_system_error("extend {} to {} bytes", path, size);
        }
      } else if (status.st_size < size) {  // An interrupted grow() leaves it larger.
        return make_error(kErrorCorrupt, "{} has {} bytes instead of {}", path, status.st_size,
                          size);
      }
      stripes_.emplace_back(path, std::move(file));
    }
    return {};
  }

  // Like the copy of a logical unit, that of an image has an identifier of its own.
  Result<> load_origin() {
    struct stat status{};
    if (::fstat(directory_.get(), &status) != 0) {
      return make_system_error("cannot read the status of {}", path_.string());
    }
    if (::access((path_ / kOriginFileName).c_str(), F_OK) != 0) {
      return store_metadata(kOriginFileName, as_bytes(Le64(status.st_ino)));
    }
    const Bytes origin = TRY(load_metadata(kOriginFileName));
    copy_id_ = ByteReader(origin).read<Le64>() ^ status.st_ino;
    return {};
  }

  Result<Bytes> load_metadata(const char* name) const { return read_metadata_file(path_ / name); }

  Result<> store_metadata(const char* name, ByteSpan contents) const {
    const std::string path = path_ / name;
    const std::string temporary_path = path + ".new";
    const FileDescriptor file(
        ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    if (!file.is_valid()) {
      return make_system_error("create {}", temporary_path);
    }
    Bytes bytes;
    append_packed(bytes, Le32(compute_checksum(contents)));
    append_bytes(bytes, contents);
    TRY(write_exactly(file.get(), temporary_path, 0, bytes));
    if (::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0 ||
        ::fsync(directory_.get()) != 0) {
      return make_system_error("replace {}", path);
    }
    return {};
  }

  std::filesystem::path path_;
  std::atomic<uint64_t> size_;
  uint32_t sector_size_;
  PortRole role_;
  FileDescriptor directory_;  // Holds the lock.
  uint64_t id_ = 0;
  uint64_t copy_id_ = 0;  // 0 in the directory in which the image was created.
  bool needs_sync_ = true;
  std::deque<StripeFile> stripes_;
};

}  // namespace

Result<std::unique_ptr<Image>> open_file_image(const std::filesystem::path& directory,
                                               ImageGeometry geometry, Random& random) {
  TRY(validate_geometry(geometry));
  auto image = std::make_unique<FileImage>(directory, geometry);
  TRY(image->open_files(random));
  return image;
}

Result<uint64_t> read_file_image_size(const std::filesystem::path& directory) {
  const Bytes contents = TRY(read_metadata_file(directory / kHeaderFileName));
  return ByteReader(contents).read<ImageHeader>().size.value();
}

}  // namespace rollfs

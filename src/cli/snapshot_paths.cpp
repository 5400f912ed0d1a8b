#include "cli/snapshot_paths.h"

#include "format/snapshot_table.h"
#include "fs/snapshot/snapshot_id.h"
#include "node/mount_table.h"

namespace rollfs {

Result<std::filesystem::path> find_volume_root(const std::string& path) {
  std::error_code error;
  std::filesystem::path root = std::filesystem::canonical(path, error);
  if (error) {
    return make_error(error.value(), "cannot resolve '{}': {}", path, error.message());
  }
  const dev_t device = get_device_number(root);
  const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
  if (std::ranges::none_of(mounts, [device](const MountEntry& mount) {
        return get_device_number(mount.mountpoint) == device;
      })) {
    return make_error(EINVAL, "'{}' is not in a rollfs mount", path);
  }
  while (true) {
    const Result<PinnedFile> directory = PinnedFile::open_directory(root);
    if (!directory) {
      return add_context(directory.error(), root.string());
    }
    if (directory->get_status().st_ino == kRootInode.number) {
      return root;
    }
    if (directory->is_mount_point()) {
      return make_error(EINVAL, "the mount '{}' lacks the root of the volume", root.string());
    }
    root = root.parent_path();
  }
}

Result<PinnedFile> open_in_snapshot(const std::filesystem::path& volume_root,
                                    const std::string& name, const std::string& path,
                                    mode_t file_type) {
  TRY(check_snapshot_name(name));
  const std::filesystem::path root = volume_root / kSnapshotListName / name;
  const Result<PinnedFile> directory = PinnedFile::open_directory(root);
  if (directory ? !is_snapshot_number(directory->get_status().st_ino)
                : directory.error().code == ENOENT) {
    return make_error(ENOENT, "there is no snapshot '{}'", name);
  }
  if (!directory) {
    return add_context(directory.error(), root.string());
  }
  Result<PinnedFile> file = directory->open_descendant(path);
  if (!file) {
    return add_context(file.error(), fmt::format("'{}' in snapshot '{}'", path, name));
  }
  if (file_type != 0 && (file->get_status().st_mode & S_IFMT) != file_type) {
    return make_error(EINVAL, "'{}' in snapshot '{}' is not a {}", path, name,
                      S_ISDIR(file_type) ? "directory" : "regular file");
  }
  return file;
}

Result<std::string> normalize_volume_path(const std::string& path) {
  std::string normalized;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (name == "..") {
      return make_error(EINVAL, "the path '{}' must not contain '..'", path);
    }
    normalized = join_path(normalized, name == "." ? "" : name.string());
  }
  return normalized;
}

}  // namespace rollfs

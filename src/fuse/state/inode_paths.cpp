#include "fuse/state/inode_paths.h"

#include <climits>

namespace rollfs {

// Outdated names can form a cycle, which the limit on the length ends.
std::string build_inode_path(InodeTable& table, KernelInodeId inode) {
  std::string path;
  while (inode != FUSE_ROOT_ID) {
    const auto& names = table.get_inode(inode).names;
    if (names.empty() || path.size() > PATH_MAX) {
      return "..." + path;
    }
    path.insert(0, "/" + names.back()->text);
    inode = names.back()->parent;
  }
  return path.empty() ? "/" : path;
}

std::map<RecordNumber, std::string> find_inode_paths(InodeTable& table,
                                                     const std::set<RecordNumber>& numbers) {
  std::map<RecordNumber, std::string> paths;
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table.get_id_limit(); ++inode) {
    const KernelInode& state = table.get_inode(inode);
    if ((inode == FUSE_ROOT_ID || !state.names.empty()) && numbers.contains(state.id.number)) {
      paths[state.id.number] = build_inode_path(table, inode);
    }
  }
  return paths;
}

}  // namespace rollfs

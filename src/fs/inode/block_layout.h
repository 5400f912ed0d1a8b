// How the extents of a file map a range of its blocks.
#pragma once

#include "fs/inode/extent_tree.h"

namespace rollfs {

// The file blocks [begin, end).
struct BlockInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct BlockLayout {
  uint64_t written_count = 0;
  uint64_t unwritten_count = 0;
  uint64_t hole_count = 0;  // Of blocks without an extent.
  boost::container::small_vector<BlockInterval, 2> holes;
};

// Requires the range to be loaded.
inline BlockLayout inspect_blocks(const ExtentTree& tree, uint64_t begin, uint64_t end) {
  BlockLayout layout;
  const auto add_hole_until = [&](uint64_t hole_end) {
    if (begin < hole_end) {
      layout.holes.push_back({begin, hole_end});
      layout.hole_count += hole_end - begin;
    }
  };
  for (const Extent& extent : tree.find(begin, end)) {
    add_hole_until(extent.key);
    (extent.is_unwritten ? layout.unwritten_count : layout.written_count) +=
        extent.clip_to(begin, end).length;
    begin = extent.get_end();
  }
  add_hole_until(end);
  return layout;
}

}  // namespace rollfs

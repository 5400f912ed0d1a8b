// Blocks that this node has set aside, in memory only, for later writes to the holes of one file.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "fs/inode/block_layout.h"

namespace rollfs {

class HoleReservation {
 public:
  // Returns how many blocks of the holes of `layout` are reserved.
  [[nodiscard]] uint64_t count_reserved(const BlockLayout& layout) const {
    uint64_t count = 0;
    for (const BlockInterval& hole : layout.holes) {
      Blocks reserved;  // operator& would copy all of `blocks_`.
      boost::icl::add_intersection(reserved, blocks_, to_interval(hole));
      count += boost::icl::length(reserved);
    }
    return count;
  }

  // Returns the number of reserved holes.
  [[nodiscard]] uint64_t get_hole_count() const { return block_count_; }
  // Returns by how much the reserved blocks, with those for nodes, have grown since the last call.
  int64_t take_count_change() {
    const uint64_t count = reservation_.get_count();
    return static_cast<int64_t>(count - std::exchange(reported_count_, count));
  }

  // Returns how many blocks add_holes() needs, in a file with `mapped_count` blocks.
  [[nodiscard]] uint64_t count_missing(const BlockLayout& layout, uint64_t mapped_count) const {
    const uint64_t added_count = layout.hole_count - count_reserved(layout);
    const uint64_t count =
        added_count == 0 ? 0 : add_node_count(block_count_ + added_count, mapped_count);
    return count - std::min(count, reservation_.get_count());
  }

  void add_holes(const BlockLayout& layout, uint64_t mapped_count, Reservation reservation) {
    reservation.shrink_to(count_missing(layout, mapped_count));
    reservation_.merge(std::move(reservation));
    block_count_ += layout.hole_count - count_reserved(layout);
    for (const BlockInterval& hole : layout.holes) {
      blocks_ += to_interval(hole);
    }
  }

  // Returns the blocks that count_reserved() counts. Call release_nodes() after their write.
  Reservation take_holes(const BlockLayout& layout) {
    Reservation taken = reservation_.split_off(count_reserved(layout));
    block_count_ -= taken.get_count();
    for (const BlockInterval& hole : layout.holes) {
      blocks_ -= to_interval(hole);
    }
    return taken;
  }

  // Gives the pool one block for each node that `tree` has added since the last call, so that a
  // write on a full volume returns what it has borrowed. Also releases what no hole can need.
  void release_nodes(const ExtentTree& tree, uint64_t mapped_count) {
    const uint64_t added_count =
        tree.get_added_node_count() - std::exchange(added_node_count_, tree.get_added_node_count());
    const uint64_t node_count = reservation_.get_count() - block_count_;
    reservation_.shrink_to(std::min(reservation_.get_count() - std::min(added_count, node_count),
                                    add_node_count(block_count_, mapped_count)));
  }

 private:
  using Blocks = boost::icl::interval_set<uint64_t>;

  static uint64_t add_node_count(uint64_t block_count, uint64_t mapped_count) {
    return block_count + ExtentTree::count_max_added_nodes(block_count, mapped_count);
  }
  static Blocks::interval_type to_interval(BlockInterval interval) {
    return Blocks::interval_type::right_open(interval.begin, interval.end);
  }

  Blocks blocks_;
  uint64_t block_count_ = 0;
  uint64_t reported_count_ = 0;
  uint64_t added_node_count_ = 0;
  Reservation reservation_;
};

}  // namespace rollfs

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

  // Returns how many blocks add_holes() needs.
  [[nodiscard]] uint64_t count_missing(const BlockLayout& layout) const {
    return add_node_count(block_count_ + layout.hole_count - count_reserved(layout)) -
           reservation_.get_count();
  }

  void add_holes(const BlockLayout& layout, Reservation reservation) {
    reservation.shrink_to(count_missing(layout));
    reservation_.merge(std::move(reservation));
    block_count_ += layout.hole_count - count_reserved(layout);
    for (const BlockInterval& hole : layout.holes) {
      blocks_ += to_interval(hole);
    }
  }

  // Returns the blocks that count_reserved() counts, and releases their share of extent nodes.
  Reservation take_holes(const BlockLayout& layout) {
    Reservation taken = reservation_.split_off(count_reserved(layout));
    block_count_ -= taken.get_count();
    reservation_.shrink_to(add_node_count(block_count_));
    for (const BlockInterval& hole : layout.holes) {
      blocks_ -= to_interval(hole);
    }
    return taken;
  }

 private:
  using Blocks = boost::icl::interval_set<uint64_t>;

  static uint64_t add_node_count(uint64_t block_count) {
    return block_count + divide_rounding_up(block_count, ExtentTree::kMinBlocksPerNode);
  }
  static Blocks::interval_type to_interval(BlockInterval interval) {
    return Blocks::interval_type::right_open(interval.begin, interval.end);
  }

  Blocks blocks_;
  uint64_t block_count_ = 0;
  Reservation reservation_;
};

}  // namespace rollfs

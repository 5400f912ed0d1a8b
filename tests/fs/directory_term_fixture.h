// The fixture of the tests of terms: a shared directory that every node has open.
#pragma once

#include "fs/snapshot_tree_fixture.h"

namespace rollfs {

class DirectoryTermFixture : public SnapshotTreeFixture,
                             public testing::WithParamInterface<uint64_t> {
 protected:
  void start_shared_directory(SimulatedClusterOptions options = {.node_count = 5}) {
    options.seed = GetParam();
    start_cluster(options);
    require_value(get_node(0).create_directory("/busy"));
    for (size_t index = 0; index < options.node_count; ++index) {
      directory_ = require_value(get_node(index).open_file("/busy"));
    }
    share_directory("/busy");
  }

  // Returns the attributes that all running nodes report.
  Attributes read_common_attributes() {
    std::optional<Attributes> common;
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      if (get_node(index).is_running()) {
        Attributes attributes = require_value(get_node(index).get_attributes("/busy"));
        attributes.max_cache_duration = {};
        EXPECT_EQ(attributes, common.value_or(attributes)) << "node " << index;
        common = attributes;
      }
    }
    return common.value_or(Attributes());
  }

  InodeId directory_;
};

}  // namespace rollfs

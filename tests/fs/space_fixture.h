// A small volume with one file that every node has open, and a model of its bytes.
#pragma once

#include "fs/filesystem_fixture.h"

namespace rollfs {

class SmallVolumeTest : public SeededFilesystemTest {
 protected:
  void create_file(SimulatedClusterOptions options = {.disk = {.size = 64 * kMiB}}) {
    options.seed = GetParam();
    start_cluster(options);
    empty_space_ = get_free_space(0);
    file_ = require_value(get_node(0).create_file("/file"));
    filler_ = require_value(get_node(0).create_file("/filler"));
    for (size_t index = 1; index < options.node_count; ++index) {
      open_files(index);
    }
  }

  void open_files(size_t node_index) {
    require_value(get_node(node_index).open_file("/file"));
    require_value(get_node(node_index).open_file("/filler"));
  }

  // Appends to the filler until not even one block fits.
  void fill_volume(size_t node_index) {
    for (const size_t size : {kMiB, 64 * kKiB, kBlockSize}) {
      const std::string data(size, 'f');
      Result<> result;
      while (result) {
        result = get_node(node_index).append_data(filler_, data);
      }
      ASSERT_EQ(get_error_code(result), ENOSPC);
    }
  }

  Result<> write_range(size_t node_index, size_t offset, size_t size) {
    const std::string data = generate_data(size, ++write_count_);
    TRY(get_node(node_index).write_data(file_, offset, data));
    model_.resize(std::max(model_.size(), offset + size));
    model_.replace(offset, size, data);
    return {};
  }

  Result<> change_range(size_t node_index, const RangeChange& change) {
    SimulatedNode& node = get_node(node_index);
    TRY(node.run_task(node.get_mount().change_range(file_, change)));
    if (change.extends_file) {
      model_.resize(std::max(model_.size(), change.offset + change.size));
    }
    if (change.zeroes_data && change.offset < model_.size()) {
      const size_t size = std::min(change.size, model_.size() - change.offset);
      model_.replace(change.offset, size, size, '\0');
    }
    return {};
  }

  Result<> preallocate(size_t node_index, uint64_t size, bool extends_file = true) {
    return change_range(node_index,
                        {.size = size, .allocates_space = true, .extends_file = extends_file});
  }

  uint64_t get_allocated_size(size_t node_index) {
    return require_value(get_node(node_index).get_attributes(file_)).allocated_size;
  }

  testing::AssertionResult matches_model(size_t node_index) {
    return has_content(get_node(node_index).read_file("/file"), model_);
  }

  FreeSpace empty_space_;
  InodeId file_;
  InodeId filler_;
  std::string model_;

 private:
  uint64_t write_count_ = 0;
};

}  // namespace rollfs

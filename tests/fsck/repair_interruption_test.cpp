// A repair is interrupted at each of its writes, and must still name every file that it changes.
#include "fsck/sample_volume.h"
#include "fsck/volume_editor.h"
#include "sim_cluster/interrupted_repair.h"
#include "support/required_value.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr size_t kLinkCount = 60;

std::string make_link_path(size_t index) { return fmt::format("/large/{:0200}", index); }

class DamagedVolume {
 public:
  explicit DamagedVolume(bool is_full) {
    require_value(node.start());
    for (const std::string directory : {"/large", "/unlisted", "/unindexed"}) {
      require_value(node.create_directory(directory));
      require_value(node.write_file(directory + "/file", directory));
    }
    require_value(node.write_file("/linked", "linked"));
    const InodeId fragmented = require_value(node.create_file("/fragmented"));
    for (size_t index = 0; index < kLinkCount; ++index) {
      require_value(node.link_file("/linked", make_link_path(index)));
      require_value(node.write_data(fragmented, 2 * index * kBlockSize, "data"));
    }
    require_value(node.write_file("/cross-linked", "crossed"));
    original_tree = require_value(read_tree_snapshot(node));
    if (is_full) {
      exhaust_records();
    }
    require_value(node.stop());
    add_damage();
  }

  RepairReport finish_repair() {
    SimulatedProcess& process = cluster.get_tool_process();
    const auto device = cluster.get_disk().open_device(process);
    return require_value(cluster.get_simulator().run_task(
        process, repair_volume(process.get_environment(), *device, {}, make_line_handler())));
  }

  ReportLineHandler make_line_handler() {
    return [this](std::string_view line) {
      output += line;
      return Result<>();
    };
  }

  SimulatedCluster cluster{{.node_count = 1, .disk = {.size = 64 * kMiB}}};
  SimulatedNode& node = cluster.get_node(0);
  TreeSnapshot original_tree;
  std::string output;  // Of all repairs.

 private:
  // Leaves fewer free records than /large has buckets.
  void exhaust_records() {
    require_value(node.create_directory("/filler"));
    for (size_t index = 0; const auto id = node.create_file(fmt::format("/filler/{}", index));
         ++index) {
      node.close_file(*id);
    }
    require_value(node.unlink_file("/filler/0"));
  }

  void add_damage() {
    VolumeEditor editor(cluster.get_disk(), cluster.get_superblock());
    const auto get_number = [this](const std::string& path) {
      return original_tree.at(path)->id.number;
    };
    for (const RecordNumber record :
         {get_number("/large/file"),
          editor.read_index(get_number("/unlisted")).root.extents[0].value,
          editor.read_inode(get_number("/unindexed")).fields.index_record}) {
      editor.flip_payload_bit(cluster.get_superblock().get_record_offset(record));
    }
    editor.flip_payload_bit(editor.read_inode(get_number("/fragmented")).root.extents[0].value *
                            kBlockSize);
    editor.edit_inode(get_number("/cross-linked"), [&](InodeRecord& inode) {
      inode.root = editor.read_inode(get_number("/linked")).root;
    });
  }
};

// Calls `verify_volume` after each interruption.
void interrupt_at_every_write(bool is_full, void (*verify_volume)(DamagedVolume&)) {
  uint64_t write_count = 1;
  for (;; ++write_count) {
    SCOPED_TRACE(fmt::format("write_count={}", write_count));
    DamagedVolume volume(is_full);
    const SimulatedDisk& disk = volume.cluster.get_disk();
    const Superblock& superblock = volume.cluster.get_superblock();
    const auto read_groups = [&] {
      const uint64_t offset = superblock.get_group_offset(0);
      return disk.read_image(offset, superblock.volume_size - offset);
    };
    const Bytes damaged_groups = read_groups();
    if (!interrupt_repair(volume.cluster, write_count, volume.make_line_handler())) {
      break;
    }
    if (!volume.output.ends_with(" groups\n") && read_groups() != damaged_groups) {
      ASSERT_EQ(get_error_code(volume.node.start()), kErrorCorrupt);
    }
    verify_volume(volume);
    ASSERT_FALSE(testing::Test::HasFailure()) << volume.output;
  }
  EXPECT_GT(write_count, 20);
}

TEST(RepairInterruptionTest, NamesEveryChangedFile) {
  interrupt_at_every_write(/*is_full=*/false, [](DamagedVolume& volume) {
    ASSERT_TRUE(volume.finish_repair().after.is_clean());
    ASSERT_OK(volume.node.start());
    const TreeSnapshot tree = require_value(read_tree_snapshot(volume.node));
    for (const auto& [path, file] : volume.original_tree) {
      if (path == "/large/file" || path == "/fragmented" || path == "/cross-linked") {
        EXPECT_THAT(volume.output, testing::HasSubstr(" " + path + " (inode"));
      } else if (path == "/unlisted/file") {
        const auto moved = std::ranges::find_if(
            tree, [&](const TreeSnapshot::value_type& item) { return item.second == *file; });
        ASSERT_NE(moved, tree.end());
        EXPECT_THAT(volume.output, testing::HasSubstr(fmt::format("#{} (inode", file->id.number)));
      } else {
        EXPECT_TRUE(tree.contains(path) && tree.at(path) == *file) << path;
      }
    }
  });
}

TEST(RepairInterruptionTest, RepairWithoutSpaceLeavesNothingThatUndoesLaterRenames) {
  interrupt_at_every_write(/*is_full=*/true, [](DamagedVolume& volume) {
    ASSERT_THAT(volume.finish_repair().to_string(),
                testing::ContainsRegex("/large/ .inode [0-9]+.: not repaired"));
    SimulatedNode& node = volume.node;
    ASSERT_OK(node.start());
    for (size_t index = 0; index < kLinkCount; ++index) {
      ASSERT_OK(node.rename_file(make_link_path(index), fmt::format("/filler/{}", index + 1)));
    }
    ASSERT_OK(node.stop());
    ASSERT_TRUE(volume.finish_repair().after.is_clean());
    ASSERT_OK(node.start());
    EXPECT_THAT(require_value(node.list_directory("/large")), testing::IsEmpty());
    EXPECT_EQ(require_value(node.read_file("/unindexed/file")), "/unindexed");
  });
}

}  // namespace
}  // namespace rollfs

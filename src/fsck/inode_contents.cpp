#include "fsck/inode_contents.h"

#include <sys/stat.h>

#include "format/acl.h"
#include "format/repair_rules.h"
#include "fsck/extent_walk.h"
#include "fsck/xattr_check.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxFileBlockCount = kMaxFileSize / kBlockSize;

// Unmaps the file blocks [begin, end), or with `keeps_blocks` makes them unwritten.
void clear_range(std::vector<Extent>& extents, uint64_t begin, uint64_t end,
                 bool keeps_blocks = false) {
  for (const Extent& extent : std::exchange(extents, {})) {
    if (extent.key < begin) {
      extents.push_back(extent.clip_to(0, begin));
    }
    if (keeps_blocks && extent.key < end && extent.get_end() > begin) {
      extents.push_back(extent.clip_to(begin, end).to_unwritten());
    }
    if (extent.get_end() > end) {
      extents.push_back(extent.clip_to(end, UINT64_MAX));
    }
  }
}

void finish_interrupted_operations(InodeContents& contents) {
  InodeFields& fields = contents.fields;
  if (std::exchange(fields.has_extents_past_end, false)) {
    clear_range(contents.extents, divide_rounding_up(fields.size, kBlockSize), UINT64_MAX);
    contents.corrections.emplace_back("finished its truncation");
  }
  if (fields.has_unfinished_hole()) {
    clear_range(contents.extents, std::exchange(fields.hole_begin, 0),
                std::exchange(fields.hole_end, 0), std::exchange(fields.hole_keeps_blocks, false));
    contents.corrections.emplace_back("finished its hole");
  }
  if (std::exchange(fields.is_temporary, false)) {
    contents.corrections.emplace_back("finished its first link");
  }
  if (std::exchange(fields.is_being_freed, false)) {
    contents.corrections.emplace_back("removed the mark that it is being freed");
  }
}

// Where the size and the extents disagree, the data is kept.
void match_fields_to_extents(InodeContents& contents) {
  InodeFields& fields = contents.fields;
  std::vector<Extent>& extents = contents.extents;
  const uint64_t block_limit =
      S_ISREG(fields.mode) || S_ISLNK(fields.mode) ? kMaxFileBlockCount : 0;
  if (!extents.empty() && extents.back().get_end() > block_limit) {
    clear_range(extents, block_limit, UINT64_MAX);
    contents.corrections.emplace_back("removed extents that it cannot have");
  }
  if (const uint64_t end = find_data_end(extents);
      !fields.has_zeros_past_end && end > divide_rounding_up(fields.size, kBlockSize)) {
    fields.size = end * kBlockSize;
    contents.corrections.push_back(fmt::format("extended the size to {} bytes", fields.size));
  }
  uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    block_count += extent.length;
  }
  if (std::exchange(fields.block_count, block_count) != block_count) {
    contents.corrections.push_back(fmt::format("set the block count to {}", block_count));
  }
}

// The extents of a damaged node become holes, which must not pass for the data of the file.
void mark_lost_data(const CheckContext& context, InodeContents& contents, uint64_t first_block,
                    const Error& damage) {
  InodeFields& fields = contents.fields;
  if (!S_ISREG(fields.mode) || first_block >= divide_rounding_up(fields.size, kBlockSize)) {
    contents.corrections.push_back("lost extents past its end: " + damage.to_string());
    return;
  }
  const uint64_t offset = std::min(context.superblock.has_format_2 ? first_block * kBlockSize : 0,
                                   fields.first_deferred_offset.value_or(kMaxFirstDeferredOffset));
  fields.first_deferred_offset = offset;
  fields.data_loss = DataLoss::kUnreported;
  fields.write_intent = 0;  // Its mount could withdraw it, and with it the mark.
  ++fields.data_version;
  contents.corrections.push_back(
      fmt::format("lost data, so reads from offset {} fail until it is truncated: {}", offset,
                  damage.to_string()));
}

void record_lost_acl(const CheckContext& context, InodeContents& contents) {
  const uint32_t mode = get_mode_without_acl(contents.fields.mode, context.superblock);
  if (std::exchange(contents.fields.mode, mode) != mode) {
    contents.corrections.push_back(fmt::format(
        "set the mode to {:04o}, because an ACL may have permitted less", mode & ALLPERMS));
  }
}

Task<Result<>> salvage_xattrs(const CheckContext& context, InodeContents& contents) {
  contents.stored_blocks.push_back({contents.fields.xattr_block, 1});
  const Result<Xattrs> xattrs = co_await read_xattr_block(
      context, {contents.fields.xattr_block, contents.fields.xattr_checksum});
  if (!xattrs) {
    contents.corrections.push_back("lost its extended attributes: " + xattrs.error().to_string());
    record_lost_acl(context, contents);
    co_return xattrs.error().code == kErrorCorrupt ? Result<>() : Failure(xattrs.error());
  }
  for (const auto& [name, value] : *xattrs) {
    if (!is_acl_name(name) ||
        (context.superblock.has_acls && check_acl(name, value, contents.fields.mode))) {
      contents.xattrs.emplace(name, value);
    } else {
      contents.corrections.push_back("removed the invalid " + name);
      if (name == kAccessAclXattr) {
        record_lost_acl(context, contents);
      }
    }
  }
  co_return {};
}

}  // namespace

bool has_symlink_target(const InodeFields& fields, const std::vector<Extent>& extents) {
  return fields.size > 0 && extents.size() == 1 && extents.front().get_end() == 1 &&
         !extents.front().is_unwritten;
}

uint64_t find_data_end(const std::vector<Extent>& extents) {
  const auto last =
      std::ranges::find(extents.rbegin(), extents.rend(), false, &Extent::is_unwritten);
  return last == extents.rend() ? 0 : last->get_end();
}

Task<Result<InodeContents>> salvage_inode_contents(const CheckContext& context, InodeRecord inode) {
  TreeContents tree =
      CO_TRY(co_await read_tree_contents(context, std::move(inode.root), TreeKind::kFile));
  InodeContents contents{.fields = inode.fields, .extents = std::move(tree.extents)};
  for (const BlockNumber block : tree.node_blocks) {
    contents.stored_blocks.push_back({block, 1});
  }
  for (const Extent& extent : contents.extents) {
    contents.stored_blocks.push_back({extent.value, extent.length});
  }
  finish_interrupted_operations(contents);
  match_fields_to_extents(contents);
  if (tree.damage) {
    mark_lost_data(context, contents, tree.first_lost_key, *tree.damage);
  }
  if (contents.fields.xattr_block != 0) {
    CO_TRY(co_await salvage_xattrs(context, contents));
  }
  co_return contents;
}

}  // namespace rollfs

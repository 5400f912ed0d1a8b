#include <dirent.h>

#include "fuse/host/i386_calls.h"
#include "fuse/operations/operations.h"

namespace rollfs {

// The entries of a READDIRPLUS get their inodes only in the step that sends it, so that a repeated
// or abandoned request has no lookup counts to undo.
Task<Result<Reply>> Operations::read_directory(Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  const InodeId id = CO_TRY(resolve_inode(request.header.nodeid));
  const TimePoint start_time = loop_.get_time();
  const bool is_plus = request.header.opcode == FUSE_READDIRPLUS;
  const bool is_narrow = input.offset <= kMaxNarrowCookie && has_32_bit_words(request.header.pid);
  const uint64_t cookie =
      is_narrow ? narrow_cookies_.widen_cookie({id, input.fh}, input.offset) : input.offset;
  std::vector<DirectoryEntry> entries = CO_TRY(
      co_await filesystem_.read_directory(id, cookie, get_excess_entry_count(input.size, is_plus)));
  const auto may_cache_files = [&] {
    return metadata_cache_.may_cache_listing(request, get_entries_age(id, start_time));
  };
  const bool has_files = is_plus && !entries.empty() && may_cache_files() &&
                         co_await filesystem_.load_listed_files(id, entries.back().next_cookie) &&
                         may_cache_files();
  if (is_narrow) {
    narrow_cookies_.narrow_cookies({id, input.fh}, entries, input.offset);
  }
  metadata_cache_.record_listing(request.header.nodeid);
  co_return Reply{.data = {encode_directory_entries(entries, input.size, is_plus)},
                  .max_name_duration = has_files ? Duration::max() : 0s};
}

std::vector<ListingEntry> Operations::add_listed_files(const Request& request, Reply& reply,
                                                       const StoredSizeTest& has_stored_size) {
  std::vector<ListingEntry> entries;
  for (fuse_direntplus* encoding : list_encoded_entries(reply.data.front())) {
    const fuse_dirent& dirent = encoding->dirent;
    const std::optional<Attributes> attributes =
        dirent.type == DT_DIR ? std::nullopt : filesystem_.try_reference_file(dirent.ino);
    if (!attributes) {
      continue;
    }
    const NameView name{request.header.nodeid, {&dirent.name[0], dirent.namelen}};
    const KernelInodeId inode =
        can_list_file(name, *attributes, has_stored_size)
            ? table_.add_lookup(attributes->id, /*is_directory=*/false).value_or(0)
            : 0;
    if (inode == 0 || std::exchange(table_.get_inode(inode).has_reference, true)) {
      filesystem_.drop_references(attributes->id, 1);
    }
    if (inode != 0) {
      resolved_names_.record_listed_name(name, inode, attributes->link_count == 1);
      encoding->entry_out = encode_entry(inode, *attributes);
      entries.push_back(
          {inode, encoding,
           caches_lookup_attributes_ && get_attribute_duration(*attributes) >= kMaxCacheTimeout});
    }
  }
  return entries;
}

// A listing only adds a file or renews its timeouts. Any change of what the kernel has needs the
// checks of a LOOKUP.
bool Operations::can_list_file(NameView name, const Attributes& attributes,
                               const StoredSizeTest& has_stored_size) {
  const KernelInodeId inode = table_.find_inode(attributes.id);
  if (table_.find_name(name) != inode || metadata_cache_.get_name_pins().find_pin(name) ||
      resolved_names_.has_displaced_inodes(name)) {
    return false;
  }
  const KernelInode& state = table_.get_inode(inode);
  return inode == 0 ||
         (state.has_reference && state.open_count == 0 && !state.is_unlinked &&
          state.names.size() == 1 && state.metadata.link_removal.request_id == 0 &&
          state.metadata.attributes.has_stored_attributes(encode_attributes(attributes)) &&
          (!S_ISREG(attributes.mode) || has_stored_size(inode, attributes.size)) &&
          resolved_names_.list_other_names(0, name, attributes.id, loop_.get_time()).empty());
}

}  // namespace rollfs

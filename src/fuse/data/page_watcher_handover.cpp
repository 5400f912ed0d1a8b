// The part of PageWatcher that passes its pages to the successor in a live upgrade.
#include <unistd.h>

#include "fuse/data/page_watcher.h"

namespace rollfs {

template <>
inline constexpr auto kStateFields<FileRange> = std::tuple(&FileRange::begin, &FileRange::end);

void PageWatcher::set_suspended(bool is_suspended) {
  if (is_suspended) {
    poller_.cancel_all();
    excess_scan_.cancel_all();
  } else if (has_pages() && poller_.get_task_count() == 0) {
    poller_.spawn(poll_pages());
  }
}

// The saved InodeTable includes the lookup counts of `files_`.
void PageWatcher::save_state(StateWriter& writer) const {
  std::vector<const PagePipe*> pipes;
  writer.write(last_number_, tick_);
  writer.write_count(files_.size());
  for (const auto& [inode, file] : files_) {
    writer.write(inode, file.latest_pages);
    writer.write_count(file.pages.size());
    for (const auto& [number, page] : file.pages) {
      const size_t pipe_index = std::ranges::find(pipes, page.reference.pipe.get()) - pipes.begin();
      writer.write(number, page.offset, page.content, page.tick, page.ignored_ranges,
                   page.reference.position, pipe_index);
      if (pipe_index == pipes.size()) {
        writer.write_descriptor(pipes.emplace_back(page.reference.pipe.get())->read_end.get());
      }
    }
  }
}

void PageWatcher::restore_state(StateReader& reader) {
  std::vector<std::shared_ptr<const PagePipe>> pipes;
  reader.read_into(last_number_, tick_);
  for (size_t file_count = reader.read_count(); file_count > 0; --file_count) {
    const auto inode = reader.read<KernelInodeId>();
    reader.require(
        inode < services_.table.get_id_limit() && services_.table.get_inode(inode).lookup_count > 0,
        "a watched inode is unknown");
    File& file = files_[inode];
    reader.read_into(file.latest_pages);
    for (size_t page_count = reader.read_count(); page_count > 0; --page_count) {
      Page& page = file.pages[reader.read<PageNumber>()];
      reader.read_into(page.offset, page.content, page.tick, page.ignored_ranges,
                       page.reference.position);
      const auto pipe_index = reader.read<size_t>();
      if (pipe_index == pipes.size()) {
        pipes.push_back(std::make_shared<PagePipe>(PagePipe{reader.read_descriptor()}));
        references_.inherit_pipe(pipes.back());
      }
      const auto is_inside_page = [&](FileRange range) {
        return page.offset <= range.begin && range.begin < range.end &&
               range.end <= page.get_range().end;
      };
      if (reader.require(pipe_index < pipes.size() && page.offset < kMaxFileSize &&
                             std::cmp_less_equal(page.content.size(), ::getpagesize()) &&
                             std::ranges::all_of(page.ignored_ranges, is_inside_page),
                         "a watched page has an invalid pipe, size or range")) {
        page.reference.pipe = pipes[pipe_index];
      }
    }
    for (const auto& [offset, number] : file.latest_pages) {
      reader.require(file.pages.contains(number) && file.pages.at(number).offset == offset,
                     "the latest page at an offset is not watched");
    }
  }
}

}  // namespace rollfs

// The golden bytes of the mandatory sections of the state of a FuseSession, in hexadecimal.
#pragma once

#include <string_view>

#include "base/saved_state.h"
#include "support/hex.h"

namespace rollfs {

inline constexpr std::string_view kInodeTable =
    "04000000"
    // The root: lookup count, number, generation, is_freed, name expiry, four counts, five flags.
    "0100000000000000 0100000000000000 01000000 00 0000000000000000"
    "00000000 00000000 00000000 00000000 00 01 00 00 01 00000000"
    // A file, with the name "ab" in the root.
    "0200000000000000 0700000000000000 03000000 00 0900000000000000"
    "04000000 03000000 02000000 05000000 01 00 01 00 01 01000000 0100000000000000 02000000 6162"
    // An unused identifier.
    "0000000000000000"
    // A freed directory.
    "0100000000000000 0900000000000000 01000000 01 0000000000000000"
    "00000000 00000000 00000000 00000000 00 01 00 01 00 00000000";

// By tag. The structs of the kernel are in host byte order.
inline constexpr auto kSessionSections =
    std::to_array<std::pair<std::string_view, std::string_view>>({
        {"fuse.inodes", kInodeTable},
        {"fuse.protocol", "01 26000000 23044450 10000000 00001000"},
        {"fuse.requests",
         // One request: arrival time, the header of a GETATTR of inode 2, arguments.
         "01000000 0b00000000000000 28000000 38000000 03000000 0c00000000000000 0200000000000000"
         "00000000 00000000 00000000 00000000 10000000 00000000000000000000000000000000"},
        {"fuse.twins", "0000000000000000 00000000"},
        {"fuse.lost_stores",
         // One loss of stores: inode, ENOSPC, handle limit, notified handles.
         "01000000 0200000000000000 1c000000 04000000 01000000 03000000"},
        {"fuse.page_invalidations",
         // The inodes whose pages are being invalidated.
         "01000000 0200000000000000"},
        {"fuse.name_invalidations",
         // The inodes that are to be released, and one batch of one name.
         "01000000 0200000000000000 01000000 01000000 0100000000000000 01000000 63"},
        {"fuse.file_locks",
         // One lock owner: inode, is_flock, owner, file handle. No watched owner.
         "01000000 0200000000000000 00 aa00000000000000 0200000001000000"
         "00000000"
         // One lock call: the header of a SETLKW, its fuse_lk_in, has_changed_locks.
         "01000000 28000000 58000000 21000000 0e00000000000000 0200000000000000"
         "00000000 00000000 3a300000 00000000 30000000 0200000002000000 bb00000000000000"
         "0000000000000000 0900000000000000 01000000 3a300000 00000000 00000000 00"
         // No watched process.
         "00000000"},
    });

inline void write_sample_section(StateWriter& writer, std::string_view tag, std::string_view hex) {
  writer.write_section({tag, SectionKind::kMandatory}, [&] {
    for (const std::byte value : parse_hex(hex)) {
      writer.write(value);
    }
  });
}

inline Bytes encode_sample_session_state(StateWriter writer = StateWriter(kFirstSectionedFormat)) {
  for (const auto& [tag, hex] : kSessionSections) {
    write_sample_section(writer, tag, hex);
  }
  return writer.take_state()->bytes;
}

}  // namespace rollfs

#include "fuse/data/renamed_names.h"

#include <cstdio>

namespace rollfs {

std::vector<NameView> list_renamed_names(const Request& request, bool includes_replaced_name) {
  if (request.header.opcode != FUSE_RENAME && request.header.opcode != FUSE_RENAME2) {
    return {};
  }
  ArgumentReader arguments(request.arguments);
  const fuse_rename2_in input =
      request.header.opcode == FUSE_RENAME2
          ? arguments.read<fuse_rename2_in>()
          : fuse_rename2_in{.newdir = arguments.read<fuse_rename_in>().newdir};
  std::vector<NameView> names{{request.header.nodeid, arguments.read_string()}};
  if (includes_replaced_name || (input.flags & RENAME_EXCHANGE) != 0) {
    names.push_back({input.newdir, arguments.read_string()});
  }
  return names;
}

}  // namespace rollfs

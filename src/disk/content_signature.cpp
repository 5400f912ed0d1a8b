#include "disk/content_signature.h"

#include <blkid/blkid.h>

#include <filesystem>
#include <memory>

namespace rollfs {

Result<> check_no_foreign_signature(const std::string& location) {
  if (std::error_code error; !std::filesystem::is_block_file(location, error)) {
    return {};
  }
  const std::unique_ptr<blkid_struct_probe, decltype(&::blkid_free_probe)> probe(
      ::blkid_new_probe_from_filename(location.c_str()), ::blkid_free_probe);
  if (!probe) {
    return make_system_error("cannot open the disk {}", location);
  }
  ::blkid_probe_enable_partitions(probe.get(), 1);
  if (::blkid_do_fullprobe(probe.get()) < 0) {
    return make_error(EIO, "cannot examine the contents of {}", location);
  }
  for (const char* tag : {"TYPE", "PTTYPE"}) {
    if (const char* type = nullptr;
        ::blkid_probe_lookup_value(probe.get(), tag, &type, nullptr) == 0) {
      return make_error(EEXIST, "{0} holds {1} data; if no host needs it, run `wipefs --all {0}`",
                        location, type);
    }
  }
  return {};
}

}  // namespace rollfs

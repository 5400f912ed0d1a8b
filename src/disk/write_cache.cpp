#include "disk/write_cache.h"

#include <fstream>

namespace rollfs {

Result<> check_write_cache(const std::filesystem::path& directory, ReservationPort& port) {
  const std::filesystem::path attribute = directory / "queue/write_cache";
  std::string mode;
  std::getline(std::ifstream(attribute), mode);
  const Result<bool> is_unflushed = mode == "write through" ? port.has_volatile_cache() : false;
  if (!is_unflushed && is_unflushed.error().code != EOPNOTSUPP) {
    return Failure(is_unflushed.error());
  }
  if (is_unflushed.value_or(false)) {
    return make_error(EOPNOTSUPP,
                      "the device has a volatile write cache, which the kernel does not flush "
                      "because {} is \"write through\"; rescan the device, or disable its cache",
                      attribute.string());
  }
  std::error_code error;
  for (std::filesystem::directory_iterator path(directory / "slaves", error), end; path != end;
       path.increment(error)) {
    TRY(check_write_cache(*path, port));
  }
  return {};
}

}  // namespace rollfs

#include "node/control/format_status.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

Json list_missing_protections(const NodeStatus& status) {
  Json list = Json::array();
  if (status.has_unverified_data) {
    list.push_back({{"name", "checksums_of_old_data"},
                    {"remedy", "rollfs scrub start MOUNTPOINT --add-checksums"}});
  }
  return list;
}

Json encode_optional(std::optional<uint32_t> value) { return value ? Json(*value) : Json(); }

}  // namespace

Json encode_format_status(const NodeStatus& status) {
  return {{"disk_format", encode_optional(status.disk_format)},
          {"conversion_percent", nullptr},  // The commands of release 1.3.1 require it.
          {"missing_protections", list_missing_protections(status)}};
}

}  // namespace rollfs

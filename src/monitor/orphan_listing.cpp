#include "monitor/orphan_listing.h"

#include "base/parse.h"
#include "monitor/text_format.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

int64_t get_age(const Json& orphan) { return orphan.at("age_ms"); }

// `file` is what the node with the description `node` knows of `orphan`.
void merge_file(const Json& node, const Json& file, Json& orphan) {
  if (file.contains("size")) {
    orphan["size"] = file.at("size");
    // Both are lower bounds: an adoption restarts the first, and a write the second.
    orphan["age_ms"] = std::max(get_age(orphan), file.at("unchanged_ms").get<int64_t>());
  } else if (orphan["size"].is_null()) {
    orphan["size"] = file.value("last_seen_size", Json());
  }
  orphan["uid"] = file.value("uid", orphan["uid"]);
  if (file.contains("path")) {
    // The kernel names the dentry of an O_TMPFILE file "/" or "#INODE".
    std::string path = file.at("path");
    orphan["path"] = path.ends_with("//") ? path.replace(path.size() - 1, 1, "(unnamed)") : path;
  }
  if (!file.contains("processes")) {
    return;
  }
  const Json unknown_process = Json::array({{{"pid", nullptr}, {"command", nullptr}}});
  for (Json holder : file.at("processes").empty() ? unknown_process : file.at("processes")) {
    holder.update(node);
    orphan["holders"].push_back(std::move(holder));
  }
}

}  // namespace

Json list_cluster_orphans(ClusterQuery& cluster) {
  uint64_t orphan_count = 0;
  std::vector<Json> orphans;
  for (const auto& [slot, answer] : cluster.query_members({{"name", kOrphansQuery}})) {
    orphan_count += answer.at("orphan_count").get<uint64_t>();
    for (Json orphan : answer.at("orphans")) {
      orphan.update({{"responsible_node_id", slot},
                     {"size", nullptr},
                     {"uid", nullptr},
                     {"path", nullptr},
                     {"holders", Json::array()}});
      orphans.push_back(std::move(orphan));
    }
  }
  std::ranges::sort(orphans, std::greater(), get_age);
  bool is_truncated = orphan_count > kMaxInspectionItemCount;
  orphans.resize(std::min(orphans.size(), kMaxInspectionItemCount));

  std::map<uint64_t, Json*> orphans_by_inode;
  Json inode_numbers = Json::array();
  for (Json& orphan : orphans) {
    orphans_by_inode[orphan.at("inode")] = &orphan;
    inode_numbers.push_back(orphan.at("inode"));
  }
  for (const auto& [slot, files] :
       cluster.query_members({{"name", kOpenFilesQuery}, {"inodes", inode_numbers}})) {
    for (const Json& entry : files) {
      merge_file(cluster.describe_node(slot), entry.at(1), *orphans_by_inode.at(entry.at(0)));
      is_truncated |= entry.at(1).value("is_truncated", false);
    }
  }
  UserNames user_names;
  for (Json& orphan : orphans) {
    orphan["user"] = orphan["uid"].is_null() ? Json() : Json(user_names.get_name(orphan["uid"]));
  }
  std::ranges::sort(orphans, std::greater(), get_age);
  return {{"orphan_count", orphan_count},
          {"orphans", orphans},
          {"is_truncated", is_truncated},
          {"unanswered_nodes", cluster.list_unanswered_nodes()}};
}

std::string format_orphan_listing(const Json& listing) {
  std::vector<TableRow> rows = {
      {"INODE", "SIZE", "AGE", "USER", "OPEN ON NODE", "COMMAND", "FORMER PATH"}};
  for (const Json& orphan : listing.at("orphans")) {
    const auto add_row = [&](const std::string& node, const std::string& command) {
      const Json& size = orphan.at("size");
      rows.push_back({orphan.at("inode").dump(), size.is_null() ? "-" : format_size(size),
                      format_age(get_age(orphan)), format_cell(orphan.at("user")), node, command,
                      format_cell(orphan.at("path"))});
    };
    if (orphan.at("holders").empty()) {
      add_row("-", "-");
    }
    for (const Json& holder : orphan.at("holders")) {
      add_row(format_node(holder), format_cell(holder.at("command")));
    }
  }
  return format_table(rows) + format_omissions(listing);
}

}  // namespace rollfs

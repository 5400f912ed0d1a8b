#include "monitor/metrics.h"

#include <boost/algorithm/string/replace.hpp>

#include "monitor/cluster_query.h"
#include "monitor/health.h"
#include "node/control/control_protocol.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

struct MetricDefinition {
  std::string_view name;  // A counter if it ends with _total, and otherwise a gauge.
  std::string_view key;   // In the result of sample_mount(). A value in ms is exported in seconds.
  std::string_view help;
};

constexpr auto kMetrics = std::to_array<MetricDefinition>({
    {"up", "is_up", "1 if the daemon answers"},
    {"serving", "is_serving", "1 if the node is a member and serves the mount"},
    {"health", "health_level", "The verdict of `rollfs status`: 0 ok, 1 warning, 2 critical"},
    {"coordinator", "is_coordinator", "1 if the node is the coordinator"},
    {"lease_remaining_seconds", "remaining_lease_ms", "Calls stall while this is 0"},
    {"rejoins_total", "rejoin_count", "Times that the node lost its membership and rejoined"},
    {"members", "member_count", "Members of the cluster"},
    {"suspect_members", "suspect_count", "Members that the coordinator has failed to reach"},
    {"pending_recoveries", "recovery_count", "Evicted nodes whose logs await replay"},
    {"absent_nodes", "absent_count", "Former members that are lost or unmounted"},
    {"withheld_ranges", "withheld_range_count", "Unused ranges that a late write may hit"},
    {"redirections", "redirection_count", "Metadata ranges in spare space, for the same reason"},
    {"pending_requests", "pending_request_count", "Unanswered requests of the kernel"},
    {"oldest_request_seconds", "oldest_request_ms", "Age of the oldest unanswered request"},
    {"io_errors_total", "io_error_count", "Requests that failed with EIO"},
    {"no_space_errors_total", "no_space_error_count", "Requests that failed with ENOSPC"},
    {"quota_errors_total", "quota_error_count", "Requests that failed with EDQUOT"},
    {"volume_used_bytes", "used_bytes", "Allocated space of the volume"},
    {"volume_max_bytes", "max_bytes", "Capacity of the volume"},
    {"volume_used_inodes", "used_inodes", "Allocated inodes of the volume"},
    {"volume_max_inodes", "max_inodes", "Inodes that the volume can have"},
    {"snapshots", "snapshot_count", "Snapshots of the volume"},
    {"snapshot_bytes", "snapshot_bytes", "Space that only snapshots use"},
    {"newest_snapshot_timestamp_seconds", "newest_snapshot_time", "Creation of the last snapshot"},
    {"damaged_files", "damaged_file_count", "Files and structures that are known to be damaged"},
    {"read_bytes_total", "read_bytes", "Bytes returned by read requests"},
    {"written_bytes_total", "written_bytes", "Bytes accepted by write requests"},
    {"commits_total", "commit_count", "Log commits"},
    {"lock_messages_total", "lock_messages_sent", "Lock messages sent, before batching"},
    {"lock_waits", "lock_wait_count", "Operations that wait for a distributed lock"},
    {"oldest_lock_wait_seconds", "oldest_lock_wait_ms", "Longest current wait for such a lock"},
    {"cached_locks", "cached_lock_count", "Distributed locks that the node holds"},
    {"mastered_locks", "lock_resource_count", "Lock resources that the node masters"},
    {"cached_inodes", "cached_inode_count", "Inodes in the cache"},
    {"cached_data_bytes", "cached_data_size", "File data in the cache"},
    {"spare_data_bytes", "spare_data_size", "File data in memory that the kernel can take back"},
    {"cached_metadata_bytes", "cached_metadata_size", "Inodes, directories and locks in the cache"},
    {"orphans", "orphan_count", "Unlinked files that the node is responsible for freeing"},
    {"oldest_orphan_seconds", "oldest_orphan_ms", "Age of the oldest of those files"},
});

struct MountSample {
  std::string label;
  Json values;
};

std::string format_label(std::string_view name, std::string value) {
  boost::replace_all(value, "\\", "\\\\");
  boost::replace_all(value, "\"", "\\\"");
  boost::replace_all(value, "\n", "\\n");
  return fmt::format("{}=\"{}\"", name, value);
}

// Returns the status and the activity in one object.
Json sample_mount(const std::filesystem::path& mountpoint) {
  const Result<Json> status = request_status_with_health(mountpoint);
  if (!status) {
    return {{"is_up", false}};
  }
  Json values = query_daemon(mountpoint, {{"name", kActivityQuery}}).value_or(Json::object());
  values.update(*status);
  values.update(status->value("space", Json::object()));
  const std::string verdict = status->at("health").at("verdict");
  values["health_level"] = std::ranges::find(kVerdicts, verdict) - kVerdicts.begin();
  if (status->contains("absent_nodes")) {
    values["absent_count"] = status->at("absent_nodes").size();
  }
  const Json& members = status->at("members");
  values.update(
      {{"is_up", true},
       {"is_serving", status->at("state") == "serving"},
       {"member_count", members.size()},
       {"suspect_count",
        std::ranges::count_if(
            members, [](const Json& member) { return member.at("is_suspect").get<bool>(); })},
       {"recovery_count", status->at("recoveries").size()}});
  return values;
}

// The format requires all samples of a metric to be adjacent.
class MetricWriter {
 public:
  explicit MetricWriter(std::vector<MountSample> mounts) : mounts_(std::move(mounts)) {}

  // Calls `write_samples` with each mount that has `key`, and with the value of `key`.
  void write_family(std::string_view name, std::string_view type, std::string_view help,
                    std::string_view key,
                    const std::function<void(const MountSample&, const Json&)>& write_samples) {
    name_ = fmt::format("rollfs_{}", name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
    for (const MountSample& mount : mounts_) {
      if (const auto value = mount.values.find(key); value != mount.values.end()) {
        write_samples(mount, *value);
      }
    }
  }

  void write_sample(std::string_view labels, double value, std::string_view suffix = "") {
    text_ += fmt::format("{}{}{{{}}} {}\n", name_, suffix, labels, value);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::vector<MountSample> mounts_;
  std::string name_;
  std::string text_;
};

void write_scalars(MetricWriter& writer) {
  for (const MetricDefinition& metric : kMetrics) {
    writer.write_family(
        metric.name, metric.name.ends_with("_total") ? "counter" : "gauge", metric.help, metric.key,
        [&](const MountSample& mount, const Json& value) {
          const double number =
              value.is_boolean() ? static_cast<double>(value.get<bool>()) : value.get<double>();
          writer.write_sample(mount.label, metric.key.ends_with("_ms") ? number / 1000 : number);
        });
  }
}

void write_versions(MetricWriter& writer) {
  writer.write_family(
      "info", "gauge", "The versions of the node", "software_version",
      [&](const MountSample& mount, const Json& version) {
        const Json& protocol = mount.values.at("protocol_version");
        writer.write_sample(
            fmt::format("{},{},{}", mount.label, format_label("software_version", version),
                        format_label("protocol_version", protocol.is_null() ? "" : protocol)),
            1);
      });
}

void write_damaged_files(MetricWriter& writer) {
  writer.write_family("damaged_file_info", "gauge", "One damaged file", "damaged_files",
                      [&](const MountSample& mount, const Json& files) {
                        for (const Json& file : files) {
                          if (const Json& path = file.at("path"); !file.at("inode").is_null()) {
                            writer.write_sample(
                                fmt::format("{},{},{}", mount.label,
                                            format_label("path", path.is_null() ? "" : path),
                                            format_label("inode", file.at("inode").dump())),
                                1);
                          }
                        }
                      });
}

void write_problems(MetricWriter& writer) {
  writer.write_family("problems", "gauge", "Problems that `rollfs status` lists, by kind", "health",
                      [&](const MountSample& mount, const Json& health) {
                        std::map<std::string, int> counts;
                        for (const Json& problem : health.at("problems")) {
                          ++counts[problem.at("kind")];
                        }
                        for (const auto& [kind, count] : counts) {
                          writer.write_sample(mount.label + "," + format_label("kind", kind),
                                              count);
                        }
                      });
}

void write_quotas(MetricWriter& writer, const std::string& field, std::string_view help) {
  writer.write_family(
      "quota_" + field, "gauge", help, "quotas", [&](const MountSample& mount, const Json& quotas) {
        for (const Json& quota : quotas) {
          if (!quota.at(field).is_null()) {
            writer.write_sample(
                fmt::format("{},{},{},{}", mount.label, format_label("type", quota.at("type")),
                            format_label("id", quota.at("id").dump()),
                            format_label("name", quota.at("name"))),
                quota.at(field));
          }
        }
      });
}

void write_operation_totals(MetricWriter& writer, std::string_view name, std::string_view help,
                            const std::string& field) {
  writer.write_family(
      name, "counter", help, "operations", [&](const MountSample& mount, const Json& operations) {
        for (const auto& [operation, total] : operations.items()) {
          writer.write_sample(mount.label + "," + format_label("operation", operation),
                              total.at(field));
        }
      });
}

void write_latency_histogram(MetricWriter& writer) {
  writer.write_family(
      "request_duration_seconds", "histogram", "Time from the arrival of a request to its reply",
      "latency_buckets", [&](const MountSample& mount, const Json& buckets) {
        for (const Json& bucket : buckets) {
          writer.write_sample(
              fmt::format("{},le=\"{}\"", mount.label, bucket.at("max_seconds").get<double>()),
              bucket.at("count"), "_bucket");
        }
        const double count = mount.values.at("request_count");
        writer.write_sample(mount.label + ",le=\"+Inf\"", count, "_bucket");
        writer.write_sample(mount.label, mount.values.at("request_seconds"), "_sum");
        writer.write_sample(mount.label, count, "_count");
      });
}

}  // namespace

std::string collect_metrics(const std::vector<std::filesystem::path>& mountpoints) {
  std::vector<MountSample> mounts;
  for (const std::filesystem::path& mountpoint : mountpoints) {
    const std::string path = replace_invalid_utf8(mountpoint.native());
    mounts.push_back({format_label("mountpoint", path), sample_mount(mountpoint)});
  }
  MetricWriter writer(std::move(mounts));
  write_scalars(writer);
  write_versions(writer);
  write_damaged_files(writer);
  write_problems(writer);
  write_quotas(writer, "used_bytes", "Space of a directory, user or group that has a quota");
  write_quotas(writer, "max_bytes", "Its limit");
  write_quotas(writer, "used_inodes", "Inodes of a directory, user or group that has a quota");
  write_quotas(writer, "max_inodes", "Their limit");
  write_operation_totals(writer, "requests_total", "Answered requests of the kernel", "count");
  write_operation_totals(writer, "request_seconds_total", "Time spent on them", "seconds");
  write_latency_histogram(writer);
  return writer.get_text();
}

}  // namespace rollfs

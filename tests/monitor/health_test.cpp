#include "monitor/health.h"

#include <gmock/gmock.h>

namespace rollfs {
namespace {

using Json = nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

Json make_healthy_status() {
  return Json::parse(R"({
    "state": "serving", "remaining_lease_ms": 2000, "recoveries": [], "damaged_files": [],
    "evictions": [{"name": "a", "cause": "stuck", "has_rejoined": true}],
    "members": [{"name": "a", "is_suspect": false, "software_version": "1.10.0"},
                {"name": "b", "is_suspect": false, "software_version": "1.10.0"}],
    "space": {"used_bytes": 89, "max_bytes": 100, "used_inodes": 1, "max_inodes": 100},
    "quotas": [{"type": "directory", "name": "/a\nb", "used_bytes": 500, "max_bytes": null,
                "used_inodes": 89, "max_inodes": 100}]})");
}

std::string describe_change(const Json& values_by_pointer) {
  Json status = make_healthy_status();
  for (const auto& [pointer, value] : values_by_pointer.items()) {
    status[Json::json_pointer(pointer)] = value;
  }
  return format_health(assess_health(status));
}

auto has_problem(const std::string& verdict, const std::string& message) {
  return AllOf(testing::ContainsRegex("^health: +" + verdict), HasSubstr(message));
}

TEST(HealthTest, HealthyClusterHasNoProblem) {
  EXPECT_EQ(assess_health(make_healthy_status()),
            (Json{{"verdict", "ok"}, {"problems", Json::array()}}));
}

TEST(HealthTest, NamesDeadSlowAndOutdatedNodes) {
  EXPECT_THAT(describe_change({{"/evictions/0/has_rejoined", false}}),
              has_problem("warning", "a was evicted (stuck)"));
  EXPECT_THAT(describe_change({{"/members/1/is_suspect", true}}),
              has_problem("warning", "b is unreachable"));
  EXPECT_THAT(describe_change(
                  {{"/members/1/is_suspect", true}, {"/members/1/demotion_cause", "slow_disk"}}),
              has_problem("warning", "b is slow (slow_disk)"));
  EXPECT_THAT(describe_change({{"/members/0/software_version", "1.9.0"}}),
              has_problem("warning", "older than release 1.10.0: a (1.9.0)"));
}

TEST(HealthTest, MissingUsageIsAWarning) {
  for (const char* key : {"space", "quotas"}) {
    Json status = make_healthy_status();
    status.erase(key);
    EXPECT_THAT(format_health(assess_health(status)), has_problem("warning", "has not reported"));
  }
}

TEST(HealthTest, ReportsFullVolumesAndQuotas) {
  EXPECT_THAT(describe_change({{"/space/used_bytes", 90}}),
              has_problem("warning", "the volume uses 90% of its space"));
  EXPECT_THAT(describe_change({{"/space/used_inodes", 99}}),
              has_problem("critical", "the volume uses 99% of its inodes"));
  EXPECT_THAT(describe_change({{"/quotas/0/used_inodes", 100}}),
              has_problem("warning", R"(directory /a\x0ab uses 100% of its quota of inodes)"));
}

TEST(HealthTest, ExhaustedSpareSpaceIsCritical) {
  EXPECT_THAT(describe_change({{"/is_spare_space_exhausted", true}}),
              has_problem("critical", "waits for spare space"));
}

TEST(HealthTest, CriticalProblemDecidesTheVerdict) {
  EXPECT_THAT(describe_change({{"/remaining_freeze_ms", 100},
                               {"/damaged_files/0", {{"path", "/frame"}, {"cause", "checksum"}}}}),
              has_problem("critical", "damaged: /frame\n  warning: the volume is frozen"));
  EXPECT_THAT(describe_change({{"/state", "joining"}}),
              has_problem("critical", "this node is joining"));
}

}  // namespace
}  // namespace rollfs

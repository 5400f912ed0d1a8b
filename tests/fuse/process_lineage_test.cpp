// The ancestors of a process, across exits, reused identifiers and a live upgrade.
#include "fuse/state/process_lineage.h"

#include <gmock/gmock.h>

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ProcessLineageTest : public testing::Test {
 protected:
  void SetUp() override {
    lineage_.add_process(10, 0);
    lineage_.add_process(20, 10);
    lineage_.add_process(30, 20);
  }

  RecoveryRecord record_;
  ProcessLineage lineage_{record_};
};

TEST_F(ProcessLineageTest, PassesAnOrphanToItsGrandparent) {
  EXPECT_THAT(lineage_.list_ancestors(30), ElementsAre(20, 10));
  lineage_.remove_process(20);
  EXPECT_THAT(lineage_.list_ancestors(30), ElementsAre(10));
  EXPECT_THAT(lineage_.list_children(10), ElementsAre(30));
  EXPECT_THAT(lineage_.list_processes(), ElementsAre(10, 30));
}

TEST_F(ProcessLineageTest, GivesAReusedIdentifierNoChildren) {
  lineage_.add_process(20, 30);
  EXPECT_THAT(lineage_.list_children(20), IsEmpty());
  EXPECT_THAT(lineage_.list_ancestors(20), ElementsAre(30, 10));
}

TEST_F(ProcessLineageTest, AcceptsRepeatedEvents) {
  lineage_.add_process(20, 10);
  lineage_.add_process(30, 20);
  EXPECT_THAT(lineage_.list_ancestors(30), ElementsAre(20, 10));
}

TEST_F(ProcessLineageTest, EndsAtACycle) {
  lineage_.add_process(40, 50);
  lineage_.add_process(50, 40);
  EXPECT_THAT(lineage_.list_ancestors(40), testing::Each(testing::AnyOf(40, 50)));
}

}  // namespace
}  // namespace rollfs

#include "fuse/host/job_queue.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

using enum WorkerJobKind;

TEST(JobQueueTest, CallersShareAJobOnlyUntilItStarts) {
  JobQueue queue;
  const WorkerCall call{{kRefreshAttributes, 2}};
  const std::shared_ptr<WorkerJob> first = queue.add_job(call);
  EXPECT_EQ(queue.add_job(call), first);
  EXPECT_EQ(queue.start_next_job(), first);
  const std::shared_ptr<WorkerJob> second = queue.add_job(call);
  EXPECT_NE(second, first);
  EXPECT_EQ(queue.add_job(call), second);
  EXPECT_EQ(queue.start_next_job(), nullptr);
  queue.finish_job(*first, {.error_code = EIO});
  EXPECT_EQ(first->get_result().error_code, EIO);
  EXPECT_EQ(queue.start_next_job(), second);
  queue.finish_job(*second, {});
  EXPECT_TRUE(queue.is_empty());
}

TEST(JobQueueTest, JobsWithOtherArgumentsAreSeparate) {
  JobQueue queue;
  EXPECT_NE(queue.add_job({{kSelectDirtyPages, 2}, {}, {.offsets = {0}}}),
            queue.add_job({{kSelectDirtyPages, 2}, {}, {.offsets = {4096}}}));
}

TEST(JobQueueTest, FullPoolDelaysOnlyItsOwnKind) {
  JobQueue queue;
  std::shared_ptr<WorkerJob> running;
  for (KernelInodeId inode = 1; inode <= get_max_running_count(kForceAttributes); ++inode) {
    running = queue.add_job({{kForceAttributes, inode}});
    ASSERT_EQ(queue.start_next_job(), running);
  }
  const std::shared_ptr<WorkerJob> queued = queue.add_job({{kForceAttributes, 1000}});
  const std::shared_ptr<WorkerJob> fetch = queue.add_job({{kRefreshAttributes, 1000}});
  EXPECT_EQ(queue.start_next_job(), fetch);
  EXPECT_EQ(queue.start_next_job(), nullptr);
  queue.finish_job(*running, {});
  EXPECT_EQ(queue.start_next_job(), queued);
}

}  // namespace
}  // namespace rollfs

# The FUSE floor answered with a stale size

**Found by** a run of the tests on a busy machine, by a model.

**Symptom.** `FloorTest.RunsEveryClosedLoopWorkload` failed now and then: "record 0 of at least 649 is missing".

**Cause.** The floor let each kernel cache a file's attributes for 1 s, and sends no invalidations. A follower that called `fstat`
before the first append kept the size 0. The daemon does not share the cause: it invalidates attributes before it releases their lock.

**Fix.** The floor lets the kernel cache only the attributes of directories.

**Cost.** The floor gets a GETATTR for each `stat` or `open` of a file, so it understates what FUSE allows for repeated `stat` calls.

**Test.** `FloorTest.ShowsTheSizeAfterAnAppendThroughAnotherMount`.

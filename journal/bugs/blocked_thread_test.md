# A test of the daemon's restart assumed an uninterruptible wait

**Found by** a run of the tests on a busy machine, by a model.

**Symptom.** `DaemonCrashTest.ReplacesADaemonWithAThreadThatIsBlockedInTheKernel` missed "block the exit" in the log.

**Cause.** The first guess, a starved thread, was wrong: the test failed 40 of 40 runs on Linux 7.3. There the invalidating thread's stack
shows `folio_wait_writeback_killable`, so the killed daemon exits at once and nothing blocks.

**Fix.** The test traces one thread of the daemon and stops its exit until the truncation has returned, which is the dependency that
older kernels have. All of its assertions stay.

**Cost.** None.

**Test.** The test itself.

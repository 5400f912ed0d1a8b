# An old SCSI error made a later write count as repeated

**Found by:** A reviewer (a model), by comparing the code with the kernel's source and the specifications. It has not been observed on a device.

**Symptom:** The first write or discard of 100 ms after a mount is quarantined, and `rollfs trim` fails. On NVMe, so does each discard of 1 s.

**Cause:** `ioerr_cnt` also counts the reservation conflict that each mount provokes, and only a slow write read it again.

**Fix:** Any completed write samples the counters if the last sample is 250 ms old. A change affects only the slow writes that were issued before its sample. For NVMe, see the [size of discards](discard_blocks_heartbeats.md).

**Cost:** Up to four reads of sysfs per path and second.

**Test:** `RepetitionDetectorTest`. `FastWriteReadsNoCounter` asserted the cause, and now bounds the rate of the reads.

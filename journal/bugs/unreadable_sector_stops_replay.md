# One unreadable sector of a log stopped its replay

**Found by:** An independent tester, a model.

**Symptom:** With a medium error in one ring of a dead node's log, the replay failed every 0.5 s and kept the node's
locks, although the other ring was intact.

**Cause:** `RedirectingDevice::read()` replaced `kErrorMedium` with `EIO`, so no code behind it could tell damage from a
failed command. The unit tests used the log without that device, and the stand-in had no such fault.

**Fix:** The code passes that device unchanged, and `FuseChannel::send_error()` translates it. The readers of single
structures, `MetadataDevice` and `block_reader.cpp`, report it as `kErrorCorrupt`: some 40 callers handle that code, and
would each have needed a second case. The stand-in and the simulator gained an unreadable sector and a dropped write.

**Cost:** None.

**Test:** The scenario `unreadable_sector_stops_replay`, and `ReadErrorTest.FileWithAnUnreadableInodeCanBeUnlinked`. No
real device was used.

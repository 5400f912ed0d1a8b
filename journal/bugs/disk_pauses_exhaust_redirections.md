# A few disk pauses stopped all writers

**Found by:** An independent tester, a model.

**Symptom:** Each pause of 11 s added 2,000 to 4,000 redirections on a converted volume, until the repeated writes no
longer completed.

**Cause:** A checkpoint had all dirty sectors in flight at once, and each was repeated after the reconnection. Close
sectors shared no redirection, since the gap depended on a spare region that a converted volume lacks.

**Fix:** A checkpoint has at most 64 writes in flight, and the gap follows from the spare space that the volume has. A
reissue after a new login still counts as a repetition: a held write survives the login.

**Cost:** Two round trips per 64 writes of a checkpoint, instead of two in all (counted).

**Test:** The scenario `disk_pauses_exhaust_redirections`.

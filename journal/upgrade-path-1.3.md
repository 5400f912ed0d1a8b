# Where the upgrade path starts

**Problem.** Ten feature gates, the conversion of extents at a rollback, handover format 1 and the twins of 1.1 existed only for releases
before 1.2.1, and 14 rows of the known issues concerned them.

| Question | Options | Choice |
|---|---|---|
| 1.2.0 speaks protocol 1.2, so the version check cannot refuse it | A new protocol number for "1.2 without 1.2.0"; the software version in the view | The software version. 1.2.1 could not have joined a new number |
| A coordinator of 1.2.1 admits 1.2.0 beside us | Leave; evict it; keep serving | Keep serving, and exempt rejoins from the check. Otherwise one old node would end every mount that is evicted once |
| 1.2.0 repeats a refused join for 60 s | `EPROTONOSUPPORT`; `ENOSPC` | `ENOSPC`, the only code of a coordinator that it takes as final. It prints only the message |
| New handover state | Format 3; sections of format 2 | Sections. 1.2.1 requires `fuse.twins`, so an empty one stays |
| Files that have been open since 1.1 | Keep their uncounted handles; refuse the takeover | Refuse it if 1.2.1 lists any. It lists none that came through 1.2.0, so the changelog has the step too |

The scenarios that only used protocol 1.1 to keep a size outdated now run at 1.2. Two that needed it to overwrite a running program fence
that node instead. No test reaches a congested slot table any more, since only 1.1 could not extend one.

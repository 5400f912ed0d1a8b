# Sealed files

## Problem

Hot reads ran at 0.03 to 0.07 of ext4, since each `read` is a request. The page cache [tears reads of a file that changes](page-cache.md), and the kernel reports
no end of a cached read. A file that never changes has neither problem.

## Options

| Question | Option | Verdict |
|---|---|---|
| What excludes a change | No write bit, or a removable flag | A fenced reader would keep pages that an admitted writer has outdated |
| | A grace period that inspects every reading thread | It depends on the names of kernel functions, and cannot be proved after a pause of the machine |
| | An irreversible flag | Chosen. Every page is right forever, so no lease covers it |
| The interface | The control socket | It would repeat the kernel's path walk and permission checks, and the receipts of interrupted calls |
| | An `ioctl` | It needs a readable descriptor, and three more requests per file |
| | `user.rollfs.seal` | The kernel demands write permission, which read-only assets lack |
| | `system.rollfs.seal` | Chosen. The kernel checks nothing, so the daemon checks the owner. It is not listed, so `cp -a` and `rsync -X` make writable copies |
| Finding writers | The execution lock | A writer of a file without an execute bit omits it |
| | The watchers of the inode lock | Chosen. It needs no new message. An `open` for writing now keeps the inode lock until it is counted |
| Sealing on close | In FLUSH | It comes for each `close` of a duplicate too, and before the last `munmap` |
| | After RELEASE | Chosen. `close` does not wait for it, but a later `open` on that node queues behind it |

## Decisions

- **The size matters as much as the pages.** A cached read returns the zeros of the last page if the kernel's size is too large. The daemon inflates sizes when its
  lease lapses and when it stops, so the property is kept in the handover state and the recovery record. The first `open` falls back to `direct_io` unless the size is exact.
- **A cached read at the end of the file sends the GETATTR of an `lseek`,** but without the inode's lock. It must not count as proof that the previous holder has finished.
- **A fenced writer gets no page.** The first version only failed its write-backs, so its stores showed in the other mappings of its node until then.
- **A seal keeps the change time.** One that follows `close` would otherwise look like a write to `tar` and `git`.
- **A reported loss also prevents a seal on close.** `sync FILE` accepts an incomplete file for its caller, not for good.

## Results

[Sealed files](../docs/sealed-files.md#speed) has the rates. A second reader's `mmap` and a scan of the first one's 64 MiB take 5 requests.

# Orphan cleanup through a queued open lock

## Problem

A file that is unlinked while open must be freed after its last holder closes it or dies, within 60 s,
at 5,000 files per second.

## How the kernel filesystems do it

OCFS2 tries the open lock in EX without queueing and gives up if it is refused. A holder that has
dropped its dentry is never told, so a scan every 300 s is the backstop. Every unlink also goes through
the slot's orphan directory under one lock. Measured on four guests, space returned 68 s after its
holder was killed.

GFS2 keeps no list. It asks for the lock for 5 s and passes the job to a busy holder. If that holder
dies, the inode is found only when an allocation happens to visit its resource group. Measured, none of
a killed holder's space had returned after 120 s.

Both probe, so both need a scan for the probe that came too early.

## Decision

The unlinking node owns the job from start to finish, and waits instead of probing.

- The orphan is an entry in the node's own slot table, added in the transaction that removes the link.
  There is no shared structure, and no allocation.
- The node queues one EX request. The last release, or the eviction of the last holder, grants it. There
  is no timer and no scan.
- The request yields: it never delays a PR request. Otherwise a node that rejoins and retakes its
  references would wait for a file that stays open for hours.
- If the owner dies, its table is adopted and the adopter queues the same request.

## What a reference is

FUSE reports no close for mappings, working directories or `O_PATH` descriptors, so a reference is the
kernel's lookup count. A cached dentry then keeps a file "open" on every node that ever ran `stat`. The
lock callback makes those nodes invalidate the names that they recorded. The unlinking node gets no
callback, yet may know the file under a name that another node changed. Invalidating on every unlink
would cost a worker wakeup per scratch file, so it does so only for orphans that are still referenced
after 200 ms.

## A reclaim that a crash interrupts

Simulation seed 153506 (one of 27,000) read an empty file through a descriptor. Its node had been
fenced, the reclaimer had committed size 0 and died, and the node rejoined and retook its reference
before the next adopter got the open lock. The generation still matched. The first transaction of a
reclaim now marks the inode, and a reference to a marked inode fails with `ESTALE`.

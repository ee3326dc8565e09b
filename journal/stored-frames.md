# Frames on disk for late labels

**Problem.** An answered request waited in 16 MiB of memory, which is 110 frames at 224 px: 140 of 250
labels were `unknown` after 26 s. People label hours later, and buses reboot daily.

The memory's default now follows the input's size, for 2,400 rows. Past two minutes the frames have to
be on disk. That is off by default, since they are images of passengers that nobody may ever label.

## The format

| Option | Verdict |
| --- | --- |
| One SQLite file | Rejected on paper at first, and measured for 0.5.0: see below |
| The label log's format | It has no index, so every boot would parse every frame |
| **Segments of an index and a data file** | Each byte is written once, and expiry is `unlink`. Memory holds 24 bytes per frame and task |

With [label tokens](label-tokens.md), a study proposed SQLite again, to save about 600 lines.
`python journal/alternatives/sqlite_stored_frames.py DIRECTORY` gives the bytes written for each byte of
a frame, with expiry, and one fsync for 20 frames (one run):

| Frame | Segments | SQLite, write-ahead log | SQLite, rollback journal |
| --- | --- | --- | --- |
| 28x28 | 1.62 | 5.97 | 8.83 |
| 96x96x3 | 1.02 | 3.18 | 2.79 |

SQLite journals each page, and must overwrite an expired image to erase it. The segments stay.

## Repeated ids

This section held until 0.4.0. Tokens replaced it, and only kept frames have a record now.

The first design recorded only the frames that it kept. A label for a frame that the sampling or the
write rate had skipped would then have trained an older frame with the same id, which is usual after a
reboot restarts a counter. So every answered id is recorded, in 40 bytes per task, and a label looks at
the disk even if its frame is still in memory. If an id cannot be recorded, the store is emptied.

Two cases remain, and the docs ask for unique ids because of them: an id whose earlier use has
expired, and one whose later use was lost in a power cut.

## Cost

`python -m benchmarks.box.stored_frames DIRECTORY` on two cores of a busy AMD EPYC guest. Frames are
96x96x3, at about 190 a second, all written; three runs.

| | Off | On |
| --- | --- | --- |
| Median request | 1.24-1.41 ms | 1.33-1.68 ms |
| 99th percentile | 2.7-4.2 ms | 2.6-4.0 ms |
| 1,000 labels in one body | 65 ms, from memory | 680-760 ms, from disk |

With 1.3 million ids of three tasks, which fills the default size, in the store's thread (one run each):

| Search | Opening | One id | 256 ids |
| --- | --- | --- | --- |
| A linear pass over the hashes, at first | 138 ms | 42 ms | 189 ms |
| **Sorted hashes per segment**, 12 bytes per record | 727 ms | 0.3 ms | 13 ms |

With the sorted hashes, 1,000 labels from disk take 380-410 ms.

## Clocks and damage

The store used to delete its oldest segment while any segment looked expired. One answer at 1970,
followed by setting the clock, therefore deleted everything. Now only the oldest segment with a
plausible time decides, and the headers of this boot are rewritten when the clock is set. A header with
an unknown version used to stop the store from opening, so its frames never expired. Such a segment now
takes its file's time, and the records' checksums decide whether it can be read.

## Expiry by either clock

0.4.0 took an age over 90 days past `expiry_s` for a wrong clock, and gave a clock that was ahead 90
minutes to be corrected. A bus that was parked for three months therefore kept its images for another day.
A monotonic age alone is no fix: it stops while the bus is off, so 8 hours a day would keep frames for three days.

A segment now goes as soon as either its wall-clock age or the accumulated uptime reaches `expiry_s`. A
boot with a clock that is ahead loses its unlabelled frames; it cannot be told from a parked bus. Segments are
named by the uptime, and an empty file is renamed to it every 10 s, which needs no free block and cannot be torn.

The first version of that rule brought back an old bug: it deleted the frames of a boot at 1970 once the
clock was set. A time before 2001 now counts as no time, until a real clock dates those frames by their uptime.

It also let every boot continue the newest segment. A box with no real-time clock resumes from the time of
its shutdown, so after a weekend off, setting the clock deleted that segment with the new boot's frames: 100 of
100 labels were `unknown`. A boot now starts its own segment, unless there are 128, as in a crash loop.

## A second clock

The box's own clock was still enough to delete every unlabelled frame, and after a crash loop the old bug
returned with the 129th segment. The agent now reads the `Date` header of the coordinators' replies, which the first
read of every boot has, so the protocol did not change. The later of the two clocks dates a segment, and the
earlier one expires it. Trusting the coordinator alone would let one server's clock empty the whole fleet's stores.
A boot continues an old segment only once both clocks show it to be young. The cost is that a parked bus with no
link keeps its frames until the link or its uptime ends them.

## Failing disks

A lost record once meant that an id might have repeated, so most disk faults had to empty the store or hide
older segments: a full, hung or read-only disk, a failed fsync, an unreadable index and an undeletable
segment were each a bug, with a marker file, a filter or a tombstone as its fix. With tokens a fault costs
only the frames that it touches, and those mechanisms are gone. One stays: after a failed fsync the index's
end is written again, since Linux drops it. Without that, two of four frames were lost in the test.

One `EIO` on a frame, or on its index at a boot, made its label `unknown`, which no client posts again. It is now
`dropped`. The cost is that while an index is unreadable, so is every label that matches no other frame.

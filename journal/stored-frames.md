# Frames on disk for late labels

**Problem.** An answered request waited in 16 MiB of memory, which is 110 frames at 224 px: 140 of 250
labels were `unknown` after 26 s. People label hours later, and buses reboot daily.

The memory's default now follows the input's size, for 2,400 rows. Past two minutes the frames have to
be on disk. That is off by default, since they are images of passengers that nobody may ever label.

## The format

| Option | Verdict |
| --- | --- |
| One SQLite file | Rejected on paper. An index on random ids rewrites a 4 kB page per id, and again in the journal: about 2 MB/s in a surge, eight times the default limit on writes. Erasing an expired frame writes it once more |
| The label log's format | It has no index, so every boot would parse every frame |
| **Segments of an index and a data file** | Each byte is written once, and expiry is `unlink`. Memory holds 12 bytes per id and task |

## Repeated ids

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

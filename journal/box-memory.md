# A box's memory

**Problem.** At 1,000 boxes the highest mean PSS per box was 44.0 to 44.5 MB, against a goal of 40.

**Method.** A small fleet's PSS includes 1 to 4 MB a box of libraries and launcher pages, which
vanish at 1,000. `benchmarks/box/memory.py` therefore counts only the page frames that one box alone
maps. On commit 9e33323 it gave 41.9 MB at the end of `stadium_exit` with 20 boxes. A run of that
commit with 1,000 boxes peaked at 41.5 MB of PSS (seed 1, with `.pyc` files). The published 44.0 MB
was not reproduced. Single samples that catch checkpoints lay up to 2 MB above their neighbours.

## Where it was
Comparing each private page with the launcher's showed 27 MB of copied interpreter pages, not 20:
6.3 in the supervisor, 6.3 in the server, 9.5 in the agent and 5 in the trainer. About 28% of them
were identical to the original, and 38% differed in at most three words. So the cause is reference
counts and caches, and not new objects. A profiler that charged page faults to Python calls then
named the start-up code: a call of a few lines copies 10 to 50 pages the first time.

## Each change by itself
Four boxes, one surging, for 22 s with 8 s rounds, unless noted. Each row was measured on top of the
previous ones, once. Two runs of one build differ by up to 0.6 MB.

| Change | MB per box |
| --- | --- |
| The server reads its weights into anonymous memory, for latency, and no longer shares the trainer's mapping | +2.0 |
| The trainer unmaps the base's pages between checkpoints | -2.0 |
| The launcher creates the scenario's hooks before it forks | -1.1 |
| Clear CPython's type cache before the forks. A miss in a child released the evicted name, on a page of its own | -0.7 |
| Call `get_policy` before the forks. The first `isinstance(value, Mapping)` writes to the cache of every subclass | -1.7 |
| msgspec decoders at import | -0.2 |
| No `glob` or `rglob`, whose first call runs the compiler of `re` | -1.5 |
| The store drops expired examples (`stadium_exit`, 20 boxes, 900 s) | -0.7 |
| The trainer frees the sent update before it trims its heap (uncompressed uploads only; from the 1.8 MB by which they raised the trainer) | -1.8 |
| The agent uploads the memory file instead of a copy (the peak of `upload_flood`, 10 boxes) | -1.7 |

The unmapped base is still in the page cache, like the previous version's file, until the kernel
needs the memory. That row lowers PSS and not the host's cache. `mirabel simulate stadium_exit
--boxes 10` writes the same bytes before and after the store's change.

## Together

| Highest mean, MB | 9e33323 | Now |
| --- | --- | --- |
| `benchmarks/box/surge.toml`, second round, three runs each | 40.5, 40.1, 40.2 | 34.8, 35.4, 34.9 |
| `stadium_exit --seed 101`, 780 to 895 s, 20 boxes | 41.9 | 36.4 |
| The same with 60 boxes | | 36.8 |
| `upload_flood`, 380 to 495 s, 10 boxes | 43.1 | 37.2 |

The server's CPU time in `surge.toml` was 4.1 to 4.8 s before and 4.3 to 4.7 s after, on shared cores.

## Tried and dropped

| Option | MB per box | Why not |
| --- | --- | --- |
| Fill pymalloc's free blocks before the fork | +0.2 | The pages with holes are written anyway. This was the first guess |
| Fill malloc's free chunks | -0.5 | It leaks blocks through `ctypes` until `sbrk` moves, for a gain near the noise |
| Both, after `gc.collect` | -0.8 | The same |
| `PYTHONMALLOC=malloc`, so that a function lies beside its code and names | +4.7 | Size classes pack the hot objects better |
| The same, switching to pymalloc before the fork | +5.2 | |
| A throwaway training round in the launcher | -1.1 to -1.7 | The decoders and the removal of `glob` gain as much, with no temporary directory |
| Throwaway aiohttp requests in the launcher | -0.4 | It needs a listener |

A source tree without `.pyc` files costs about 1 MB a box, presumably because compiling scatters the
launcher's heap. Every small run above had none for this package.

## What remains
About 24 MB are still copied interpreter pages, 9 of them in the agent, which runs asyncio and
aiohttp. Three copies of the weights are 6 MB: the server's, and the trainer's iterate and its mean.
The rest is examples, requests that wait for labels, and BLAS buffers.

## A ResNet-18 box

**Problem.** A study measured a peak of 1,150 MB, and the target was 700. **It is still missed: 938 MB.** [One change](#below-the-frame-store) reached 718, but lost labels.

**Method.** `benchmarks/box/peak_memory.py`: one `mirabel box` on two cores, ResNet-18 at 96 px in INT8, 250 frames/s for 50 s,
labels for a fifth, rounds of 15 s. It counts the libraries' 138 MB in full, as a bus would, and gave 1,431 and 1,434 MB
before these changes. Each row is one run on shared cores, on top of the previous ones. Peaks of one build differ by about 50 MB.

| Change | Peak | Server | Trainer |
| --- | --- | --- | --- |
| None | 1,434 | 737 | 403 |
| One malloc arena, set before the thread that imports the model. Its arena outlived it, so the server's frames could not reuse what the loader had freed | 1,256 | 542 | 406 |
| A module's weights are copy-on-write views of the sealed file; the trainer stores a frame once for all its labels (not measured apart) | 1,109 | 486 | 315 |
| A session that only checks a graph reads its weights as inputs, and has no arena; the heap is trimmed once after the backbone's checks | 1,031 | 384 | 306 |
| No SymPy in the trainer (35 MB, measured alone), but also learning from unlabelled frames, in batches of 32 | 1,079, 1,081 | 447, 404 | 319, 329 |

Copy-on-write also shortens a training step from 215 to 187 ms, and a swap's preparation from 184 to 168 ms. One import
of SymPy at the top of the exporter briefly cost 105 MB, so a test now watches for it.

**The first guess was wrong:** serving without PyTorch would gain little. The supervisor imports it once, 127 MB that the
children share, and the trainer needs it anyway. The server's excess was copies of the weights.

| What remains at the peak | MB |
| --- | --- |
| Frames that wait for labels. With `label_store_bytes_max` at 64 MiB, the box peaked at 967 | up to 268 |
| The interpreter and PyTorch, imported once | 180 |
| Library code | 138 |
| The base weights, shared | 45 |
| The trainer's passes, kernels, store and freed heap | about 260 |
| The server's sessions and freed heap | about 80 |
| The agent, which reads the base file for each version and for a late trainer's update | 40 to 130 |

The first four are 630 MB, so 700 needs a smaller store of frames, or one on disk, as well as a smaller trainer. Returning
the trainer's large blocks at once saved up to 90 MB, but made a step take 241 ms for 187, so it is not done. Without NumPy's
huge pages nothing changed. A boot peaks at 735-760 MB, since each child holds four copies of the weights while it checks the backbone.

### Below the frame store

| Change, each on top of the previous ones; one run | Peak |
| --- | --- |
| None | 1,091 |
| Frames wait only as long as labels need; operations are counted without PyTorch's compiler (69 MB and 1.8 s alone); the agent maps the server's copy of the base | 817 |
| ONNX Runtime is imported before the fork; a session drops its input tensors (11 MB alone); the heap is trimmed after a swap (62 MB alone, in 2.5 ms); fewer frames are always kept | 723, 727 |
| Fewer again; label segments are read by record; the boot's probe holds two copies of the weights for four, which lowers the boot from 775 to 695 | 713, 726 |

**A wrong belief:** the trainer did import SymPy, through `FlopCounterMode`. The test that watched for it never counted operations.

**The frame store's part was undone** ([patch](alternatives/frames_follow_label_delay.patch), against 8899f03d), and the peak is 938 MB without it (one run). It kept 600 rows, and beyond those a frame for 1.5 times the longest delay of a label. It used its whole size until the first label, and after any label that finds no frame.
When the delay jumped from 1 to 20 s in a surge, labels found no frame for up to 20 s, although they came within `label_timeout_s`. Labels are scarcer than memory, and a box with none filled the store anyway.

| Option | Why not |
| --- | --- |
| A smaller fixed store | It would lose labels that are 20 s late, which match today |
| Frames on disk, under a key that only memory holds | 7 MB/s at 96 px in a surge would wear out flash, and the page cache would only hide the memory |
| The trainer maps blocks from 1, 2 (with huge pages) or 4 MB on | 22, 20 and 11 MB less, for steps that take about 40, 12 and 11% longer |

**Labels that come after the memory's end.** At 224 px and 250 frames/s it lasts 7 s. With labels 10 s late, one frame in 24 matched, and a box had no update in 50 s.
The sample now grows to what can outlast the delay, and takes three quarters of the bytes if no label is earlier: 37% match, or 8% beside prompt labels.

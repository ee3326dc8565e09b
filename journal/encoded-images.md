# JPEG and PNG requests

**Problem.** Cameras send JPEG. Decoding one takes 3 to 50 ms, which is as long as the model takes,
and a small file can ask for far more: a 95 kB PNG of 5700x5700 pixels takes 180 ms and 130 MB.

## Where to decode

| Option | Verdict |
| --- | --- |
| On the event loop | Rejected on paper. A 1080p PNG would block every other request for 60 ms |
| After admission, as part of the batch | Rejected on paper, and [chosen later](short-memory.md#images). A wrong prediction would make other admitted requests late, and a damaged file would be found after admission |
| A process | It would isolate the GIL and the C decoders. Started on demand it would refuse the first frames, and started at boot it would cost every box memory, also those that never see an image. Not built |
| **A thread, between two admission checks** | Pillow releases the GIL while it decodes. The header gives a predicted cost, the serving core reserves that time, and the usual admission follows the decoding. A wrong prediction wastes CPU time, and admits nothing late |

## The predicted cost

CPU milliseconds of `decode_image` to 96 px, the best of three, on an AMD EPYC. The images are smooth
with added noise of 0, 8 and 100 levels, which sets the file's size.

| Size | JPEG | Progressive JPEG | PNG |
| --- | --- | --- | --- |
| 320x240 | 0.6, 0.7, 1.0 | 1.2, 1.5, 3.0 | 3.4, 3.7, 1.9 |
| 1280x720 | 2.6, 3.0, 8.1 | 7.4, 8.6, 30 | 29, 18, 15 |
| 3840x2160 | 7.4, 14, 55 | 39, 57, 219 | 195, 122, 116 |

A JPEG is decoded at a reduced scale, so its cost follows its bytes: 10 ns each, or 40 ns if it is
progressive, plus 0.4 ns a pixel for each scan. A PNG costs up to 24 ns a pixel. The constants are
scaled by the time in which this CPU scans a fixed JSON text. An estimate learned from requests was
rejected, because one client could then make the box refuse everyone's images.

## Headers that are slow to parse

Pillow walks markers, chunks and EXIF tags in Python, with the GIL, before it knows the size. Checking
each structure first would have meant a second parser of both formats, and of EXIF. A profile hook in
the decoding thread counts calls and CPU time, and interrupts any such loop. It adds 0.3 to 0.5 ms to
a 720p JPEG.

| File of about 2 MB | Header limit grows with the file | Fixed header limit (kept) |
| --- | --- | --- |
| JPEG with 400,000 empty comments | 21 ms | 4.7 ms |
| JPEG with 2 million fill bytes | 22 ms | 4.9 ms |
| PNG with 150,000 empty chunks | 27 ms | 5.0 ms |
| PNG with 1,000 compressed colour profiles | 46 ms, accepted | 8.3 ms |

The hook also showed that a valid rotated photo with 100 EXIF tags took 13.7 ms and not 3.0:
`exif_transpose` wrote all of the tags anew. They are now dropped first.

## What is left

On one core at twice its peak, a box at 96 px answers only 63-86% of the JPEG frames of its peak.
Requests wait in order for the decoder, so they reach admission with less slack. Applying the
overload rule before the decoding removed most of the wasted decodes, and gained nothing that the
host's noise did not hide, so it was not kept.

## Stripping in place of the profile hook

The hook is gone. One bounded walk over a file's segments or chunks now gives its size, its cost and its orientation, and Pillow
gets only what determines the pixels. That is the second parser which we had avoided, but it is 15 lines longer than the hook with
its own walk for the prediction. Compressed text, which made a 100 kB PNG take 96 ms, is inflated only for the orientation, up to 64 kB, and a refusal no longer opens the file.
A file object that counts reads was rejected on paper: Pillow loops over tables and tags without reading.

Beside 200 valid frames/s, six 720p or 1080p PNG files a second made none late, in three runs each. The first version skipped all compressed text,
and so served sideways a PNG that `convert-dataset` turned upright.

## Decoding times

On a 2.1 GHz Xeon:

| File | To 96 px | To 224 px |
| --- | --- | --- |
| JPEG, 320x180, 14 kB | 1.0 ms | 2.0 ms |
| JPEG, 640x360, 42 kB | 1.6 ms | 4.0 ms |
| JPEG, 1280x720, 130 kB | 3.1 ms | 6.1 ms |
| The same, progressive | 11 ms | 14 ms |
| JPEG, 1920x1080, 270 kB | 6.4 ms | 8.7 ms |
| PNG, 1280x720, 1.6 MB | 43 ms | 47 ms |
| PNG, 3840x2160 | Refused: over 150 ms | Refused |

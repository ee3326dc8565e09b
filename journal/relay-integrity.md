# How the relay knows that a frame is intact and fresh

**Problem.** The relay trusted the decoder's flag on a picture, and took any frame whose read had waited as fresh. Both hold only
for H.264 on loopback.

**Damage.** Packets are numbered in decoding order, and a picture is intact if none from its keyframe's to its own was damaged.

- The flags alone were not enough. A lost RTP packet, a gap in H.264's frame numbers and an MPEG-TS loss between two frames appear only in
  FFmpeg's log, the last two at its debug level. So the relay reads that log, and tests with real losses guard its wording.
- Taking every logged error as damage was rejected: cameras' metadata causes errors at intact frames.
- PyAV's `opaque` carried the packet's number at first. Its finalizer discards an exception in flight, which ended the relay with
  `SystemError`. The number now travels in the packet's duration.
- After a loss, B-frames came out of order and a damaged frame could give two pictures, so indices ran up to 9 too high. Now the rest of the group is
  dropped, and the last 16 drops wait for the next intact timestamp.
- An interval measured across frames with no timestamp put a program stream 0.10 s off. Only neighbours' steps count now.

**Time.** A thread reads the packets, so that their arrival does not depend on decoding, and the newest packet shows how old a
burst is. A slow clock looks like a slow link, and a wrong `time` is worse than a dropped frame, so lag is forgiven
beyond 0.2% only [if the frames' sizes show an idle link](bug-relay-drops-healthy-frames.md). Without timestamps, a slow link also looks like a camera that lengthens its exposure at night. Remembering the best frame rate
would drop most frames every night, so that case stays open.

**Check.** `MIRABEL_ALL_LINKS=1 pytest tests/camera/test_links.py` passes 32 combinations of source, codec and fault.

**Cost.** Decoding and converting 400 frames to 224x224, on one core of a busy machine, in three alternating runs:

| Video | 0.5.0, frames/s | Now, frames/s | 0.5.0, CPU ms a frame | Now, CPU ms a frame |
| --- | --- | --- | --- | --- |
| H.264, 360p | 209, 183, 150 | 92, 205, 151 | 4.8, 5.2, 6.7 | 5.1, 4.8, 6.6 |
| H.264, 1080p | 89, 81, 80 | 75, 87, 78 | 11.2, 12.3, 11.8 | 13.3, 11.5, 12.5 |
| MJPEG, 360p | 326, 308, 307 | 268, 276, 309 | 3.1, 3.2, 3.3 | 3.7, 3.6, 3.1 |

Other work shared the core, which the run at 92 shows. Peak memory rose from 92 to 100 MiB. A live H.265 frame waits up to 10 ms, to see
whether a disconnection has truncated it.

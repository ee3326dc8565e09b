# Video input

**Problem.** A box took tensors and image files, and cameras send H.264 over RTSP. In a model's trial of 0.4.0, H.264 got a 400.
A 37-line FFmpeg bridge got answers for 200 of 200 frames, but its transcoding of 720p to JPEG cost 8.6 ms of CPU time
a frame, and it had no reconnection and no limit on its backlog.

## Options

Only the bridge and the chosen design were run.

| Option | Verdict |
| --- | --- |
| Decode in the box, from a `[[cameras]]` table | A decoder's crash or stall would be the box's, and every box would need FFmpeg |
| An `ffmpeg` child that writes JPEG | An encode and a decode more for each frame, the second within the deadline. The password is in the process list |
| **PyAV in a client, which sends the model's tensor** | One process for each camera. The box decodes nothing |
| One request at a time | A box may hold a request for most of its deadline to fill a batch, which leaves under 10 frames/s |
| A queue of frames | Under overload every frame would be as old as the queue is long |
| **Up to 32 requests, and no queue** | A file at 200 frames/s got 400 of 400 answers from a metered box. At 1,000/s, 189 were answered and 411 dropped |

The whole client took about 4 ms of CPU time for a frame of synthetic 720p H.264 and a model of 28 px (one run of 100 frames, less the
start-up, on shared cores). That is another clip than the bridge's, so the two figures do not compare.

## What is stale

A backlog can sit in the socket after a stall of the network or of the client, where no queue of ours sees it. Timestamps show it,
but a camera's clock drifts, and FFmpeg invents 25 frames/s for MJPEG. So a frame's age is its lag behind the last frame that was
known to be fresh, and a frame is fresh if the read had to wait for it and its lag is the usual one.

| Wrong guess | What showed it |
| --- | --- |
| A read that waited returns a fresh frame | The first frame after a stall also waited. It reset the clock, and the whole backlog passed. After an unusual lag, only a second wait now counts |
| The first frame is fresh | FFmpeg reads ahead while it opens a stream. At 1 frame/s, three frames up to 2 s old got one time. A stream's clock now starts before the opening |

## Details that FFmpeg leaves to its caller

- It does not apply the display matrix. PyAV's `rotation` omits mirroring, so the matrix itself is read. MJPEG's EXIF orientation arrives in it too.
- Its read timeout restarts with each packet of any stream. The reader takes all streams, and times the video itself.
- Its errors quote the URL. A password can be in the query, or hold the characters that delimit it, so redaction by parsing can fail. No message has any part of the URL.

# Labels were `ambiguous` after two answered `_all` requests for one frame

**Found by** an independent test of the clients (a model).

**Symptom.** A client sent one frame and id to `_all` twice, with other tasks in `outputs`. With gzip, or JSON over
32 KiB, 20 of 20 labels were `ambiguous`. 0.3.0 accepted them.

**Cause.** A regression of the [record of unanswered requests](bug-refused-frame-label-reaches-other-frame.md). Such a
body's checksum includes `outputs`, so the request for the other tasks looked like another frame without an answer.

**Fix.** Once such a body is answered, its checksum is settled for the tasks that it omits. A checksum of the frame alone
is not, because a refused request for those tasks would share it. A first version settled it at decoding, and an independent test
of that fix (a model) showed that a refused frame's label with no `task` then reached another frame.

**What remains.** If such a request for another task is refused and never repeated, the label is `ambiguous`. A box cannot
decompress or parse what it refuses, so it knows neither that request's tasks nor its frame.

**Cost.** None. One entry settles every task; an entry for each lowered the limit of 255 repeats, as that test showed.

**Test.** `test_request_for_other_outputs_makes_no_label_ambiguous`, `test_frame_can_repeat_in_200_different_compressed_bodies`.

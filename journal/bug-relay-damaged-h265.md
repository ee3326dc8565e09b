# The relay answered damaged H.265 frames

**Found by** an independent comparison with specifications (a model).

**Symptom.** After three lost datagrams of MPEG-TS, 20 of 20 damaged frames were answered.

**Cause.** The H.265 decoder flags no damaged slice. The demuxer does, but on the preceding packet, and the relay ignored that
flag.

**Fix.** A loss damages the flagged packet and the next.

**Test.** `test_lost_transport_packets_drop_frames_until_a_keyframe`.

**Cost.** Damage that no container reports
stays undetected.

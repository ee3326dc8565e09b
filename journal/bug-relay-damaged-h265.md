# The relay answered damaged H.265 frames

**Found by** an independent comparison with specifications (a model).

**Symptom.** After three lost datagrams of MPEG-TS, 20 of 20 damaged frames were answered.

**Cause.** The H.265 decoder flags no damaged slice. The demuxer does, but on the preceding packet, and the relay ignored that
flag.

**Fix.** A loss damages the flagged packet and the next.

**Test.** `test_lost_transport_packets_drop_frames_until_a_keyframe`.

**Open.** Damage that no container reports. With 50 bytes cut from a keyframe at 100 random offsets, the decoder noticed none, also with every one of its `err_detect` flags: arithmetic
coding decodes any bytes to some picture. If the encoder adds each picture's MD5, `crccheck` finds all 100, so the relay now checks it
(`test_h265_damage_is_dropped_if_pictures_have_a_checksum`). It costs nothing for a stream without one.
H.264 has no such checksum: with 40 random bytes in a transport packet, 8 of 60 files gave a damaged picture.

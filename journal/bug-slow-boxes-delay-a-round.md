# Two slow boxes keep a round open for over 15 s (open)

**Found by.** An independent test of [the fix for arriving uploads](bug-grace-ignores-arriving-uploads.md) (a model).

**Symptom.** Two to six uploads of 2 MB shared a link, at about 0.8 Mbit/s each. The round closed 19.4 to 22.4 s after its end (three runs), and
`rounds_stalled` allows 15 s. At 1.3 Mbit/s in all, two uploads missed their round as before that fix, although they could have ended within the limit.

**Cause.** A regression of that fix: below 200 receipts, two arriving uploads extend the grace to 60 s or half the period. In the second case,
probably only one of them was predicted to finish in time.

**Not fixed.** No fix has been tried. Closing after 15 s would drop those updates.

**Test.** `test_round_with_two_slow_uploads_closes_within_15_s_of_its_end` is expected to fail.

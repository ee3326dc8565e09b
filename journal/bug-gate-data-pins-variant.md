# Gate data with night frames kept the night's variant by day

**Found by** an independent test of models and learning (a model).

**Symptom.** After `gate-data` with a third of night frames, every box answered daylight with the night's variant: 30 to 82% right, against 99%.

**Cause.** The wider reference made the signature look normal. Any normal camera stayed on such a variant, since labels were assumed to have chosen it.

**Fix.** Such a signature is no evidence. What labels chose is recorded for each camera, and also ends when the frames' energies double or halve, which no reference affects. It follows from [one rule](camera-evidence.md).

**Test.** `test_gate_data_with_night_frames_does_not_keep_the_night_variant_by_day`.

**Cost.** With such gate data, a camera with no labels leaves the night's variant at night too. It never joined it on later nights.

# A long camera name hid four columns, and badges had little contrast

**Found by** an independent test of the dashboard (a model).

**Symptom.** A name of 60 characters pushed columns out of view. In the light theme, badges had a contrast of 3.6 to 4.2.

**Cause.** A badge never wrapped, and its tinted background was not considered in the choice of colours.

**Fix.** A camera's badge wraps. The colours for good, warning and bad are darker, and reach the 4.5 that WCAG requires.

**Cost.** None. Badges in the colours of the charts are unchanged.

**Test.** `test_table_of_boxes_fits_a_camera_name_of_60_characters` and `test_badges_have_the_contrast_that_wcag_requires_of_text`.

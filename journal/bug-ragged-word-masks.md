# Masks in words of different lengths became class names

**Found by.** It was a known issue with an expected failure; its first finder is not recorded.

**Symptom.** A multi-label column of `ja;nein;nein` and `nein;ja` gave a task with the classes `ja` and `nein`, with no message.

**Cause.** A repeated word showed a mask only if every list of the column had one length, since `dog;dog;pram` is a valid list with one item for each object.

**Fix.** A column of exactly two words with a repeat is also refused if most rows have one length above 1, if no row has a single item, or if every row ends in the
same word, as a mask does that is cut after its last class. That rule knows no language. Whatever the lengths and the other words, a cell is refused if it
has a repeat and a word for "no" or "false", from a list of about 20 languages. The names of a model's own classes are exempt. So are `off` and `absent` in a column with no `on` or `present`:
an independent test (a model) found that traffic lights, as in `green;green;off`, were refused.

**Cost.** A new task of two classes whose lists repeat names and have such lengths is now refused, with the remedy to write each name once.

**Open.** `taken`, `free;taken;free`, `free` becomes a valid list of objects if its words are replaced with `dog` and `pram`, so only the words' meaning separates the two.
Refusing every repeat would end that, but also refuse such lists, which 0.5.0 reads.

**Test.** `test_masks_in_words_of_different_lengths_do_not_become_class_names`.

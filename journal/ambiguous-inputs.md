# Inputs that have two meanings

This entry supersedes the notes on the fourth channel and on incomplete masks.

## The fourth channel

**Problem.** Pillow resizes RGBA with the colours multiplied by the fourth channel. A model for RGB and a motion mask
answered at chance for PNG files of twice its input size.

| Option | Result |
| --- | --- |
| Resize each channel alone, always | Tried in 0.4.0 and undone: a stored model for transparent images went from 0% to 17-22% wrong (a model's measurement) |
| Guess from the pixels | Rejected on paper: a binary mask and a cut-out look the same |
| A metadata key that only `fit` writes, like the precision | Rejected on paper: an exported version would lose it, and silently become alpha |
| **The model states it, and a new one must** | Three real boxes answered 600 of 600 such PNG files rightly with `data` |

The field is omitted when unset, and a model file has it only for `data`. So stored versions keep their bytes and digests, and a
box of 0.4.0 still reads an existing fleet's configuration. It refuses a configuration that has the key, rather than answer wrongly.

## Masks in a CSV file

**Problem.** Empty items were dropped before the column's kind was decided, so `yes;;` and `;yes;` became the one class `yes`.
`[1, None, None]` and `[1, , ]` had each needed a patch, and five functions looked for masks at different stages.

**Decision.** A cell is split once, with its empty items. One function asks whether position matters in any cell; if so,
every cell must be a mask. [The readers' guide](../src/mirabel/learning/datasets/README.md#masks) has the rule.

| Option | Verdict |
| --- | --- |
| One list syntax, and refuse the others (an estimated 250 lines fewer) | Rejected: 0.4.0 documents JSON, Python's and Label Studio's lists, and they have one meaning |
| Any repeated item is an error | Rejected: `dog;dog;pram` is what an export of detections gives |
| Any empty item is an error, even in `car;` | Relaxed to allow one final separator, as in Python's `(1,)`. A mask with gaps still has an empty item before a value |

Both readers were given 20,000 random columns of 12 cells, in ten syntaxes and mostly malformed. 8,018 were read the same, 10,681
were refused by both, 1,301 are newly refused, and none was read differently or newly accepted. The newly refused have an empty or missing item, only
`0;1`, `1;0` and empty cells, or lists of one length with a repeat. The comparison also caught a wrong first rule, which refused the index lists `0;1` and `1;2`.
The code did not get shorter: most of it is the documented syntax, which moved to `label_cells.py`.

## `fit --task`

**Problem.** `fit --task subject --refit-heads` refitted all three heads in a pilot, where `count` lost 7.5 points (a model's measurement). The
columns of a model's tasks are always read, and every task with labels was refitted. An unknown class in such a column also replaced that head.

Not reading those columns would fix it, but `--validation-output` would then give the gate no labels for the other tasks. So they are read,
and only measure the model.

## Read errors

`read_toml` had a list of five transient errors, and the readers of credentials, certificates, models and datasets had none. One `EIO` ended a node with status 2, which
systemd does not restart. `create_read_error` lists the permanent errors instead: a needless restart costs less than a box that stays down.

# The live error, and the alert on a worse model

This entry supersedes the note on the live error's late labels.

**Problems.** A box kept counts for eight models and for 60 s, whether or not a replica had them. A rebooted box's first report was only a
baseline, so 12,000 refusals counted as none. `MirabelModelWorse` compared a version with the one before it: it resolved at the next commit
although the bad weights stayed, and never fired if labels were a round late. After a rollback, `status` pooled the bad version with the restored one.

## Getting the counts to every replica

| Option | Verdict |
| --- | --- |
| Numbered batches of increments | Rejected on paper: a new field, and a second path for boxes of 0.4.0 |
| Totals since boot, with each box's maxima on the replica | Rejected on paper: up to 64 entries for each of 6,000 boxes |
| Drop an entry at its first acknowledgement | Rejected on paper: a replica replies before it relays, and relays only a box's newest report |
| **Totals that stay in the report until three acknowledgements** | The format is 0.4.0's, and a replica needs only the box's previous report. Its increments are sums that can be merged across boxes |

A report lists 16 models. While more wait, the listed counts stay constant, or models that always get labels would starve the others.
The server now adds to two words for each label, where it decoded and encoded a table.

The first version lost a label that arrived between the last acknowledgement and a swap, because the served model's fields have no generation.
The random test missed it, and reading the code found it. The served model is now in the list too, for about 15 bytes of a report.

With three real replicas stopped for 65 s, three boxes took 600 labels for 20 versions. Each replica then had exactly 600, each under the right version (one run).

**Limits.** The counts were in memory on both sides. A replica [now saves them](bug-restart-forgets-trouble.md).

## The baseline

| Option | Verdict |
| --- | --- |
| `keep_firing_for` in the rule | Rejected on paper: it also fires after a rollback, and still ends while the weights stay |
| The best version so far | Rejected on paper: a slow change from day to night would fire it |
| **Windows of 500 labels, with a baseline that is held during a regression** | The rule's expression is unchanged, so installed copies gain the fix |

The baseline is the better of two windows, since one window can hold both good and bad versions and halve the step. It is released at 5 points, not 10: the
difference of two windows at 20% error has a standard error of 2.5 points. promtool evaluates the rule on a replica's own metrics in seven histories; 0.4.0 fails six.

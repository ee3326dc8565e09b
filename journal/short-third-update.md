# A short third update hides little

A box that subtracts its own update from a step of three gets the sum of two. If one of those is short, that is nearly the other: `test_box_cannot_derive_the_update_of_another_by_subtracting_its_own`.
The longest update is already limited to 1.4 times the norm of the others. To hide it from the second box too, it must be at most 1.6 times as long as the third.

[Two ways](alternatives/second_update_limit.py) were built: shortening the two long updates, and lengthening the third. Each table cell is the per cent wrong after one round of a public variant, for three seeds.
The model is ResNet-18 with scales, on CIFAR-10 at 64 px, with 600 test frames. All columns close the same updates. "With columns" is today's rule, which also protects [each class's column](bug-one-box-trains-a-public-column.md).

| Drift, and the frozen error | Labels of each box | 0.7.0 | With columns | Shortened | Lengthened |
| --- | --- | --- | --- | --- | --- |
| Night, 60.3 | 67, 67, 67 | 37.8, 37.5, 37.2 | The same | The same | |
| | 66, 66, 66, of six classes each | 39.0, 41.3, 37.7 | 39.0, 41.5, 37.8 | As with columns | |
| | 100, 100, 12 | 36.2, 38.2, 37.5 | The same | **53.5, 50.5, 53.2** | 36.2, 40.0, 37.0 |
| | 40, 40, 2 | 44.3, 46.8, 46.8 | 44.3, 46.7, 47.7 | **59.3, 60.5, 58.7** | **60.3, 77.0, 58.2** |
| A quarter turn with swapped colours, 81.3 | 67, 67, 67 | 62.5, 64.7, 63.3 | The same | The same | |
| | 66, 66, 66, of six classes each | 66.8, 65.3, 64.8 | 66.8, 65.8, 64.8 | As with columns | |
| | 100, 100, 12 | 59.8, 60.2, 62.2 | The same | **77.3, 76.3, 77.2** | 60.7, 59.0, 62.3 |
| | 40, 40, 2 | 71.3, 76.2, 73.3 | The same | **81.0, 81.0, 80.8** | **81.3, 77.5, 79.5** |

Shortening loses most of the round's gain whenever it applies. Lengthening is free if the third box has a dozen labels, and with two it made the variant up to 17 points worse than no learning.
It also makes the step of those two frames, which reveals them best, a large part of what every box downloads. Neither was kept.

Added noise would pass the test's cosine, but a step has thousands of dimensions, so it would hardly change how well a candidate frame's gradient matches. That was not built.

# A short third update hides little

A box that subtracts its own update from a step of three gets the sum of two. If one of those is short, that is nearly the other: `test_box_cannot_derive_the_update_of_another_by_subtracting_its_own`.

The longest update is already limited to 1.4 times the norm of the others. The same limit on the second would make a step of three about as short as its shortest update, so one bus with little to learn
would stop the other two. That was not built or measured.

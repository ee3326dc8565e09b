"""A black-box check of P1 to P5: `python -m tools.promise_check`.

It drives real clusters through the command line, signals and HTTP, records what its clients sent
and received, and checks that record. Only `convnet.py`, which is a user's model, imports `mirabel`.
README.md has more.
"""

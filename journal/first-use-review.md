# First use, and inputs that nothing was tuned to

The README and the pages on models and commands were followed in a clean virtual environment outside
the checkout, after `pip install` from a git URL (42 s with `tritonclient`). Each time below is one
run on two vCPUs of a busy AMD EPYC guest, so it shows an order of magnitude only. The README's `run`
and `compare` commands and the example's traffic script were not part of this pass.

## Found and fixed

| Finding | Fix |
| --- | --- |
| `revoke box-typo` printed "Revoked" and exited with 0, so a mistyped id left a stolen box enrolled | It exits with 1 if nothing shows that the box exists |
| `init` on 1,300 colour images of 224x224 showed a spinner for over 50 s and took 1.8 GB before it was stopped. The reference model would have been 231 MB | That model refuses more than 32,768 values per input, in 1.8 s, and names `--model` |
| A coordinator URL that ends with `/` worked for boxes and replicas, but gave the operator a bare 404 | Accepted everywhere |
| `export -o missing/file` named a temporary file | The error names the target |
| An invalid identifier in a configuration was explained with a regular expression | It is explained in words |
| No command printed the installed version, which a rolling upgrade needs | `mirabel --version` |

Refusing to revoke an unknown id was rejected. Coordinators keep no list of the boxes that `init`
created and forget reports when they restart, so a stolen box that is offline can look unknown. The
id is therefore revoked first and questioned afterwards. Repeating the same mistyped id succeeds,
because the first attempt recorded it.

## Commands

| Command | Input | Seconds |
| --- | --- | --- |
| `--help` | | 0.3 |
| `up`, until ready | 3 replicas and 4 boxes, including the training of version 1 | 10 |
| | The PyTorch example's model on 200 images, with `--validation` | 11 |
| Ctrl-C, until `up` exits | | 1.9 |
| `status`, `versions`, `explain`, `export`, `freeze`, `resume`, `rollback`, `enroll`, `revoke` | 3 rounds | 0.4 to 0.5 |
| `backup` | 3 versions | 1.0 |
| `restart` of a running node, until the error | | 3.4 |
| `init` | 2 boxes, 200 images | 2.2 |
| | 2 boxes, 260,000 images (208 MB; 367 MB of memory) | 12 |
| | 6,000 boxes, 200 images (101 MB of files) | 14 |
| `rotate certificates`; `rotate authority --step add` | 6,000 boxes | 1.1; 11 |
| `convert-fashion-mnist` | 70,000 images | 2.2 |
| `simulate demo`; `check` | 8 boxes, including the training of version 1 | 12; 1.2 |

`init` and `rotate` fsync each box's files, at about 2 ms a box. They run once, so this was left.

## Endpoints

A metered box, and a new connection for each request.

| Request | Size | Reply | ms |
| --- | --- | --- | --- |
| Health, metadata, `/metrics` | | 200 | 0.6 to 3 |
| Inference, JSON | 1, 16 and 43 rows | 200 | 12, 55, 133 |
| | 44 and 256 rows | 503 `deadline` | 3, 11 |
| | 257 rows | 413 | 7 |
| Labels with unknown ids | 1,000, 10,000 and 50,000 | 200 | 2, 9, 31 |
| | 100,000 (3 MB) | 413 | 7 |
| Labels for answered requests | 80 requests of 32 rows | 200 | 34 |
| A coordinator's `/`, `/v1/health` and `/metrics` | 4 boxes | 200 | 1, 1, 7 |

## Files

A box's, a coordinator's and the operator's configuration were each saved in 27 to 29 other ways,
such as other encodings, line endings and spellings. None was misread and none caused a traceback.
The rejected ones were invalid TOML or had a missing or invalid value, and each message names the
line or the key. `log_level = "INFO"` and `port = "8400"` are among them.

`init` accepts a dataset of 10 rows, and a validation file with float images, float labels and
another task order. Keras's keys (`x_train`), unnamed arrays, a plain `labels`, string labels and a
`.npy` file are each refused in under a second, with a message that says what is expected.

An exception inside a user's model factory still prints its traceback, since its author needs it.

# A label means one thing

**Problem.** Requests and files could be read in two ways, and the readers chose one in silence.

## Repeated ids

| Option | Verdict |
| --- | --- |
| The newest request gets the label | Wrong for two cameras that both count from 0 |
| Every repeat is ambiguous | It loses the label of each request that a client retried |
| A checksum per answer | It costs every request a pass over its frame, and needs a new format on disk |
| **Compare the frames when a label arrives for an id that repeats** | No cost for unique ids, and no new format |

Memory and disk both drop their oldest requests first, so their lists of an id's answers line up from
the newest end. One matcher reads each frame from whichever store still has it.

## Classes

A request is one value, so `[0, 1]` for two classes cannot be resolved, and is refused. Booleans and
names always have one meaning. A file has a whole column as evidence: lists of one length with only 0
and 1 are masks, and numbers that are all class names of the model are names.

## Rows and files

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| An unclosed quote | `csv`'s strict mode misses two stray quotes, and refuses `"wet" ,3` | A quoted cell must not contain a line that names an image |
| Which row is the header | The last before the first image hid a first row with a bad file name | The row that least resembles data. A tie goes to the first, where a mistake is an error and not a lost row |
| A path from another machine | Any match of the path's end let a missing `night/1.jpg` take `1.jpg`, and was quadratic | An index of suffixes, and the same removed prefix in every row. 20,000 Windows paths take 39 s on one core, and relative ones 38 s, nearly all for decoding |
| 10-bit values in a 16-bit image | Scaling by the peak gives each frame another brightness | Refused below a peak of 4,096 |

## Times through the commands

On a shared AMD EPYC virtual machine, timed once each through the command:

| Command | Input | Time |
| --- | --- | --- |
| `convert-dataset`, three cores | 20, 2,000 and 50,000 JPEG files of 640x360, to 96 px | 0.6, 1.9 and 27 s |
| `convert-dataset`, one core | 20,000 such files, by relative paths and by Windows paths | 38 and 39 s |
| The same | A CSV file of a million rows whose images are missing | Refused in 7 s |
| `fit` with ResNet-18's weights, three cores | 2,000 of those files, three tasks | 17 s |
| `init`, reference model, one core | 10 million rows of 28x28; 64 tasks; 104x104 colour with 8,192 classes | 57, 97 and 116 s |

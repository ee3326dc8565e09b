# Further figures of serving

These cases complete [the manual's](../docs/performance.md). Unless stated, they are from shared AMD EPYC virtual machines with Python 3.11. Runs of many boxes
use the reference perceptron on the metered device, as root, with a latency target of 90 ms.

## Large frames in an overload

    python -m benchmarks.serving.overload --inputs 1920x1080.jpeg --rates 200 400 800 --seconds 8

Here the model costs little. None was late in three runs, of which this is the worst.

| Frames | Offered/s | On time/s |
| --- | --- | --- |
| JPEG, 1920x1080 | 200; 400; 800 | 187; 194; 188 |
| PNG, 1280x720, with one retry of each refusal | 30; 60; 120 | 28; 35; 36 |

## Short of CPU time

`taskset -c 0-1 python benchmarks/serving/cpu_shortage.py --seconds 21` runs one unprivileged server, here on a 2.1 GHz Xeon. Each cell
has the late requests after the first second, and the on-time answers per second: the worst of three runs. None was lost, and every box
answered all requests again 2 s after the shortage.

| Device, requests/s | Stopped 50 of 100 ms | 75 of 100 ms | 100 ms a second | Beside 16 busy processes |
| --- | --- | --- | --- | --- |
| Metered, 20 | 0, 19 | 0, 19 | 0, 20 | 0, 20 |
| Metered, 250 | 0, 247 | 0, 241 | 0, 237 | 0, 244 |
| Native, 250 | 0, 247 | 0, 225 | 0, 246 | 0, 238 |
| Native at 20 ms a row, 20 | **1**, 14 | 0, **6** | 0, 19 | 0, **0** |

A run has 5,000 requests at 250/s, and 400 at 20/s. Two 20 ms rows fit between stops of 50 ms, which is only the mean of the arrivals.
One fits between stops of 75 ms, which bounds that case near 10/s.
Beside 16 processes such a row takes 340 ms, so every request is refused.

## Beside expensive bodies

    python -m benchmarks.serving.untrusted_bodies --work-dir DIR

A valid client sends 250 requests/s for 10 s, while another sends these bodies without pause. The server
has one core and 1 GiB of address space. Each figure is the worst of three runs, and no request was late.

| The other client's body | Answered: native | Metered | Server's peak memory |
| --- | --- | --- | --- |
| One long string and many zeros, 120 kB | 100% | 100% | 86 MB |
| A 360x400x3 frame declared as 28x28 | 100% | 99.9% | 90 MB |
| A few kB of gzip that expand to nested arrays | 100% | 99.8% | 86 MB |
| 2 MB of labels, on 70 connections | 100% | 98.0% | 266 MB |
| Thirteen such bodies in turn, on 70 connections | 100% | 99.4% | 231 MB |

An image is decoded with its batch. Beside six 720p or 1080p PNG files a second (`overload --beside`), a client that sent
200 small JPEG files a second had none late or refused.

## 250 boxes

    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/uneven_surges.toml --boxes 250

Real boxes on eight Xeon vCPUs get 26,500 uneven and clumped requests/s, with two drifts. In one run of 70 s, with under 0.1% withheld, none was late and
27% of the CPU time was idle. An answer took 111 µs in the server, 32 in the trainer, 32 in the generator, 31 in the agent and 18 in the coordinators.

## Whole scenarios

    python benchmarks/serving/dense_host.py --scenario stadium_exit --boxes 250 --pause-trainers --seed 1

These runs are of 0.3.0. Each had its own machine of 8 EPYC vCPUs, which is the same density. None was lost. P5 held in five runs, and was untested in the first.

| Scenario, requests | Late, with seeds 1, 2 and 3 | Of these, in a stall of a core | Refused in the surge | vCPU time withheld |
| --- | --- | --- | --- | --- |
| `stadium_exit`, 17.9 million | **14,752**; 1,066; 4 | 14,572; 766; 4 | **13%**; 0.13%; 0.08% | 29%; 1.8%; 0.9% |
| `upload_flood`, 11.3 million | 1,545; 569; 1,289 | 1,473; 404; 1,111 | 0.1-0.2% | 4.5%; 3.7%; 2.1% |

## Beyond the host's capacity

    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/peak_rate.toml --boxes 250 [--steal 0.25]
    python benchmarks/serving/dense_host.py --scenario benchmarks/serving/host_overload.toml --boxes 250

Each is one run on the same eight vCPUs, which they fill. **Rounds then nearly stop.** The first two rows are of an earlier, slower request path.

| Load | Offered/s | On time/s | Late | Lost |
| --- | --- | --- | --- | --- |
| `peak_rate` | 50,600 | 50,200 | 1 | 0 |
| With a quarter of the CPU time taken | 50,600 | 23,100 | 0.4% | 0 |
| `host_overload` | 75,400 | 46,200-58,900 | 0.9% | 0 |
| The 20 s after it | 50,600 | 50,400 | 0 | 0 |

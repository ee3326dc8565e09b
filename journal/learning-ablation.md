# What each part of `dpp` gains by itself

This is the first optimiser, on a weaker version 1. [local-optimizer.md](local-optimizer.md) has the
present one.

Bad-answer rates in percent, from the simulator with 100 boxes on tuning seeds, one run each; under
0.3 is noise. `dpp` here precedes one last change, the cap on the spectral exponent
([server-step.md](server-step.md)). "Quiet" is the most that undrifted boxes lost on the surging task
against `frozen`, in the two `stadium_exit` runs. Any row can be rerun as

```sh
mirabel simulate stadium_exit --boxes 100 --seed 1 --policy dpp,training.extrapolation=0 --output-dir out
```

| | `stadium_exit`, 1 | `stadium_exit`, 3 | `storm`, 3 | `drift_only`, 1 | Quiet |
| --- | --- | --- | --- | --- | --- |
| `frozen` | 54.8 | 42.9 | 45.7 | 19.0 | 0 |
| `oracle` | 12.3 | 11.5 | 13.8 | 9.8 | -5.0 |
| **`lazy-fedavg`** | 28.2 | 26.8 | 19.9 | 18.8 | +11.1 |
| with whitening (server rate 1.6) | 23.0 | 21.1 | 16.5 | 16.0 | +8.2 |
| with the spectral step (server rate 1.1) | 27.0 | 24.9 | 19.9 | 18.8 | +11.2 |
| with extrapolation (server rate 1.1) | 28.5 | 27.1 | 20.2 | 19.3 | +10.8 |
| with replay | 27.8 | 25.2 | 20.1 | 17.6 | +4.9 |
| with task weights | 27.5 | 26.9 | 20.0 | 18.0 | +11.4 |
| with error weighting (server rate 1.5) | 28.3 | 25.9 | 21.8 | 19.2 | +10.8 |
| **`dpp`** | 20.8 | 19.5 | 16.0 | 14.8 | +2.1 |
| without whitening (SGD at 0.1) | 27.0 | 24.9 | 20.0 | 18.9 | +4.2 |
| without its output diagonal | 21.1 | 19.9 | 16.1 | 14.8 | +2.4 |
| without the spectral step | 22.1 | 20.0 | 16.2 | 15.1 | +2.2 |
| without extrapolation | 21.2 | 19.5 | 16.6 | 15.2 | +1.4 |
| without either | 22.5 | 20.6 | 16.9 | 15.6 | +1.8 |
| without replay | 22.3 | 20.2 | 16.0 | 15.1 | +8.4 |
| without task weights | 21.1 | 19.3 | 16.3 | 15.2 | +2.2 |
| without error weighting | 21.2 | 19.5 | 16.6 | 15.8 | +1.5 |
| without the discount for untrained labels | 21.0 | 19.5 | 16.2 | 14.8 | +2.0 |

Apart from the server rates shown, the rows were not retuned, which understates the weaker ones.

- **Whitening is most of the gain**, 3 to 6 points whether it is added or removed. It is a local
  optimiser, so anyone could add it to FedAvg; `lazy-fedavg` uses SGD because that is what FedAvg is.
  Against the whitened row, `dpp`'s excess over the oracle is only 1.2 times smaller.
- **Replay is what protects the undrifted boxes**, and whitening halves what is left.
- **Task weights gain 0 to 0.4 point**, at the edge of the noise, and here they did not protect the cold
  tasks either (+1.5 at worst with them, +1.0 without).
- Extrapolation and error weighting gain little on top of plain SGD, and sometimes lose.

The excess over the oracle, relative to `lazy-fedavg`'s, is 0.54, 0.52, 0.37 and 0.56 in these four runs.
The held-out comparison is in [docs/policies.md](../docs/policies.md).

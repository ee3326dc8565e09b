# The dashboard and the report

## Charts
Both pages must work with no outside asset. Matplotlib is already a dependency, but it would run on
the coordinator's event loop and gives no cursor. A vendored chart library is minified code that
nobody here would maintain. Both pages use one SVG module of about 200 lines and one style sheet.

## What is shown without a credential
A grid with one cell per box looked attractive. It grows with the fleet, and with sequential ids the
position of a cell identifies the bus, so it would publish each bus's load. The open page has only
aggregates. Who took part comes from the operator's existing API, with a credential pasted into the
page, so monitoring has no access control of its own to get wrong.

## Rates
Dividing the change in the fleet's totals by the sampling interval would make demand jump whenever
delayed reports arrive together. Each box's rate is taken between its own last two reports, on its
own uptime, and the rates are summed. The cost is that a dead box counts for 60 s.

In a one-off timing with 6,000 boxes and a full 20-minute series on one core, a report cost 9 to
13 µs, the sample taken every 2 s cost 4 to 6 ms, and the page's data, 34 kB, cost 7 to 16 ms. That is
rendered at most once a second, so it stays on the event loop, with no lock or thread.

## What screenshots of real runs changed
- Accuracy of a small group at one point a second was mostly sampling noise. Sparse points are pooled.
- Device time slightly exceeded 100% in some intervals, and stretched the axis to 150%. Shares are
  clipped when drawn.
- Legends that wrapped moved the plots of one row to different heights.
- Four resource charts on the main time axis pushed the drift table far down. They moved to the end.

## Naming the bus, and old figures (0.2.0)

The page had no lateness, named no box, and repeated old rates as live. The choices below were
reasoned and then tested for behaviour; none was compared by measurement.

- **The box table across restarts.** A record per box in etcd would cost a write per report or hold
  no last contact. A file alone fails on an empty disk, and peers alone after a power cut. A replica
  merges both.
- **The reason for a missed round** is in the manifest, so every replica gives the same answer later.
  A box learns some results only after the close, so the next manifest carries corrections.
- **A replica without a majority** refuses reports, so its boxes used to turn silent. Its figures now
  stop at the last time it was ready, and its gauges are omitted.
- **Credentials.** The rule looks at the listening address, not the client's: behind a local proxy
  every client is on loopback. Prometheus gets a viewer's role, since the operator's can roll back.
  `public_monitoring` restores open figures behind a proxy that controls access.
- **A poll repeats a report's sequence number**, and was dropped with its upload result. It now
  updates the record, but not the rates.

## With 50,000 boxes

The page loads nothing from another host and refreshes every 2 s. It shows up to 20 minutes since the
replica started, and 30 rounds. With 50,000 emulated boxes it draws in 0.23 s, and lists boxes in 0.31 s more
(`python -m benchmarks.rounds.dashboard`, the worst of five loads on eight Xeon vCPUs).

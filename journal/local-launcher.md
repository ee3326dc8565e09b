# Starting 1,000 boxes on one machine

**Problem.** A box is four processes, and a fresh interpreter with NumPy and aiohttp costs about
half a second and tens of megabytes. The targets are 30 s to ready and 40 MB PSS per box.

**Choice.** One launcher imports everything, calls `gc.freeze()` and forks each node. It is a fresh
interpreter rather than the `run` command's own process, so that nodes inherit neither the load
generator's memory nor its sockets. Measured with 1,000 idle boxes on 32 cores: ready after 18.8 s,
27 MB PSS per box (supervisor 3.0, server 7.4, agent 11.8, trainer 5.1), and 0.8 cores in all.
One interpreter per box was not built.

**Four processes, not two.** The starting design put training and coordinator traffic in one
process. A `SCHED_IDLE` thread that is descheduled while it holds the GIL stops every other thread,
so on a busy host that box could not report or download. The agent and the trainer are therefore
separate, and a supervisor that only sleeps restarts either.

**Ports.** A killed node must come back at the same address while other clusters start beside it.
Ports from `bind(0)` lie in the ephemeral range, where any outgoing connection can take one while
its node is down. The launcher's caller instead holds a bound socket, not listening, for each port
outside that range, which it reads from the kernel. It sets `SO_REUSEADDR` after the bind: the node's listener can share the port, and
another reservation cannot. A resumed cluster sets it before the bind, since its old connections may be in `TIME_WAIT`.

**No process left behind.** Every node has `PR_SET_PDEATHSIG`, the launcher is a subreaper, and it
stops the cluster when its standard input closes. That covers SIGKILL of the command. The launcher
has its own process group, so Ctrl-C reaches only the command, and boxes drain before the
coordinators stop. It must not have its own session: scheduler autogroups would then defeat
`SCHED_IDLE` between it and the load generator.

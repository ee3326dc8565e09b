# With DNS names, one dead replica and slow lookups stopped the healthy majority

**Found by** an independent test of clients and connectors (a model).

**How it showed.** One replica died, and either its name got no reply or the first of two nameservers was down. No round
was decided for 135 s, until DNS returned. A replica that restarted beside a dead first nameserver never became ready.

**Cause.** Each poll of a peer started a lookup, and abandoned it after 1 to 3 s. The lookups still ran, on two threads that
every name shared, so those of the healthy peer waited in a growing queue. A result that came after the poll's timeout was discarded.

**Fix.** Replicas and boxes use one resolver, `wire/resolver.py`. It runs one lookup at a time for each name, on a thread of its
own, and keeps the result. If a lookup fails or takes over 0.2 s, the caller gets the name's last addresses. The answer that a
name does not exist removes them. With three replicas, three boxes and rounds of 20 s, the three faults then delayed no round by over 1 s.

**Cost.** If a replica moves while lookups are slow, one more attempt goes to its former address.

**Tests.** `tests/wire/test_resolver.py`.

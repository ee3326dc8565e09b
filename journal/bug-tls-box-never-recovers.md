# After one pause, a TLS box answered nothing while the load lasted

**Found by.** An independent test at the limits (a model).

**Symptom.** With an RSA-4096 certificate and 450 requests a second from a pool, a pause of 1.5 s left every later
request unanswered. The server held 6,300 descriptors.

**Cause.** Each waiting request opened a connection. The loop signed every ClientHello in arrival order, even for
clients that had left, so no handshake ended before its client's timeout.

**Fix.** A connection with an unread ClientHello waits in `HandshakeQueue`. The newest goes first, a client that has
left gets no signature, and handshakes take at most half of a busy loop. The tester's load is now answered in full
from the first whole second after the pause.

**Other options.** `EventLoop.defer` shares its slice with the events, so one signature of 6 ms would leave time for
a single event.

**Cost.** In an overload the oldest handshakes wait longest, and are closed after `transfer_timeout_s`.

**Test.** `tests/box/serving/test_handshakes.py`.

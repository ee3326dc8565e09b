# The load generator reported a late box's lost requests as unreachable

**Found by.** An audit by reading (a model).

**Symptom.** After the generator stopped opening connections to a late box, one trial's lost requests fell from 311,000 to 34,000 with no change to the product.

**Cause.** A request that waited for a connection until its deadline got the status of a failed connect, although the box was listening.

**Fix.** It is `lost`, so that figure is comparable again.

**What remains.** The generator is still gentler than a pool that always reconnects, which its README says. It does not provoke the collapse that such clients can sustain.

**Test.** `test_silent_server_gets_few_new_connections_and_a_late_one_none`, whose expected status changed.

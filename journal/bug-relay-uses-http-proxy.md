# A camera's password and frames passed through `http_proxy`

**Found by** an independent pilot deployment (a model).

**Symptom.** The proxy received the password and all 74 frames.

**Cause.** FFmpeg reads the variable, and copies no empty `http_proxy` option to nested connections.

**Fix.** The relay sets `no_proxy=*` for itself. The ResNet-18 example's sender ignores proxies too.

**Test.** `test_http_proxy_gets_no_request`.

**Cost.** A camera cannot be reached through a proxy.

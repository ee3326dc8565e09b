# A redirect from https to http got the camera's password

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** An HLS camera on port 443, with `--source-ca-file`, redirected its segments to port 80 of the same host, which asked for the password.
The relay sent it unencrypted. No other host got it.

**Cause.** urllib matches a URL that has no port with any scheme.

**Fix.** The password is stored for port 443.

**Test.** `test_password_of_an_https_playlist_is_not_offered_over_http`.

**Cost.** Such a camera no longer plays by its https URL.

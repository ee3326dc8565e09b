# A join token of 0.5.0 still enrolled boxes after `rotate authority`

**Found by:** An independent test of the fixes to access control (a model).

**How it showed:** After an upgrade and all three steps, the token was `valid`, and a join with it
got a working credential.

**Cause:** The check compared the signing authority with the token's list, and skipped a token with
no list. Every token of 0.5.0 has none.

**Fix:** Such a token ends once an authority with `OU=signed models` signs, since 0.5.0 created none
of those. This also covers a token whose list a replica of 0.5.0 dropped during the upgrade. The
directory's record now takes its list from the replica's reply, or a restore would have ended the
tokens of a directory that lacks the authority.

An authority that 0.5.0 added has no such mark. So `promote` marks the replicas' own certificates
with `OU=rotated authority`, which later renewals keep.

**Cost:** A token that the command of 0.5.0 creates in a newer fleet ends at a restore from an
earlier backup, where it was only suspended. A token that 0.5.0 created after its `add` ends too.
If `promote` ran before 0.8.0 on such an authority, nothing shows which tokens preceded it, since a
token stores no time of creation; `join-token --revoke` ends them.

**Test:** `tests/security/test_joins.py::test_token_of_0_5_0_ends_when_a_later_authority_signs`, and
`test_token_ends_with_a_rotation_that_0_5_0_began`

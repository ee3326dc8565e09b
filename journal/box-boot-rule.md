# Never serving an older version

## The problem
A box that boots from a restored disk finds a valid model and a valid record of its highest version,
both old. Nothing on that disk can reveal it.

## Options
| Option | Safe on an old disk | Boots offline |
| --- | --- | --- |
| Serve what the disk holds | no | yes |
| Trust the version in any replica's directive | no: the replica may lag | no |
| Wait for a linearizable read (the default) | yes | no |
| Also accept a version floor on separate storage | yes, unless both are restored together | yes |

The floor is off by default because the software cannot check that its storage is separate. It costs
two more fsyncs a version. If a missing floor file meant zero, a box
with a replaced card and an old disk would serve, so it proves nothing.

## One rename instead of two files
A model file plus a record of the current version needs four fsyncs and an ordering between them.
Putting the version and the digest in the file's name needs two, and a corrupt file still bounds the
version. The data directory's format names the fleet, since another fleet's numbers mean nothing.

## Found in review
After a restart, a directive from a lagging replica made the box treat its stored update as belonging
to another round. It would then have trained again and sent a second, different update for the same
round. The box now ignores directives that are older than its stored update.

## A full disk
Besides the tests, which inject `ENOSPC`, a real box ran once on a 2 MB tmpfs that was filled twice.
It kept its version, reported `disk_error`, saved the queued labels and installed the next version
when space returned, and booted on the full disk.

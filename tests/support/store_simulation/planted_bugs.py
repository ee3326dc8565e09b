"""Changes to the source, each of which removes one rule. The simulation must find them."""

import contextlib
import inspect
import textwrap

from mirabel.coordinator.consensus import seeding, state
from mirabel.coordinator.consensus.acceptor import Acceptor
from mirabel.coordinator.consensus.confirmed_store import ConfirmedStore
from mirabel.coordinator.consensus.incarnations import DiskRecord
from mirabel.coordinator.consensus.supervisor import Supervisor

# By name: edits, each a function, a part of its source and the replacement for that part.
PLANTED_BUGS = {
    "vote before the save": [(Acceptor.cast_vote, "await self.save_changes()", "pass")],
    "vote before recovery": [(Acceptor.cast_vote, "not self.is_recovered", "False")],
    "promise does not fence": [
        (Acceptor.get_state, " or self.state.generation != self.promise", ""),
        (Supervisor._handle_prepare, "self._stop_member(", "str("),
        (Supervisor.handle_request, " or self._member", ""),
    ],
    "vote without comparing digests": [
        (Acceptor.wait_for_position, "not state.contains_position(position)", "False")
    ],
    "every disk counts as current": [(Acceptor.load_copy, "stored.is_current and ", "")],
    "record checksum unchecked": [(state.decode_record, "raise DamagedLogError(", "str(")],
    "confirmation by a minority": [
        (ConfirmedStore._confirm_position, ".majority", ".majority - 1")
    ],
    "read ignores newer voters": [
        (ConfirmedStore._collect_vote, "await self._acceptor.wait_for_position(", "str(")
    ],
    "read of an unconfirmed value": [
        (ConfirmedStore._read_state, "newer_result != result", "False")
    ],
    "join without a confirmation": [
        (
            ConfirmedStore._confirm_position,
            "cast_votes))",
            "cast_votes)) + 9 * bool(excluded_id)",
        )
    ],
    "promise before the save": [
        (Supervisor._handle_prepare, "await acceptor.save_changes()", "pass")
    ],
    "promises checked only once": [
        (Supervisor._seed_cluster, "await self._select_lasting_promises(", "(")
    ],
    "seed by any majority": [(seeding.check_seed_quorum, "status.is_recovered", "True")],
    "seed from the shortest copy": [
        (seeding.select_base, "max(copies, key=lambda", "min(copies, key=lambda")
    ],
    "seed from an earlier generation": [
        (seeding.select_base, "generation = max(", "generation = min(")
    ],
    "seed ignores a fork": [(seeding.select_base, "if not has_fork", "if True")],
    "revisions start again": [(state.create_seed, "base.revision", "0")],
    "lost disk counts for no branch": [(seeding.select_base, "not promise.status.is_lost", "True")],
    "damaged leader is kept": [(Supervisor.handle_request, "request.blames_leader", "False")],
    "unwritable disk blocks a seed": [(Supervisor._handle_prepare, "is_proposer or ", "True or ")],
    "superseded disk takes part": [
        (Acceptor._check_own_disk, "self.disks[self._environment.own_id]", "DiskRecord()"),
        (Acceptor.is_vote_valid, "vote.incarnation is None", "True"),
    ],
    "incarnation is not announced": [
        (Supervisor._handle_join, "request.incarnation is not None", "False")
    ],
    "incarnations are not saved": [(Acceptor._write_changes, "self.incarnation, self.disks", "")],
    "old vote replaces the latest": [
        (Supervisor.handle_request, "self.acceptor.observe_disks(request.disks)", ""),
        (DiskRecord.merge_record, "max(self.latest_vote, other.latest_vote)", "other.latest_vote"),
    ],
    "votes are not saved": [(Acceptor.save_votes_periodically, "self._has_unsaved_votes", "False")],
    "seed preempts a starting seed": [
        (Supervisor._install_state, "if message.cluster.is_new", "if False")
    ],
}


@contextlib.contextmanager
def plant_bug(name):
    with contextlib.ExitStack() as stack:
        for function, old, new in PLANTED_BUGS[name]:
            source, definitions = textwrap.dedent(inspect.getsource(function)), {}
            assert source.count(old) == 1, f"{function.__name__} has changed"
            exec(source.replace(old, new), function.__globals__, definitions)
            stack.callback(setattr, function, "__code__", function.__code__)
            function.__code__ = definitions[function.__name__].__code__
        yield

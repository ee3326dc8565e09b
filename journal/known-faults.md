# The known faults of 0.1.0

**Problem.** A review of release 0.1.0 (9b64863) found these faults: in the coordinators (C), in learning (L),
on the box (B), in installation and commands (U), and in the dashboard and the report (D).

Each has a fix. The last column says how its test was checked against the fault, and what is left.
Where it names no such check, none is recorded: the test was written with the fix. **Not reproduced**
means that the fix was made without first repeating the review's result: C14, C15, C16, L9, L10, L11, the
hung disk of C3, and etcd's learner flag. Parts of C6, C7 and C10 are **left**. U2 and U6 have no test function.

| | Fault | Fix | Test | Evidence, and what is left |
| --- | --- | --- | --- | --- |
| C1 | Healthy replicas copied a damaged etcd database over their own | No log is copied. A member that cannot run is replaced, and its files stay until its successor has joined | [test_damaged_database_with_the_longest_log_harms_no_other_copy](../tests/coordinator/consensus/test_rejoin.py) | Fails on 0.1.0 |
| C2 | An empty replica kept restarting a peer's etcd | An empty replica never stops a peer | [test_empty_disk_stops_no_peer_while_the_others_lack_a_quorum](../tests/coordinator/consensus/test_rejoin.py) | Fails on 0.1.0. Uses 1,100 entries, not 6,500 boxes |
| C3 | A follower's hung disk stopped every round | Heartbeats carry disk faults, and a close fences again without that replica | [test_rounds_close_around_a_faulty_replica_and_only_one_replica_closes](../tests/coordinator/test_health.py) | A failing disk was run without the fix; the hung disk was only traced by reading |
| C4 | `trust-disk` on an emptied replica lost receipted updates | A durable `incomplete` mark refuses it until recovery ends | [test_operator_cannot_trust_an_emptied_disk_before_it_has_recovered](../tests/coordinator/consensus/test_rejoin.py) | Fails on 0.1.0. Checks the refusal, not the 301 receipts |
| C5 | A damaged trusted disk dropped a receipted update | Receipts are registered in the metadata store | [test_the_simulation_catches_a_planted_bug](../tests/coordinator/protocol/test_simulation.py) | Planted as `commit_omits_lost_update` |
| C6 | A crash during another replica's restart blocked both survivors | An ordinary restart changes no membership | [test_restart_changes_no_membership_unless_the_peers_know_the_disk_to_be_old](../tests/coordinator/consensus/test_rejoin.py) | Fails on 0.1.0. **Left:** a crash during another's replacement blocks until that replica returns |
| C7 | A single replica with an old disk reused versions | It checks its second record; without one, a box's signed version halts the fleet | [test_single_replica_with_a_second_record_refuses_an_old_disk](../tests/coordinator/consensus/test_rejoin.py) | Fails on 0.1.0. **Left:** a box proves nothing if the old disk passes its version before it reports |
| C8 | A refused update was counted in place of the receipted one | The first registered digest is counted | [test_the_simulation_catches_a_planted_bug](../tests/coordinator/protocol/test_simulation.py) | Planted as `close_ignores_registered_digest` |
| C9 | Restored versions were pruned | Versions expire by index, not by number | [test_restored_versions_outlive_the_next_round](../tests/coordinator/test_restore.py) | Fails on 0.1.0, but already at an assertion about C10 |
| C10 | A restore revived revoked credentials | It merges the generations in the fleet's directory, and takes no uploads until `resume` | [test_a_restore_keeps_the_credential_changes_that_followed_the_backup](../tests/coordinator/test_restore.py) | Fails on 0.1.0. **Left:** later changes of tags are not kept |
| C11 | A restore with an unset clock reused a version | It refuses a clock that is before the backup | [test_a_restore_refuses_a_clock_that_is_before_the_backup](../tests/coordinator/test_restore.py) | Fails on 0.1.0 |
| C12 | A delayed `resume` undid a later `freeze` | A command keeps one revision across its attempts | [test_a_command_that_a_later_one_overtakes_fails](../tests/coordinator/api/test_operations.py) | Fails on 0.1.0 |
| C13 | Health was good while nothing could commit | Disk probes, store reads and close errors give a `blocked_reason` | [test_health_and_status_say_why_no_round_can_commit](../tests/coordinator/test_health.py) | Fails on 0.1.0 |
| C14 | An impaired leader made every round 30 s late | The closer is chosen among the replicas that can close | [test_rounds_close_around_a_faulty_replica_and_only_one_replica_closes](../tests/coordinator/test_health.py) | **Not reproduced**; traced by reading |
| C15 | Booting boxes delayed the start of replicas | Replicas' TLS handshakes overtake the boxes' | [test_a_replicas_handshake_overtakes_those_of_boxes](../tests/coordinator/transport/test_transfers.py) | **Not reproduced** as reported, in 4 runs. A restart under 2,000 booting boxes took 26 s, and now 5-6 s |
| C16 | A slow close logged a lost catalog | No takeover while a healthy replica is closing | [test_rounds_close_around_a_faulty_replica_and_only_one_replica_closes](../tests/coordinator/test_health.py) | **Not reproduced**; traced by reading |
| C, etcd | A restart marked voters as learners, which breaks an upgrade to 3.6 | Restarts promote nobody, and 3.6 is refused | [test_an_untested_etcd_is_refused](../tests/coordinator/consensus/test_stores.py) | **Not reproduced**: the flag was not inspected, and 3.6 was not run. A replaced member still gets it before 3.5.20 |
| L1 | A label trained the wrong task | Answers are kept per task; a label takes `task`, or is `ambiguous` | [test_label_for_an_id_of_several_tasks_needs_its_task](../tests/box/serving/test_labels.py) |  |
| L2 | A rebooted box claimed its old labels again | Each label names the one round that counts it | [test_restarted_trainer_counts_no_label_of_an_earlier_round](../tests/box/training/test_trainer.py) | Fails with the fix removed |
| L3 | One outlying frame stopped training | The whitening forgets outliers, and the store drops them | [test_outlying_frames_do_not_stop_later_training](../tests/learning/test_learner.py) |  |
| L4 | An overflow was answered with `null` probabilities | A non-finite output gets 400 and takes no label | [test_input_that_overflows_the_model_gets_an_error_and_takes_no_label](../tests/box/serving/test_untrusted_bodies.py) |  |
| L5 | A discarded update's residual survived a rollback | Error feedback is deleted | [test_an_update_after_a_rollback_holds_nothing_of_the_discarded_update](../tests/learning/test_learner.py) | Only pins the behaviour, since the cause no longer exists |
| L6 | One client's input changed another's answer | A backbone whose rows depend on the batch is refused | [test_a_backbone_whose_rows_depend_on_the_batch_is_refused](../tests/learning/test_torch_adapter.py) |  |
| L7 | 64 KiB pages dropped labels | The ring is packed | [test_ring_capacity_does_not_depend_on_the_page_size](../tests/box/test_shared_state.py) | The page size is patched; not run on ARM |
| L8 | Version 1 trained on 30% of the rows | It trains on every row but the gate's | [test_version_1_trains_on_every_row_but_the_gates](../tests/cli/test_initial_model.py) |  |
| L9 | A baseline policy had no gate | Every policy has one | [test_every_policy_has_the_accuracy_gate](../tests/learning/test_policies.py) | **Not reproduced**; traced by reading |
| L10 | A mislabelling box took most of the weight | Errors no longer raise a weight, and the box is isolated on its own variant | [test_a_mislabelling_box_is_isolated_and_named](../tests/learning/test_federation.py) | **Not reproduced**; traced by reading. The fix was also seen on 8 real boxes |
| L11 | One box's claims blocked every round | Its weight is at most 2x and its norm 3x the next box's, and it is named | [test_one_box_with_inflated_claims_counts_as_two_and_is_named](../tests/learning/test_aggregation.py), [test_a_huge_update_among_empty_ones_neither_blocks_nor_harms](../tests/learning/test_aggregation.py) | **Not reproduced**; traced by reading |
| B1 | A 120 kB JSON body killed a box | Typed decoders convert 32 KiB at a time, against the declared shape | [test_server_with_little_memory_answers_every_expensive_body](../tests/box/serving/test_untrusted_bodies.py) | 0.1.0 dies in the benchmark with this body |
| B2 | Expensive bodies made another client's requests late | Every route parses in time slices | [test_known_expensive_body_is_decoded_in_bounded_steps_and_memory](../tests/box/serving/test_untrusted_bodies.py) | In the benchmark, 0.1.0 answered 0-8% beside the gzip body |
| B3 | A saturated box left new connections unanswered | They join the event loop's queue | [test_listen_queue_joins_the_event_loop_within_a_few_iterations](../tests/box/serving/test_connections.py) | 352 of 4,000 unanswered before, none now |
| B4 | A model with threads hung the server | The factory runs after the fork, and a watchdog restarts a hung server | [test_model_with_a_thread_pool_serves](../tests/box/test_box_processes.py), [test_server_that_hangs_is_restarted_and_needs_no_coordinator](../tests/box/test_box_processes.py) | The first fails with the fix removed. It uses a thread pool, not OpenMP |
| B5 | An unwritable floor disk stopped a boot | An equal floor is not written again | [test_unwritable_floor_permits_its_own_version](../tests/box/agent/test_model_versions.py) |  |
| B6 | A clock that restarts in 1970 silenced a box | The byte budget stores its own clock | [test_clock_that_restarts_in_1970_still_accrues_the_budget](../tests/box/agent/test_byte_budget.py) | Fails with the fix removed |
| B7 | A box exited when it booted on a busy CPU | It exits only if one row's CPU or metered time is too long | [test_box_that_boots_on_a_busy_cpu_refuses_and_then_recovers](../tests/box/serving/test_lifecycle.py) |  |
| B8 | Idle connections and unfinished bodies blocked other clients | The oldest are evicted | [test_connection_limit_evicts_idle_connections_and_never_busy_ones](../tests/box/serving/test_connections.py), [test_buffer_limit_evicts_the_oldest_incomplete_request](../tests/box/serving/test_connections.py) |  |
| B9 | A chunked body with `Upgrade: h2c` got 400 | Chunks are parsed apart from the head | [test_chunked_body_that_offers_an_upgrade_is_read](../tests/box/serving/test_connections.py) |  |
| B10 | A certificate error was not logged | Failures are logged by cause, for every replica | [test_new_cause_of_a_failure_is_logged_whichever_replica_has_it](../tests/box/agent/test_model_versions.py) | Fails with the fix removed |
| B11 | Shared ids and differing `[fleet]` tables went unnoticed | `status` warns of both | [test_status_names_shared_ids_and_differing_settings](../tests/coordinator/api/test_operations.py) | Fails on 0.1.0 |
| U1 | Every build had one version | The version names the commit or a digest of the sources, and `status` shows it | [test_version_differs_with_each_change_of_the_sources](../tests/test_packaging.py) |  |
| U2 | Allowed versions of typer and msgspec crashed | The lower bounds are raised | None | `make test-lowest` runs in CI. The lower bound of torch was not run |
| U3 | `up` and `init` refused policy overrides | They share the parser of `run` | [test_a_policy_takes_overrides_and_weights_need_no_dataset](../tests/cli/test_initial_model.py) |  |
| U4 | Frozen and TorchScript backbones crashed | They train and serve | [test_frozen_and_torchscript_backbones_train](../tests/learning/test_torch_adapter.py) |  |
| U5 | IPv6-only names formed no fleet | A wildcard `host` listens on both address families | [test_a_coordinator_with_a_name_listens_on_both_address_families](../tests/cli/test_initial_model.py) | Three replicas on `::1` also formed a fleet |
| U6 | The runbook omitted the model, PyTorch and `host` | It has those steps | None | A change of documentation |
| U7 | A hung replica slowed `versions` and `export` | Reads are hedged after 0.1 s | [test_a_read_does_not_wait_for_a_hung_replica](../tests/coordinator/api/test_operations.py) | Fails on 0.1.0 |
| U8 | Escape sequences in names; `enroll coordinator-0`; a slow `init` | Control characters and reserved ids are refused; at most 8,192 classes | [test_error_is_one_line_with_the_file_key_and_value](../tests/harness/test_scenario.py), [test_a_coordinators_id_cannot_be_enrolled](../tests/cli/test_initial_model.py), [test_more_classes_than_can_be_trained_are_refused_at_once](../tests/learning/test_datasets.py) | The second fails on 0.1.0. `init` at the limits takes 57-116 s |
| U9 | Anyone could read the fleet's figures, or send labels | Off loopback, both need a credential | [test_figures_need_a_credential_off_loopback](../tests/coordinator/api/test_inventory.py), [test_labels_need_a_credential_off_loopback](../tests/box/serving/test_labels.py) |  |
| D1 | Lateness had no figure | Reports, the page and the metrics count it | [test_lateness_and_live_error_are_counted_per_version](../tests/coordinator/monitoring/test_monitor.py) |  |
| D2 | Silent boxes had no names | `mirabel boxes` and the page list boxes in trouble first | [test_boxes_lists_trouble_first_and_filters_by_tag](../tests/coordinator/api/test_inventory.py), [test_dashboard_shows_a_fleet_of_6000_boxes](../tests/coordinator/monitoring/test_dashboard.py) |  |
| D3 | A replica without a majority showed old rates, then a dead fleet | It says that rounds have stopped, and dims the figures | [test_replica_without_a_majority_shows_no_old_rate_and_no_dead_fleet](../tests/coordinator/monitoring/test_monitor.py), [test_dashboard_shows_a_fleet_of_6000_boxes](../tests/coordinator/monitoring/test_dashboard.py) |  |
| D4 | A dead replica stayed a green leader | The page says that it does not answer | [test_dashboard_shows_a_fleet_of_6000_boxes](../tests/coordinator/monitoring/test_dashboard.py) |  |
| D5 | A restarted replica forgot silent boxes | It saves the last reports, and copies its peers' | [test_a_restarted_replica_reads_the_last_reports_from_its_disk](../tests/coordinator/api/test_inventory.py), [test_a_restarted_replica_copies_the_last_reports_of_its_peers](../tests/coordinator/api/test_inventory.py) |  |
| D6 | `explain` described the box's present state | The reason is kept in the round's manifest | [test_the_reason_for_a_missed_round_stays_with_that_round](../tests/coordinator/api/test_inventory.py) | Rounds that 0.1.0 decided have no reasons |
| D7 | A worse version could not be found or undone from the page | Rounds show their time and accuracy, with buttons to freeze and roll back | [test_operator_finds_a_box_rolls_back_and_resumes](../tests/coordinator/api/test_dashboard_operations.py) |  |
| D8 | A redraw discarded the pointer's value and the focus; errors looked like answers | Both survive a redraw, and errors say what failed | [test_dashboard_shows_a_fleet_of_6000_boxes](../tests/coordinator/monitoring/test_dashboard.py) |  |
| D9 | The report named only the first late request | It lists the episodes, and charts late requests apart | [test_report_draws_every_series_and_keeps_text_as_text](../tests/harness/results/test_report.py) |  |
| D10 | The report was unusable at 390 px | A tap shows values, and labels fit | [test_report_draws_every_series_and_keeps_text_as_text](../tests/harness/results/test_report.py) |  |

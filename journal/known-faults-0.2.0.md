# The known faults of 0.2.0

**Problem.** A check of release 0.2.0 (c1d7227) found these faults: in the coordinators (K), in answers and training
data (W), in reading files and requests (I), in what the operator is told (O), in variants (V), in serving (S), and at
full size (N). Rows marked New were found while fixing those. [known-faults.md](known-faults.md) has the faults of 0.1.0.

The last column says how the test was checked against the fault, and what is left. An empty cell means that the test
was written with the fix. **Not fixed:** K10's etcd 3.6 and 3.7. **Partly fixed:** K8, S2, V7, N1 to N3, and V1's
recovery. **Not reproduced:** W9's stall and the size of V3. The tests of K5, K6 and section V use new
interfaces, so they were checked by switching their rules off, and not against 0.2.0.

| | Fault | Fix | Test | Evidence, and what is left |
| --- | --- | --- | --- | --- |
| K1 | With the second record, a log that lost its tail voted, and a commit was lost | No result of etcd is used until a majority of the replicas has read the same and saved the end of its log. A log that is shorter than that record never runs | [test_log_that_lost_an_acknowledged_write_waits_despite_the_second_record](../tests/coordinator/consensus/test_damage.py), [test_copy_from_just_before_the_last_write_does_not_vote](../tests/coordinator/consensus/test_damage.py) | Both fail on 0.2.0; the first reads no version after version 20. It holds once every replica is upgraded |
| K2 | A member with a damaged database agreed with itself, and was never checked again | The same confirmation, for every read and for the whole database at the start and every minute. Values have checksums | [test_replica_is_not_ready_until_another_database_agrees](../tests/coordinator/consensus/test_damage.py), [test_database_that_is_damaged_while_running_is_never_read_and_is_replaced](../tests/coordinator/consensus/test_damage.py), [test_damaged_database_is_not_copied_to_a_member_that_needs_a_snapshot](../tests/coordinator/consensus/test_damage.py), [test_periodic_check_finds_damage_in_a_key_that_nobody_reads](../tests/coordinator/consensus/test_damage.py) | The first three fail on 0.2.0, and the last without the periodic check. In the third, a case found here, all three replicas ended with the damaged value |
| K3 (containment) | Any error in a close killed the replica, again at each restart | The error shows in `status` and `/v1/health`, the close is retried with a backoff, and commands keep working | [test_an_error_in_a_close_shows_in_the_status_and_commands_still_work](../tests/coordinator/test_health.py), [test_the_next_round_is_always_decided](../tests/coordinator/api/test_command_sequences.py) | Both crash the replica on 0.2.0; 300 random sequences pass now |
| K3 (cause) | More drifts than variant numbers crashed the close | One rule assigns numbers; an error in one model's step rejects only its updates (`step_failed`) | [test_a_round_with_more_drifts_than_numbers_is_decided](../tests/learning/test_closing.py), [TestLifecycle](../tests/learning/test_lifecycle.py) | The tests use the new API and were not run on 0.2.0 |
| K4 | `gate-data` was checked against other tasks than the close used, so every replica crashed | Commands and closes read the data with one function, against every known task, whose indices hold in each version. The sequence now works and is not refused, also after a rollback | [test_named_gate_data_suits_a_version_with_numbered_classes](../tests/coordinator/api/test_publishing.py) | Crashes the replica on 0.2.0 |
| K5 | A step of one or two boxes reached every box | Decided at every close, for the stable model too; a private variant never becomes public | [test_a_step_of_two_boxes_reaches_no_third](../tests/learning/test_closing.py), [TestLifecycle](../tests/learning/test_lifecycle.py) | Not run on 0.2.0. The fleet's size is the boxes that the replica knows of. Three contributors count as three even if one has little weight |
| K6 | A restore expired every untrained variant | Variants no longer expire | [test_a_restore_keeps_the_variants_that_the_next_round_does_not_train](../tests/learning/test_closing.py) | Not run on 0.2.0 |
| K7 | A signature from a restored copy of the fleet halted the original | The signature names the restore | [test_signature_from_a_restore_drill_does_not_halt_the_original_fleet](../tests/coordinator/test_witness.py) | Halts 0.2.0. Left: a signature that a 0.2.0 drill has already issued still counts, and the box keeps the drill's higher version until it is reset |
| K8 | After `publish --force`, a rebooted 0.1.0 box refused everything, against the docs; `rollback` skipped the check | `rollback` has the check and `--force`. The refusal and the docs say what a reboot does | [test_a_rollback_to_tasks_that_an_old_box_cannot_load_needs_force](../tests/coordinator/api/test_publishing.py) | Fails on 0.2.0. Left: such a box still refuses after a reboot with no floor, since naming an older version to it could break P3. Two real 0.1.0 boxes behaved as the refusal says |
| K9 | Every accept raised on conda-forge's Python | The listener has Linux's constant | [test_server_needs_no_constant_that_conda_forges_python_lacks](../tests/coordinator/transport/test_transfers.py) | Fails on 0.2.0. On conda-forge's Python 3.11, `up` hangs with 0.2.0 and is ready now |
| K10 | etcd 3.6 and 3.7 were refused, and `install-etcd.sh` exited 0 beside them | The script installs an accepted etcd or fails, and `make` puts it first on `PATH` | [test_install_script_succeeds_only_with_an_accepted_etcd](../tests/coordinator/consensus/test_stores.py) | Fails on 0.2.0. **Left: 3.6 and 3.7 are still refused.** Neither could be installed to test: the conda-forge packages at hand end at 3.4.16, and Debian unstable at 3.5.30 |
| W1 | A module that caches a tensor was served with the initial weights' cache | Every pass gets a fresh module | [test_every_version_is_served_and_trained_with_its_own_weights](../tests/learning/test_served_weights.py) | Seen failing on 0.2.0, also for closures and aliases. 15 timm architectures pass `benchmarks/models/architectures.py` |
| W2 | The ONNX graph was compared with PyTorch only on the first weights | Every version is compared with a fresh module, and INT8 with the quantised graph; PyTorch or float32 serves on a mismatch | [test_every_version_is_served_and_trained_with_its_own_weights](../tests/learning/test_served_weights.py), [test_an_int8_version_whose_graph_is_stale_is_served_by_pytorch](../tests/learning/test_served_weights.py) | Seen failing on 0.2.0. The check is one probe row, so it misses a branch that this row does not reach |
| W3 | A mask of 0 and 1 was read as class indices | Booleans are a mask; an ambiguous list is refused; a CSV column of masks is read as masks | [test_label_with_two_meanings_is_refused](../tests/learning/test_task_kinds.py), [test_a_column_of_masks_is_told_from_one_of_indices](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| W4 | Numeric class names were read as indices | Names in a CSV column; otherwise refused. Metadata shows names | [test_numbers_are_the_names_of_a_models_classes_or_are_refused](../tests/learning/test_image_datasets.py), [test_metadata_routes_show_class_names](../tests/box/serving/test_tasks.py) | Seen failing on 0.2.0's code. Gate data that a fleet already stores is not questioned |
| W5 | The newest frame got a repeated id's label | One matcher compares the frames, in memory and on disk | [test_repeated_id_is_ambiguous_unless_its_frames_are_equal](../tests/box/serving/test_labels.py) | Seen failing on 0.2.0's code. A repeat of a forgotten id cannot be seen |
| W6 | A dropped label could not be retried | Only an accepted label consumes its answer | [test_dropped_label_is_applied_whole_by_a_retry](../tests/box/serving/test_labels.py) | Seen failing on 0.2.0's code |
| W7 | `fit` forgot classes, or wrote the same model | Both need `--force`; `--refit-heads`; a paired comparison | [test_fit_needs_force_to_forget_classes_or_learn_nothing](../tests/cli/test_initial_model.py) | Seen failing on 0.2.0's code |
| W8, and W7's `publish` | `publish` compared accuracies from different data, and accepted any model | Both models answer the same rows. One near chance or clearly worse needs `--force`, also as a canary and at `promote` | [test_publish_compares_on_the_present_data_and_a_bad_model_needs_force](../tests/coordinator/api/test_publishing.py) | Fails on 0.2.0 |
| W9 | A model at chance became version 1 | It needs `--force`; training restarts once at 0.0004 | [test_version_1_near_chance_needs_force](../tests/cli/test_initial_model.py) | Seen failing on 0.2.0's code for the refusal. The stall at 0.003 did not reproduce on four transformers, so the restart is tested only with a diverging rate |
| W10 | A layer that started near zero hardly trained; at exactly zero its first step had no limit | A backbone layer's trust region has a floor | [test_a_layer_that_starts_near_zero_takes_steps_of_an_ordinary_length](../tests/learning/test_optimizer.py) | Reproduced with 0.2.0's optimiser (0.001 against 7), and the test fails without the floor. A model that trains scales cannot grow a zero layer |
| W11 | `squeeze()` broke one-frame requests; a discarded result broke training | The row axis is restored, and one row is checked at start; only calls that reach the features are factored | [test_a_module_that_fails_on_one_row_is_refused](../tests/learning/test_served_weights.py), [test_traced_gradients_equal_autograd](../tests/learning/test_torch_training.py) | Seen failing on 0.2.0's code |
| W12 | INT8 saturated in light that it was not calibrated on, skipped `MatMul`, and said nothing | Ranges cover varied lighting, rounding keeps each filter's sum, dense layers on tokens are quantised, and the gain is printed | [test_ranges_hold_in_light_that_the_calibration_lacked](../tests/learning/test_int8.py), [test_dense_layers_on_tokens_are_quantized](../tests/learning/test_int8.py) | The first fails with the varied lighting switched off; not run on 0.2.0, whose interface differs. Before scales are trained INT8 loses up to 2 points in a drift. Ranges stored by 0.2.0 stay until `fit --precision auto` |
| W13 | Served probabilities were overconfident | Training has no temperature | [test_served_probabilities_match_the_frequency_of_noisy_labels](../tests/learning/test_optimizer.py) | Fails with the temperature put back. It costs small models 1.2 points in `two_drifts`. Weights that 0.2.0 trained stay overconfident until they are trained further |
| W14 | Stored frames: clock, damaged index, full disk | The oldest plausible time decides; an unknown header takes the file's time; opening is retried | [test_boot_at_1970_does_not_expire_the_frames](../tests/box/storage/test_frames.py) and the three after it | Seen failing on 0.2.0's code. The full disk is an injected ENOSPC. A clock wrongly far ahead still expires earlier boots' frames |
| W (unconfirmed) | Latency was not calibrated again when the precision changed | The box drains, measures and then swaps | [test_latency_is_calibrated_again_when_the_precision_changes](../tests/box/serving/test_model_loading.py) | Confirmed on 0.2.0's code: a 504 |
| W (unconfirmed) | An exception of ONNX Runtime in a load was not caught | The box keeps its version, and logs it | [test_box_keeps_its_version_if_the_runtime_raises](../tests/box/serving/test_model_loading.py) | Confirmed on 0.2.0's code |
| I1 | Split directories became classes | Refused, also as `train2017/` and `val2017/`, as is any layout with two possible levels | [test_directories_that_are_not_plainly_classes_are_an_error](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| I2 | An unclosed quote swallowed rows | A quoted cell must not contain a row | [test_an_invalid_table_names_the_cause](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| I3 | Other image formats and first rows vanished | Every file is read, reported or an error; the header is the row least like data | [test_every_file_in_a_class_directory_is_read_or_reported](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code. Left: a first row with no image, whose labels no other row has, can still pass for the header |
| I4 | A missing file matched its namesake | Every row must drop the same prefix, and all or none may be found in a subdirectory | [test_an_invalid_table_names_the_cause](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| I5 | Junk or doubled classes | One reader of collections, one normal form of names; -1 and 1, and pieces with unbalanced brackets, are refused | [test_common_ways_of_saving_a_table_give_the_same_data](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| I6 | 10-bit values became black | Refused below a peak of 4,096, in PNG and TIFF | [test_10_bit_values_in_a_16_bit_image_are_an_error](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code. 14-bit values pass, at a quarter of the brightness, and a true 16-bit frame that is darker than 6% is refused |
| I7 | Windows paths took quadratic time | An index of suffixes | [test_paths_of_another_machine_are_found_among_files_with_one_name](../tests/learning/test_image_datasets.py) | The test checks the result only. 20,000 rows: 39 s, and 38 s with relative paths. Not timed on 0.2.0 |
| I8 | Malformed EXIF failed the image | It is ignored | [test_malformed_exif_does_not_hide_good_pixels](../tests/learning/test_image_datasets.py) | Seen failing on 0.2.0's code |
| I9 | A wrapped network's or a tied checkpoint was "missing" tensors | A prefix on either side, and any name of a tied tensor | [test_a_checkpoint_of_a_wrapped_or_tied_network_is_read](../tests/learning/test_served_weights.py) | Seen failing on 0.2.0 |
| I10 | Nested BYTES data got 400; `/config` declared `label` as `[n, 1]` | Both nestings are accepted; `label` has `dims: []` | [test_json_carries_a_file_as_base64](../tests/box/serving/test_encoded_images.py), [test_configuration_route](../tests/box/serving/test_tasks.py) | Cause read in 0.2.0's code; the tests were not run against it |
| I11 | A cgroup v1 quota was ignored | Both versions are read | [test_cgroup_quota_limits_the_core_count](../tests/common/test_cores.py) | Tested on files only; no cgroup v1 host was at hand |
| O1 | The dashboard showed a wrong credential as in use | It asks `GET /v1/credential` at each refresh | [test_operator_finds_a_box_rolls_back_and_resumes](../tests/coordinator/api/test_dashboard_operations.py) | Fails on 0.2.0 |
| O2 | `explain` called a dead box online, and blamed boxes for a round that a rollback ended | One threshold of silence, from the report interval. A command's skip is named, and lists no box as absent | [test_a_box_that_missed_two_reports_adds_no_rate_and_is_offline](../tests/coordinator/monitoring/test_monitor.py), [test_a_round_that_a_rollback_ended_blames_no_box](../tests/coordinator/api/test_inventory.py) | Both fail on 0.2.0. A box that dies within 25 s of the close is `no_attempt`, whose text no longer says that it was online |
| O3 | The page could not roll back to version 1 | A field for any version | [test_operator_finds_a_box_rolls_back_and_resumes](../tests/coordinator/api/test_dashboard_operations.py) | Fails on 0.2.0, at O1's step |
| O4 | A command's message outlived its cause | It goes when the fleet's state contradicts it, or after 30 s | [test_dashboard_shows_a_fleet_of_6000_boxes](../tests/coordinator/monitoring/test_dashboard.py) | Fails on 0.2.0 |
| O5 | The Late chart missed bursts, a restart forgot late boxes, and dead boxes kept their rates | The chart follows the counter; the last reports keep the time of lateness; silent boxes count as trouble | [test_late_requests_between_two_samples_appear_in_the_chart](../tests/coordinator/monitoring/test_monitor.py), [test_a_restarted_replica_remembers_late_boxes](../tests/coordinator/monitoring/test_monitor.py) | Both fail on 0.2.0. A dead box's rates still count for 25 s |
| O6 | A box that never trained was `serving` | The state `not_learning`, and a warning with the cause | [test_status_warns_of_a_box_whose_updates_are_refused](../tests/coordinator/api/test_inventory.py) | Fails on 0.2.0 |
| O7 | `served` covered a dead box's time; `tag` made phantom boxes | The agent keeps a provisional end; `tag` checks the id as `revoke` does | [test_period_of_a_crashed_box_ends_when_it_was_last_alive](../tests/box/storage/test_swap_log.py), [test_tag_refuses_an_id_that_no_box_has](../tests/coordinator/api/test_inventory.py) | Both fail on 0.2.0; the first only because a function's signature changed |
| O8 | No filter or count by variant, errors with no count, a narrow verdict, a cursor that took the next point | Each as named | [test_boxes_names_the_alarm_and_the_last_switch](../tests/coordinator/api/test_inventory.py), [test_report_draws_every_series_and_keeps_text_as_text](../tests/harness/results/test_report.py) | The second fails on 0.2.0 |
| O9 | `simulate --policy oracle` reported "P4 BROKEN" | The check that only updates change a model skips the simulator's oracle, which trains centrally | [test_the_oracle_keeps_the_promises](../tests/harness/simulation/test_simulation.py) | Seen failing without the fix |
| V1 | A box that boots at night never got a variant | Labels are judged against the gate's accuracy on their task | [test_a_drift_that_the_box_starts_in_is_detected](../tests/scheduling/test_detection.py) | [variants.md](variants.md) has the real run. Needs gate data. With the perceptron, such a box still ends [4 to 15 points behind](variant-rules.md#not-solved) one that meets the drift later |
| V2 | A rise from 27% to 46% went unnoticed | The same | [test_a_rise_is_detected](../tests/scheduling/test_detection.py) | Tested on a stream of labels, not with MobileNetV3 |
| V3 | Boxes were worse than `frozen` after a drift ended | A signature of the frames returns each camera within seconds | [test_inputs_alone_end_a_drift_and_find_its_variant_again](../tests/learning/test_selection.py) | `drifts_end`: 0.2.0 loses 4-7 points in the simulator; 15-27 was not reproduced |
| V4 | Boxes returned to the stable model in mid-drift | It is not tried while the signature rules it out, and must tie twice at its old level | [test_a_box_stays_on_its_variant_in_mid_drift_and_tries_every_30_s](../tests/learning/test_selection.py) | |
| V5 | `no_free_variant` for up to a day | An unused variant gives way to any group | [test_two_boxes_take_the_number_of_a_drift_that_has_ended](../tests/learning/test_closing.py) | |
| V5 (review) | In an early round, a few boxes could evict a variant that many serve | The close counts the boxes that report serving it | [test_a_variant_is_in_use_while_boxes_serve_it_even_if_they_upload_nothing](../tests/learning/test_closing.py) | Found by reading |
| V6 | Alarms from a steady 80% error, or from late labels | No ceiling on the expected error; a label older than the newest labelled version is ignored | [test_a_steady_error_rate_rarely_alarms](../tests/scheduling/test_detection.py), [test_late_labels_for_another_model_raise_no_alarm](../tests/learning/test_selection.py) | Late labels do count while no newer version has had one, or a delay of over a round would disable detection |
| V6 (review) | Founders alarmed on their own new variant, and split it into private ones | A variant offers no error rate until boxes have served it | [test_a_variant_offers_an_error_rate_only_once_boxes_have_served_it](../tests/learning/test_closing.py) | Seen on three real boxes |
| V7 | A moving class mix was taken for a drift | Partly fixed. Nothing is restyled before an alarm, and the detector allows a box 15% fewer correct answers than the gate's data has | [test_a_class_mix_that_moves_the_error_by_10_points_is_rarely_a_certain_drift](../tests/scheduling/test_detection.py) | The test bounds only certain alarms. Since [the errors by class were deleted](variant-rules.md#deleted), a mix that moves the error between 10% and 30% is alarmed 2.7% of the time, and a move from 5% to 50% is taken for a drift. See `ordinary_day` in docs/policies.md |
| V8 | A drifted box's other tasks lost up to 18 points | Clean cameras stay on the stable model unless the gate finds the variant harmless | [test_a_clean_camera_gets_the_stable_model_beside_a_variant](../tests/box/serving/test_lifecycle.py), [test_the_gate_says_whether_a_variant_harms_the_other_tasks](../tests/learning/test_closing.py) | A batch with no spare time still uses the variant: a third of those requests at a budget of 350 |
| V8 (review) | A clean camera lost up to 11 points on a variant of several tasks, or stayed on a harmless one after its drift | A camera's own labels or inputs keep it on the stable model | [test_a_box_joins_a_variant_of_two_tasks_with_only_its_drifted_camera, test_each_camera_follows_its_own_inputs](../tests/learning/test_selection.py) | Seen failing. A founder's or a rebooted box's cameras still all move |
| V9 | Rounds were skipped over 4-6 rows of 500 | The shortest step is refused only if a paired test confirms the loss | [test_the_gate_refuses_a_loss_of_six_rows_in_500_only_if_it_is_no_noise](../tests/learning/test_aggregation.py) | |
| V10 | Nothing showed an alarm | Log events, box metrics and report fields | [test_an_alarm_and_a_switch_are_logged_and_reported_with_no_trainer](../tests/box/agent/test_variants.py) | |
| S1 | A JPEG overload fell to no answers | An image is admitted on its header, and decoded with its batch | [test_overload_of_images_keeps_the_decoder_busy_and_none_late](../tests/scheduling/test_inline_batches.py), [test_box_keeps_most_of_its_peak_and_recovers_in_time](../tests/harness/checks/test_throughput.py) | 1080p at 150, 300 and 600/s: 69, 13 and 0.5 answers/s on 0.2.0; 142, 132 and 123 now |
| S2 | After a pause, new requests queued behind dead ones | Late connections stay out of the loop's queue, and are read at 320/s | [test_requests_that_arrive_after_a_pause_overtake_its_expired_connections](../tests/box/serving/test_lifecycle.py) | **Partly fixed.** Five throttled boxes on one core: 70-459 late and 0-1 lost, against 201-751 and 0-88 on 0.2.0. Seven saturate that core on both releases. Seed 531 has 166-237 late refusals (2,308 on 0.2.0, and 82 before replay), behind about 4,000 dead connections |
| S3 | A crowded host recovered in 9-10 s | A stall is forgotten after 1.25 s, and a crowded host sheds load instead of widening its margins | [test_crowded_host_sheds_quiet_boxes_first_and_recovers_within_a_second](../tests/scheduling/test_core.py), [test_box_that_is_stopped_periodically_is_on_time_after_a_second](../tests/scheduling/test_core.py) | The second test fails with the old memory of 6 s. After a hog, 1,000 real boxes answered 94% in the next second, and then over 99% |
| S4 | 504 long before the deadline | A request that is predicted to miss runs last; it expires only if an idle device at full speed could not finish it | [test_request_is_not_given_up_on_a_prediction](../tests/scheduling/test_core.py) | Seen failing on 0.2.0 |
| S5 | A light task had 13% refused | Only routes within 10% of the busiest one leave slack | [test_light_task_is_spared_beside_one_that_overloads_the_box](../tests/scheduling/test_core.py), [test_two_overloaded_tasks_get_similar_rates](../tests/scheduling/test_core.py) | Seen failing on 0.2.0. 0% refused; the tolerance is 15% again |
| S6 | Each subset of `outputs` was remembered | Every request for several tasks is one route | [test_every_subset_of_the_tasks_is_one_route](../tests/scheduling/test_core.py) | Seen failing on 0.2.0 |
| S7 | A label scanned every stored id | Sorted hashes per segment | [test_hash_index_finds_every_position](../tests/box/storage/test_frames.py) | benchmarks/box/stored_frames.py: 42 ms to 0.3 ms; opening 138 to 727 ms |
| S8 | No way to give a box its cores | Native boxes get their own by default; `--cores-per-box` | [test_native_box_has_its_cores_to_itself](../tests/cli/test_up.py) | |
| N1 | Two busy replicas took each other for unreachable | A peer that the majority needs gets 6 s | [test_busy_peer.py](../tests/coordinator/test_busy_peer.py) | No close failed with 6,000 real boxes, but those of two replicas took 13.3 and 5.7 s |
| N2 | After every replica restarted, the round began its period again | Each replica saves the deadline by its own clock | [test_restart_keeps_the_deadline_but_leaves_time_to_upload](../tests/coordinator/test_deadline.py) | 6,000 emulated boxes: all but 2 counted, 19-23 s late (118 s before). On a starved machine it was 32 s, and 17% missed the round |
| N3 | When all boxes started at once, first downloads timed out | A queued download gets 10 s for its first chunk | [test_a_queued_download_waits_longer_for_its_first_chunk](../tests/wire/test_client.py) | No first download failed with 6,000 real boxes, but 2,068 repeated their first read of the version |
| N4 | Most of a flood missed the round when the leader died | The grace is repeated while it brings updates, for up to 20 s | [test_round_timer.py](../tests/coordinator/test_round_timer.py) | 1,000 real boxes, three runs: all counted, 10-17 s after the round's end. 0.2.0 counted 727, 947 and 1,000 in 4-6 s |
| New: `restart` after `restore` | In a running local cluster, the replicas restarted with their earlier configuration and began a new fleet at version 1 | `restart` reads the file again | [test_a_replica_that_is_restarted_after_a_restore_starts_from_the_backup](../tests/cli/test_maintain.py) | Found by the independent check; the test was seen failing on main before the fix, and not run on 0.2.0 |
| New | With the second record, two replicas became ready while the only intact copy of the current model was on one that was down | A replica fetches the current version before it is ready, and waits while a silent peer may have it | [test_replicas_wait_for_the_last_copy_of_the_current_model](../tests/coordinator/test_replication.py) | Seen failing without the fix |
| New | With labels later than the label store lasts (26 s at 250 frames/s; 10 s above 600/s), a box matched no label at all | One id in 24 is kept three times as long | [test_a_sample_of_the_labels_matches_when_they_come_later_than_the_memory_lasts](../tests/box/storage/test_recent_answers.py) | 85% of labels were unknown in a real run at twice a box's capacity. Past three times that delay it is still all of them |
| New: a base file that decayed on a box | The trainer used it until the agent restarted, and one that the server rejected was replaced only at the next commit, which a frozen fleet never makes | The agent hashes the base daily, and replaces a missing or corrupt one within a round period | [test_a_corrupt_base_is_replaced_without_a_new_version](../tests/box/agent/test_base_files.py) | Both cases fail without the fix. Left: the trainer may use a corrupt base for up to a day; the server never does |
| New: a restore judged credentials too early | For a second or two, a restored replica answered 401 to enrolled boxes, which then waited a minute, and authenticated revoked credentials | It answers 503 until the restored head exists | [test_no_credential_is_judged_before_a_restore_has_written_them](../tests/coordinator/test_restore.py) | Found by the promise check; the test fails without the fix |
| New: a slow `publish` failed | "round N is already decided" when the measurement outlasted the open round | It takes the new head and keeps its measurement | [test_a_publish_that_outlasts_rounds_measures_its_model_once](../tests/coordinator/api/test_publishing.py) | The test fails without the fix |
| New | In a surge of 96 px frames every label that came 10 s late was `unknown` | The server keeps 7,500 frames | [test_the_default_size_keeps_a_surge_of_colour_frames_for_labels_that_are_20_s_late](../tests/box/storage/test_recent_answers.py) | Seen on real processes, with 0.2.0's default |

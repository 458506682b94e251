/*
 * hot.ld
 *		Has the linker put the functions that every transaction runs side by side.
 *
 * A busy server has many backends, and each starts its statement with cold caches.  Our hooks do next to
 * nothing for an ordinary statement, but they lay on dozens of pages, and fetching those was most of their cost.
 * The list is from a profile of the workload "payments".  A name that is missing or stale costs only speed.
 */
SECTIONS
{
	.text.hot :
	{
		*(
			.text.add_participant .text.before_commit .text.begin_statement .text.believed_time .text.capture
			.text.check_permissions .text.check_stored_row .text.confirm .text.guard_call .text.is_evaluating .text.land
			.text.log_old_values .text.make_synchronous .text.object_access .text.observe .text.on_check_permissions
			.text.on_executor_run .text.on_executor_start .text.on_object_access .text.on_process_utility .text.on_release
			.text.on_transaction_event .text.own_schema .text.process_utility .text.release_mine* .text.run .text.take_off
			.text.tm_await_ceiling .text.tm_check_catalog_writes .text.tm_may_swell .text.tm_clock_next .text.tm_clock_observe
			.text.tm_clock_peek .text.tm_clock_shown .text.tm_clock_visible .text.tm_decision_forget .text.tm_decision_pending
			.text.tm_decision_write .text.tm_fence_check .text.tm_fence_verdict .text.tm_finish_begin .text.tm_finish_end
			.text.tm_forget_writes .text.tm_gid_home_length .text.tm_has_planned_check .text.tm_has_replica .text.tm_in_gate
			.text.tm_is_schema_change .text.tm_is_stalled .text.tm_layout .text.tm_monotonic .text.tm_nextval_check
			.text.tm_nextval_forget .text.tm_node_after_commit .text.tm_node_before_commit .text.tm_node_here
			.text.tm_node_is_named .text.tm_node_require .text.tm_note_write .text.tm_open_epoch .text.tm_order_begin
			.text.tm_own_table .text.tm_prepared_after_transaction .text.tm_prepared_before_prepare
			.text.tm_prepared_begin_finish .text.tm_prepared_end_finish .text.tm_prepared_name .text.tm_put_old_values
			.text.tm_put_uvarint .text.tm_receipt_ask .text.tm_receipt_give .text.tm_replicated_lsn
			.text.tm_statement_evaluates_on_standby .text.tm_statement_in_progress .text.tm_treatment_of .text.tm_writes
			.text.transaction_event .text.update_row .text.watch
		)
	}
}
INSERT BEFORE .text;

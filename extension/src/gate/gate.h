/*
 * gate.h
 *		The one way in which Tidemark runs an application's code.
 *
 * Tidemark's sessions belong to a superuser and pass the fence.  Storing a row
 * or repeating a statement can call whatever an application has put into an
 * index, a check, a default or a domain.  Between tm_gate_enter and
 * tm_gate_leave such code runs as an ordinary role, with tidemark.internal off.
 * It can compute and read, for a limited time, and can do nothing else.
 *
 * gate.c		entering and leaving
 * rules.c		what is refused inside
 * calls.c		the time limit, and the net under calls that missed the gate
 * own_schema.c	tells our schema from one that an application has given its name
 * probe.c		asks a CHECK constraint about a value
 * quiet.c		keeps what an error quotes out of the server's log
 * settings.c	the settings that an owner's code expects
 */
#ifndef TIDEMARK_GATE_H
#define TIDEMARK_GATE_H

#include "nodes/pg_list.h"

#include "tidemark.h"

struct QueryDesc;

/* What an option of a foreign object is, in a restore that lacks the key to its value. */
#define TM_SEALED_VALUE "<sealed>"

/*
 * Each of these returns a handle for tm_gate_leave, which also undoes every
 * change of a setting since.  They nest.  After an error the abort of the
 * transaction or subtransaction leaves the gate, so no PG_TRY is needed.
 */
extern int	tm_gate_enter(Oid role);
extern void tm_gate_leave(int handle);

/* As tm_gate_enter, for a caller that chooses the login itself: before, or with the second. */
extern int	tm_gate_enter_logged_in(Oid role);
extern void tm_gate_take_login(Oid role);

typedef struct TmLogin
{
	Oid			role;
	bool		is_superuser;
} TmLogin;

extern TmLogin tm_set_login(TmLogin login);

/* Inside the gate: gives some work the time limit of one call. */
extern void tm_gate_call(void (*work) (void *), void *arg);

/* Steps outside again, to run SQL of Tidemark's own.  It changes no role. */
extern int	tm_gate_suspend(void);

/*
 * Lets one utility statement run inside the gate that was entered last, with
 * its subcommands and, if it has one, its extension's script.  "tree" must be
 * the very node that ProcessUtility is then given.  The functions that the
 * statement calls stay confined.
 */
extern void tm_gate_permit(Node *tree);

extern bool tm_in_gate(void);
extern bool tm_gate_is_idle(void);

/* The rules inside, so that the primary can refuse a schema change that would break them. */
extern bool tm_gate_allows_statement(Node *tree);
extern bool tm_gate_forbids_builtin(Oid function);
extern bool tm_validates_foreign_key(struct QueryDesc *query);

/*
 * The search path, time zone and custom settings that a new session of this
 * role would have, as DefElems.  If "schema" is valid it is searched after the
 * role's own, the path means the same whoever uses it, and it prefers no temporary object.
 */
extern List *tm_settings_of_role(Oid role, Oid schema);

/* Puts such settings in force until the gate is left. */
extern void tm_gate_take_settings(List *settings);

/* The setting tidemark.internal: this session is Tidemark's own.  It is off inside the gate. */
extern bool tm_internal;

/* Counts the changes to functions that this backend has heard of. */
extern uint64 tm_function_changes;

/* The extension's schema, or InvalidOid if this database lacks the extension.  Never look it up by its name alone. */
extern Oid	tm_own_schema(void);

/* The setting tidemark.blank_calls: see calls.c. */
extern bool tm_calls_are_blank(void);

/* Runs work in a subtransaction, and gives false if it failed: see attempt.c. */
extern bool tm_attempt_code(void (*work) (void *), void *arg);

/* The rest is for the files of gate/, and for tidemark.c. */
extern void tm_gate_init(void);
extern void tm_gate_rules_init(void);
extern void tm_gate_calls_init(void);
extern void tm_gate_settings_init(void);
extern void tm_own_schema_init(void);
extern void tm_quiet_init(void);
extern bool tm_is_confined_outside_gate(void);
extern Node *tm_gate_permitted(void);
extern bool tm_gate_is_open_to_script(void);
extern bool tm_gate_runs_for_statement(struct QueryDesc *query);
extern bool tm_has_our_rights(void);
extern bool tm_in_gated_call(void);
extern struct TypeCacheEntry *tm_load_domain_blank(Oid domain, bool *spoiled);
extern void tm_gate_note_path(const char *path);
extern void tm_gate_restore_path(void);
extern void tm_gate_tighten(void);

/* calls.c */
extern void tm_gate_run_query(ExecutorRun_hook_type run, TM_EXECUTOR_RUN_PARAMETERS);

/* gate.c */
extern void tm_gate_on_transaction(XactEvent event);

/* rules.c */
extern void tm_gate_before_query(QueryDesc *query);

#endif							/* TIDEMARK_GATE_H */

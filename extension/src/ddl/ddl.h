/*
 * ddl.h
 *		What capturing and replaying a schema change have in common: the statement in progress, which
 *		objects are replicated, and the locks that put changes in order.
 *
 * docs/reference/schema-changes.md describes the result.
 */
#ifndef TIDEMARK_DDL_H
#define TIDEMARK_DDL_H

#include "catalog/objectaddress.h"
#include "fmgr.h"
#include "lib/stringinfo.h"
#include "nodes/plannodes.h"
#include "storage/lockdefs.h"
#include "utils/array.h"
#include "utils/jsonb.h"

#include "tidemark.h"

#define NOTES_POLL_MS		20
#define NOTES_TIMEOUT_MS	5000

/* Where an object lives.  These are bits: a statement can name several. */
#define TM_REPLICATED	0x01
#define TM_LOCAL		0x02	/* temporary, excluded, or Tidemark's own */

/* What the primary does with a kind of utility statement. */
typedef enum TmTreatment
{
	TM_CAPTURE,					/* logs it, unless it turns out to concern only local objects */
	TM_PASS,					/* just runs it */
	TM_REFUSE
} TmTreatment;

/* One utility statement in progress. */
typedef struct TmStatement
{
	Node	   *tree;			/* our own copy */
	char	   *sql;
	int			location;		/* of sql in the string that was parsed */
	char	   *environment;	/* JSON members: role, settings and time */
	bool		may_replicate;	/* we have prepared for that */
	bool		has_lock;		/* it has taken the one for schema changes */
	int			scope;			/* of the objects that it names */
	int			touched_scope;	/* of those that it altered or dropped */
	List	   *created;		/* ObjectAddress */
	List	   *altered;		/* ObjectAddress */
	int			dropped_constraints;	/* replicated ones */
	FmgrInfo   *event_trigger;	/* the one that it has fired and that is running */
	char	   *nested_deed;	/* the first change that one of its expressions made */
	bool		standard_strings;	/* the value of standard_conforming_strings that its text was read with */
	List	   *read_settings;	/* the names of the custom settings that its expressions read */
	bool		loaded_function;	/* from now on, a name may come from a function's body */
	char	   *first_definition;	/* of the index that it builds concurrently */
	char	   *table_sql;		/* makes the table that its query made, as it was before any event trigger */
	Oid			tablespace;		/* of that table */
	char	   *former_version; /* of the extension that it updates */
	List	   *half_detached;	/* tables, when it began */
	List	   *half_detached_reached;	/* those of which it dropped or altered a part */
	List	   *also_dropped;	/* names of those that it dropped */
	List	   *widened;		/* tables that it may give birth values; see births.c */
	char	   *births;			/* those values, as a JSON object of literals */
	List	   *records;		/* what the standby must run, as JSON */
} TmStatement;

/*
 * What becomes one 'S' message: a statement, and any that its event triggers
 * run.  Lists of relations hold OIDs.
 */
typedef struct TmChange
{
	MemoryContext memory;
	List	   *statements;		/* in the order in which they took effect */
	List	   *touched;		/* relations whose definition may have changed */
	List	   *emptied;		/* tables whose rows were logged as deleted */
	List	   *unlogged_drops; /* columns whose values were not logged; see drops.c */
	List	   *retired;		/* ids, as JSON, of emptied tables that get new ones */
	List	   *generations;	/* of emptied tables whose rows were not logged; see generation.c */
	List	   *births;			/* of the columns that it added; see births.c */
	List	   *script_rows;	/* what small emptied tables held before a script; see scripts.c */
	List	   *held;			/* tables whose rows the output plugin holds back; see held.c */
	bool		holds_rows;		/* or leaves out */
	List	   *constrained;	/* tables that lost an index or a constraint */
	List	   *naming_types;	/* whose tables are to be emptied as soon as something is dropped */
	List	   *schemas;		/* that it has reached; see reach.c */
	List	   *schema_names;	/* theirs, since it may drop them */
	bool		unconfined;		/* it may have reached others */
	int			dropped_objects;	/* of any kind; each keeps a lock */
	Datum		invalid_indexes;	/* their names beforehand, or 0 */
	SubTransactionId newest_subxact;	/* that the above depend on */
	bool		drops_named_object; /* one that a regclass or its kin could name */
	bool		drops_mapping;	/* a user mapping; see revoking.c */
	bool		broken;			/* part of it was rolled back */
	bool		warned;			/* that it logs the rows of a large table */
	bool		logged;
} TmChange;

typedef struct TmArgument
{
	Oid			type;
	Datum		value;
} TmArgument;

/* current.c */

/* The innermost ones in progress.  While replaying there is no change. */
extern TmChange *tm_change;
extern TmStatement *tm_statement;
extern bool tm_runs_a_query(TmStatement *outer);
extern bool tm_is_evaluating(void);
extern bool tm_is_captured(void);
extern TmStatement *tm_statement_in_progress(void);
extern bool tm_awaits_identity(Oid relid);
extern bool tm_statement_evaluates_on_standby(void);
extern void tm_note_function_loaded(void);
extern void tm_run_replayed(TmStatement *replayed, PlannedStmt *plan, const char *sql);

/* known.c */
extern TmTreatment tm_treatment_of(Node *tree);
extern bool tm_is_schema_change(Node *tree);

/* locks.c */
extern bool tm_lock_roles(LOCKMODE mode, bool wait);
extern void tm_lock_schema_changes(void);
extern bool tm_try_lock_schema_changes(void);
extern void tm_unlock_schema_changes(void);
extern void tm_share_roles(void);
extern void tm_unshare_roles(void);
extern void tm_await_logged_role(Oid role);

/* needed_rights.c */
extern void tm_needed_rights_init(void);

/* own_rights.c */
extern bool tm_is_own_grant_target(GrantStmt *grant, Node *object);
extern List *tm_fit_grant(GrantStmt *grant);

/* query.c */
extern bool tm_in_helper;
extern Datum tm_query(const char *sql, bool read_only, int nargs, TmArgument *args);
extern List *tm_oids_of(Datum array);
extern List *tm_query_oids(const char *sql, Oid argument);
extern void tm_note_replicated_role(const char *name);
extern TmArgument tm_address_array(List *addresses, bool classes);

/* reading.c */
extern List *tm_parse_with(const char *sql, bool standard_strings);
extern bool tm_has_standard_strings(TmStatement *statement);
extern List *tm_set_clauses(Node *tree);
extern List *tm_clauses_from_current(Node *tree);
extern void tm_give_value(VariableSetStmt *clause, char *value);

/* recoded.c */
extern bool tm_index_uses_code(Oid index);
extern void tm_note_code_change(Oid class, Oid object, bool is_new);
extern void tm_forget_changed_code(void);
extern void tm_forget_expressions(Oid relid, LOCKMODE lockmode);
extern void tm_renew_own_indexes(void);
extern void tm_recoded_init(void);
extern void tm_recoded_on_transaction(XactEvent event);

/* refusal.c */
extern void tm_check_foreign_key(Oid referring, Oid referred);
pg_noreturn extern void tm_refuse(const char *what, const char *detail, const char *hint);
extern const char *tm_require_utf8(const char *json);

/* retyped.c */
extern void tm_allow_new_label(AlterEnumStmt *alter);
extern void tm_allow_new_shape(Oid relid);
extern bool tm_has_new_shapes(void);
extern void tm_protect_indexes(Oid relid);
extern void tm_protect_indexes_early(Oid relid);
extern void tm_note_lost_field(Oid relid);
extern void tm_note_retyped_column(Oid relid, AttrNumber column);
extern void tm_hide_past_of_narrowed_types(int64 u);

/* scope.c */
extern List *tm_target_relations(Node *tree);
extern bool tm_is_built_in(Oid class, Oid object);
extern PartitionCmd *tm_partition_command(Node *tree);
extern bool tm_has_subcommand(Node *tree, AlterTableType type);
extern bool tm_has_option(List *options, const char *name);
extern bool tm_is_concurrent(Node *tree);
extern bool tm_names_only_local_relations(Node *tree);
extern void tm_pin_target_schemas(Node *tree);
extern int	tm_statement_scope(Node *tree);
extern int	tm_object_scope(Oid class, Oid object);
extern Oid	tm_owner_of(Oid class, Oid object, Oid *owner_class);
extern Oid	tm_schema_of(Oid class, Oid object);
extern int	tm_name_scope(RangeVar *name);
extern List *tm_dependencies_of(Oid class, Oid object);
extern List *tm_types_needing(Oid function);
extern bool tm_is_serial(TypeName *type);

/* scripts.c */
extern const char *tm_scripted_extension(Node *tree);
extern void tm_adapt_script_statement(Node *tree);
extern void tm_check_script_statement(Node *tree);
extern void tm_check_script_relation(Oid relid);
extern bool tm_is_local_script(void);
extern void tm_keep_rows_for_script(TmChange *change, Oid relid);
extern void tm_put_script_rows(StringInfo json, TmChange *change);
extern void tm_load_script_rows(int64 id, const char *base64);
extern char *tm_extension_version(const char *name);
extern void tm_adopt_extension_version(const char *name, const char *version);
extern char *tm_swap_default_search_path(const char *path);
extern void tm_trust_foreign_keys(Node *tree);
extern void tm_clear_table(Oid relid);

/* tablespaces.c */
extern const char *tm_default_tablespace(const char *name);
extern void tm_adapt_tablespaces(Node *tree);

#endif							/* TIDEMARK_DDL_H */

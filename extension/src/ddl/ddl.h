/*
 * ddl.h
 *		Capturing schema changes on the primary, and replaying them.
 *
 * capture.c	the hooks, which follow each statement
 * known.c		the list of statements, and what becomes of each
 * scope.c		which objects are replicated
 * refuse.c		those that the standby could not repeat exactly
 * subscription.c	and one that comes without a statement
 * strays.c		and tables that do, and writes to them
 * partitions.c	and partition keys that go by OIDs
 * catalogs.c	and writes to the system catalogs
 * members.c	and changes to the objects of an extension
 * detaching.c	statements that meet a partition which is half detached
 * elsewhere.c	changes to roles that are made from another database
 * nested.c		functions that change something in the middle of a statement
 * scripts.c	the scripts of extensions, which run on both sides
 * images.c		logs the rows that a statement adds, removes or alters
 * held.c		puts rows that may name its objects behind it
 * record.c		writes a change as JSON, and logs it
 * builds.c	keeps others from committing while a concurrent build ends
 * reading.c	how its text was read
 * replay.c		runs that JSON on the standby, as its original role
 * adapt.c		what a statement needs changed to run there
 * restoring.c	and in a restore
 * temporary.c	ends the sessions whose temporary objects are in its way
 * alias.c		lets it call the database by the primary's name
 * pairing.c	in which order it meets equal partitioned indexes
 * tablespaces.c	where it puts relations there
 * contents.c	empties unlogged tables and materialized views on a former primary
 * retyped.c	lets a transaction store values of a type that it has changed
 * former.c		reads a table at a sync point without its row type
 * query.c		calls the helpers that are written in SQL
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

#include "compat.h"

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
	int			scope;			/* of the objects that it names */
	int			touched_scope;	/* of those that it altered or dropped */
	List	   *created;		/* ObjectAddress */
	List	   *altered;		/* ObjectAddress */
	int			dropped_constraints;	/* replicated ones */
	FmgrInfo   *event_trigger;	/* the one that it has fired and that is running */
	char	   *nested_deed;	/* the first change that one of its expressions made */
	bool		reads_settings; /* one of its expressions called current_setting() */
	bool		loaded_function;	/* from now on, a name may come from a function's body */
	char	   *first_definition;	/* of the index that it builds concurrently */
	char	   *table_sql;		/* makes the table that its query made, as it was before any event trigger */
	Oid			tablespace;		/* of that table */
	char	   *former_version; /* of the extension that it updates */
	List	   *half_detached;	/* tables, when it began */
	List	   *half_detached_reached;	/* those of which it dropped or altered a part */
	List	   *also_dropped;	/* names of those that it dropped */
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
	List	   *retired;		/* ids, as JSON, of emptied tables that get new ones */
	List	   *script_rows;	/* what small emptied tables held before a script; see scripts.c */
	List	   *held;			/* tables whose rows the output plugin holds back; see held.c */
	bool		holds_rows;		/* or leaves out */
	List	   *constrained;	/* tables that lost an index or a constraint */
	List	   *naming_types;	/* whose tables are to be emptied as soon as something is dropped */
	int			dropped_objects;	/* of any kind; each keeps a lock */
	Datum		invalid_indexes;	/* their names beforehand, or 0 */
	SubTransactionId newest_subxact;	/* that the above depend on */
	bool		drops_named_object; /* one that a regclass or its kin could name */
	bool		broken;			/* part of it was rolled back */
	bool		logged;
} TmChange;

/* current.c: the innermost ones in progress.  While replaying there is no change. */
extern TmChange *tm_change;
extern TmStatement *tm_statement;
extern bool tm_runs_a_query(TmStatement *outer);
extern bool tm_is_evaluating(void);
extern bool tm_lock_roles(LOCKMODE mode, bool wait);
extern bool tm_is_captured(void);
extern TmStatement *tm_statement_in_progress(void);
extern bool tm_awaits_identity(Oid relid);
extern bool tm_statement_evaluates_on_standby(void);
extern void tm_note_function_loaded(void);
extern void tm_lock_schema_changes(void);
extern void tm_unlock_schema_changes(void);
extern void tm_run_replayed(TmStatement *replayed, PlannedStmt *plan, const char *sql);

/* known.c */
extern TmTreatment tm_treatment_of(Node *tree);
extern bool tm_is_schema_change(Node *tree);

/* own_passwords.c */
extern void tm_check_password_change(Node *tree, bool elsewhere);
extern char *tm_hash_for_twin(Node *tree, Oid role);

/* replay.c */
extern int64 tm_replayed_batch(void);

/* rights.c */
extern void tm_note_rights_before(Node *tree, int64 u);
extern void tm_note_rights_after(Node *tree, int64 u);

/* scope.c */
extern List *tm_target_relations(Node *tree);
extern bool tm_is_built_in(Oid class, Oid object);
extern PartitionCmd *tm_partition_command(Node *tree);
extern bool tm_has_subcommand(Node *tree, AlterTableType type);
extern bool tm_has_option(List *options, const char *name);
extern bool tm_is_concurrent(Node *tree);
extern bool tm_names_only_local_relations(Node *tree);
extern int	tm_statement_scope(Node *tree);
extern int	tm_object_scope(Oid class, Oid object);
extern Oid	tm_owner_of(Oid class, Oid object, Oid *owner_class);
extern int	tm_name_scope(RangeVar *name);
extern List *tm_dependencies_of(Oid class, Oid object);

/* refuse.c */
extern void tm_check_before(TmStatement *statement);
extern void tm_check_foreign_key(Oid referring, Oid referred);
extern void tm_check_after(TmStatement *statement);
pg_noreturn extern void tm_refuse(const char *what, const char *detail, const char *hint);

/* subscription.c */
extern void tm_subscription_init(void);

/* strays.c */
extern void tm_note_new_relation(Oid relid, bool in_statement);
extern bool tm_is_stray(Relation rel);
extern void tm_check_stray_write(Relation rel);
extern void tm_strays_init(void);

/* partitions.c */
extern void tm_check_partition_keys(Oid relid);

/* catalogs.c */
extern void tm_check_catalog_writes(List *accesses);
extern void tm_check_system_relation(Oid relid);
extern void tm_refuse_collation_import(void);

/* members.c */
extern void tm_check_extension_members(Node *tree);
extern void tm_check_member_table(Relation rel);
extern void tm_check_outside_catalog(Node *tree, const ObjectAddress *address);
extern void tm_check_changed_member(Node *tree, Oid class, Oid object);

/* detaching.c */
extern List *tm_half_detached_tables(void);
extern void tm_note_half_detached(TmStatement *statement, Oid class, Oid object, int column, bool drops);
extern void tm_check_half_detached(TmStatement *statement);

/* elsewhere.c */
extern bool tm_changes_shared_objects(Node *tree);
extern void tm_begin_change_elsewhere(Node *tree);
extern void tm_end_change_elsewhere(TmStatement *statement);
extern ItemPointerData tm_database_row_version(void);
extern void tm_check_database_row(ItemPointerData before);
extern void tm_elsewhere_init(void);
extern void tm_share_roles(void);
extern void tm_unshare_roles(void);
extern void tm_log_role_changes(void);
extern void tm_await_logged_role(Oid role);
extern void tm_lock_schema_changes_when_logged(void);

/* nested.c */
extern void tm_note_nested(TmStatement *statement, const char *deed);
extern void tm_check_nested(TmStatement *statement);
extern void tm_nested_init(void);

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

/* pairing.c */
extern void tm_forget_index_order(void);

/* restoring.c */
extern Node *tm_keep_passwords(Node *tree);
extern List *tm_postpone_defaults(Node *tree);

/* temporary.c */
typedef List *(*TmReplayer) (JsonbContainer *record);

extern List *tm_replay_past_temporary_objects(TmReplayer run, JsonbContainer *record);

/* alias.c */
extern void tm_begin_alias(const char *name, Node *tree);
extern void tm_end_alias(void);

/* tablespaces.c */
extern const char *tm_default_tablespace(const char *name);
extern void tm_adapt_tablespaces(Node *tree);

/* images.c */
extern void tm_images_before_script_write(TmChange *change, Oid relid);
extern bool tm_is_serial(TypeName *type);
extern void tm_touch(TmChange *change, Oid relid);
extern void tm_images_before(TmChange *change, Node *tree);
extern void tm_images_before_drop(TmChange *change, Oid class, Oid object, int column);
extern void tm_images_before_truncate(TmChange *change, Oid relid);
extern void tm_check_names_of_dropped(TmChange *change, List *checked);
extern void tm_images_after(TmChange *change, TmStatement *statement);
extern void tm_log_rows(Oid relid, bool remove);
extern void tm_log_message(StringInfo content);

/* builds.c */
extern void tm_exclude_schema_commits(void);
extern void tm_note_logged_change(void);

/* held.c */
extern bool tm_hold_rows(TmChange *change, Oid relid);
extern void tm_release_held_rows(TmChange *change);

/* reading.c */
extern List *tm_parse_with(const char *sql, bool standard_strings);
extern bool tm_has_standard_strings(TmStatement *statement);
extern List *tm_clauses_from_current(Node *tree);
extern void tm_give_value(VariableSetStmt *clause, char *value);

/* record.c */
extern char *tm_describe_environment(TmStatement *statement);
extern void tm_note_table_from_query(TmStatement *statement);
extern void tm_note_concurrent_build(TmStatement *statement);
extern const char *tm_require_utf8(const char *json);
extern void tm_note_invalid_indexes(TmChange *change);
extern void tm_record_statement(TmChange *change, TmStatement *statement);
extern void tm_record_clustering(TmChange *change, ClusterStmt *cluster);
extern bool tm_is_secret_option(const char *name);
extern char *tm_note_of_role_change(TmStatement *statement);
extern void tm_log_change(TmChange *change);

/* adapt.c */
extern List *tm_adapt_statement(Node *tree, const char *bound);
extern void tm_look_up_column_types(Node *tree);
extern Node *tm_look_up_index_names(Node *tree, const char *sql);
extern List *tm_take_copied_indexes(TmStatement *statement);
extern void tm_trust_foreign_keys(Node *tree);
extern Node *tm_trust_checks(Node *tree, bool *mark_afterwards);
extern void tm_mark_new_checks_valid(List *created);
extern List *tm_suspend_checks(Node *tree);
extern void tm_resume_checks(List *suspended);
extern bool tm_family_has_rows(Oid relid);
extern void tm_check_local_values(Oid relid, int column);
extern void tm_clear_table(Oid relid);
extern void tm_purge_dead_rows(Node *tree);

/* retyped.c */
extern void tm_allow_new_label(AlterEnumStmt *alter);
extern void tm_allow_new_shape(Oid relid);
extern bool tm_has_new_shapes(void);
extern void tm_protect_indexes(Oid relid);
extern void tm_protect_indexes_early(Oid relid);
extern void tm_note_lost_field(Oid relid);
extern void tm_hide_past_of_narrowed_types(int64 u);

/* vacated.c */
extern void tm_vacated_init(void);
extern void tm_watch_partitioned_names(void);
extern void tm_store_vacated_names(int64 u);

/* query.c */
typedef struct TmArgument
{
	Oid			type;
	Datum		value;
} TmArgument;

extern bool tm_in_helper;
extern Datum tm_query(const char *sql, bool read_only, int nargs, TmArgument *args);
extern List *tm_oids_of(Datum array);
extern List *tm_query_oids(const char *sql, Oid argument);
extern void tm_note_replicated_role(const char *name);
extern void tm_note_former_name(Oid class, Oid object);
extern TmArgument tm_address_array(List *addresses, bool classes);

#endif							/* TIDEMARK_DDL_H */

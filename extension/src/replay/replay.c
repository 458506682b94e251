/*
 * replay.c
 *		Runs a logged schema change on the standby.
 *
 * Each statement runs inside the gate, as the role that ran it on the primary.
 */
#include "postgres.h"

#include "access/parallel.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "miscadmin.h"
#include "parser/parser.h"
#include "storage/lmgr.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"

#include "apply/apply.h"
#include "ddl/ddl.h"
#include "gate/gate.h"
#include "image/image.h"
#include "past/past.h"
#include "node/node.h"
#include "replay/replay.h"
#include "tables/tables.h"

PG_FUNCTION_INFO_V1(tidemark_apply_schema_change);

/* Does the change that is being replayed come from the archive?  See restoring.c. */
static bool restoring = false;

/* In a restore of a change that has secrets: the roles that are this server's own. */
static List *own_roles;

/* Is it an operator's replacement, which the primary never ran? */
static bool is_replacement;

/* Were the rows of some table logged as deleted before it? */
static bool empties_tables;

/* The batch of the change that is being replayed, or 0 in a restore, which keeps no history. */
static int64 replayed_batch;

/* What the primary calls the database, or NULL if the change that is being replayed does not say. */
static const char *primarys_database;

pg_noreturn static void
malformed(const char *name)
{
	ereport(ERROR,
			(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
			 errmsg("schema change has no valid \"%s\"", name)));
}

static char *
string_of(JsonbValue *value, const char *name)
{
	if (value == NULL || value->type != jbvString)
		malformed(name);
	return pnstrdup(value->val.string.val, value->val.string.len);
}

static JsonbValue *
member(JsonbContainer *object, const char *name)
{
	if (!JsonContainerIsObject(object))
		malformed(name);
	return getKeyJsonValueFromContainer(object, name, strlen(name), NULL);
}

static char *
optional_string(JsonbContainer *object, const char *name)
{
	return member(object, name) ? string_of(member(object, name), name) : NULL;
}

static JsonbContainer *
container_of(JsonbValue *value, const char *name)
{
	if (value == NULL || value->type != jbvBinary)
		malformed(name);
	return value->val.binary.data;
}

/* The values of an array that may be absent. */
static List *
elements(JsonbContainer *object, const char *name)
{
	JsonbContainer *array = member(object, name) ? container_of(member(object, name), name) : NULL;
	List	   *values = NIL;

	if (array != NULL && !JsonContainerIsArray(array))
		malformed(name);
	for (int i = 0; array != NULL && i < JsonContainerSize(array); i++)
		values = lappend(values, getIthJsonbValueFromContainer(array, i));
	return values;
}

static void
set_locally(const char *name, const char *value, GucContext context)
{
	const char *present = GetConfigOption(name, true, false);

	/* Some are costly to set: the time zone abbreviations are read from a file. */
	if (present != NULL && strcmp(present, value) == 0)
		return;

	/*
	 * A locale or an lz4 that is not installed here matters to few statements.  Neither does
	 * a text search configuration that has gone since the session chose it, nor a
	 * custom setting that a library of this server's objects to.
	 */
	(void) set_config_option(name, value, context, PGC_S_SESSION, GUC_ACTION_SAVE, true,
							 strncmp(name, "lc_", 3) == 0 || strcmp(name, "default_text_search_config") == 0 ||
							 strcmp(name, "default_toast_compression") == 0 || strchr(name, '.') != NULL ? WARNING : ERROR, false);
}

static void
take_session_user(JsonbContainer *record)
{
	char	   *session_user = optional_string(record, "session_user");

	set_locally("session_authorization", session_user ? session_user : string_of(member(record, "role"), "role"), PGC_SUSET);
}

static void
take_each_setting(JsonbValue *object)
{
	JsonbIterator *settings = JsonbIteratorInit(container_of(object, "settings"));
	JsonbIteratorToken token;
	JsonbValue	value;
	char	   *name = NULL;

	while ((token = JsonbIteratorNext(&settings, &value, true)) != WJB_DONE)
	{
		if (token == WJB_KEY)
			name = string_of(&value, "settings");
		else if (token == WJB_VALUE && strcmp(name, "default_tablespace") == 0)
			set_locally(name, tm_default_tablespace(string_of(&value, name)), PGC_USERSET);
		else if (token == WJB_VALUE)
			set_locally(name, string_of(&value, name), PGC_USERSET);
	}
}

static void
take_settings(JsonbContainer *record)
{
	take_each_setting(member(record, "settings"));
	if (member(record, "secret_settings") != NULL)
		take_each_setting(member(record, "secret_settings"));
	/* Apart from the others, because version 15 does not know it. */
	if (PG_VERSION_NUM >= 160000 && member(record, "self_grant") != NULL)
		set_locally("createrole_self_grant", optional_string(record, "self_grant"), PGC_USERSET);
	/* A body may name what is local to the primary, and was checked there. */
	set_locally("check_function_bodies", "off", PGC_USERSET);
}

/* So that 'now' in a default, or now() in a check, is what it was on the primary. */
static void
set_time(TimestampTz transaction, TimestampTz statement)
{
	int			worker = ParallelWorkerNumber;

	ParallelWorkerNumber = 0;	/* the setter is meant for parallel workers */
	SetParallelStartTimestamps(transaction, statement);
	ParallelWorkerNumber = worker;
}

/* The batch of the change that is being replayed, or 0 in a restore. */
int64
tm_replayed_batch(void)
{
	return replayed_batch;
}

/* Gives the addresses of what it created. */
static List *
run_tree(Node *tree, const char *sql, const char *dropped_constraints)
{
	RawStmt    *raw = makeNode(RawStmt);
	TmStatement *statement = palloc0(sizeof(TmStatement));
	PlannedStmt *plan;
	ListCell   *cell;

	raw->stmt = tree;
	if (!tm_is_schema_change(tree) || IsA(tree, TruncateStmt))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot replay %s as a schema change", CreateCommandName(tree))));
	if (tm_partition_command(tree) != NULL && tm_partition_command(tree)->bound == NULL)
		tm_query("SELECT tidemark.prepare_detach($1)::text", false, 1,
				 &(TmArgument) {OIDOID, ObjectIdGetDatum(RangeVarGetRelid(tm_partition_command(tree)->name, NoLock, true))});
	PushActiveSnapshot(GetTransactionSnapshot());
	plan = linitial(pg_plan_queries(pg_analyze_and_rewrite_fixedparams(raw, sql, NULL, 0, NULL), sql, 0, NULL));
	tm_run_replayed(statement, plan, sql);
	foreach(cell, tm_take_copied_indexes(statement))
		performDeletion(&(ObjectAddress) {RelationRelationId, lfirst_oid(cell), 0}, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
	PopActiveSnapshot();

	/* Of two equal indexes, a foreign key may rest on one here and on the other there. */
	if (dropped_constraints != NULL && pg_strtoint32(dropped_constraints) != statement->dropped_constraints)
		ereport(ERROR,
				(errcode(ERRCODE_TM_DIVERGED),
				 errmsg("a drop reaches %d constraints here, and %s on the primary",
						statement->dropped_constraints, dropped_constraints)));
	return statement->created;
}

/* Gives the addresses of what it created. */
static List *
run_adapted(JsonbContainer *record, Node *tree, const char *sql, bool second_try)
{
	List	   *created = NIL;
	List	   *postponed = NIL;
	List	   *suspended = NIL;
	List	   *trust;
	bool		trusts_domain = false;
	ListCell   *cell;

	/* A restore builds every index after its last statement. */
	if (IsA(tree, ReindexStmt))
	{
		if (!restoring)
			tm_repeat_rebuild((ReindexStmt *) tree);
		return NIL;
	}
	if (member(record, "from_query") != NULL)
		tm_look_up_column_types(tree);
	if (member(record, "from_index") != NULL)
		tree = tm_look_up_index_names(tree, sql);
	if (member(record, "births") != NULL)
		postponed = tm_postpone_defaults(tree, container_of(member(record, "births"), "births"));
	else if (restoring || second_try)
		postponed = tm_postpone_defaults(tree, NULL);
	if (restoring)
		tree = tm_keep_passwords(tree, member(record, "secret_sql") != NULL, own_roles);
	if (tree != NULL && !is_replacement)
		tree = tm_trust_checks(tree, &trusts_domain);
	if (tree == NULL || tm_create_from_spare(tree, sql, &created))
		return created;
	tm_clear_publications_for(tree);
	if (!is_replacement)
		suspended = tm_suspend_checks(tree);
	postponed = tm_postpone_new_owner(tree, list_concat(postponed, tm_postpone_merges(tree, suspended)));
	trust = tm_begin_trust(tree, !is_replacement);
	foreach(cell, tm_adapt_statement(tree, optional_string(record, "bound")))
		created = list_concat(created, run_tree(lfirst(cell), sql, optional_string(record, "dropped_constraints")));
	tm_end_trust(trust);
	tm_resume_checks(suspended);
	if (trusts_domain)
		tm_mark_new_checks_valid(created);
	foreach(cell, postponed)
		if (tm_is_still_due(lfirst(cell)))
			created = list_concat(created, run_tree(lfirst(cell), sql, NULL));
	return created;
}

/* What the primary's session had for a setting that the statement takes FROM CURRENT.  An operator's replacement comes without values. */
static char *
current_value(JsonbContainer *record, const char *values, const char *name)
{
	return member(record, values) != NULL ? optional_string(container_of(member(record, values), values), name) : NULL;
}

/* Gives the tree that the primary ran.  The record's settings must be in force. */
static Node *
read_statement(JsonbContainer *record, const char *sql)
{
	char	   *standard_strings = optional_string(record, "standard_strings");
	List	   *parsed = tm_parse_with(sql, standard_strings ? strcmp(standard_strings, "on") == 0 : standard_conforming_strings);
	Node	   *tree;
	ListCell   *cell;

	if (list_length(parsed) != 1)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot replay %d statements as one", list_length(parsed))));
	tree = linitial_node(RawStmt, parsed)->stmt;

	foreach(cell, tm_clauses_from_current(tree))
	{
		VariableSetStmt *clause = lfirst(cell);
		char	   *value = current_value(record, "from_current", clause->name);

		if (value != NULL || (value = current_value(record, "secret_from_current", clause->name)) != NULL)
			tm_give_value(clause, value);
	}
	return tree;
}

/*
 * The same text can leave other rights or constraints in another major version, with no error.  A copy refuses
 * such a twin, but a node can also be filled from the archive.  A record of format 2, or an operator's, names no version.
 * During an upgrade the primary has vouched for the statement: see ddl/major.c.
 */
static void
require_same_major(JsonbContainer *record)
{
	char	   *major = optional_string(record, "postgres");

	if (!restoring && major != NULL && strcmp(major, PG_MAJORVERSION) != 0 && !tm_major_upgrade_is_on() &&
		!tm_sets_major_upgrade(linitial_node(RawStmt, raw_parser(string_of(member(record, "sql"), "sql"), RAW_PARSE_DEFAULT))->stmt))
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("cannot repeat a statement of PostgreSQL %s on PostgreSQL %s", major, PG_MAJORVERSION),
				 errhint("Give this node an empty server of its twin's major version.")));
}

/* Gives the addresses of what it created.  On a second try it first drops dead rows, and postpones new columns' defaults. */
static List *
run_as_role(JsonbContainer *record, bool second_try)
{
	char	   *sql = string_of(member(record, member(record, "secret_sql") ? "secret_sql" : "sql"), "sql");
	Oid			role = get_role_oid(string_of(member(record, "role"), "role"), false);
	TimestampTz time = pg_strtoint64(string_of(member(record, "time"), "time")) - TM_EPOCH_OFFSET;
	char	   *statement_time = optional_string(record, "statement_time");	/* an older record has none */
	TimestampTz transaction_start = GetCurrentTransactionStartTimestamp();
	TimestampTz statement_start = GetCurrentStatementStartTimestamp();
	int			level = NewGUCNestLevel();
	List	   *volatile created = NIL;
	Node	   *tree;
	int			gate;

	take_session_user(record);
	gate = tm_gate_enter_logged_in(role);
	tm_gate_take_settings(tm_settings_of_role(role, InvalidOid));
	take_settings(record);
	tree = read_statement(record, sql);

	set_time(time, statement_time != NULL ? pg_strtoint64(statement_time) - TM_EPOCH_OFFSET : time);
	PG_TRY();
	{
		tm_begin_alias(primarys_database, tree);
		if (second_try)
			tm_purge_dead_rows(tree);
		created = run_adapted(record, tree, sql, second_try);
	}
	PG_FINALLY();
	{
		tm_end_alias();
		set_time(transaction_start, statement_start);
	}
	PG_END_TRY();
	tm_gate_leave(gate);
	AtEOXact_GUC(false, level);
	if (IsA(tree, CreateRoleStmt))
		tm_note_replicated_role(((CreateRoleStmt *) tree)->role);

	return created;
}

/* Could a row that is already deleted have caused this error?  An index's function may raise any that it likes. */
static bool
may_come_from_a_row(int code)
{
	switch (ERRCODE_TO_CATEGORY(code))
	{
		case ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION:
		case ERRCODE_INSUFFICIENT_RESOURCES:
		case ERRCODE_OPERATOR_INTERVENTION:
		case ERRCODE_SYSTEM_ERROR:
		case ERRCODE_TRANSACTION_ROLLBACK:
		case ERRCODE_TO_CATEGORY(ERRCODE_TM_DIVERGED):
			return false;
		default:
			return true;
	}
}

/*
 * For a statement that builds an index: see tm_purge_dead_rows.  And for one that
 * adds a column to a table that has been emptied for it, where the column's
 * default may look for a row: see tm_postpone_defaults.
 */
static List *
run_with_second_try(JsonbContainer *record)
{
	MemoryContext memory = CurrentMemoryContext;
	ResourceOwner owner = CurrentResourceOwner;
	List	   *volatile created = NIL;
	volatile bool failed = false;

	BeginInternalSubTransaction(NULL);
	MemoryContextSwitchTo(memory);
	PG_TRY();
	{
		created = run_as_role(record, false);
		ReleaseCurrentSubTransaction();
	}
	PG_CATCH();
	{
		ErrorData  *error;

		MemoryContextSwitchTo(memory);
		error = CopyErrorData();
		FlushErrorState();
		RollbackAndReleaseCurrentSubTransaction();
		CurrentResourceOwner = owner;
		if (!may_come_from_a_row(error->sqlerrcode))
			ReThrowError(error);
		failed = true;
	}
	PG_END_TRY();
	MemoryContextSwitchTo(memory);
	CurrentResourceOwner = owner;
	return failed ? run_as_role(record, true) : created;
}

static void
name_statement(void *sql)
{
	errcontext("replaying the primary's statement: %s", (char *) sql);
}

static void
adopt_order(JsonbContainer *record, const char *name, const char *sql)
{
	if (elements(record, name) != NIL)
		tm_query(sql, false, 1, &(TmArgument) {JSONBOID, PointerGetDatum(JsonbValueToJsonb(member(record, name)))});
}

static void
adopt_choices(JsonbContainer *record, List *created, const char *sql)
{
	if (elements(record, "names") != NIL)
	{
		TmArgument	args[] = {
			tm_address_array(created, true),
			tm_address_array(created, false),
			{JSONBOID, PointerGetDatum(JsonbValueToJsonb(member(record, "names")))},
		};

		tm_query(sql, false, lengthof(args), args);
	}
}

/* For a statement that runs an extension's script.  See scripts.c. */
static List *
run_script(JsonbContainer *record)
{
	char	   *own_path;
	List	   *volatile created = NIL;

	if (member(record, "former_version") != NULL)
		tm_adopt_extension_version(optional_string(record, "extension"), optional_string(record, "former_version"));
	own_path = tm_swap_default_search_path(string_of(member(record, "default_search_path"), "default_search_path"));
	PG_TRY();
	{
		created = run_as_role(record, false);
	}
	PG_FINALLY();
	{
		tm_swap_default_search_path(own_path);
	}
	PG_END_TRY();
	return created;
}

/* The parse tree, before the record's settings are in force.  NULL unless it is one statement. */
static Node *
peek_at_statement(JsonbContainer *record)
{
	char	   *standard_strings = optional_string(record, "standard_strings");
	List	   *parsed;

	if (standard_strings == NULL)
		standard_strings = optional_string(container_of(member(record, "settings"), "settings"), "standard_conforming_strings");
	parsed = tm_parse_with(string_of(member(record, "sql"), "sql"), standard_strings == NULL || strcmp(standard_strings, "on") == 0);
	return list_length(parsed) == 1 ? linitial_node(RawStmt, parsed)->stmt : NULL;
}

static bool
adds_column_to_emptied_table(JsonbContainer *record)
{
	Node	   *tree = empties_tables && !restoring ? peek_at_statement(record) : NULL;

	return tree != NULL && tm_has_subcommand(tree, AT_AddColumn);
}

/* Gives the addresses of what it created. */
static List *
run_record(JsonbContainer *record)
{
	if (member(record, "extension") != NULL)
		return run_script(record);
	if (elements(record, "names") != NIL || member(record, "builds_index") != NULL || adds_column_to_emptied_table(record))
		return run_with_second_try(record);
	return run_as_role(record, false);
}

/* Likewise, with the primary's choices of names and indexes. */
static List *
replay(JsonbContainer *record)
{
	ErrorContextCallback context = {error_context_stack, name_statement, string_of(member(record, "sql"), "sql")};
	List	   *created;

	error_context_stack = &context;
	adopt_order(record, "index_order", "SELECT tidemark.adopt_index_order($1)::text");
	adopt_order(record, "rebuild_order", "SELECT tidemark.adopt_rebuild_order($1)::text");
	require_same_major(record);
	created = restoring ? run_record(record) : tm_replay_past_temporary_objects(run_record, record);
	tm_forget_index_order();
	adopt_choices(record, created, "SELECT tidemark.adopt_names($1, $2, $3)::text");
	error_context_stack = context.previous;
	return created;
}

static void
clear_spares(JsonbContainer *change)
{
	char	   *builds = member(change, "replaces") == NULL ? optional_string(change, "builds") : NULL;

	tm_clear_spares_for_change(builds, builds != NULL && member(change, "then") == NULL ? peek_at_statement(change) : NULL);
}

/* Does it take the right to manage a role?  Such a statement runs none of an application's code. */
static bool
is_about_roles(Node *tree)
{
	return IsA(tree, CreateRoleStmt) || IsA(tree, AlterRoleStmt) || IsA(tree, AlterRoleSetStmt) || IsA(tree, DropRoleStmt) ||
		IsA(tree, GrantRoleStmt) || (IsA(tree, RenameStmt) && ((RenameStmt *) tree)->renameType == OBJECT_ROLE) ||
		(IsA(tree, CommentStmt) && ((CommentStmt *) tree)->objtype == OBJECT_ROLE);
}

/*
 * Replays one statement of a change.  A role of the primary's own may have fewer
 * rights here, so it is lent the rest for that long.  An error undoes the loan.
 */
static List *
replay_with_loan(Jsonb *change, JsonbContainer *record)
{
	Datum		take_back = 0;
	List	   *created;

	if (member(&change->root, "local_roles") != NULL)
	{
		Node	   *tree = peek_at_statement(record);
		TmArgument	args[] = {
			{JSONBOID, PointerGetDatum(change)},
			{TEXTOID, CStringGetTextDatum(string_of(member(record, "role"), "role"))},
			{TEXTOID, CStringGetTextDatum(string_of(member(record, "sql"), "sql"))},
			{BOOLOID, BoolGetDatum(tree != NULL && IsA(tree, GrantStmt))},
			{BOOLOID, BoolGetDatum(tree != NULL && is_about_roles(tree))},
		};

		take_back = tm_query("SELECT tidemark.lend_rights($1->'local_roles', $2, $3, $4, $5)", false, lengthof(args), args);
	}
	created = replay(record);
	if (take_back != 0)
		tm_query("SELECT tidemark.take_back_rights($1)::text", false, 1, &(TmArgument) {TEXTOID, take_back});
	return created;
}

/* No checksum would show at once that the rows here got another value in a new column than the primary's. */
static void
check_births(Oid relid, int32 known)
{
	Relation	rel = table_open(relid, NoLock);
	TmLayout   *layout = tm_require_layout(rel);

	for (TmColumn *column = layout->columns; column < layout->columns + layout->ncolumns; column++)
	{
		bool		isnull = true;
		Datum		value = column->id > known && column->birth.data != NULL ? getmissingattr(RelationGetDescr(rel), column->index + 1, &isnull) : 0;

		if (!isnull && !tm_bytes_equal(tm_text_of(column, value), column->birth))
			ereport(ERROR,
					(errcode(ERRCODE_TM_DIVERGED),
					 errmsg("the rows of \"%s\" have another value in a new column than on the primary", RelationGetRelationName(rel)),
					 errtable(rel)));
	}
	table_close(rel, NoLock);
}

/*
 * A new table must be empty, whatever the statement put in it: its rows follow.
 * In a restore, where u is 0, they follow only after the last statement.  So
 * there what an extension's script wrote stays until then, for the statements
 * that need it, and the restore removes it with tidemark.clear_table.
 */
static void
bind_definition(JsonbValue *value, int64 u)
{
	int64		id = pg_strtoint64(string_of(member(container_of(value, "defined"), "id"), "id"));
	TmIdentity *former = tm_identity_by_id(id);
	Oid			relid = tm_bind(JsonbValueToJsonb(value), u);

	if (former != NULL && !former->is_sequence && !is_replacement)
		check_births(relid, former->last_column_id);
	if (former == NULL && u != 0 && get_rel_relkind(relid) == RELKIND_RELATION)
		tm_clear_table(relid);
}

/* A later release may have put something into a member that we would pass over.  Format 1 did not name itself. */
static void
require_known_format(JsonbContainer *change)
{
	JsonbValue *format = member(change, "format");

	if (format != NULL && (format->type != jbvNumeric ||
						   DatumGetFloat8(DirectFunctionCall1(numeric_float8, NumericGetDatum(format->val.numeric))) > TM_CHANGE_FORMAT))
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("cannot apply a schema change whose format is unknown to this release"),
				 errhint("Install the release that wrote it, or a later one.")));
}

/*
 * A statement on a type, such as renaming a label, changes how stored values
 * read without locking their tables.  Catalogs ignore a reader's snapshot, so
 * a read of the past would show the new label from the middle of its scan on.
 */
static void
exclude_readers(JsonbContainer *change)
{
	ListCell   *cell;

	foreach(cell, elements(change, "emptied"))
	{
		Oid			relid = tm_table_relid(pg_strtoint64(string_of(lfirst(cell), "emptied")));

		if (OidIsValid(relid))
			LockRelationOid(relid, AccessExclusiveLock);
	}
}

/* See capture/generation.c.  In a restore, where u is 0, the table has no rows yet. */
static void
discard_rows(JsonbContainer *generation, int64 u)
{
	int64		id = pg_strtoint64(string_of(member(generation, "id"), "id"));
	char	   *next = optional_string(generation, "next");
	Relation	rel = tm_open_table(id, AccessExclusiveLock);

	if (u != 0)
		tm_set_aside(rel, u);
	if (u != 0 && next != NULL)
		tm_log_truncation(rel);
	table_close(rel, NoLock);
	if (next != NULL)
		tm_renumber(id, pg_strtoint64(next));
}

/* See apply/dropped.c. */
static void
keep_dropped_values(JsonbContainer *change, int64 u, int32 step)
{
	ListCell   *cell;

	foreach(cell, elements(change, "unlogged_drops"))
	{
		JsonbContainer *drop = container_of(lfirst(cell), "unlogged_drops");
		Relation	rel = tm_open_table(pg_strtoint64(string_of(member(drop, "id"), "id")), AccessExclusiveLock);

		tm_note_dropped_column(rel, pg_strtoint32(string_of(member(drop, "column"), "column")), u, step);
		table_close(rel, NoLock);
	}
	foreach(cell, elements(change, "defined"))
		tm_before_altering(pg_strtoint64(string_of(member(container_of(lfirst(cell), "defined"), "id"), "id")));
}

Datum
tidemark_apply_schema_change(PG_FUNCTION_ARGS)
{
	int64		u = PG_ARGISNULL(1) ? 0 : PG_GETARG_INT64(1);
	int			level = NewGUCNestLevel();
	bytea	   *bytes;
	char	   *json;
	Jsonb	   *change;
	TmArgument	args[2];
	Datum		history = 0;
	bool		is_only_stored;
	List	   *created = NIL;
	ListCell   *cell;

	if (PG_ARGISNULL(0) || PG_ARGISNULL(3) || (!PG_ARGISNULL(1) && PG_ARGISNULL(2)))
		ereport(ERROR, (errcode(ERRCODE_NULL_VALUE_NOT_ALLOWED), errmsg("only u may be NULL")));
	tm_hold_term(PG_GETARG_INT64(0));
	restoring = PG_ARGISNULL(1);
	if (restoring)
		tm_list_made_tables();
	bytes = PG_GETARG_BYTEA_PP(3);
	json = pnstrdup(VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes));
	change = DatumGetJsonbP(DirectFunctionCall1(jsonb_in, CStringGetDatum(pg_any_to_server(json, strlen(json), PG_UTF8))));

	require_known_format(&change->root);

	/* See copy/by_hand.c.  A restore's agent has taken what it needs from a dump. */
	is_only_stored = member(&change->root, "schema_dump") != NULL || (!restoring && member(&change->root, "by_hand") != NULL);
	if (!restoring && is_only_stored)
		tm_query("WITH noted AS (INSERT INTO tidemark.hand_changes SELECT pg_current_xact_id(), true"
				 " WHERE NOT EXISTS (SELECT FROM tidemark.hand_changes)) SELECT NULL::text", false, 0, NULL);
	else if (!restoring)
	{
		tm_shed_locks();
		clear_spares(&change->root);
	}
	exclude_readers(&change->root);
	replayed_batch = u;
	is_replacement = member(&change->root, "replaces") != NULL;
	empties_tables = elements(&change->root, "emptied") != NIL;
	own_roles = restoring && strstr(json, "secret_sql") != NULL ? tm_query_oids("SELECT ARRAY(SELECT tidemark.own_roles())", InvalidOid) : NIL;
	primarys_database = optional_string(&change->root, "database");

	args[0] = (TmArgument) {INT8OID, Int64GetDatum(u)};
	args[1] = (TmArgument) {JSONBOID, PointerGetDatum(change)};
	if (!PG_ARGISNULL(1))
	{
		history = tm_query("SELECT tidemark.before_schema_change($1, $2)", false, lengthof(args), args);
		tm_watch_vacated_names();
	}

	foreach(cell, elements(&change->root, "discarded"))
		discard_rows(container_of(lfirst(cell), "discarded"), u);
	foreach(cell, elements(&change->root, "script_rows"))
	{
		JsonbContainer *rows = container_of(lfirst(cell), "script_rows");

		tm_load_script_rows(pg_strtoint64(string_of(member(rows, "id"), "id")), string_of(member(rows, "delta"), "delta"));
	}

	/* Before the statements, because an extension's script may write only to tables without an identity. */
	foreach(cell, elements(&change->root, "dropped"))
		tm_forget(pg_strtoint64(string_of(lfirst(cell), "dropped")), u);

	if (u != 0)
		keep_dropped_values(&change->root, u, PG_GETARG_INT32(2));

	/* What event triggers did on the primary is in the log. */
	set_locally("session_replication_role", "replica", PGC_SUSET);
	if (!is_only_stored && member(&change->root, "local_roles") != NULL)
		tm_query("SELECT tidemark.supply_local_roles($2->'local_roles', $2->>'role', $1 = 0)::text", false, lengthof(args), args);
	if (!is_only_stored && member(&change->root, "skipped") == NULL && member(&change->root, "truncates") == NULL)
		created = replay_with_loan(change, &change->root);
	foreach(cell, elements(&change->root, "then"))
		replay_with_loan(change, container_of(lfirst(cell), "then"));
	if (elements(&change->root, "then") != NIL)
		adopt_choices(&change->root, created, "SELECT tidemark.adopt_key_indexes($1, $2, $3)::text");
	AtEOXact_GUC(false, level);

	foreach(cell, elements(&change->root, "defined"))
		bind_definition(lfirst(cell), u);
	tm_after_altering();
	tm_hide_past_of_narrowed_types(u);
	if (history != 0)
	{
		tm_store_vacated_names(u);
		tm_review_publications();
		tm_query("SELECT tidemark.after_schema_change($1, $2)", false, lengthof(args), args);
		tm_store_history(u, PG_GETARG_INT32(2), TM_SCHEMA_CHANGE_ID, DatumGetByteaP(history));
	}
	CommandCounterIncrement();
	PG_RETURN_VOID();
}

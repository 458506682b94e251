/*
 * settings.c
 *		The settings that an owner's code expects.
 *
 * A function in an index should depend on no setting, but many name another
 * function without its schema, or turn a time into a date.  They work in the
 * application's sessions, so we give them what those sessions begin with.
 * ALTER ROLE ... SET and ALTER DATABASE ... SET are replicated, so both sides
 * come to the same answer.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_db_role_setting.h"
#include "catalog/pg_type.h"
#include "commands/defrem.h"
#include "libpq/auth.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/varlena.h"

#include "gate/gate.h"

#define DEFAULT_SEARCH_PATH "\"$user\", public"

/* None of these changes how the text of a row image is read. */
static const char *const ordinary_settings[] = {"DateStyle", "default_text_search_config", "TimeZone"};

/*
 * What a client sends as it connects, as JDBC does with its time zone, becomes its
 * session's default, and so do its role's settings.  The server's own values are
 * then lost, so they are noted before that.
 */
static struct
{
	struct config_generic *setting;
	char	   *value;
}			at_login[lengthof(ordinary_settings)];

static ClientAuthentication_hook_type next_client_authentication;

static void
note_servers_settings(Port *port, int status)
{
	int			count;
	struct config_generic **all = tm_settings(&count);

	if (next_client_authentication)
		next_client_authentication(port, status);
	for (int i = 0; i < count; i++)
		for (int j = 0; j < lengthof(ordinary_settings); j++)
			if (strcmp(all[i]->name, ordinary_settings[j]) == 0)
			{
				at_login[j].setting = all[i];
				at_login[j].value = MemoryContextStrdup(TopMemoryContext, *((struct config_string *) all[i])->variable);
			}
}

static const char *
servers_setting(int i)
{
	if (at_login[i].setting != NULL && at_login[i].setting->reset_source > PGC_S_ARGV)
		return at_login[i].value;
	return GetConfigOptionResetString(ordinary_settings[i]);
}

void
tm_gate_settings_init(void)
{
	next_client_authentication = ClientAuthentication_hook;
	ClientAuthentication_hook = note_servers_settings;
}

static DefElem *
find_setting(List *settings, const char *name)
{
	ListCell   *cell;

	foreach(cell, settings)
		if (pg_strcasecmp(lfirst_node(DefElem, cell)->defname, name) == 0)
			return lfirst(cell);
	return NULL;
}

static bool
is_wanted(const char *name)
{
	for (int i = 0; i < lengthof(ordinary_settings); i++)
		if (pg_strcasecmp(name, ordinary_settings[i]) == 0)
			return true;
	return pg_strcasecmp(name, "search_path") == 0 || (strchr(name, '.') != NULL && pg_strncasecmp(name, "tidemark.", 9) != 0);
}

/* The first value that is added for a name counts. */
static List *
add_setting(List *settings, const char *name, const char *value)
{
	if (value == NULL || !is_wanted(name) || find_setting(settings, name) != NULL)
		return settings;
	return lappend(settings, makeDefElem(pstrdup(name), (Node *) makeString(pstrdup(value)), -1));
}

static List *
add_stored_settings(List *settings, Relation catalog, Oid database, Oid role)
{
	ScanKeyData keys[2];
	SysScanDesc scan;
	HeapTuple	tuple;
	Datum		stored = 0;
	bool		isnull = true;
	Datum	   *entries;
	int			count = 0;

	ScanKeyInit(&keys[0], Anum_pg_db_role_setting_setdatabase, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(database));
	ScanKeyInit(&keys[1], Anum_pg_db_role_setting_setrole, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(role));
	scan = systable_beginscan(catalog, DbRoleSettingDatidRolidIndexId, true, NULL, lengthof(keys), keys);
	if ((tuple = systable_getnext(scan)) != NULL)
		stored = heap_getattr(tuple, Anum_pg_db_role_setting_setconfig, RelationGetDescr(catalog), &isnull);
	if (!isnull)
		deconstruct_array(DatumGetArrayTypeP(stored), TEXTOID, -1, false, TYPALIGN_INT, &entries, NULL, &count);
	for (int i = 0; i < count; i++)
	{
		char	   *name;
		char	   *value;

		ParseLongOption(TextDatumGetCString(entries[i]), &name, &value);
		settings = add_setting(settings, name, value);
		tm_free_option(name);
		if (value != NULL)
			tm_free_option(value);
	}
	systable_endscan(scan);
	return settings;
}

/*
 * An application with a schema for each shard sets its path in each session, so
 * the table's schema is added.  On the primary the session is a writer's, whose
 * temporary objects would come first unless the path named them.
 */
static char *
path_for_table(const char *path, Oid role, Oid schema)
{
	StringInfoData result;
	List	   *names;
	ListCell   *cell;

	initStringInfo(&result);
	if (SplitIdentifierString(pstrdup(path), ',', &names))
		foreach(cell, names)
			appendStringInfo(&result, "%s, ", quote_identifier(strcmp(lfirst(cell), "$user") == 0 ? GetUserNameFromId(role, false) : lfirst(cell)));
	appendStringInfo(&result, "%s, pg_temp", quote_identifier(get_namespace_name(schema)));
	return result.data;
}

List *
tm_settings_of_role(Oid role, Oid schema)
{
	Relation	catalog = table_open(DbRoleSettingRelationId, AccessShareLock);
	List	   *settings = NIL;
	DefElem    *path;

	/* In the order in which a new session reads them. */
	settings = add_stored_settings(settings, catalog, MyDatabaseId, role);
	settings = add_stored_settings(settings, catalog, InvalidOid, role);
	settings = add_stored_settings(settings, catalog, MyDatabaseId, InvalidOid);
	settings = add_stored_settings(settings, catalog, InvalidOid, InvalidOid);
	table_close(catalog, AccessShareLock);

	for (int i = 0; i < lengthof(ordinary_settings); i++)
		settings = add_setting(settings, ordinary_settings[i], servers_setting(i));
	settings = add_setting(settings, "search_path", DEFAULT_SEARCH_PATH);

	path = find_setting(settings, "search_path");
	if (OidIsValid(schema))
		path->arg = (Node *) makeString(path_for_table(defGetString(path), role, schema));
	return settings;
}

/* One that cannot be set is passed over, as at the start of a session. */
void
tm_gate_take_settings(List *settings)
{
	ListCell   *cell;

	Assert(tm_in_gate());
	foreach(cell, settings)
	{
		DefElem    *setting = lfirst(cell);

		(void) set_config_option(setting->defname, defGetString(setting), PGC_USERSET, PGC_S_SESSION,
								 GUC_ACTION_SAVE, true, DEBUG1, false);
		if (strcmp(setting->defname, "search_path") == 0)
			tm_gate_note_path(defGetString(setting));
	}
}

/*
 * lacking.c
 *		Notices when an application's code uses what only the primary has.
 *
 * The standby has no temporary objects and no excluded schemas, no rows in its
 * unlogged tables and materialized views, and none of a session's settings.  It
 * reads no foreign table.  In a trial such a use fails at once, as it would
 * there.  In a schema change it is noted, and the statement is refused if it
 * turns out to be replicated.
 */
#include "postgres.h"

#include "access/transam.h"
#include "catalog/catalog.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_proc.h"
#include "commands/extension.h"
#include "executor/executor.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"

#include "admit/admit.h"
#include "ddl/ddl.h"
#include "gate/gate.h"

static object_access_hook_type next_object_access;

static bool in_trial;
static bool hides_settings;

/* Tidemark's own objects are not replicated, but every server has them. */
bool
tm_standby_lacks(Oid class, Oid object)
{
	if (class == RelationRelationId && IsToastNamespace(get_rel_namespace(object)))
		return true;
	if (tm_is_built_in(class, object) || tm_object_scope(class, object) != TM_LOCAL)
		return false;
	if (class == NamespaceRelationId)
		return object >= FirstNormalObjectId && object != get_namespace_oid("tidemark", false);
	return getExtensionOfObject(class, object) != get_extension_oid("tidemark", false);
}

static const char *
show_hidden_setting(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_UNDEFINED_OBJECT),
			 errmsg("it reads a custom setting that only this session has")));
}

/*
 * A custom setting cannot be removed from a session, so it is made to fail when
 * it is read.  Those that the gate has set for the owner are left alone.
 */
void
tm_begin_lacking(void)
{
	int			count;
	struct config_generic **settings = tm_settings(&count);

	Assert(tm_in_gate() && !in_trial);
	in_trial = true;
	for (int i = 0; i < count; i++)
	{
		struct config_string *setting = (struct config_string *) settings[i];

		if ((setting->gen.flags & GUC_CUSTOM_PLACEHOLDER) && setting->show_hook == NULL &&
			(setting->gen.stack == NULL || setting->gen.stack->state != GUC_SAVE))
		{
			setting->show_hook = show_hidden_setting;
			hides_settings = true;
		}
	}
}

/* The settings are looked up afresh, since a library that was loaded meanwhile has freed those that it defines. */
void
tm_end_lacking(void)
{
	int			count = 0;
	struct config_generic **settings = hides_settings ? tm_settings(&count) : NULL;

	in_trial = hides_settings = false;
	for (int i = 0; i < count; i++)
		if ((settings[i]->flags & GUC_CUSTOM_PLACEHOLDER) && ((struct config_string *) settings[i])->show_hook == show_hidden_setting)
			((struct config_string *) settings[i])->show_hook = NULL;
}

static bool
is_watched(void)
{
	return in_trial ? !tm_in_helper : tm_statement_evaluates_on_standby();
}

/* A statement's own text may name an excluded schema, as after LIKE.  Those names are looked up before its functions are loaded. */
static bool
may_parse_a_body(void)
{
	TmStatement *statement = tm_statement_in_progress();

	return in_trial ? !tm_in_helper : statement != NULL && statement->loaded_function;
}

static void
note_use(const char *verb, Oid class, Oid object)
{
	char	   *deed = psprintf("%s %s", verb, getObjectDescription(&(ObjectAddress) {class, object, 0}, false));

	if (in_trial)
		ereport(ERROR, (errcode(ERRCODE_UNDEFINED_OBJECT), errmsg("it %s", deed)));
	tm_note_nested(tm_statement_in_progress(), deed);
}

static bool
standby_lacks_rows(Oid relid)
{
	char		kind = get_rel_relkind(relid);

	return kind == RELKIND_MATVIEW || kind == RELKIND_FOREIGN_TABLE || get_rel_persistence(relid) == RELPERSISTENCE_UNLOGGED ||
		tm_standby_lacks(RelationRelationId, relid);
}

void
tm_lacking_before_query(QueryDesc *query)
{
	ListCell   *cell;

	/* A foreign key holds all the more where its own table is empty. */
	if (is_watched() && (in_trial || !tm_validates_foreign_key(query)))
		foreach(cell, query->plannedstmt->rtable)
		{
			RangeTblEntry *entry = lfirst(cell);

			if (entry->rtekind == RTE_RELATION && entry->rellockmode == AccessShareLock && standby_lacks_rows(entry->relid))
				note_use("reads", RelationRelationId, entry->relid);
		}
}

static void
on_object_access(ObjectAccessType access, Oid class, Oid object, int column, void *arg)
{
	if (access == OAT_FUNCTION_EXECUTE && object >= FirstNormalObjectId && is_watched() && tm_standby_lacks(class, object))
		note_use("calls", class, object);

	/* The body of a function in SQL is parsed for inlining, even if there is no row to call it for. */
	if (access == OAT_NAMESPACE_SEARCH && may_parse_a_body() && ((ObjectAccessNamespaceSearch *) arg)->ereport_on_violation &&
		tm_standby_lacks(class, object))
		note_use("names an object in", class, object);
	if (next_object_access)
		next_object_access(access, class, object, column, arg);
}

void
tm_lacking_init(void)
{
	next_object_access = object_access_hook;
	object_access_hook = on_object_access;
}

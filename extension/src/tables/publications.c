/*
 * publications.c
 *		Keeps column lists of publications away from replicated tables.
 *
 * A replicated table has REPLICA IDENTITY FULL.  PostgreSQL refuses every UPDATE
 * and DELETE of such a table if a publication sends those with a column list, even
 * one that names all the columns.  So whichever of the two would come second is
 * refused instead, and the table's writes never are.
 *
 * PostgreSQL 18 also refuses them if the table has a generated column that is not
 * published.  The application did not ask for that identity,
 * and a subscriber finds the row by its key, so such writes pass, as they did before 18.
 */
#include "postgres.h"

#include "access/genam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_publication.h"
#include "executor/executor.h"
#include "tcop/utility.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"

#include "tables/tables.h"

static ProcessUtility_hook_type next_process_utility;

void
tm_check_publications(Oid relid)
{
	Relation	rel = table_open(relid, AccessShareLock);
	PublicationDesc published;

	RelationBuildPublicationDesc(rel, &published);
	if (!published.cols_valid_for_update || !published.cols_valid_for_delete)
		ereport(ERROR,
				(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
				 errmsg("cannot replicate table \"%s\" while a publication has a column list for it", RelationGetRelationName(rel)),
				 errdetail("Tidemark needs REPLICA IDENTITY FULL, and with both PostgreSQL would refuse every UPDATE and DELETE of the table."),
				 errhint("Publish the whole table, or only its inserts, and leave out the columns in the consumer."),
				 errtable(rel)));
	table_close(rel, AccessShareLock);
}

static void
check_publication(const char *name)
{
	ListCell   *cell;

	CommandCounterIncrement();
	foreach(cell, GetPublicationRelations(get_publication_oid(name, false), PUBLICATION_PART_LEAF))
		if (tm_table_id(lfirst_oid(cell)) != 0)
			tm_check_publications(lfirst_oid(cell));
}

static void
on_process_utility(PlannedStmt *plan, const char *source, bool read_only_tree, ProcessUtilityContext context,
				   ParamListInfo params, QueryEnvironment *environment, DestReceiver *dest, QueryCompletion *completion)
{
	Node	   *tree = plan->utilityStmt;
	const char *publication = NULL;

	if (IsA(tree, CreatePublicationStmt))
		publication = ((CreatePublicationStmt *) tree)->pubname;
	else if (IsA(tree, AlterPublicationStmt))
		publication = ((AlterPublicationStmt *) tree)->pubname;
	(next_process_utility ? next_process_utility : standard_ProcessUtility)
		(plan, source, read_only_tree, context, params, environment, dest, completion);

	/* On the standby too, which may be promoted. */
	if (publication != NULL && tm_has_registry())
		check_publication(publication);
}

#if PG_VERSION_NUM >= 180000

static ExecutorCheckPerms_hook_type next_check_permissions;

static bool
has_publications(void)
{
	Relation	publications = table_open(PublicationRelationId, AccessShareLock);
	SysScanDesc scan = systable_beginscan(publications, InvalidOid, false, NULL, 0, NULL);
	bool		found = systable_getnext(scan) != NULL;

	systable_endscan(scan);
	table_close(publications, AccessShareLock);
	return found;
}

/* The executor asks the relation cache, so we leave the answer there.  Gives true if the table has such columns, as its partitions then do. */
static bool
excuse_generated_columns(Oid relid)
{
	Relation	rel = table_open(relid, NoLock);
	TupleConstr *traits = RelationGetDescr(rel)->constr;
	bool		generates = traits != NULL && (traits->has_generated_stored || traits->has_generated_virtual);
	PublicationDesc published;

	if (generates)
	{
		RelationBuildPublicationDesc(rel, &published);
		if (!(published.gencols_valid_for_update && published.gencols_valid_for_delete) && tm_has_registry() && tm_table_id(relid) != 0)
		{
			RelationBuildPublicationDesc(rel, &published);	/* the look into our table may have emptied the cache */
			rel->rd_pubdesc->gencols_valid_for_update = rel->rd_pubdesc->gencols_valid_for_delete = true;
		}
	}
	table_close(rel, NoLock);
	return generates;
}

static bool
on_check_permissions(TM_CHECK_PERMISSIONS_PARAMETERS)
{
	bool		allowed = next_check_permissions == NULL || next_check_permissions(TM_CHECK_PERMISSIONS_ARGUMENTS);

	foreach_node(RangeTblEntry, entry, range_table)
	{
		if (entry->rtekind != RTE_RELATION || entry->rellockmode != RowExclusiveLock || !excuse_generated_columns(entry->relid))
			continue;

		/* The plan of an INSERT lists no partitions, and ON CONFLICT may update any. */
		if (entry->relkind == RELKIND_PARTITIONED_TABLE && (~tm_required_rights(entry, permissions) & (ACL_INSERT | ACL_UPDATE)) == 0 &&
			has_publications())
			foreach_oid(partition, find_all_inheritors(entry->relid, RowExclusiveLock, NULL))
				(void) excuse_generated_columns(partition);
	}
	return allowed;
}

#endif

void
tm_publications_init(void)
{
#if PG_VERSION_NUM >= 180000
	next_check_permissions = ExecutorCheckPerms_hook;
	ExecutorCheckPerms_hook = on_check_permissions;
#endif
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}

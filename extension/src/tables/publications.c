/*
 * publications.c
 *		Keeps column lists of publications away from replicated tables.
 *
 * A replicated table has REPLICA IDENTITY FULL.  PostgreSQL refuses every UPDATE
 * and DELETE of such a table if a publication sends those with a column list, even
 * one that names all the columns.  So whichever of the two would come second is
 * refused instead, and the table's writes never are.
 */
#include "postgres.h"

#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_publication.h"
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

void
tm_publications_init(void)
{
	next_process_utility = ProcessUtility_hook;
	ProcessUtility_hook = on_process_utility;
}

/*
 * known.c
 *		The list of every utility statement, and what becomes of each.
 *
 * A statement that is not listed here is refused on the primary.  So one that a
 * newer PostgreSQL adds can neither stop the standby nor be silently missing
 * there, until somebody has decided how it replicates.
 */
#include "postgres.h"

#include "commands/defrem.h"
#include "commands/prepare.h"
#include "tcop/utility.h"

#include "ddl/ddl.h"

/* EXPLAIN ANALYZE CREATE TABLE AS creates its table without running a statement. */
static bool
creates_relation(ExplainStmt *explain)
{
	Node	   *explained = IsA(explain->query, Query) ? ((Query *) explain->query)->utilityStmt : explain->query;
	PreparedStatement *prepared = NULL;
	bool		analyzes = false;
	Node	   *raw;
	ListCell   *cell;

	if (GetCommandLogLevel((Node *) explain) == LOGSTMT_DDL)
		return true;

	/* That overlooks the INTO of a prepared UNION, which stands in its first SELECT. */
	foreach(cell, explain->options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, "analyze") == 0)
			analyzes = defGetBoolean(lfirst(cell));
	if (analyzes && explained != NULL && IsA(explained, ExecuteStmt))
		prepared = FetchPreparedStatement(((ExecuteStmt *) explained)->name, false);
	if (prepared == NULL || prepared->plansource->raw_parse_tree == NULL)
		return false;
	raw = prepared->plansource->raw_parse_tree->stmt;
	while (IsA(raw, SelectStmt) && ((SelectStmt *) raw)->op != SETOP_NONE)
		raw = (Node *) ((SelectStmt *) raw)->larg;
	return IsA(raw, SelectStmt) && ((SelectStmt *) raw)->intoClause != NULL;
}

TmTreatment
tm_treatment_of(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_AlterDatabaseSetStmt:
		case T_AlterDefaultPrivilegesStmt:
		case T_AlterDomainStmt:
		case T_AlterEnumStmt:
		case T_AlterEventTrigStmt:
		case T_AlterExtensionContentsStmt:
		case T_AlterExtensionStmt:
		case T_AlterFdwStmt:
		case T_AlterForeignServerStmt:
		case T_AlterFunctionStmt:
		case T_AlterObjectDependsStmt:
		case T_AlterObjectSchemaStmt:
		case T_AlterOpFamilyStmt:
		case T_AlterOperatorStmt:
		case T_AlterOwnerStmt:
		case T_AlterPolicyStmt:
		case T_AlterRoleSetStmt:
		case T_AlterRoleStmt:
		case T_AlterSeqStmt:
		case T_AlterStatsStmt:
		case T_AlterTSConfigurationStmt:
		case T_AlterTSDictionaryStmt:
		case T_AlterTableStmt:
		case T_AlterTypeStmt:
		case T_AlterUserMappingStmt:
		case T_CommentStmt:
		case T_CompositeTypeStmt:
		case T_CreateAmStmt:
		case T_CreateCastStmt:
		case T_CreateConversionStmt:
		case T_CreateDomainStmt:
		case T_CreateEnumStmt:
		case T_CreateEventTrigStmt:
		case T_CreateExtensionStmt:
		case T_CreateFdwStmt:
		case T_CreateForeignServerStmt:
		case T_CreateForeignTableStmt:
		case T_CreateFunctionStmt:
		case T_CreateOpClassStmt:
		case T_CreateOpFamilyStmt:
		case T_CreatePLangStmt:
		case T_CreatePolicyStmt:
		case T_CreateRangeStmt:
		case T_CreateRoleStmt:
		case T_CreateSchemaStmt:
		case T_CreateSeqStmt:
		case T_CreateStatsStmt:
		case T_CreateStmt:
		case T_CreateTableAsStmt:
		case T_CreateTransformStmt:
		case T_CreateTrigStmt:
		case T_CreateUserMappingStmt:
		case T_DefineStmt:
		case T_DropOwnedStmt:
		case T_DropRoleStmt:
		case T_DropStmt:
		case T_DropUserMappingStmt:
		case T_GrantRoleStmt:
		case T_GrantStmt:
		case T_ImportForeignSchemaStmt:
		case T_IndexStmt:
		case T_ReassignOwnedStmt:
		case T_RenameStmt:
		case T_RuleStmt:
		case T_SecLabelStmt:
		case T_TruncateStmt:
		case T_ViewStmt:
			return TM_CAPTURE;

		case T_ExplainStmt:
			return creates_relation((ExplainStmt *) tree) ? TM_CAPTURE : TM_PASS;

			/* These concern one server: its files, its libraries, its other databases, and its own replication. */
		case T_AlterCollationStmt:
		case T_AlterDatabaseRefreshCollStmt:
		case T_AlterDatabaseStmt:
		case T_AlterPublicationStmt:
		case T_AlterSubscriptionStmt:
		case T_AlterSystemStmt:
		case T_AlterTableMoveAllStmt:
		case T_AlterTableSpaceOptionsStmt:
		case T_CheckPointStmt:
		case T_ClusterStmt:
		case T_CreatePublicationStmt:
		case T_CreateSubscriptionStmt:
		case T_CreateTableSpaceStmt:
		case T_CreatedbStmt:
		case T_DropSubscriptionStmt:
		case T_DropTableSpaceStmt:
		case T_DropdbStmt:
		case T_RefreshMatViewStmt:
		case T_ReindexStmt:
		case T_VacuumStmt:

			/* These concern one session, or only lead to rows or to other statements. */
		case T_CallStmt:
		case T_ClosePortalStmt:
		case T_ConstraintsSetStmt:
		case T_CopyStmt:
		case T_DeallocateStmt:
		case T_DeclareCursorStmt:
		case T_DiscardStmt:
		case T_DoStmt:
		case T_ExecuteStmt:
		case T_FetchStmt:
		case T_ListenStmt:
		case T_LoadStmt:
		case T_LockStmt:
		case T_NotifyStmt:
		case T_PrepareStmt:
		case T_TransactionStmt:
		case T_UnlistenStmt:
		case T_VariableSetStmt:
		case T_VariableShowStmt:
			return TM_PASS;

		default:
			return TM_REFUSE;
	}
}

/* Does it change something that the standby may have a copy of? */
bool
tm_is_schema_change(Node *tree)
{
	return tm_treatment_of(tree) == TM_CAPTURE;
}

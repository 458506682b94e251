/*
 * array_casts.c
 *		Has the cast of an array in a dumped statement stored as it was printed.
 *
 * "n = ANY (ARRAY[10, 20])" with a numeric n is stored as a cast of the whole
 * array, and printed as "(ARRAY[10, 20])::numeric[]".  The parser moves a cast
 * that is written so to each element.  The result means the same, but ATTACH
 * PARTITION no longer takes it for the check or the index of a new partition.
 *
 * No SQL keeps the parser from that for every type of element.  But it goes by
 * the raw node under the cast, so that node gets an empty list of subscripts,
 * which leaves no trace.  internal/schema/verbatim.go has the other such forms.
 */
#include "postgres.h"

#include "nodes/nodeFuncs.h"
#include "nodes/parsenodes.h"

#include "copy/copy.h"

static void
keep_cast(TypeCast *cast)
{
	A_Indirection *wrapper;

	/* An empty array has its type from the cast. */
	if (!IsA(cast->arg, A_ArrayExpr) || ((A_ArrayExpr *) cast->arg)->elements == NIL)
		return;
	wrapper = makeNode(A_Indirection);
	wrapper->arg = cast->arg;
	cast->arg = (Node *) wrapper;
}

/* The parts of a statement that may have expressions. */
static List *
parts_of_statement(Node *tree)
{
	switch (nodeTag(tree))
	{
		case T_CreateStmt:
		case T_CreateForeignTableStmt:
			return list_make2(((CreateStmt *) tree)->tableElts, ((CreateStmt *) tree)->partspec);
		case T_AlterTableStmt:
			return ((AlterTableStmt *) tree)->cmds;
		case T_IndexStmt:
			return list_make2(((IndexStmt *) tree)->indexParams, ((IndexStmt *) tree)->whereClause);
		case T_CreateStatsStmt:
			return ((CreateStatsStmt *) tree)->exprs;
		case T_CreateDomainStmt:
			return ((CreateDomainStmt *) tree)->constraints;
		case T_AlterDomainStmt:
			return list_make1(((AlterDomainStmt *) tree)->def);
		case T_ViewStmt:
			return list_make1(((ViewStmt *) tree)->query);
		case T_CreateTableAsStmt:
			return list_make1(((CreateTableAsStmt *) tree)->query);
		case T_RuleStmt:
			return list_make2(((RuleStmt *) tree)->whereClause, ((RuleStmt *) tree)->actions);
		case T_CreatePolicyStmt:
			return list_make2(((CreatePolicyStmt *) tree)->qual, ((CreatePolicyStmt *) tree)->with_check);
		case T_AlterPolicyStmt:
			return list_make2(((AlterPolicyStmt *) tree)->qual, ((AlterPolicyStmt *) tree)->with_check);
		case T_CreateTrigStmt:
			return list_make1(((CreateTrigStmt *) tree)->whenClause);
		case T_CreateFunctionStmt:
			return list_make2(((CreateFunctionStmt *) tree)->parameters, ((CreateFunctionStmt *) tree)->sql_body);
		default:
			return NIL;
	}
}

static bool
has_expression(AlterTableType command)
{
#if PG_VERSION_NUM >= 170000
	if (command == AT_SetExpression)
		return true;
#endif
	return command == AT_AddConstraint || command == AT_ColumnDefault;
}

/* PostgreSQL's walker knows queries and expressions, and fails at any other node. */
static bool
visit(Node *node, void *context)
{
	if (node == NULL)
		return false;
	switch (nodeTag(node))
	{
		case T_ColumnDef:
			return visit((Node *) ((ColumnDef *) node)->constraints, context);
		case T_Constraint:
			return visit((Node *) list_make3(((Constraint *) node)->raw_expr, ((Constraint *) node)->exclusions, ((Constraint *) node)->where_clause), context);
		case T_AlterTableCmd:
			return has_expression(((AlterTableCmd *) node)->subtype) && visit(((AlterTableCmd *) node)->def, context);
		case T_PartitionSpec:
			return visit((Node *) ((PartitionSpec *) node)->partParams, context);
		case T_PartitionElem:
			return visit(((PartitionElem *) node)->expr, context);
		case T_StatsElem:
			return visit(((StatsElem *) node)->expr, context);
		case T_FunctionParameter:
			return visit(((FunctionParameter *) node)->defexpr, context);
		case T_ReturnStmt:
			return visit(((ReturnStmt *) node)->returnval, context);
		case T_NotifyStmt:
		case T_TableLikeClause:
			return false;
		case T_TypeCast:
			keep_cast((TypeCast *) node);
			break;
		default:
			break;
	}
	return raw_expression_tree_walker(node, visit, context);
}

/* Takes a raw statement that PostgreSQL has printed, and changes it in place. */
void
tm_keep_array_casts(Node *tree)
{
	(void) visit((Node *) parts_of_statement(tree), NULL);
}

/*
 * restoring.c
 *		What a statement needs changed to run in a restore.
 *
 * A restore replays the statements that history has kept, and loads the rows
 * only after the last of them.  So a statement finds every table empty.  It
 * has its password only if the restore has the node's key.
 */
#include "postgres.h"

#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "parser/parse_type.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"

#include "ddl/ddl.h"
#include "replay/replay.h"

static List *
without_password(List *options)
{
	ListCell   *cell;

	foreach(cell, options)
		if (strcmp(lfirst_node(DefElem, cell)->defname, "password") == 0)
			options = foreach_delete_current(options, cell);
	return options;
}

/*
 * Is the statement about a role whose password this server decides?  All that a
 * new disk has count as its own.  CREATE ROLE ends that claim, as a copy would,
 * unless the role runs the server, or an operator listed it after it was replicated.
 */
static bool
concerns_own_role(Node *tree, List *own_roles)
{
	Oid			role;

	if (IsA(tree, AlterRoleStmt))
		return list_member_oid(own_roles, get_rolespec_oid(((AlterRoleStmt *) tree)->role, true));
	role = IsA(tree, CreateRoleStmt) ? get_role_oid(((CreateRoleStmt *) tree)->role, true) : InvalidOid;
	return list_member_oid(own_roles, role) &&
		tm_query("WITH adopted AS (DELETE FROM tidemark.local_roles l USING pg_authid r WHERE r.oid = $1 AND l.role = r.oid"
				 "  AND NOT rolsuper AND NOT rolreplication AND rolname NOT IN ('tidemark_peer', 'tidemark_lease')"
				 "  AND r.oid NOT IN (TABLE tidemark.replicated_roles) RETURNING rolname)"
				 " SELECT max(rolname::text) FROM adopted", false, 1, &(TmArgument) {OIDOID, ObjectIdGetDatum(role)}) == 0;
}

/*
 * Unless its secrets were opened, a statement has PASSWORD NULL in place of any
 * password, which would erase the one that the role has here.  And the server's
 * own roles may have been given another since, by hand.  In both cases this gives
 * the statement without its password, or NULL if nothing is left of it.
 */
Node *
tm_keep_passwords(Node *tree, bool opened, List *own_roles)
{
	if (opened && !concerns_own_role(tree, own_roles))
		return tree;
	if (IsA(tree, CreateRoleStmt))
		((CreateRoleStmt *) tree)->options = without_password(((CreateRoleStmt *) tree)->options);
	if (IsA(tree, AlterRoleStmt))
	{
		AlterRoleStmt *alter = (AlterRoleStmt *) tree;

		/* A role that may change its own password may not run an empty ALTER ROLE. */
		alter->options = without_password(alter->options);
		if (alter->options == NIL)
			return NULL;
	}
	return tree;
}

/* Has the statement a DROP COLUMN, or a SET DEFAULT, for this column? */
static bool
has_command(AlterTableStmt *alter, AlterTableType type, const char *column)
{
	ListCell   *cell;

	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);

		if (command->subtype == type && strcmp(command->name, column) == 0 && (type != AT_ColumnDefault || command->def != NULL))
			return true;
	}
	return false;
}

/*
 * The tables that will get the column from this statement.  A child that has one
 * of that name already keeps its own default.  If none has, the statement's own
 * name stands for all of them.  If it drops that column first, it is not known yet which
 * children will lose theirs, so all are listed: see tm_is_still_due.
 */
static List *
receivers(AlterTableStmt *alter, Oid relid, const char *column)
{
	List	   *family = find_all_inheritors(relid, AccessExclusiveLock, NULL);
	List	   *names = NIL;
	bool		replaced = get_attnum(relid, column) != InvalidAttrNumber;
	ListCell   *cell;

	foreach(cell, family)
	{
		Oid			member = lfirst_oid(cell);
		RangeVar   *name = makeRangeVar(get_namespace_name(get_rel_namespace(member)), get_rel_name(member), -1);

		name->inh = false;
		if (replaced || get_attnum(member, column) == InvalidAttrNumber)
			names = lappend(names, name);
	}
	return list_length(family) == (replaced ? 1 : list_length(names)) ? list_make1(copyObject(alter->relation)) : names;
}

/* Will the table have a column of this name already, so that IF NOT EXISTS passes over this one and its constraints? */
bool
tm_is_passed_over(AlterTableStmt *alter, Oid relid, ColumnDef *column)
{
	ListCell   *cell;

	if (get_attnum(relid, column->colname) != InvalidAttrNumber && !has_command(alter, AT_DropColumn, column->colname))
		return true;
	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);

		if (command->subtype == AT_AddColumn && strcmp(((ColumnDef *) command->def)->colname, column->colname) == 0)
			return command->def != (Node *) column;
	}
	return false;
}

/*
 * Gives the new column a literal or NULL as its default, and returns the command that puts its real
 * default in place.  That is DROP DEFAULT if the default is its domain's.
 * Returns NULL, and changes nothing, if it has none.
 */
static AlterTableCmd *
take_default(ColumnDef *column, JsonbValue *literal)
{
	AlterTableCmd *later = makeNode(AlterTableCmd);
	A_Const    *constant = makeNode(A_Const);
	Constraint *clause = NULL;
	ListCell   *cell;

	foreach(cell, column->constraints)
	{
		Constraint *constraint = lfirst(cell);

		if (constraint->contype == CONSTR_GENERATED || constraint->contype == CONSTR_IDENTITY)
			return NULL;
		if (constraint->contype == CONSTR_DEFAULT)
			clause = constraint;
	}
	if (clause == NULL)
	{
		Oid			type = LookupTypeNameOid(NULL, column->typeName, true);

		if (tm_is_serial(column->typeName) || !OidIsValid(type) || get_typdefault(type) == NULL)
			return NULL;
		clause = makeNode(Constraint);
		clause->contype = CONSTR_DEFAULT;
		clause->location = -1;
		column->constraints = lappend(column->constraints, clause);
	}
	later->subtype = AT_ColumnDefault;
	later->name = column->colname;
	later->def = clause->raw_expr;
	constant->isnull = literal == NULL || literal->type != jbvString;
	if (!constant->isnull)
		constant->val.sval = *makeString(pnstrdup(literal->val.string.val, literal->val.string.len));
	constant->location = -1;
	clause->raw_expr = (Node *) constant;
	return later;
}

/*
 * ADD COLUMN evaluates the default once, for the rows that the table has, even
 * if it has none.  A default that looks something up would fail on the empty
 * tables.  SET DEFAULT evaluates nothing.  So this takes the defaults out of the
 * statement, and gives the statements that set them afterwards.  The standby does
 * the same if the statement has failed there, since its table is empty there too.
 *
 * If the primary has said which values its rows got, as "births", the rows here
 * get those.  See capture/births.c.
 */
List *
tm_postpone_defaults(Node *tree, JsonbContainer *births)
{
	AlterTableStmt *alter = (AlterTableStmt *) tree;
	List	   *statements = NIL;
	Oid			relid;
	ListCell   *cell;

	if (!IsA(tree, AlterTableStmt) || alter->objtype != OBJECT_TABLE || !tm_has_subcommand(tree, AT_AddColumn))
		return NIL;
	/* An extension's script may have filled it. */
	relid = RangeVarGetRelid(alter->relation, NoLock, true);
	if (!OidIsValid(relid) || (births == NULL && tm_family_has_rows(relid)))
		return NIL;

	foreach(cell, alter->cmds)
	{
		AlterTableCmd *command = lfirst(cell);
		ColumnDef  *column = (ColumnDef *) command->def;
		AlterTableCmd *later;
		JsonbValue *birth;
		List	   *tables;
		ListCell   *table;

		if (command->subtype != AT_AddColumn || tm_is_passed_over(alter, relid, column))
			continue;
		tables = receivers(alter, relid, column->colname);
		birth = births ? getKeyJsonValueFromContainer(births, column->colname, strlen(column->colname), NULL) : NULL;
		later = tables != NIL ? take_default(column, birth) : NULL;
		if (later == NULL || has_command(alter, AT_ColumnDefault, column->colname))
			continue;
		foreach(table, tables)
		{
			AlterTableStmt *second = makeNode(AlterTableStmt);

			second->relation = lfirst(table);
			second->objtype = OBJECT_TABLE;
			later->num = get_attnum(RangeVarGetRelid(second->relation, NoLock, false), column->colname);
			second->cmds = list_make1(copyObject(later));
			statements = lappend(statements, second);
		}
	}
	return statements;
}

/* A postponed default is for a new column.  Its "num", which PostgreSQL ignores, is the number that the name had before. */
bool
tm_is_still_due(AlterTableStmt *postponed)
{
	AlterTableCmd *command = linitial(postponed->cmds);

	return command->subtype != AT_ColumnDefault || get_attnum(RangeVarGetRelid(postponed->relation, NoLock, false), command->name) != command->num;
}

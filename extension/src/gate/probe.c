/*
 * probe.c
 *		Asks an application's CHECK constraint whether it would take a value.
 *
 * A failover moves sequences ahead, and must stop short of a value that a
 * constraint refuses (see sql/25_sequence_limits.sql).  A constraint can call
 * anything, so it runs inside the gate, as a role that the caller has chosen.
 */
#include "postgres.h"

#include "catalog/pg_class.h"
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "parser/analyze.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"

#include "gate/gate.h"

static bool
names_only_own_tables(Query *query)
{
	List	   *relids;
	List	   *others;
	bool		has_row_security;
	ListCell   *cell;

	extract_query_dependencies((Node *) query, &relids, &others, &has_row_security);
	foreach(cell, relids)
		if (get_rel_relkind(lfirst_oid(cell)) == RELKIND_VIEW || !tm_owns_relation(lfirst_oid(cell)))
			return false;
	return true;
}

/*
 * The query may read a sample of the role's own table.  A policy that is forced on that
 * owner and shows it no row would hide a limit, and have the whole table read in search
 * of one.  So it is lifted, as the owner could do itself.  But the flag for that lifts
 * every owner's, also behind views and SECURITY DEFINER functions.  It is therefore set
 * only for the rewriter, which adds the policies and runs none of an application's code.
 */
static Query *
rewrite(Query *query)
{
	Oid			user;
	int			security;

	GetUserIdAndSecContext(&user, &security);
	if (names_only_own_tables(query))
		SetUserIdAndSecContext(user, security | SECURITY_NOFORCE_RLS);
	query = linitial(pg_rewrite_query(query));
	SetUserIdAndSecContext(user, security);
	return query;
}

static bool
gives_a_row(const char *sql, Datum value)
{
	Oid			type = NUMERICOID;
	List	   *statements = pg_parse_query(sql);
	Query	   *query = list_length(statements) == 1 ? parse_analyze_fixedparams(linitial(statements), sql, &type, 1, NULL) : NULL;
	ParamListInfo parameters = makeParamList(1);
	QueryDesc  *run;
	bool		found;

	if (query == NULL || query->commandType != CMD_SELECT)
		ereport(ERROR, (errcode(ERRCODE_INVALID_PARAMETER_VALUE), errmsg("a probe must be one SELECT")));
	parameters->params[0] = (ParamExternData) {.value = value,.pflags = PARAM_FLAG_CONST,.ptype = type};
	run = CreateQueryDesc(pg_plan_query(rewrite(query), sql, 0, parameters), sql, GetActiveSnapshot(), InvalidSnapshot,
						  None_Receiver, parameters, NULL, 0);
	ExecutorStart(run, 0);
	tm_run_executor(run, 1);
	found = run->estate->es_processed > 0;
	ExecutorFinish(run);
	ExecutorEnd(run);
	FreeQueryDesc(run);
	return found;
}

/* Does this query, with the value as $1, give a row?  Its errors are the caller's to catch. */
PG_FUNCTION_INFO_V1(tm_probe);
Datum
tm_probe(PG_FUNCTION_ARGS)
{
	int			gate = tm_gate_enter(PG_GETARG_OID(0));
	bool		found = gives_a_row(text_to_cstring(PG_GETARG_TEXT_PP(1)), PG_GETARG_DATUM(2));

	tm_gate_leave(gate);
	PG_RETURN_BOOL(found);
}

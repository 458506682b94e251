/*
 * needed.c
 *		Keeps a server whose background workers write from starting without us.
 *
 * absent.c cannot fence a worker, which loads no session library.  So before one
 * first commits a write, we name our resource manager in wal_consistency_checking.
 * internal/database/workers.go says why that works, and takes the name out again.
 */
#include "postgres.h"

#include <signal.h>

#include "catalog/pg_authid.h"
#include "miscadmin.h"
#include "parser/parser.h"
#include "utils/builtins.h"
#include "utils/guc.h"

#include "commit/commit.h"
#include "node/node.h"

/* An error aborts the commit, which also gives the worker its own role back. */
void
tm_require_library_for_worker(void)
{
	static bool done;
	const char *names;
	char	   *sql;
	Oid			role;
	int			context;

	if (MyBackendType != B_BG_WORKER || done || tm_mode() != TM_ARMED || pg_atomic_read_u32(&tm_shared->enrolment_required) == 0)
		return;
	names = GetConfigOption("wal_consistency_checking", false, false);
	if (strstr(names, "tidemark") != NULL)
		return;
	sql = psprintf("ALTER SYSTEM SET wal_consistency_checking = %s",
				   quote_literal_cstr(names[0] == '\0' ? "tidemark" : psprintf("%s,tidemark", names)));
	GetUserIdAndSecContext(&role, &context);
	SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context | SECURITY_LOCAL_USERID_CHANGE);
	AlterSystemSetConfigFile(castNode(AlterSystemStmt, linitial_node(RawStmt, raw_parser(sql, RAW_PARSE_DEFAULT))->stmt));
	SetUserIdAndSecContext(role, context);
	(void) kill(PostmasterPid, SIGHUP);
	done = true;
}

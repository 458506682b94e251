/*
 * logins.c
 *		Keeps a full pool from shutting out Tidemark's other machines.
 *
 * They log in with two roles that are not superusers (see sql/45_logins.sql), so
 * PostgreSQL would keep them from the reserved connections.  A prepared
 * transaction would then stay in doubt, or a lease run out, just because an
 * application had filled its pool.  They get half of those connections.  The
 * rest stay for this server's own agent, whatever a stolen password is used for.
 *
 * The same goes for the database's CONNECTION LIMIT, which only a superuser passes.
 */
#include "postgres.h"

#include "access/htup_details.h"
#include "catalog/pg_database.h"
#include "commands/dbcommands.h"
#include "libpq/auth.h"
#include "postmaster/postmaster.h"
#include "utils/syscache.h"

#include "commit/commit.h"

static ClientAuthentication_hook_type next_client_authentication;

/*
 * PostgreSQL has no hook for the limit, and reads it from this process's own
 * cache of the catalog.  So it is lifted there, and nowhere else.  If the entry
 * is loaded anew meanwhile, the limit holds, and the agent tries again.
 */
static void
lift_database_limit(const char *name)
{
	HeapTuple	cached = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(get_database_oid(name, true)));
	Form_pg_database database;

	if (cached == NULL)
		return;
	database = (Form_pg_database) GETSTRUCT(cached);
	if (database->datconnlimit >= 0)
		database->datconnlimit = -1;
	ReleaseSysCache(cached);
}

/* PostgreSQL looks at this process's own copy of the setting after it has authenticated the client. */
static void
client_authentication(Port *port, int status)
{
	if (next_client_authentication)
		next_client_authentication(port, status);
	if (status == STATUS_OK && (strcmp(port->user_name, "tidemark_peer") == 0 || strcmp(port->user_name, "tidemark_lease") == 0))
	{
		tm_superuser_reserved_connections /= 2;
		if (strcmp(port->database_name, tm_database) == 0)
			lift_database_limit(tm_database);
	}
}

void
tm_logins_init(void)
{
	next_client_authentication = ClientAuthentication_hook;
	ClientAuthentication_hook = client_authentication;
}

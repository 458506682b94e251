/*
 * ticket.c
 *		Lets a decision name the very parts that its client prepared.
 *
 * An identifier cannot do that: any role can read it in pg_prepared_xacts, and a
 * client can use it twice.  So PREPARE draws a random code, and tells it only to
 * its own connection, in a ticket:
 *
 *	t1:<node>[@<deployment>]:<epoch>:<floor>:[<max_loss>:]<code>:<check>
 *
 * <deployment> is a short hash of that name.  A server that is not enrolled leaves
 * it out, as releases before 0.4.0 did.  Those take it for part of the node's name.
 *
 * A part that has asked for tidemark.max_loss says so, since the home gives the reply that counts.
 *
 * The SHA-256 of the identifier and of all before the check gives two values.
 * One is the check, by which the home refuses a ticket that is damaged or was
 * made for another identifier.  The other is the part's number.  The participant
 * keeps it with the prepared transaction, the home stores it in the decision, and
 * an agent commits the part only if the two are equal.
 *
 * The number is no secret, since a ticket cannot be worked out from it.  So no
 * server stores anything that a stranger could use, and no key must follow a
 * node's leader.
 */
#include "postgres.h"

#include <unistd.h>

#include "access/twophase.h"
#include "fmgr.h"
#include "mb/pg_wchar.h"
#include "port/pg_bswap.h"
#include "utils/builtins.h"

#include "commit/commit.h"
#include "compat.h"
#include "node/node.h"

#define TICKET_FORMAT	"t1:"
#define CODE_BYTES		16
#define CHECK_BYTES		4
#define CHECK_LENGTH	(2 * CHECK_BYTES)
#define DEPLOYMENT_BYTES 4
#define DEPLOYMENT_SIZE (1 + 2 * DEPLOYMENT_BYTES + 1)

/* Of the part that this connection has prepared last, or empty. */
static char last_ticket[TM_TICKET_SIZE];

static const char *
sha256_of(const char *text)
{
	uint8	   *hash = palloc(TM_MAC_SIZE);

	if (!tm_sha256(text, strlen(text), hash))
		elog(ERROR, "could not compute a hash");
	return (const char *) hash;
}

/* Writes what follows the node's name in this deployment's tickets.  That is nothing if the server is not enrolled. */
static void
own_deployment(char suffix[DEPLOYMENT_SIZE])
{
	char		name[TM_NAME_SIZE];

	LWLockAcquire(tm_shared->lock, LW_SHARED);
	strlcpy(name, tm_shared->deployment, sizeof(name));
	LWLockRelease(tm_shared->lock);
	memset(suffix, 0, DEPLOYMENT_SIZE);
	if (name[0] != '\0')
	{
		suffix[0] = '@';
		hex_encode(sha256_of(pg_server_to_any(name, strlen(name), PG_UTF8)), DEPLOYMENT_BYTES, suffix + 1);
	}
}

/* Writes the check for all that comes before it in a ticket, and returns the part's number, which is never 0. */
static int64
digest(const char *gid, const char *body, int length, char check[CHECK_LENGTH + 1])
{
	/* Two nodes need not have the same encoding.  No identifier holds an at sign. */
	char	   *input = psprintf("%s@%.*s", pg_server_to_any(gid, strlen(gid), PG_UTF8), length, body);
	const char *hash = sha256_of(input);
	uint64		part;

	check[hex_encode(hash, CHECK_BYTES, check)] = '\0';
	memcpy(&part, hash + CHECK_BYTES, sizeof(part));
	return (int64) (pg_ntoh64(part) | 1);
}

/* Makes the ticket of the part that is being prepared, and returns the part's number. */
int64
tm_ticket_issue(const char *gid, int64 floor)
{
	char		code[CODE_BYTES];
	char		hex[2 * CODE_BYTES + 1];
	char		max_loss[16] = "";
	char		deployment[DEPLOYMENT_SIZE];
	int			length;

	if (tm_max_loss_asked() != TM_ANY_LOSS)
		snprintf(max_loss, sizeof(max_loss), "%d:", tm_max_loss_asked());
	if (getentropy(code, sizeof(code)) != 0)
		elog(ERROR, "could not generate a random number: %m");
	hex[hex_encode(code, sizeof(code), hex)] = '\0';
	own_deployment(deployment);
	LWLockAcquire(tm_shared->lock, LW_SHARED);
	length = snprintf(last_ticket, sizeof(last_ticket), TICKET_FORMAT "%s%s:" INT64_FORMAT ":" INT64_FORMAT ":%s%s:",
					  tm_shared->name, deployment, tm_mode() == TM_ARMED ? tm_get(&tm_shared->epoch) : 0, floor, max_loss, hex);
	LWLockRelease(tm_shared->lock);
	Assert(length + CHECK_LENGTH < sizeof(last_ticket));
	return digest(gid, last_ticket, length, last_ticket + length);
}

void
tm_ticket_forget(void)
{
	last_ticket[0] = '\0';
}

const char *
tm_ticket_last(void)
{
	return last_ticket;
}

PG_FUNCTION_INFO_V1(tm_ticket);
Datum
tm_ticket(PG_FUNCTION_ARGS)
{
	if (last_ticket[0] == '\0')
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("this connection has no prepared part to give a ticket for"),
				 errhint("Send \"PREPARE TRANSACTION '...'; SELECT tidemark.ticket()\" as one message, so that a pooler keeps them together.")));
	PG_RETURN_TEXT_P(cstring_to_text(last_ticket));
}

void
tm_ticket_refuse_clock(void)
{
	ereport(ERROR,
			(errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
			 errmsg("a transaction across nodes is decided with tickets, not with a clock"),
			 errdetail("Nothing was committed."),
			 errhint("After each PREPARE TRANSACTION, call tidemark.ticket() in place of tidemark.clock(). Pass all the tickets to tidemark.decide(gid, ticket, ...).")));
}

/* Reads a number and the colon after it.  Returns what follows, or NULL. */
static const char *
read_number(const char *text, int64 *number)
{
	size_t		digits = strspn(text, "0123456789");

	if (digits == 0 || digits > 18 || text[digits] != ':')
		return NULL;
	*number = strtoll(text, NULL, 10);
	return text + digits + 1;
}

static bool
parse(const char *text, TmTicket *ticket)
{
	const char *node = text + strlen(TICKET_FORMAT);
	const char *rest;
	const size_t tail = 2 * CODE_BYTES + 1 + CHECK_LENGTH;
	int64		max_loss = TM_ANY_LOSS;

	if (strncmp(text, TICKET_FORMAT, strlen(TICKET_FORMAT)) != 0 || (rest = strchr(node, ':')) == NULL)
		return false;
	ticket->node = pnstrdup(node, rest - node);
	if ((rest = read_number(rest + 1, &ticket->epoch)) == NULL || (rest = read_number(rest, &ticket->floor)) == NULL)
		return false;
	if (strlen(rest) > tail && (rest = read_number(rest, &max_loss)) == NULL)
		return false;
	ticket->max_loss_ms = Min(max_loss, PG_INT32_MAX);
	return strlen(rest) == tail;
}

/*
 * Two deployments may name their nodes alike, and be in the same epoch.  A part's agent asks only the
 * home in its own deployment, and would roll back what another's has committed.  This also cuts the
 * deployment off the node's name.
 */
static void
require_own_deployment(const char *gid, TmTicket *ticket)
{
	const char *named = strchr(ticket->node, '@');
	char		own[DEPLOYMENT_SIZE];

	if (named == NULL)
		return;
	own_deployment(own);
	if (own[0] != '\0' && strcmp(named, own) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": a ticket is from another deployment", gid),
				 errhint("Check the addresses of the nodes. A transaction cannot span two deployments.")));
	ticket->node = pnstrdup(ticket->node, named - ticket->node);
}

/* On the home.  An error never quotes the ticket, which may be another client's. */
TmTicket *
tm_ticket_read(const char *gid, const char *text)
{
	TmTicket   *ticket = palloc(sizeof(TmTicket));
	int			length = strlen(text);
	char		check[CHECK_LENGTH + 1];

	/* A driver that declares no types sends a clock as text. */
	if (length > 0 && strspn(text, "0123456789") == length)
		tm_ticket_refuse_clock();
	if (!parse(text, ticket))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": an argument is not a ticket", gid),
				 errhint("Pass what tidemark.ticket() gave on each of the other nodes, each as an argument of its own.")));
	ticket->part = digest(gid, text, length - CHECK_LENGTH, check);
	if (strcmp(check, text + length - CHECK_LENGTH) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": a ticket is damaged, or belongs to another transaction", gid),
				 errhint("Send \"PREPARE TRANSACTION '...'; SELECT tidemark.ticket()\" as one message, so that a pooler keeps them together.")));
	require_own_deployment(gid, ticket);
	return ticket;
}

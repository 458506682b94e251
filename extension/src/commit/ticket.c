/*
 * ticket.c
 *		Lets a decision name the very parts that its client prepared.
 *
 * An identifier cannot do that: any role can read it in pg_prepared_xacts, and a
 * client can use it twice.  So PREPARE draws a random code, and tells it only to
 * its own connection, in a ticket:
 *
 *	t1:<node>[[#<identity>]@<deployment>]:<epoch>:<floor>[+<steps>x<grid>]:[<max_loss>:]<code>:<check>
 *
 * <deployment> is a short hash of that name.  A server that is not enrolled leaves
 * it out, as releases before 0.4.0 did.  Those take it for part of the node's name.
 * Two deployments may have one name, so <identity> is a hash of a random one (node/node.c).
 * It is left out while that is not known.  0.4.0 takes it for part of the node's name.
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
 *
 * No mark may pass the floor of a ticket that is out.  So the floor should be as late as
 * possible, but the number goes into the PREPARE record, a flush and a partner's answer
 * before the client hears anything.  We therefore make a series of tickets with one number:
 * each has the next grid line as its floor, and a hash of the floor and the code before as
 * its code.  The client gets the one for the moment when it is told.  The home takes the
 * remaining steps, and has the check and the number from the last.  Nobody can step back.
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
#define IDENTITY_LENGTH (1 + 2 * sizeof(uint32))

/* A PREPARE that takes longer than so many lines holds the marks back after all. */
#define MOST_STEPS		12

/* The fields in which the tickets of one series differ. */
typedef struct Step
{
	int64		floor;
	uint8		code[CODE_BYTES];
} Step;

/* Of the part that this connection has prepared last. */
static struct
{
	int64		number;			/* 0 if there is none */
	int64		grid;
	int			steps;
	Step		series[MOST_STEPS + 1];
	char		head[TM_TICKET_SIZE];	/* all before the floor */
	char		max_loss[16];
	char		check[CHECK_LENGTH + 1];
	char		given[TM_TICKET_SIZE];	/* empty until the client has been told */
}			last;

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

static Step
step_after(Step step, int64 grid)
{
	uint64		big_endian = pg_hton64(step.floor);
	uint8		mac[TM_MAC_SIZE];

	if (!tm_mac(step.code, CODE_BYTES, &big_endian, sizeof(big_endian), mac))
		elog(ERROR, "could not compute a hash");
	memcpy(step.code, mac, CODE_BYTES);
	step.floor += grid - step.floor % grid;
	return step;
}

/* Writes all that comes before the check, and gives its length. */
static int
write_body(char to[TM_TICKET_SIZE], const char *head, Step step, int steps, int64 grid, const char *max_loss)
{
	char		hex[2 * CODE_BYTES + 1];
	char		remaining[32] = "";

	hex[hex_encode((char *) step.code, CODE_BYTES, hex)] = '\0';
	if (steps > 0)
		snprintf(remaining, sizeof(remaining), "+%dx" INT64_FORMAT, steps, grid);
	snprintf(to, TM_TICKET_SIZE, "%s" INT64_FORMAT "%s:%s%s:", head, step.floor, remaining, max_loss, hex);
	return strlen(to);
}

/*
 * Makes the tickets of the part that is being prepared, and returns the part's number.  With a grid of 0 there
 * is only one.  "furthest" gets the floor of the last.
 */
int64
tm_ticket_issue(const char *gid, int64 floor, int64 grid, int64 *furthest)
{
	char		deployment[DEPLOYMENT_SIZE];
	char		identity[IDENTITY_LENGTH + 1] = "";
	char		body[TM_TICKET_SIZE];
	int			length;

	tm_ticket_forget();
	last.max_loss[0] = '\0';
	if (tm_max_loss_asked() != TM_ANY_LOSS)
		snprintf(last.max_loss, sizeof(last.max_loss), "%d:", tm_max_loss_asked());
	if (getentropy(last.series[0].code, CODE_BYTES) != 0)
		elog(ERROR, "could not generate a random number: %m");
	last.series[0].floor = floor;
	last.grid = grid;
	last.steps = grid > 0 && grid <= PG_INT32_MAX ? MOST_STEPS : 0;
	for (int i = 0; i < last.steps; i++)
		last.series[i + 1] = step_after(last.series[i], grid);
	*furthest = last.series[last.steps].floor;

	own_deployment(deployment);
	LWLockAcquire(tm_shared->lock, LW_SHARED);
	if (tm_shared->identity != 0 && deployment[0] != '\0')
		snprintf(identity, sizeof(identity), "#%08x", tm_shared->identity);
	snprintf(last.head, sizeof(last.head), TICKET_FORMAT "%s%s%s:" INT64_FORMAT ":",
			 tm_shared->name, identity, deployment, tm_mode() == TM_ARMED ? tm_get(&tm_shared->epoch) : 0);
	LWLockRelease(tm_shared->lock);
	length = write_body(body, last.head, last.series[last.steps], 0, 0, last.max_loss);
	return last.number = digest(gid, body, length, last.check);
}

void
tm_ticket_forget(void)
{
	last.number = 0;
	last.given[0] = '\0';
}

/* The ticket for the client, or an empty text.  This is called after the PREPARE, and so raises no error. */
const char *
tm_ticket_last(void)
{
	if (last.number != 0 && last.given[0] == '\0')
	{
		int64		now = tm_prepared_fix_floor(last.number);
		int			i = 0;

		while (i < last.steps && last.series[i + 1].floor <= now)
			i++;
		write_body(last.given, last.head, last.series[i], last.steps - i, last.grid, last.max_loss);
		strlcat(last.given, last.check, sizeof(last.given));
	}
	return last.given;
}

PG_FUNCTION_INFO_V1(tm_ticket);
Datum
tm_ticket(PG_FUNCTION_ARGS)
{
	if (last.number == 0)
		ereport(ERROR,
				(errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
				 errmsg("this connection has no prepared part to give a ticket for"),
				 errhint("Send \"PREPARE TRANSACTION '...'; SELECT tidemark.ticket()\" as one message, so that a pooler keeps them together.")));
	PG_RETURN_TEXT_P(cstring_to_text(tm_ticket_last()));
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

/* Reads a number and the sign after it.  Returns what follows, or NULL. */
static const char *
read_number(const char *text, char sign, int64 *number)
{
	size_t		digits = text != NULL ? strspn(text, "0123456789") : 0;

	if (digits == 0 || digits > 18 || text[digits] != sign)
		return NULL;
	*number = strtoll(text, NULL, 10);
	return text + digits + 1;
}

/* "body" gets all that comes before the check in the last ticket of the series. */
static bool
parse(const char *text, TmTicket *ticket, char body[TM_TICKET_SIZE])
{
	const char *node = text + strlen(TICKET_FORMAT);
	const char *floor;
	const char *options;
	const char *rest;
	const size_t tail = 2 * CODE_BYTES + 1 + CHECK_LENGTH;
	int64		max_loss = TM_ANY_LOSS;
	int64		steps = 0;
	int64		grid = 1;
	Step		step;

	if (strncmp(text, TICKET_FORMAT, strlen(TICKET_FORMAT)) != 0 || (rest = strchr(node, ':')) == NULL)
		return false;
	ticket->node = pnstrdup(node, rest - node);
	floor = read_number(rest + 1, ':', &ticket->epoch);
	if ((options = read_number(floor, ':', &ticket->floor)) == NULL)
		options = read_number(read_number(read_number(floor, '+', &ticket->floor), 'x', &steps), ':', &grid);
	rest = options != NULL && strlen(options) > tail ? read_number(options, ':', &max_loss) : options;
	if (rest == NULL || strlen(rest) != tail || strspn(rest, "0123456789abcdef") != 2 * CODE_BYTES || rest[2 * CODE_BYTES] != ':' ||
		steps > MOST_STEPS || grid < 1 || grid > PG_INT32_MAX)
		return false;
	ticket->max_loss_ms = Min(max_loss, PG_INT32_MAX);

	step.floor = ticket->floor;
	hex_decode(rest, 2 * CODE_BYTES, (char *) step.code);
	while (steps-- > 0)
		step = step_after(step, grid);
	write_body(body, pnstrdup(text, floor - text), step, 0, 0, pnstrdup(options, rest - options));
	return true;
}

/*
 * Cuts the identity off a node's name, and says whether it is another than ours.  Those of different
 * epochs tell nothing, and the home refuses such a ticket for its epoch.
 */
static bool
take_other_identity(char *node, int64 epoch)
{
	char	   *sign = strlen(node) > IDENTITY_LENGTH ? node + strlen(node) - IDENTITY_LENGTH : NULL;
	bool		is_other;

	if (sign == NULL || *sign != '#' || strspn(sign + 1, "0123456789abcdef") != IDENTITY_LENGTH - 1)
		return false;
	LWLockAcquire(tm_shared->lock, LW_SHARED);
	is_other = tm_shared->identity != 0 && epoch == tm_get(&tm_shared->epoch) && strtoul(sign + 1, NULL, 16) != tm_shared->identity;
	LWLockRelease(tm_shared->lock);
	*sign = '\0';
	return is_other;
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
	char	   *node;

	if (named == NULL)
		return;
	node = pnstrdup(ticket->node, named - ticket->node);
	own_deployment(own);
	if (take_other_identity(node, ticket->epoch) || (own[0] != '\0' && strcmp(named, own) != 0))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": a ticket is from another deployment", gid),
				 errhint("Check the addresses of the nodes. A transaction cannot span two deployments.")));
	ticket->node = node;
}

/* On the home.  An error never quotes the ticket, which may be another client's. */
TmTicket *
tm_ticket_read(const char *gid, const char *text)
{
	TmTicket   *ticket = palloc(sizeof(TmTicket));
	int			length = strlen(text);
	char		check[CHECK_LENGTH + 1];
	char		body[TM_TICKET_SIZE];

	/* A driver that declares no types sends a clock as text. */
	if (length > 0 && strspn(text, "0123456789") == length)
		tm_ticket_refuse_clock();
	if (length >= TM_TICKET_SIZE || !parse(text, ticket, body))
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": an argument is not a ticket", gid),
				 errhint("Pass what tidemark.ticket() gave on each of the other nodes, each as an argument of its own.")));
	ticket->part = digest(gid, body, strlen(body), check);
	if (strcmp(check, text + length - CHECK_LENGTH) != 0)
		ereport(ERROR,
				(errcode(ERRCODE_INVALID_PARAMETER_VALUE),
				 errmsg("cannot decide \"%s\": a ticket is damaged, or belongs to another transaction", gid),
				 errhint("Send \"PREPARE TRANSACTION '...'; SELECT tidemark.ticket()\" as one message, so that a pooler keeps them together.")));
	require_own_deployment(gid, ticket);
	return ticket;
}

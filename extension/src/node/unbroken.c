/*
 * unbroken.c
 *		A replica's proof that it still has all that it has confirmed.
 *
 * A disk goes back only while its server is down, or together with the server's memory.
 * So a replica draws a random number, its life, keeps it in shared memory alone, and
 * states it to the leader whenever it connects.  If it still has that number when it is
 * promoted, it has run without a break since.  overlap.c relies on that.
 *
 * A virtual machine that is reverted to a snapshot of its memory would have the number
 * too.  So a replica states a life only if that cannot happen to it, or would show.
 */
#include "postgres.h"

#include <fcntl.h>
#include <unistd.h>
#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "utils/guc.h"
#include "utils/timestamp.h"

#include "node/node.h"

/* A library of an earlier release would refuse a setting that begins with "tidemark.", and the connection with it. */
#define STATED_LIFE "tidemark_replica.life="

typedef enum Snapshots
{
	FIND_OUT,
	NEVER_RESTORED,
	MAY_BE_RESTORED
} Snapshots;

static int	snapshots = FIND_OUT;
static char *vmclock_device;

/* Linux's VMClock device counts how often the hypervisor has loaded this machine from a snapshot, if the hypervisor offers that. */
static bool
read_generation(uint64 *generation)
{
	struct
	{
		char		magic[4];
		char		unused[20];
		uint64		flags;
		char		clock[72];
		uint64		generation;
	}			page;
	const uint64 has_generation = 1 << 8;
	int			device = open(vmclock_device, O_RDONLY | O_CLOEXEC);
	bool		whole;

	if (device < 0)
		return false;
	whole = read(device, &page, sizeof(page)) == sizeof(page);
	close(device);
	if (!whole || memcmp(page.magic, "VCLK", sizeof(page.magic)) != 0 || (page.flags & has_generation) == 0)
		return false;
	*generation = page.generation;
	return true;
}

/* Only x86 tells a program whether it runs under a hypervisor. */
static bool
is_bare_metal(void)
{
#ifdef __x86_64__
	unsigned int features[4];
	const unsigned int has_hypervisor = 1U << 31;

	return __get_cpuid(1, &features[0], &features[1], &features[2], &features[3]) && (features[2] & has_hypervisor) == 0;
#else
	return false;
#endif
}

/* The setting also speaks for a hypervisor that hides itself. */
bool
tm_has_no_hypervisor(void)
{
	return snapshots != MAY_BE_RESTORED && is_bare_metal();
}

/* Why no revert of this machine can go unnoticed, or NULL.  "generation" is 0 if no counter is read. */
static const char *
why_no_hidden_revert(uint64 *generation)
{
	*generation = 0;
	if (snapshots == MAY_BE_RESTORED)
		return NULL;
	if (read_generation(generation))
		return "its hypervisor counts restored snapshots";
	if (snapshots == NEVER_RESTORED)
		return "tidemark.memory_snapshots is never";
	return is_bare_metal() ? "it runs under no hypervisor" : NULL;
}

static const char *
show_why(void)
{
	uint64		generation;
	const char *why = why_no_hidden_revert(&generation);

	return why != NULL ? why : "";
}

/* The life that this server has stated, or 0 if it has stated none or may have been reverted since. */
static int64
stated_life(void)
{
	uint64		generation;

	return why_no_hidden_revert(&generation) != NULL && generation == tm_shared->stated_in ? tm_shared->stated_life : 0;
}

/* The WAL receiver is about to connect.  libpq sends PGOPTIONS, unless primary_conninfo has options of its own. */
void
tm_state_life(void)
{
	const char *options = getenv("PGOPTIONS");
	uint64		generation;

	if (why_no_hidden_revert(&generation) == NULL)
		return;
	if (stated_life() == 0)
	{
		/* The generator's state may have been in a snapshot. */
		tm_shared->stated_life = tm_random_id() ^ GetCurrentTimestamp() << 1;
		pg_write_barrier();
		tm_shared->stated_in = generation;
	}
	(void) setenv("PGOPTIONS", psprintf("%s -c " STATED_LIFE INT64_FORMAT, options != NULL ? options : "", tm_shared->stated_life), true);
}

/* On the leader: the life in the options of a replica's connection, or 0. */
int64
tm_life_in_options(const char *options)
{
	const char *stated = options != NULL ? strstr(options, STATED_LIFE) : NULL;

	return stated != NULL ? strtoi64(stated + strlen(STATED_LIFE), NULL, 10) : 0;
}

/* The end of the last record that ends in this part of a page, or 0.  The part begins with the page or a record, and ends with the page. */
static XLogRecPtr
last_end_in_page(XLogRecPtr start, const char *log)
{
	uint32		size = XLOG_BLCKSZ - start % XLOG_BLCKSZ;
	uint32		at = 0;
	uint32		length = 0;
	XLogRecPtr	last = InvalidXLogRecPtr;

	if (size == XLOG_BLCKSZ)
	{
		XLogPageHeaderData header;

		memcpy(&header, log, sizeof(header));
		at = XLogPageHeaderSize(&header);
		if (header.xlp_info & XLP_FIRST_IS_CONTRECORD)
			length = header.xlp_rem_len;
	}
	while (at < size)
	{
		if (length == 0)
			memcpy(&length, log + at + offsetof(XLogRecord, xl_tot_len), sizeof(length));
		if (length == 0 || length > size - at)	/* only zeros follow a record that switches files */
			break;
		at += MAXALIGN(length);
		last = start + at;
		length = 0;
	}
	return last;
}

/*
 * The WAL receiver has this stretch of log in memory, and is about to write it.  A sender
 * ends each with a record or a page.  What the replica then confirms may so end within a
 * record, which replay leaves out.  Its disk cannot tell that from damage, so it is noted here.
 */
void
tm_note_received(XLogRecPtr start, const char *log, int size)
{
	XLogRecPtr	end = start + size;
	XLogRecPtr	whole = end % XLOG_BLCKSZ != 0 ? end : InvalidXLogRecPtr;

	for (; whole == InvalidXLogRecPtr && end > start; end -= XLOG_BLCKSZ)
	{
		XLogRecPtr	part = Max(start, end - XLOG_BLCKSZ);

		whole = last_end_in_page(part, log + (part - start));
	}
	tm_raise(&tm_shared->received_whole, whole);
}

/*
 * promoted_life(log_end) gives the life that this server stated while it was a replica,
 * if its log ended with every record that had arrived whole, and else NULL.  Replay stops
 * early at a damaged record.
 */
PG_FUNCTION_INFO_V1(tm_promoted_life);
Datum
tm_promoted_life(PG_FUNCTION_ARGS)
{
	int64		life = stated_life();

	if (life == 0 || RecoveryInProgress() || PG_GETARG_INT64(0) < tm_get(&tm_shared->received_whole))
		PG_RETURN_NULL();
	PG_RETURN_INT64(life);
}

void
tm_unbroken_init(void)
{
	static const struct config_enum_entry choices[] = {
		{"auto", FIND_OUT, false},
		{"never", NEVER_RESTORED, false},
		{"possible", MAY_BE_RESTORED, false},
		{NULL, 0, false}
	};
	static char *only_shown;

	/*
	 * "never" takes the partner's round trip and sync out of each commit: see journal/the-partner-hears-beside-the-replica.md
	 * for the figures.  It is not the default, because a virtual machine cannot tell whether it is true.  Set it on replicas
	 * whose machines nobody will revert to a snapshot of their memory.
	 */
	DefineCustomEnumVariable("tidemark.memory_snapshots",
							 "Whether this machine can be taken back to a snapshot of its memory.",
							 "If it cannot, or that would show, its leader's commits wait for this replica and for the partner at once.",
							 &snapshots, FIND_OUT, choices,
							 PGC_POSTMASTER, 0, NULL, NULL, NULL);
	DefineCustomStringVariable("tidemark.vmclock_device",
							   "The device through which the hypervisor counts restored snapshots.",
							   NULL, &vmclock_device, "/dev/vmclock0",
							   PGC_POSTMASTER, GUC_SUPERUSER_ONLY, NULL, NULL, NULL);
	DefineCustomStringVariable("tidemark.no_hidden_revert",
							   "Why this machine cannot be taken back with its memory unnoticed. It is empty if it can.",
							   NULL, &only_shown, "",
							   PGC_INTERNAL, GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE | GUC_SUPERUSER_ONLY, NULL, NULL, show_why);
}

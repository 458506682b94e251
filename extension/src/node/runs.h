/*
 * runs.h
 *		What timekeepers.c hands to runs.c.
 */
#ifndef TIDEMARK_RUNS_H
#define TIDEMARK_RUNS_H

/* A timekeeper slews by a thousandth at most, and quartz adds a tenth of that. */
#define TM_DRIFT(span)	((span) * 11 / 10000 + 1)
/* No run joins two exchanges that lie further apart. */
#define TM_LONGEST_GAP	2000000
#define TM_CHAINS		2

enum
{
	TM_ABOVE, TM_BELOW, TM_SIDES
};

/* Of the lead of a timekeeper's clock over our raw one. */
typedef struct TmBounds
{
	int64		least;
	int64		most;
} TmBounds;

typedef struct TmExchange
{
	TmBounds	bounds;
	TmBounds	narrowest;		/* of the offsets that have been in use since the question left */
	int64		left_at;
	int64		from;			/* a run that begins with it has only the lines above this */
	int64		through;		/* and one that ends with it none above this */
} TmExchange;

/* Exchanges that fit on one side. */
typedef struct TmChain
{
	int64		from;
	int64		through;
	int64		left_at;		/* of the last one's question */
	int64		last;			/* its bound */
	int64		narrowest;		/* of the offsets since */
} TmChain;

typedef struct TmRuns
{
	int			count[TM_SIDES];
	TmChain		chains[TM_SIDES][TM_CHAINS];	/* the oldest first */
} TmRuns;

typedef enum TmFault
{
	TM_NO_FAULT,
	TM_FAULT,
	TM_SUDDEN_FAULT				/* the two clocks had long kept together */
} TmFault;

extern void tm_runs_note_offsets(TmRuns *runs, TmBounds former, TmBounds next, int64 now);
extern void tm_runs_widen(TmRuns *runs, TmBounds *next, int64 gap, int64 now);
extern TmFault tm_runs_find_fault(TmRuns *runs, TmBounds exchange, int64 now);
extern void tm_runs_end(TmRuns *runs);
extern void tm_runs_judge(TmRuns *runs, const TmExchange *exchange, TmBounds offsets, int64 now);
extern bool tm_runs_newest(const TmRuns *runs, int64 *from, int64 *through);

#endif							/* TIDEMARK_RUNS_H */

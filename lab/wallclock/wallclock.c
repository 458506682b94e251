/*
 * wallclock.c
 *		Preloaded into a server of the lab, to put its wall clock at an offset.
 *
 * The file that TIDEMARK_LAB_CLOCK names holds the offset in nanoseconds, as one native 64-bit integer. It is mapped, so
 * all of a server's processes see a step at once. Monotonic clocks stay true.
 *
 * PostgreSQL reads the clock in its handler of SIGALRM, so a reading must neither allocate nor lock. libfaketime opens its
 * file there, and now and then corrupts the heap.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS 1000000000

/* Both are NULL while the constructors of other libraries run. */
static int	(*true_clock) (clockid_t, struct timespec *);
static const int64_t *offset;

__attribute__((constructor))
static void
map_offset(void)
{
	const char *path = getenv("TIDEMARK_LAB_CLOCK");
	int			file = path ? open(path, O_RDONLY) : -1;
	void	   *mapped = mmap(NULL, sizeof(*offset), PROT_READ, MAP_SHARED, file, 0);

	/* A server that ran on with a true clock would pass every test of a wrong one. */
	if (mapped == MAP_FAILED)
	{
		perror("cannot map the file in TIDEMARK_LAB_CLOCK");
		_exit(1);
	}
	close(file);
	offset = mapped;
	true_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int
clock_gettime(clockid_t id, struct timespec *now)
{
	int			failed = true_clock ? true_clock(id, now) : syscall(SYS_clock_gettime, id, now);

	if (!failed && offset && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE))
	{
		int64_t		moved = (int64_t) now->tv_sec * NANOSECONDS + now->tv_nsec + __atomic_load_n(offset, __ATOMIC_RELAXED);

		now->tv_sec = moved / NANOSECONDS;
		now->tv_nsec = moved % NANOSECONDS;
	}
	return failed;
}

int
gettimeofday(struct timeval *restrict result, void *restrict zone)
{
	struct timespec now;
	int			failed = clock_gettime(CLOCK_REALTIME, &now);

	result->tv_sec = now.tv_sec;
	result->tv_usec = now.tv_nsec / 1000;
	return failed;
}

time_t
time(time_t *result)
{
	struct timespec now;

	clock_gettime(CLOCK_REALTIME, &now);
	if (result)
		*result = now.tv_sec;
	return now.tv_sec;
}

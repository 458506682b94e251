/*
 * wallclock.c
 *		Preloaded into a server of the lab, to put its clocks at an offset.
 *
 * The file that TIDEMARK_LAB_CLOCK names holds three offsets in nanoseconds, as native 64-bit integers: of the wall clock,
 * of the monotonic clocks that NTP slews, and of the raw one. It is mapped, so all of a server's processes see a step at once.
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
	void	   *mapped = mmap(NULL, 3 * sizeof(*offset), PROT_READ, MAP_SHARED, file, 0);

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

/* Where a clock's offset is in the file, or -1 for a clock that stays true. */
static int
place_of(clockid_t id)
{
	if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)
		return 0;
	if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_BOOTTIME)
		return 1;
	return id == CLOCK_MONOTONIC_RAW ? 2 : -1;
}

int
clock_gettime(clockid_t id, struct timespec *now)
{
	clockid_t	source = id < 0 && (id & 7) == 3 ? CLOCK_REALTIME : id; /* any device is a hypervisor's clock, and stays true */
	int			failed = true_clock ? true_clock(source, now) : syscall(SYS_clock_gettime, source, now);

	if (!failed && offset && place_of(id) >= 0)
	{
		int64_t		moved = (int64_t) now->tv_sec * NANOSECONDS + now->tv_nsec + __atomic_load_n(&offset[place_of(id)], __ATOMIC_RELAXED);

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

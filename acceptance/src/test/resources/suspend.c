/* Leaves the nanoseconds that the file $SUSPENDED holds out of CLOCK_MONOTONIC, as Linux does with the time that a machine slept. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const long BILLION = 1000000000;
static const long NONE = 0;
static const volatile long *slept = &NONE;

__attribute__((constructor)) static void map_file(void) {
    slept = mmap(NULL, sizeof *slept, PROT_READ, MAP_SHARED, open(getenv("SUSPENDED"), O_RDONLY), 0);
}

static struct timespec plus(struct timespec time, long nanos) {
    long sum = time.tv_nsec + nanos % BILLION + BILLION;
    return (struct timespec) {time.tv_sec + nanos / BILLION + sum / BILLION - 1, sum % BILLION};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_MONOTONIC) *now = plus(*now, -*slept);
    return result;
}

/* The kernel reads this deadline by its own clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    struct timespec moved = plus(*deadline, *slept);
    return real(condition, mutex, &moved);
}

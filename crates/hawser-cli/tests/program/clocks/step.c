/* For LD_PRELOAD: the wall clock steps forward by 2 ms once the file `stepped` exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *), stepped;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (clock == CLOCK_REALTIME && !stepped) stepped = access("stepped", F_OK) == 0;
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && stepped && (time->tv_nsec += 2000000) >= 1000000000)
        time->tv_sec += 1, time->tv_nsec -= 1000000000;
    return result;
}

/* For LD_PRELOAD. The file `gap` has one byte. If that is `s`, the clocks are as after a suspension of 2.5 s.
   If it is `h`, all of them have stood still for that long. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    static volatile char *gap;
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!gap) gap = mmap(0, 1, PROT_READ, MAP_SHARED, open("gap", O_RDONLY), 0);
    char kind;
    /* The process may be stopped in between. */
    do {
        kind = *gap;
        if (real(clock, time)) return -1;
    } while (kind != *gap);
    int stands_in_sleep = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW;
    int stands = stands_in_sleep || clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME;
    if ((kind == 's' && stands_in_sleep) || (kind == 'h' && stands)) {
        long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec - 2500000000;
        time->tv_sec = nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
    }
    return 0;
}

/* LD_PRELOAD: changes one process's clocks, and the timestamps of its datagrams, as the kernel would.
 * $CLOCKS names a file of 64-bit integers: a count, and so many spans. clocks.py only appends to it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

enum { WALL, MONOTONIC, RAW, BOOT, CLOCKS };
/* From the true CLOCK_MONOTONIC `from` on, each clock is ahead by `offset` nanoseconds, and gains `ppm`. */
struct span { int64_t from, offset[CLOCKS], ppm[CLOCKS]; };
static volatile struct { int64_t count; struct span spans[]; } *history;
static int (*real_clock)(clockid_t, struct timespec *);
static int (*real_receive)(int, struct mmsghdr *, unsigned, int, struct timespec *);

static int64_t nanos(struct timespec time) { return time.tv_sec * 1000000000LL + time.tv_nsec; }
static struct timespec spec(int64_t it) { return (struct timespec){it / 1000000000, it % 1000000000}; }
static int64_t read_clock(clockid_t clock) { struct timespec time; real_clock(clock, &time); return nanos(time); }

static int64_t error(int clock, int64_t at) {
    for (int64_t index = history->count - 1; index >= 0; index--) {
        volatile struct span *it = &history->spans[index];
        if (it->from <= at) return it->offset[clock] + (at - it->from) * it->ppm[clock] / 1000000;
    }
    return 0;
}

static int64_t wall_offset;

__attribute__((constructor)) static void start(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime"), real_receive = dlsym(RTLD_NEXT, "recvmmsg");
    history = mmap(0, 1 << 16, PROT_READ, MAP_SHARED, open(getenv("CLOCKS"), O_RDONLY), 0);
    wall_offset = read_clock(CLOCK_REALTIME) - read_clock(CLOCK_MONOTONIC);
}

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!history) start();
    int clock = id == CLOCK_REALTIME ? WALL : id == CLOCK_MONOTONIC ? MONOTONIC : id == CLOCK_MONOTONIC_RAW ? RAW : id == CLOCK_BOOTTIME ? BOOT : -1;
    if (clock < 0) return real_clock(id, time);
    /* A pause between the readings would mix two spans. */
    for (int64_t count = -1; count != history->count;) {
        count = history->count;
        *time = spec(read_clock(id) + error(clock, read_clock(CLOCK_MONOTONIC)));
    }
    return 0;
}

/* A datagram's timestamp is what the wall clock showed when it arrived. */
int recvmmsg(int socket, struct mmsghdr *all, unsigned most, int flags, struct timespec *limit) {
    int count = real_receive(socket, all, most, flags, limit);
    for (int index = 0; index < count; index++)
        for (struct cmsghdr *it = CMSG_FIRSTHDR(&all[index].msg_hdr); it; it = CMSG_NXTHDR(&all[index].msg_hdr, it))
            if (it->cmsg_level == SOL_SOCKET && (it->cmsg_type == SCM_TIMESTAMPING || it->cmsg_type == SCM_TIMESTAMPNS)) {
                struct timespec stamp;
                memcpy(&stamp, CMSG_DATA(it), sizeof stamp);
                if (nanos(stamp)) stamp = spec(nanos(stamp) + error(WALL, nanos(stamp) - wall_offset));
                memcpy(CMSG_DATA(it), &stamp, sizeof stamp);
            }
    return count;
}

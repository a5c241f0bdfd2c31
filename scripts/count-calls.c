// Counts a process's calls into the C library, for scripts/count-costs, which preloads it.
// Each thread adds to its own row of a shared file, which is named after the process.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

// In the order of COUNTERS in count-costs. A row fills one cache line.
enum { RUNS_SENT, RUNS_READ, BYTES_MOVED, CLOCK_READINGS, ALLOCATIONS, ROW = 8, ROWS = 256 };

static int64_t *table;
static atomic_uint threads;
static __thread int64_t *row __attribute__((tls_model("initial-exec")));

static void count(int counter, int64_t amount) {
    if (!row && table) row = table + threads++ % ROWS * ROW;
    if (row) row[counter] += amount;
}

__attribute__((constructor)) static void open_table(void) {
    char name[4096];
    size_t size = ROWS * ROW * sizeof *table;
    snprintf(name, sizeof name, "%s/%d", getenv("HAWSER_COUNTS"), getpid());
    int file = open(name, O_RDWR | O_CREAT, 0600);
    if (file < 0 || ftruncate(file, size)) abort();
    void *mapped = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    close(file);
    table = mapped;
}

// Defines `name`, which calls the real one and then adds `amount` to `counter`.
#define WRAP(type, name, parameters, arguments, counter, amount) \
    type name parameters {                                       \
        static type(*real) parameters;                           \
        if (!real) real = dlsym(RTLD_NEXT, #name);               \
        type result = real arguments;                            \
        count(counter, amount);                                  \
        return result;                                           \
    }

WRAP(int, sendmmsg, (int s, struct mmsghdr *m, unsigned n, int f), (s, m, n, f), RUNS_SENT, result > 0 ? result : 0)
WRAP(ssize_t, sendmsg, (int s, const struct msghdr *m, int f), (s, m, f), RUNS_SENT, result >= 0)
WRAP(int, recvmmsg, (int s, struct mmsghdr *m, unsigned n, int f, struct timespec *t), (s, m, n, f, t), RUNS_READ,
     result > 0 ? result : 0)
WRAP(void *, memcpy, (void *to, const void *from, size_t n), (to, from, n), BYTES_MOVED, n)
WRAP(void *, memmove, (void *to, const void *from, size_t n), (to, from, n), BYTES_MOVED, n)
WRAP(void *, memset, (void *to, int byte, size_t n), (to, byte, n), BYTES_MOVED, n)
WRAP(int, memcmp, (const void *a, const void *b, size_t n), (a, b, n), BYTES_MOVED, n)
WRAP(int, bcmp, (const void *a, const void *b, size_t n), (a, b, n), BYTES_MOVED, n)
WRAP(int, clock_gettime, (clockid_t clock, struct timespec *time), (clock, time), CLOCK_READINGS, 1)
WRAP(void *, malloc, (size_t n), (n), ALLOCATIONS, 1)
WRAP(void *, realloc, (void *old, size_t n), (old, n), ALLOCATIONS, 1)

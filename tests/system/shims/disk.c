/* LD_PRELOAD: faults of the disk under a directory named `state`. While these files exist in the current directory:
 *   disk-slow      each sync takes 1.5 s, as on a busy SD card
 *   disk-failing   each write and each sync fails with EIO
 *   disk-unsynced  writes work, and each sync fails with EIO */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has(const char *fault, int fd) {
    char link[40], path[400] = "", state[400];
    if (access(fault, F_OK) != 0 || !getcwd(state, sizeof state - 7)) return 0;
    strcat(state, "/state");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, state, strlen(state)) == 0;
}

static int fail(void) {
    errno = EIO;
    return -1;
}

int fsync(int fd) {
    if (has("disk-slow", fd)) usleep(1500000);
    return has("disk-failing", fd) || has("disk-unsynced", fd) ? fail() : syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }

ssize_t write(int fd, const void *bytes, size_t len) { return has("disk-failing", fd) ? fail() : syscall(SYS_write, fd, bytes, len); }

ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t at) {
    return has("disk-failing", fd) ? fail() : syscall(SYS_pwrite64, fd, bytes, len, at);
}

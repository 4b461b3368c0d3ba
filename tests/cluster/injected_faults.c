/* Preloaded into a node, this gives it a faulty machine without root and without its knowledge.
 *
 * INJECTED_FAULTS names a file of four 64-bit numbers, which a test changes while the node runs.
 * Only files under the folder FAULTY_DISK are affected.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t disk_full, fsync_fails, fsync_ms, clock_ahead_s; } *now;
static const char *disk;

#define REAL(name, ...) ({ \
    static __typeof__(&name) real; \
    if (!real) real = dlsym(RTLD_NEXT, #name); \
    real(__VA_ARGS__); })

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("INJECTED_FAULTS"), O_RDONLY);
    disk = getenv("FAULTY_DISK");
    now = mmap(NULL, sizeof *now, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static int is_on_disk(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, disk, strlen(disk));
}

static int write_fails(int file) {
    return now && now->disk_full && is_on_disk(file) && (errno = ENOSPC);
}

static int sync_fails(int file) {
    if (!now || !is_on_disk(file)) return 0;
    usleep(1000 * now->fsync_ms);
    return now->fsync_fails && (errno = EIO);
}

ssize_t write(int file, const void *data, size_t size) {
    return write_fails(file) ? -1 : REAL(write, file, data, size);
}

ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) {
    return write_fails(file) ? -1 : REAL(pwrite64, file, data, size, at);
}

int fsync(int file) { return sync_fails(file) ? -1 : REAL(fsync, file); }

int fdatasync(int file) { return sync_fails(file) ? -1 : REAL(fdatasync, file); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = REAL(clock_gettime, clock, time);
    if (now && clock == CLOCK_REALTIME) time->tv_sec += now->clock_ahead_s;
    return result;
}

time_t time(time_t *out) {
    time_t seconds = REAL(time, NULL) + (now ? now->clock_ahead_s : 0);
    return out ? (*out = seconds) : seconds;
}

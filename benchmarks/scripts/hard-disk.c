// Preloaded into a chunk server, it delays the I/O below one directory as a hard disk without a cache would: requests
// are served one at a time in arrival order, a read costs one seek, a sync three, and the platter moves 157 MB/s.
//   cc -O2 -shared -fPIC hard-disk.c -o hard-disk.so
// HARD_DISK_DIRECTORY is the absolute path of that directory. HARD_DISK_CONTROL names a file of one byte, which
// multiplies the seek time and may change at any moment. While the byte is 0, the disk hangs.
// HARD_DISK_COUNTER, if set, names a file with a native 64-bit integer, to which the size of each write is added.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SEEK_NANOS = 6700000, SEEKS_PER_SYNC = 3, BYTES_PER_MICRO = 157, SECOND_NANOS = 1000000000 };

static const char *directory;
static const volatile unsigned char *seek_factor;
static atomic_long queue_end_nanos, dirty_bytes, *written_bytes;

__attribute__((constructor)) static void attach_disk(void) {
    directory = getenv("HARD_DISK_DIRECTORY");
    const char *control_path = getenv("HARD_DISK_CONTROL");
    if (!directory || !control_path) errx(2, "HARD_DISK_DIRECTORY and HARD_DISK_CONTROL must be set");
    int control = open(control_path, O_RDONLY);
    seek_factor = mmap(NULL, 1, PROT_READ, MAP_SHARED, control, 0);
    if (seek_factor == MAP_FAILED) err(2, "%s", control_path);
    close(control);
    const char *counter_path = getenv("HARD_DISK_COUNTER");
    if (counter_path) {
        int counter = open(counter_path, O_RDWR);
        written_bytes = mmap(NULL, sizeof *written_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, counter, 0);
        if (written_bytes == MAP_FAILED) err(2, "%s", counter_path);
        close(counter);
    }
}

static bool is_on_disk(int descriptor) {
    char descriptor_path[32], target[PATH_MAX];
    sprintf(descriptor_path, "/proc/self/fd/%d", descriptor);
    ssize_t prefix_length = strlen(directory);
    return readlink(descriptor_path, target, sizeof target) >= prefix_length && !memcmp(target, directory, prefix_length);
}

// Appends a request to the queue, and sleeps until the disk has served it.
static void serve_request(long seek_count, long byte_count) {
    long factor;
    while ((factor = *seek_factor) == 0) usleep(5000);
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long arrival_nanos = now.tv_sec * SECOND_NANOS + now.tv_nsec, previous_nanos = queue_end_nanos, end_nanos;
    do {
        end_nanos = previous_nanos > arrival_nanos ? previous_nanos : arrival_nanos;
        end_nanos += seek_count * factor * SEEK_NANOS + byte_count * 1000 / BYTES_PER_MICRO;
    } while (!atomic_compare_exchange_weak(&queue_end_nanos, &previous_nanos, end_nanos));
    struct timespec end = {end_nanos / SECOND_NANOS, end_nanos % SECOND_NANOS};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) continue;
}

static void charge_read(long byte_count) { serve_request(1, byte_count); }

static void charge_write(long byte_count) {
    dirty_bytes += byte_count;
    if (written_bytes) *written_bytes += byte_count;
}

static void charge_sync(long unused) { serve_request(SEEKS_PER_SYNC, atomic_exchange(&dirty_bytes, 0)); }

// Defines NAME to call the C library's function, and then CHARGE with its result if it succeeded on the disk.
#define INTERCEPT(type, name, charge, parameters, arguments)     \
    type name parameters {                                       \
        static type(*original) parameters;                       \
        if (!original) original = dlsym(RTLD_NEXT, #name);       \
        type result = original arguments;                        \
        if (result >= 0 && is_on_disk(file)) charge(result);     \
        return result;                                           \
    }

INTERCEPT(ssize_t, pread64, charge_read, (int file, void *bytes, size_t size, off64_t at), (file, bytes, size, at))
INTERCEPT(ssize_t, pwrite64, charge_write, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at))
INTERCEPT(ssize_t, writev, charge_write, (int file, const struct iovec *parts, int count), (file, parts, count))
INTERCEPT(int, fsync, charge_sync, (int file), (file))
INTERCEPT(int, fdatasync, charge_sync, (int file), (file))

// No page is ever cached, so every read goes through pread64.
int mincore(void *start, size_t length, unsigned char *residency) {
    size_t page_bytes = getpagesize();
    memset(residency, 0, (length + page_bytes - 1) / page_bytes);
    return 0;
}

// Preloaded into a chunk server, it delays the I/O below one directory as a hard disk without a cache would: requests
// are served one at a time in arrival order, a read costs one seek, a sync three, and the platter moves 157 MB/s.
//   cc -O2 -shared -fPIC hard-disk.c -o hard-disk.so
// HARD_DISK_DIRECTORY is the absolute path of that directory. HARD_DISK_CONTROL names a file whose first byte
// multiplies the seek time and may change at any moment. While the byte is 0, the disk hangs. An optional second byte adds milliseconds to each sync of the SSD.
// A direct write of a replica's file is served at once, with a seek unless it continues the previous request. Other writes are charged at the next sync.
// HARD_DISK_OVERWRITE_SEEKS, if set, is the number of seeks in the sync of a journal, which is overwritten after its first pass.
// HARD_DISK_CACHES_JOURNAL, if set, makes the reads of a journal on the hard disk free, as the page cache does for bytes that were just written.
// HARD_DISK_SHARES_COMMITS, if set, charges a seek for sync_file_range. A later sync of that file is then free if another sync has preceded it, as on ext4.
// JOURNAL_DISK_DIRECTORY, if set, is the directory of an SSD with a queue of its own, on which a sync costs 0.5 ms.
// JOURNAL_DISK_BYTES_PER_MICRO is the rate of its reads and writes together, by default 500.
// HARD_DISK_COUNTER, if set, names a file with three native 64-bit sums: the hard disk's written bytes, its busy nanoseconds, and those of the SSD.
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
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// A slower platter lets a small machine overload the disk: -DBYTES_PER_MICRO=50.
#ifndef BYTES_PER_MICRO
#define BYTES_PER_MICRO 157
#endif

enum { SEEK_NANOS = 6700000, SEEKS_PER_SYNC = 3, SECOND_NANOS = 1000000000 };

enum { JOURNAL_DISK_SYNC_NANOS = 500000 };

// A file on neither disk, on the SSD, or on the hard disk.
enum file_kind { UNMODELLED, ON_JOURNAL_DISK, LOCAL_JOURNAL, LOG_SEGMENT, OTHER_FILE };

static const char *directory, *journal_directory;
static bool caches_journal, shares_commits;
// By inode number: sync_count at the file's sync_file_range plus 1, or 0.
static atomic_long sync_count, writeback_marks[1 << 16];
static long overwrite_seek_count = SEEKS_PER_SYNC, journal_bytes_per_micro = 500;
static atomic_long journal_queue_end_nanos, journal_dirty_bytes, sequential_position = -1;
static const volatile unsigned char *seek_factor;
static atomic_long queue_end_nanos, dirty_bytes;
static struct { atomic_long written_bytes, disk_nanos, journal_nanos; } private_counters, *counters = &private_counters;

__attribute__((constructor)) static void attach_disk(void) {
    directory = getenv("HARD_DISK_DIRECTORY");
    const char *control_path = getenv("HARD_DISK_CONTROL");
    if (!directory || !control_path) errx(2, "HARD_DISK_DIRECTORY and HARD_DISK_CONTROL must be set");
    int control = open(control_path, O_RDONLY);
    seek_factor = mmap(NULL, 1, PROT_READ, MAP_SHARED, control, 0);
    if (seek_factor == MAP_FAILED) err(2, "%s", control_path);
    close(control);
    journal_directory = getenv("JOURNAL_DISK_DIRECTORY");
    caches_journal = getenv("HARD_DISK_CACHES_JOURNAL");
    shares_commits = getenv("HARD_DISK_SHARES_COMMITS");
    if (getenv("HARD_DISK_OVERWRITE_SEEKS")) overwrite_seek_count = atol(getenv("HARD_DISK_OVERWRITE_SEEKS"));
    if (getenv("JOURNAL_DISK_BYTES_PER_MICRO")) journal_bytes_per_micro = atol(getenv("JOURNAL_DISK_BYTES_PER_MICRO"));
    const char *counter_path = getenv("HARD_DISK_COUNTER");
    if (counter_path) {
        int counter = open(counter_path, O_RDWR);
        counters = mmap(NULL, sizeof *counters, PROT_READ | PROT_WRITE, MAP_SHARED, counter, 0);
        if (counters == MAP_FAILED) err(2, "%s", counter_path);
        close(counter);
    }
}

static bool has_prefix(const char *text, const char *prefix) { return prefix && !strncmp(text, prefix, strlen(prefix)); }

static enum file_kind classify_file(int file) {
    char descriptor_path[32], target[PATH_MAX] = "";
    sprintf(descriptor_path, "/proc/self/fd/%d", file);
    if (readlink(descriptor_path, target, sizeof target - 1) < 0) return UNMODELLED;
    if (has_prefix(target, journal_directory)) return ON_JOURNAL_DISK;
    if (!has_prefix(target, directory)) return UNMODELLED;
    return strstr(target, ".journal") ? LOCAL_JOURNAL : strstr(target, ".segment") ? LOG_SEGMENT : OTHER_FILE;
}

// A request arrives when its call starts, so the time that the real file system takes is not added to the modelled one.
static _Thread_local long arrival_nanos;

static void record_arrival(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    arrival_nanos = now.tv_sec * SECOND_NANOS + now.tv_nsec;
}

// Appends a request to a queue, and sleeps until the device has served it.
static void wait_in_queue(atomic_long *queue_end, atomic_long *busy_nanos, long service_nanos) {
    *busy_nanos += service_nanos;
    long previous_nanos = *queue_end, end_nanos;
    do {
        end_nanos = (previous_nanos > arrival_nanos ? previous_nanos : arrival_nanos) + service_nanos;
    } while (!atomic_compare_exchange_weak(queue_end, &previous_nanos, end_nanos));
    struct timespec end = {end_nanos / SECOND_NANOS, end_nanos % SECOND_NANOS};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) continue;
}

// `end_position` identifies where a direct write leaves the head, and is -1 for any other request.
static void serve_request(long seek_count, long byte_count, long end_position) {
    long factor;
    while ((factor = *seek_factor) == 0) {
        usleep(5000);
        record_arrival();
    }
    if (atomic_exchange(&sequential_position, end_position) == end_position - byte_count && end_position >= 0) seek_count = 0;
    wait_in_queue(&queue_end_nanos, &counters->disk_nanos, seek_count * factor * SEEK_NANOS + byte_count * 1000 / BYTES_PER_MICRO);
}

static void serve_journal_request(long fixed_nanos, long byte_count) {
    wait_in_queue(&journal_queue_end_nanos, &counters->journal_nanos, fixed_nanos + byte_count * 1000 / journal_bytes_per_micro);
}

static void charge_read(int file, enum file_kind kind, long byte_count, long position) {
    if (kind == ON_JOURNAL_DISK) {
        serve_journal_request(0, byte_count);
    } else if (kind != LOCAL_JOURNAL || !caches_journal) {
        serve_request(1, byte_count, -1);
    }
}

static void charge_write(int file, enum file_kind kind, long byte_count, long position) {
    if (kind == ON_JOURNAL_DISK) {
        journal_dirty_bytes += byte_count;
        return;
    }
    counters->written_bytes += byte_count;
    struct stat status;
    if (kind == OTHER_FILE && byte_count > 0 && (fcntl(file, F_GETFL) & O_DIRECT) && !fstat(file, &status)) {
        serve_request(1, byte_count, (long)(status.st_ino & 0xFFFFFF) << 32 | (position + byte_count));
    } else {
        dirty_bytes += byte_count;
    }
}

static atomic_long *get_writeback_mark(int file) {
    struct stat status;
    if (fstat(file, &status)) err(2, "fstat");
    return &writeback_marks[status.st_ino & 0xFFFF];
}

static void charge_writeback(int file, enum file_kind kind, long unused_count, long unused_position) {
    if (shares_commits && kind == OTHER_FILE) {
        serve_request(1, atomic_exchange(&dirty_bytes, 0), -1);
        *get_writeback_mark(file) = sync_count + 1;
    }
}

static void charge_sync(int file, enum file_kind kind, long unused_count, long unused_position) {
    if (kind == ON_JOURNAL_DISK) {
        serve_journal_request(JOURNAL_DISK_SYNC_NANOS + seek_factor[1] * 1000000L, atomic_exchange(&journal_dirty_bytes, 0));
        return;
    }
    if (shares_commits && kind == OTHER_FILE) {
        long mark = atomic_exchange(get_writeback_mark(file), 0);
        if (mark > 0 && mark <= sync_count) return;
        sync_count++;
    }
    serve_request(kind == LOCAL_JOURNAL ? overwrite_seek_count : SEEKS_PER_SYNC, atomic_exchange(&dirty_bytes, 0), -1);
}

// Defines NAME to call the C library's function, and then CHARGE with its result if it succeeded on a modelled device.
#define INTERCEPT(type, name, charge, position, parameters, arguments)          \
    type name parameters {                                                      \
        static type(*original) parameters;                                      \
        if (!original) original = dlsym(RTLD_NEXT, #name);                      \
        record_arrival();                                                       \
        type result = original arguments;                                       \
        enum file_kind kind = result >= 0 ? classify_file(file) : UNMODELLED;   \
        if (kind != UNMODELLED) charge(file, kind, result, position);           \
        return result;                                                          \
    }

INTERCEPT(ssize_t, pread64, charge_read, at, (int file, void *bytes, size_t size, off64_t at), (file, bytes, size, at))
INTERCEPT(ssize_t, pwrite64, charge_write, at, (int file, const void *bytes, size_t size, off64_t at), (file, bytes, size, at))
INTERCEPT(ssize_t, writev, charge_write, 0, (int file, const struct iovec *parts, int count), (file, parts, count))
INTERCEPT(int, sync_file_range, charge_writeback, 0, (int file, off64_t at, off64_t size, unsigned flags), (file, at, size, flags))
INTERCEPT(int, fsync, charge_sync, 0, (int file), (file))
INTERCEPT(int, fdatasync, charge_sync, 0, (int file), (file))

// No page is ever cached, so every read goes through pread64.
int mincore(void *start, size_t length, unsigned char *residency) {
    size_t page_bytes = getpagesize();
    memset(residency, 0, (length + page_bytes - 1) / page_bytes);
    return 0;
}

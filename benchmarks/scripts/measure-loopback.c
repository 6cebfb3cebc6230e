// Measures the limit of cached reads over loopback TCP: sendfile on one side, and on the other a receive that is
// optionally followed by a CRC32C and by a copy to the caller's buffer. Requires Linux on x86-64 with SSE 4.2.
//   cc -O2 -msse4.2 -pthread measure-loopback.c -o measure-loopback
//   ./measure-loopback FILE CONNECTION_COUNT write|receive|verify|copy [RECEIVE_BUFFER_KIB]
// Mode write is mode receive with a sender that writes from memory, as the gateway does.
// FILE must be in the page cache, and much larger than the processor's caches.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <nmmintrin.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { SEND_BYTES = 1 << 20, RECEIVE_BYTES = 128 << 10, MEASURED_SECONDS = 2 };

static int file;
static off_t part_bytes;
static size_t buffer_bytes = RECEIVE_BYTES;
static int should_write, should_verify, should_copy;
static atomic_long next_part, received_bytes, checksum_sum;

static long check_result(long result, const char *call) {
    if (result < 0) err(1, "%s", call);
    return result;
}

static int create_socket(void) {
    int descriptor = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_result(setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno", 4), "TCP_CONGESTION");
    return descriptor;
}

// Four independent checksums hide the instruction's latency, as a real implementation does.
static uint64_t compute_checksums(const uint64_t *words) {
    uint64_t a = 0, b = 0, c = 0, d = 0;
    for (size_t index = 0; index < RECEIVE_BYTES / sizeof *words; index += 4) {
        a = _mm_crc32_u64(a, words[index]);
        b = _mm_crc32_u64(b, words[index + 1]);
        c = _mm_crc32_u64(c, words[index + 2]);
        d = _mm_crc32_u64(d, words[index + 3]);
    }
    return a ^ b ^ c ^ d;
}

static void *send_part(void *descriptor) {
    static char bytes[RECEIVE_BYTES];
    while (should_write) check_result(write((long) descriptor, bytes, sizeof bytes), "write");
    off_t start = next_part++ * part_bytes;
    for (;;) {
        for (off_t position = start; position + SEND_BYTES <= start + part_bytes;) {
            check_result(sendfile((long) descriptor, file, &position, SEND_BYTES), "sendfile");
        }
    }
    return NULL;
}

static void *receive_part(void *descriptor) {
    char *buffer = aligned_alloc(4096, buffer_bytes);
    char *volatile caller_buffer = aligned_alloc(4096, RECEIVE_BYTES);
    for (size_t offset = 0;; offset = (offset + RECEIVE_BYTES) % buffer_bytes) {
        received_bytes += check_result(recv((long) descriptor, buffer + offset, RECEIVE_BYTES, MSG_WAITALL), "recv");
        if (should_verify) checksum_sum += compute_checksums((uint64_t *) (buffer + offset));
        if (should_copy) memcpy(caller_buffer, buffer + offset, RECEIVE_BYTES);
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 4) errx(2, "usage: FILE CONNECTION_COUNT write|receive|verify|copy [RECEIVE_BUFFER_KIB]");
    file = check_result(open(arguments[1], O_RDONLY), arguments[1]);
    int connection_count = atoi(arguments[2]);
    should_write = strcmp(arguments[3], "write") == 0;
    should_copy = strcmp(arguments[3], "copy") == 0;
    should_verify = should_copy || strcmp(arguments[3], "verify") == 0;
    if (!should_write && !should_verify && strcmp(arguments[3], "receive") != 0) errx(2, "unknown mode '%s'", arguments[3]);
    if (argument_count > 4) buffer_bytes = atol(arguments[4]) << 10;
    if (buffer_bytes == 0 || buffer_bytes % RECEIVE_BYTES) errx(2, "RECEIVE_BUFFER_KIB must be a multiple of 128");
    part_bytes = connection_count > 0 ? lseek(file, 0, SEEK_END) / connection_count : 0;
    if (part_bytes < SEND_BYTES) errx(2, "CONNECTION_COUNT must be between 1 and the size of FILE in MiB");

    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t address_length = sizeof address;
    int listener = create_socket();
    check_result(bind(listener, &address, address_length), "bind");
    check_result(listen(listener, 1), "listen");
    check_result(getsockname(listener, &address, &address_length), "getsockname");
    for (int index = 0; index < connection_count; index++) {
        pthread_t thread;
        long client = create_socket();
        check_result(connect(client, &address, address_length), "connect");
        pthread_create(&thread, NULL, send_part, (void *) check_result(accept(listener, NULL, NULL), "accept"));
        pthread_create(&thread, NULL, receive_part, (void *) client);
    }
    sleep(1);
    received_bytes = 0;
    sleep(MEASURED_SECONDS);
    printf("%.1f GB/s\n", received_bytes / 1e9 / MEASURED_SECONDS);
}

/* One direction of an emulated link: see `paths.py`.
 *
 *     wire SOURCE SINK BYTES_A_SECOND DELAY_S QUEUE_S LOST_SHARE
 *
 * SOURCE and SINK are the descriptors of two devices, whose packets begin with a virtio header.
 * From SIGUSR1 until SIGUSR2 it delivers nothing, as to a machine that is stalled.
 */

#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum {
    PACKET_BYTES = 1 << 17, /* at most, with all its segments */
    MOST_PACKETS = 1 << 18,
    VIRTIO_BYTES = 10,
    HEADER_BYTES = 52, /* of IP and TCP, for each segment */
    AT_ONCE = 8,       /* packets, so that neither reading nor writing holds up the other */
};

static struct {
    double due_s;
    char *bytes;
    long size;
} packets[MOST_PACKETS];

static volatile sig_atomic_t is_held;

static void hold(int signal) { is_held = signal == SIGUSR1; }

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Counts the headers that each of the packet's segments would have on a real link. */
static long wire_bytes(const char *packet, long size) {
    uint16_t segment_bytes;
    memcpy(&segment_bytes, packet + 4, sizeof segment_bytes);
    size -= VIRTIO_BYTES;
    return size + (segment_bytes ? (size - HEADER_BYTES - 1) / segment_bytes * HEADER_BYTES : 0);
}

int main(int count, char **words) {
    int source = atoi(words[1]), sink = atoi(words[2]);
    double bytes_s = atof(words[3]), delay_s = atof(words[4]), queue_s = atof(words[5]);
    double lost_share = atof(words[6]), free_s = 0;
    long ring_bytes = 2 * bytes_s * (delay_s + queue_s) + (4 << 20), first = 0, last = 0;
    char *ring = malloc(ring_bytes + PACKET_BYTES), *end = ring;
    prctl(PR_SET_TIMERSLACK, 20000);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    signal(SIGUSR1, hold), signal(SIGUSR2, hold);
    srand48(getpid());
    for (;;) {
        double wait_s = first < last ? packets[first % MOST_PACKETS].due_s - now_s() : 1;
        wait_s = is_held ? 0.001 : wait_s;
        struct timespec wait = {wait_s, (wait_s - (long)wait_s) * 1e9};
        if (wait_s > 0)
            ppoll(&(struct pollfd){source, POLLIN, 0}, 1, &wait, NULL);
        for (long n = 0, size; n < AT_ONCE && (size = read(source, end, PACKET_BYTES)) > 0; n++) {
            double at_s = now_s();
            if (free_s - at_s > queue_s || drand48() < lost_share)
                continue;
            free_s = (free_s > at_s ? free_s : at_s) + wire_bytes(end, size) / bytes_s;
            packets[last % MOST_PACKETS].due_s = free_s + delay_s;
            packets[last % MOST_PACKETS].bytes = end;
            packets[last++ % MOST_PACKETS].size = size;
            end = end + size < ring + ring_bytes ? end + ((size + 63) & ~63) : ring;
        }
        for (int n = 0; n < 2 * AT_ONCE && first < last && !is_held; n++, first++) {
            long at = first % MOST_PACKETS;
            if (packets[at].due_s > now_s())
                break;
            (void)!write(sink, packets[at].bytes, packets[at].size);
        }
    }
}

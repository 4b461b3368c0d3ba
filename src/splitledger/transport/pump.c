/* The two inner loops of TLS, for a thread that does not hold Python's lock: see pump.py.
 *
 * Each moves what it can for `for_ms` at most, and returns how many of the caller's bytes that was.
 * Neither reports a failure. It just stops, and the caller's next attempt meets the same failure.
 */

#include <errno.h>
#include <poll.h>
#include <sys/socket.h>
#include <time.h>

enum { CHUNK_BYTES = 1 << 17, RECORD_BYTES = 1 << 14 };

struct link {
    int (*ssl_read)(void *ssl, void *into, int size);
    int (*ssl_write)(void *ssl, const void *data, int size);
    int (*bio_read)(void *bio, void *into, int size);
    int (*bio_write)(void *bio, const void *data, int size);
    long (*bio_get_mem_data)(void *bio, char **data);
    void *ssl, *incoming, *outgoing;
    int socket;
};

static long least(long one, long other) { return one < other ? one : other; }

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* After a call that the socket turned down: waits, and returns whether to try it again. */
static int may_retry(const struct link *link, short event, long until_ms) {
    struct pollfd watched = {link->socket, event, 0};
    int would_block = errno == EAGAIN || errno == EWOULDBLOCK;
    long left_ms = until_ms - now_ms();
    return would_block && left_ms > 0 && poll(&watched, 1, (int)left_ms) > 0;
}

long pump_in(const struct link *link, char *into, long size, int for_ms) {
    char records[CHUNK_BYTES], *unread;
    long done = 0, until_ms = now_ms() + for_ms;
    while (done < size) {
        long count = link->ssl_read(link->ssl, into + done, (int)least(size - done, RECORD_BYTES));
        if (count > 0) {
            done += count;
            continue;
        }
        /* If TLS has stopped short of what it was given, it has failed. */
        if (link->bio_get_mem_data(link->incoming, &unread) || now_ms() >= until_ms)
            break;
        count = recv(link->socket, records, least(size - done + RECORD_BYTES, CHUNK_BYTES), 0);
        if (count > 0)
            link->bio_write(link->incoming, records, (int)count);
        else if (count == 0 || !may_retry(link, POLLIN, until_ms))
            break;
    }
    return done;
}

/* `outgoing` must be empty. Records that the socket has not taken are left there. */
long pump_out(const struct link *link, const char *data, long size, int for_ms) {
    char records[CHUNK_BYTES + RECORD_BYTES];
    long done = 0, until_ms = now_ms() + for_ms;
    while (done < size && now_ms() < until_ms) {
        int count = link->ssl_write(link->ssl, data + done, (int)least(size - done, CHUNK_BYTES));
        if (count <= 0)
            break;
        done += count;
        /* A record's header and tag are 22 bytes, so this takes all that there is. */
        long ready = link->bio_read(link->outgoing, records, sizeof records), sent = 0;
        while (sent < ready) {
            long taken = send(link->socket, records + sent, ready - sent, MSG_NOSIGNAL);
            if (taken >= 0) {
                sent += taken;
            } else if (!may_retry(link, POLLOUT, until_ms)) {
                link->bio_write(link->outgoing, records + sent, (int)(ready - sent));
                return done;
            }
        }
    }
    return done;
}

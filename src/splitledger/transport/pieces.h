/* Moves pieces on the lanes of a pool, for `outgoing.py` and `incoming.py`. A part of session.c.
 *
 * A fast link takes a piece every half millisecond, and a thread of a busy hospital waits about as
 * long for Python's lock. So each of these two loops goes on without that lock until a payload has
 * news. Python steers them meanwhile through *cells*, which are arrays of doubles, and a *bell*.
 */

enum {
    MOST_LANES = 16,
    BLOCK_BYTES = 1 << 14, /* as in protocol/pieces.py */
    FEWEST_PACKETS = 4,
    MARKER = 2,
    SHIFT_BYTES = 1 << 10, /* as in channel.py */
};
enum { MISSING, BEGUN, COME };   /* the marks of a payload's blocks */
enum { FREE_S, BYTES_S, CATCH_UP_S, LATE_S }; /* the cells of a path or a link: see link.py */
enum { SENT, READY, LEAD_S };    /* the cells of a payload that leaves. READY is -1 once it is given up. */
enum { HELD = 0, DROPPED = -1 }; /* in place of a payload's serial number */

static const double BURST_S = 0.0005;   /* of the path's time, which one piece takes */
static const double LEAVES_S = 0.004;   /* within which a lane that the kernel paces sends its piece */
static const double FIRST_NAP_S = 0.00025, LONGEST_NAP_S = 0.002; /* while no lane is free */

typedef struct {
    unsigned ticket;
    Py_buffer bytes, more; /* its cells or its marks */
    long serial;           /* which tells it from an earlier payload with the same ticket */
    Py_ssize_t wanted_bytes;
} Payload;

typedef struct {
    Session *lanes[MOST_LANES];
    struct pollfd watched[MOST_LANES + 1]; /* the lanes, and then the bell */
    Payload *payloads;
    int lane_count, payload_count, has_rung;
    double until_s;
    Session *failed; /* the lane that has ended the call, with its own failure or this error */
    int error;
} Turn;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static double cell(Py_buffer *cells, int which) {
    double value;
    __atomic_load((double *)cells->buf + which, &value, __ATOMIC_ACQUIRE);
    return value;
}

static int fails(Turn *turn, Session *lane, int error) {
    if (*lane->failure || (error && error != EAGAIN))
        turn->failed = lane, turn->error = error;
    return turn->failed != NULL;
}

/* Waits for the events in `watched`. A lane that is watched for no bytes can only have ended. */
static void wait_for(Turn *turn, double wait_s) {
    uint64_t rings;
    wait_s = fmax(0, fmin(wait_s, turn->until_s - now_s()));
    struct timespec wait = {(time_t)wait_s, (long)(fmod(wait_s, 1) * 1e9)};
    if (ppoll(turn->watched, turn->lane_count + 1, &wait, NULL) <= 0)
        return;
    for (int n = 0; n < turn->lane_count; n++)
        if (turn->watched[n].revents & POLLIN)
            turn->lanes[n]->piece.is_dry = 0;
        else if (turn->watched[n].revents)
            fails(turn, turn->lanes[n], EPIPE);
    if (turn->watched[turn->lane_count].revents)
        turn->has_rung |= read(turn->watched[turn->lane_count].fd, &rings, sizeof rings) > 0;
}

/* Sending. A piece goes to a lane whose windows take it at once, so no lane falls behind. */

typedef struct {
    double bytes;       /* that a lane could put on the wire at once, or -1 if it has a backlog */
    double least_bytes; /* of a piece, so that few of its packets are short */
} Room;

static Room room_in(Session *lane) {
    struct tcp_info tcp = {0};
    socklen_t size = sizeof tcp;
    if (lane->outgoing.start < lane->outgoing.end)
        return (Room){-1, BLOCK_BYTES};
    if (getsockopt(lane->socket, IPPROTO_TCP, TCP_INFO, &tcp, &size) || !tcp.tcpi_pacing_rate)
        return (Room){INFINITY, BLOCK_BYTES}; /* as this kernel does not tell */
    double packet_bytes = tcp.tcpi_snd_mss, unacked = tcp.tcpi_unacked;
    double least_bytes = fmax(BLOCK_BYTES, fmin(FEWEST_PACKETS * packet_bytes, CHUNK_BYTES));
    if (tcp.tcpi_notsent_bytes >= BLOCK_BYTES)
        return (Room){-1, least_bytes};
    double on_the_way = unacked - tcp.tcpi_sacked - tcp.tcpi_lost + tcp.tcpi_retrans;
    double room = (tcp.tcpi_snd_cwnd - on_the_way) * packet_bytes;
    if (tcp.tcpi_snd_wnd)
        room = fmin(room, tcp.tcpi_snd_wnd - unacked * packet_bytes);
    room = fmin(room, fmax(least_bytes, LEAVES_S * tcp.tcpi_pacing_rate));
    return (Room){fmax(0, room - tcp.tcpi_notsent_bytes), least_bytes};
}

/* They take turns. If no window has room one gets a piece too many, as only then does it grow. */
static Session *choose_lane(Turn *turn, Room *chosen_room) {
    Session *chosen = NULL;
    unsigned *last = &turn->lanes[0]->piece.last_lane, first = *last + 1;
    for (int n = 0; n < turn->lane_count; n++) {
        int number = (first + n) % turn->lane_count;
        Room room = room_in(turn->lanes[number]);
        if (room.bytes >= (chosen ? room.least_bytes : 0))
            chosen = turn->lanes[*last = number], *chosen_room = room;
        if (room.bytes >= room.least_bytes)
            break;
    }
    return chosen;
}

/* All of it is encrypted at once, so a payload can be given up between any two pieces. */
static int write_piece(Session *lane, Payload *payload, size_t start, size_t end) {
    char first[HEAD_BYTES + SHIFT_BYTES] = {MARKER}, *body = (char *)payload->bytes.buf + start;
    uint32_t fields[] = {htonl(payload->ticket), htonl(start), htonl(end)};
    size_t size = end - start, shifted = least(size, SHIFT_BYTES), count;
    memcpy(first + 1, fields, sizeof fields);
    memcpy(first + HEAD_BYTES, body, shifted);
    reserve(&lane->outgoing, HEAD_BYTES + size + (size / RECORD_BYTES + 2) * FRAMING_BYTES);
    if (!SSL_write_ex(lane->ssl, first, HEAD_BYTES + shifted, &count) ||
        (size > shifted && !SSL_write_ex(lane->ssl, body + shifted, size - shifted, &count)))
        return note_failure(lane), 0;
    lane->piece.carried_bytes += size;
    return drain(lane);
}

static void book(Py_buffer *way, double from_s, double takes_s) {
    double *free_s = (double *)way->buf + FREE_S, old_s = cell(way, FREE_S), new_s;
    do
        new_s = fmax(old_s, from_s) + takes_s;
    while (!__atomic_compare_exchange(free_s, &old_s, &new_s, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST));
}

static size_t ready_end(Payload *payload) {
    size_t ready = (size_t)fmax(0, cell(&payload->more, READY));
    return ready >= (size_t)payload->bytes.len ? payload->bytes.len : ready - ready % BLOCK_BYTES;
}

/* The first payload with anything ready has the lanes, so one that is slow to make stops no other. */
static void scatter_pieces(Turn *turn, Py_buffer *path, Py_buffer *link) {
    for (double nap_s = FIRST_NAP_S, at_s; !turn->failed && (at_s = now_s()) < turn->until_s;) {
        int has_backlog = 0;
        for (int n = 0; n < turn->lane_count; n++) {
            Session *lane = turn->lanes[n];
            if (fails(turn, lane, drain(lane)))
                return;
            release_if_empty(&lane->outgoing);
            has_backlog |= lane->outgoing.bytes != NULL;
        }
        Payload *payload = NULL;
        for (int n = turn->payload_count; n--;) {
            Payload *each = turn->payloads + n;
            if (cell(&each->more, READY) < 0 || cell(&each->more, SENT) >= each->bytes.len)
                return;
            payload = cell(&each->more, SENT) < ready_end(each) ? each : payload;
        }
        if (!payload && (turn->has_rung || !(turn->payload_count || has_backlog)))
            return;
        if (!payload) {
            wait_for(turn, has_backlog ? LONGEST_NAP_S : INFINITY);
            book(path, now_s(), 0); /* time in which it had nothing to send is not made up for */
            continue;
        }
        double due_s = fmax(cell(path, FREE_S), cell(link, FREE_S) - cell(&payload->more, LEAD_S));
        double catch_up_s = cell(path, CATCH_UP_S);
        if (due_s > at_s) {
            wait_for(turn, due_s - at_s);
            continue;
        }
        Room room;
        Session *lane = choose_lane(turn, &room);
        if (!lane) {
            wait_for(turn, nap_s);
            nap_s = fmin(2 * nap_s, LONGEST_NAP_S);
            book(path, now_s() - catch_up_s, 0); /* as it is the path that holds it back */
            continue;
        }
        double bytes_s = fmin(cell(path, BYTES_S), cell(link, BYTES_S));
        double most = fmin(fmin(room.bytes, BURST_S * bytes_s), CHUNK_BYTES);
        size_t start = (size_t)cell(&payload->more, SENT), blocks = fmax(most, room.least_bytes) / BLOCK_BYTES;
        size_t end = least(ready_end(payload), start + blocks * BLOCK_BYTES);
        if (end <= start) /* it has just been given up */
            return;
        double from_s = at_s - catch_up_s;
        ((double *)path->buf)[LATE_S] += fmax(0, (end == ready_end(payload) ? at_s : from_s) - due_s);
        book(path, from_s, (end - start) / cell(path, BYTES_S));
        book(link, from_s + BURST_S, (end - start) / cell(link, BYTES_S));
        fails(turn, lane, write_piece(lane, payload, start, end));
        release_if_empty(&lane->outgoing);
        ((double *)payload->more.buf)[SENT] = end;
        nap_s = FIRST_NAP_S;
    }
}

/* Receiving. Each piece goes straight into its payload's memory. */

static size_t read_some(Turn *turn, Session *lane, char *into, size_t size) {
    int error = 0;
    size_t count = read_for(lane, into, size, 0, &error);
    release_if_empty(&lane->incoming);
    lane->piece.is_dry = count < size;
    fails(turn, lane, count ? 0 : error);
    lane->piece.heard_s = count ? now_s() : lane->piece.heard_s;
    return count;
}

static void refuse(Turn *turn, Session *lane, const char *what) {
    snprintf(lane->failure, sizeof lane->failure, "%s", what);
    fails(turn, lane, 0);
}

static void read_head(Turn *turn, Session *lane) {
    Piece *piece = &lane->piece;
    size_t count = piece->head_bytes, zeros = 0;
    count += read_some(turn, lane, piece->head + count, HEAD_BYTES - count);
    while (zeros < count && !piece->head[zeros])
        zeros++;
    piece->keepalives += zeros;
    memmove(piece->head, piece->head + zeros, piece->head_bytes = count - zeros);
    if (piece->head_bytes < HEAD_BYTES)
        return;
    uint32_t fields[3];
    memcpy(fields, piece->head + 1, sizeof fields);
    piece->ticket = ntohl(fields[0]), piece->end = ntohl(fields[2]);
    piece->at = piece->start = ntohl(fields[1]), piece->serial = HELD;
    if (*piece->head != MARKER || piece->start >= piece->end || piece->end - piece->start > CHUNK_BYTES)
        refuse(turn, lane, "an invalid piece");
    piece->carried_bytes += piece->end - piece->start;
}

static size_t blocks_in(size_t size) { return (size + BLOCK_BYTES - 1) / BLOCK_BYTES; }

static void mark(Payload *payload, Piece *piece, int how) {
    size_t first = piece->start / BLOCK_BYTES;
    memset((char *)payload->more.buf + first, how, blocks_in(piece->end) - first);
}

/* No block may come twice, or a peer could change bytes that have been checked already. */
static int is_missing(Payload *payload, Piece *piece) {
    size_t size = payload->bytes.len;
    if (piece->end > size || piece->start % BLOCK_BYTES || (piece->end % BLOCK_BYTES && piece->end < size))
        return 0;
    for (size_t block = piece->start / BLOCK_BYTES; block < blocks_in(piece->end); block++)
        if (((char *)payload->more.buf)[block] != MISSING)
            return 0;
    return 1;
}

/* Returns the payload into which the lane's piece goes, if there still is one. */
static Payload *let_in(Turn *turn, Session *lane) {
    Piece *piece = &lane->piece;
    for (Payload *each = turn->payloads; each < turn->payloads + turn->payload_count; each++) {
        if (piece->serial == HELD && each->ticket == piece->ticket) {
            if (each->serial != DROPPED && !is_missing(each, piece))
                return refuse(turn, lane, "a piece that is no missing part of its payload"), NULL;
            if ((piece->serial = each->serial) != DROPPED)
                mark(each, piece, BEGUN);
        }
        if (piece->serial > 0 && each->serial == piece->serial)
            return each;
    }
    return NULL;
}

static int is_held(Piece *piece) { return piece->head_bytes == HEAD_BYTES && piece->serial == HELD; }

/* Reads a piece at most. Returns whether Python must hear of it. */
static int read_piece(Turn *turn, Session *lane) {
    char dropped[RECORD_BYTES];
    Piece *piece = &lane->piece;
    int is_new = piece->head_bytes < HEAD_BYTES;
    if (is_new && !piece->is_dry)
        read_head(turn, lane);
    if (turn->failed || piece->head_bytes < HEAD_BYTES)
        return 0;
    Payload *payload = let_in(turn, lane);
    if (is_held(piece) || piece->is_dry)
        return is_new && is_held(piece);
    size_t left = piece->end - piece->at;
    char *into = payload ? (char *)payload->bytes.buf + piece->at : dropped;
    size_t count = read_some(turn, lane, into, payload ? left : least(left, sizeof dropped));
    piece->moved_s = count ? piece->heard_s : piece->moved_s;
    if ((piece->at += count) < piece->end)
        return 0;
    piece->head_bytes = 0;
    if (!payload)
        return 0;
    mark(payload, piece, COME);
    size_t wanted = blocks_in(payload->wanted_bytes);
    return piece->start < (size_t)payload->wanted_bytes && !memchr(payload->more.buf, MISSING, wanted) &&
           !memchr(payload->more.buf, BEGUN, wanted);
}

static void gather_pieces(Turn *turn) {
    for (int has_news = 0; !has_news && !turn->failed && !turn->has_rung && now_s() < turn->until_s;) {
        int has_more = 0;
        for (int n = 0; n < turn->lane_count && !turn->failed; n++) {
            Piece *piece = &turn->lanes[n]->piece;
            has_news |= read_piece(turn, turn->lanes[n]);
            turn->watched[n].events = is_held(piece) ? POLLRDHUP : POLLIN;
            has_more |= !piece->is_dry && !is_held(piece);
        }
        if (!turn->failed && !has_news)
            wait_for(turn, has_more ? 0 : INFINITY);
    }
}

/* What Python calls. */

static int begin_turn(Turn *turn, PyObject *lanes, PyObject *payloads, const char *format, int bell) {
    if (PyTuple_Size(lanes) > MOST_LANES || !PyTuple_Size(lanes))
        return PyErr_Format(PyExc_ValueError, "a pool has from 1 to %d lanes", MOST_LANES), 0;
    for (; turn->lane_count < PyTuple_Size(lanes); turn->lane_count++) {
        Session **lane = turn->lanes + turn->lane_count;
        if (!PyArg_Parse(PyTuple_GetItem(lanes, turn->lane_count), "O!", session_type, lane))
            return 0;
        turn->watched[turn->lane_count] = (struct pollfd){(*lane)->socket, POLLRDHUP, 0};
        fails(turn, *lane, (*lane)->socket < 0 ? EPIPE : 0);
    }
    turn->watched[turn->lane_count] = (struct pollfd){bell, POLLIN, 0};
    if (!(turn->payloads = calloc(PyTuple_Size(payloads) + 1, sizeof(Payload))))
        return PyErr_NoMemory(), 0;
    for (; turn->payload_count < PyTuple_Size(payloads); turn->payload_count++) {
        Payload *each = turn->payloads + turn->payload_count;
        if (!PyArg_ParseTuple(PyTuple_GetItem(payloads, turn->payload_count), format, &each->ticket,
                              &each->bytes, &each->more, &each->serial, &each->wanted_bytes))
            return 0;
    }
    return 1;
}

/* Returns the fields of `pools.LaneFacts` for each lane. */
static PyObject *end_turn(Turn *turn) {
    for (int n = 0; n < turn->payload_count; n++)
        PyBuffer_Release(&turn->payloads[n].bytes), PyBuffer_Release(&turn->payloads[n].more);
    free(turn->payloads);
    if (PyErr_Occurred() || (turn->failed && raises(turn->failed, turn->error)))
        return NULL;
    PyObject *all = PyList_New(turn->lane_count);
    for (int n = 0; all && n < turn->lane_count; n++) {
        Piece *piece = &turn->lanes[n]->piece;
        PyObject *facts = Py_BuildValue("KiLddK", piece->carried_bytes, !!turn->lanes[n]->outgoing.bytes,
                                        is_held(piece) ? (long long)piece->ticket : -1LL,
                                        piece->heard_s, piece->moved_s, piece->keepalives);
        if (!facts || PyList_SetItem(all, n, facts))
            Py_CLEAR(all);
    }
    return all;
}

static PyObject *scatter(PyObject *module, PyObject *arguments) {
    Turn turn = {0};
    PyObject *lanes, *payloads;
    Py_buffer path, link;
    int bell;
    if (!PyArg_ParseTuple(arguments, "O!O!idw*w*", &PyTuple_Type, &lanes, &PyTuple_Type, &payloads,
                          &bell, &turn.until_s, &path, &link))
        return NULL;
    if (begin_turn(&turn, lanes, payloads, "Iy*w*", bell)) {
        PyThreadState *thread = PyEval_SaveThread();
        ERR_clear_error();
        turn.until_s += now_s();
        scatter_pieces(&turn, &path, &link);
        PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&path), PyBuffer_Release(&link);
    return end_turn(&turn);
}

static PyObject *gather(PyObject *module, PyObject *arguments) {
    Turn turn = {0};
    PyObject *lanes, *payloads;
    int bell;
    if (!PyArg_ParseTuple(arguments, "O!O!id", &PyTuple_Type, &lanes, &PyTuple_Type, &payloads, &bell,
                          &turn.until_s))
        return NULL;
    if (begin_turn(&turn, lanes, payloads, "Iw*w*ln", bell)) {
        PyThreadState *thread = PyEval_SaveThread();
        ERR_clear_error();
        turn.until_s += now_s();
        gather_pieces(&turn);
        PyEval_RestoreThread(thread);
    }
    return end_turn(&turn);
}

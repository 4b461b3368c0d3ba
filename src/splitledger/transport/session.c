/* TLS 1.3 on a non-blocking socket, by the public interface of the system's OpenSSL 3.
 *
 * OpenSSL makes and opens one record of 16 KiB at a time. Here it reads and writes two queues in
 * memory, and the socket is given or asked for a *chunk* of records in one system call. The loops
 * run without Python's lock. `session.py` says what each call does, and does the same with `ssl`.
 */

#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <errno.h>
#include <linux/tcp.h>
#include <math.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>
#include <time.h>

enum {
    CHUNK_BYTES = 1 << 18, /* which stays in the processor's cache */
    RECORD_BYTES = 1 << 14,
    FRAMING_BYTES = 22,    /* a record's header, type and tag */
    HEAD_BYTES = 13,       /* of a piece */
    BRIEF_BYTES = 1 << 15, /* so little is moved sooner than Python's lock is handed over */
    COLD_BYTES = 1 << 22,  /* any more has left the cache before it is used */
    LINE_BYTES = 64,
};

/* Records on their way. An empty queue holds no memory, as most connections are idle. */
typedef struct {
    char *bytes;
    size_t start, end, capacity;
} Queue;

/* What a session keeps as a lane: see pieces.h. */
typedef struct {
    char head[HEAD_BYTES];
    size_t head_bytes, start, at, end; /* of the piece that is coming */
    unsigned ticket;
    long serial;        /* of the payload that has let the piece in */
    int is_dry;         /* so only its socket can have more */
    unsigned last_lane; /* that the pool has sent on, if this is its first */
    double heard_s, moved_s;
    unsigned long long carried_bytes, keepalives;
} Piece;

typedef struct {
    PyObject_HEAD
    SSL *ssl;
    int socket;
    Queue incoming, outgoing;
    Piece piece;
    char release[256], peer_release[256]; /* as in ALPN: a length, and that many bytes */
    char failure[200];                    /* once it is set, every call fails of it */
} Session;

static BIO_METHOD *queues;
static PyObject *session_type;

static size_t least(size_t one, size_t other) { return one < other ? one : other; }

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int reserve(Queue *queue, size_t size) {
    if (queue->start == queue->end)
        queue->start = queue->end = 0;
    if (queue->end + size > queue->capacity) {
        char *grown = realloc(queue->bytes, queue->end + size);
        if (!grown)
            return 0;
        queue->bytes = grown;
        queue->capacity = queue->end + size;
    }
    return 1;
}

static void release_if_empty(Queue *queue) {
    if (queue->start == queue->end) {
        free(queue->bytes);
        *queue = (Queue){0};
    }
}

/* What OpenSSL calls in place of the socket. */

static int take_incoming(BIO *bio, char *into, int size) {
    Queue *queue = &((Session *)BIO_get_data(bio))->incoming;
    size_t count = least(size, queue->end - queue->start);
    BIO_clear_retry_flags(bio);
    if (!count) {
        BIO_set_retry_read(bio);
        return -1;
    }
    memcpy(into, queue->bytes + queue->start, count);
    queue->start += count;
    return (int)count;
}

static int add_outgoing(BIO *bio, const char *records, int size) {
    Queue *queue = &((Session *)BIO_get_data(bio))->outgoing;
    if (!reserve(queue, size))
        return -1;
    memcpy(queue->bytes + queue->end, records, size);
    queue->end += size;
    return size;
}

static long control(BIO *bio, int command, long number, void *pointer) {
    return command == BIO_CTRL_FLUSH;
}

/* Between the queues and the socket. Each returns 0, or an `errno`. */

static int fill(Session *self, size_t wanted) {
    Queue *queue = &self->incoming;
    size_t size = least(wanted + RECORD_BYTES, CHUNK_BYTES);
    if (!reserve(queue, size))
        return ENOMEM;
    ssize_t count = recv(self->socket, queue->bytes + queue->end, size, 0);
    if (count <= 0)
        return count ? errno : EPIPE;
    queue->end += count;
    return 0;
}

static int drain(Session *self) {
    Queue *queue = &self->outgoing;
    while (queue->start < queue->end) {
        size_t size = queue->end - queue->start;
        ssize_t count = send(self->socket, queue->bytes + queue->start, size, MSG_NOSIGNAL);
        if (count < 0)
            return errno;
        queue->start += count;
    }
    return 0;
}

static int becomes_ready(Session *self, short event, long until_ms) {
    struct pollfd watched = {self->socket, event, 0};
    long left_ms = until_ms - now_ms();
    return left_ms > 0 && poll(&watched, 1, (int)left_ms) > 0;
}

/* OpenSSL's own words, such as "certificate verify failed". It empties this thread's errors. */
static const char *take_reason(void) {
    unsigned long code = ERR_peek_error();
    const char *reason = ERR_SYSTEM_ERROR(code) ? strerror(ERR_GET_REASON(code))
                                                : ERR_reason_error_string(code);
    ERR_clear_error();
    return reason ? reason : "the peer hung up";
}

static void note_failure(Session *self) {
    long verdict = SSL_get_verify_result(self->ssl);
    snprintf(self->failure, sizeof self->failure, "%s%s%s", take_reason(), verdict ? ": " : "",
             verdict ? X509_verify_cert_error_string(verdict) : "");
}

/* After a call that did not succeed: whether that was only for want of records. */
static int wants_records(Session *self, int result) {
    if (SSL_get_error(self->ssl, result) != SSL_ERROR_WANT_READ)
        note_failure(self);
    return !*self->failure;
}

#ifdef __SSE2__
#include <emmintrin.h>
/* A plain copy would first fetch each line that it replaces, and would empty the cache. */
static int read_past_the_cache(SSL *ssl, void *into, size_t size, size_t *count) {
    char record[RECORD_BYTES], *bytes = into;
    if (!SSL_read_ex(ssl, record, least(size, sizeof record), count))
        return 0;
    size_t at = least(*count, -(uintptr_t)into % LINE_BYTES);
    memcpy(bytes, record, at);
    for (size_t end = *count - (*count - at) % LINE_BYTES; at < end; at += sizeof(__m128i))
        _mm_stream_si128((__m128i *)(bytes + at), _mm_loadu_si128((__m128i *)(record + at)));
    memcpy(bytes + at, record + at, *count - at);
    return 1;
}
#else
#define read_past_the_cache SSL_read_ex
#define _mm_sfence()
#endif

/* The two loops. Each returns how many of the caller's bytes it has moved. */

static size_t read_for(Session *self, char *into, size_t size, int for_ms, int *error) {
    long until_ms = now_ms() + for_ms;
    size_t done = 0, count;
    for (int has_filled = 0; done < size;) {
        if ((size > COLD_BYTES ? read_past_the_cache : SSL_read_ex)(self->ssl, into + done,
                                                                    size - done, &count)) {
            done += count;
            continue;
        }
        if (!wants_records(self, 0) || (has_filled && now_ms() >= until_ms))
            break;
        has_filled = 1;
        do
            *error = fill(self, size - done);
        while (*error == EAGAIN && becomes_ready(self, POLLIN, until_ms));
        if (*error)
            break;
    }
    _mm_sfence(); /* or another core could miss what went past the cache */
    return done;
}

static size_t write_for(Session *self, char *data, size_t size, int for_ms, int *error) {
    long until_ms = now_ms() + for_ms;
    for (size_t done = 0, count;; done += count) {
        do
            *error = drain(self);
        while (*error == EAGAIN && becomes_ready(self, POLLOUT, until_ms));
        if (*error || done == size || (done && for_ms && now_ms() >= until_ms))
            return done;
        size_t chunk = least(size - done, CHUNK_BYTES);
        reserve(&self->outgoing, chunk + (chunk / RECORD_BYTES + 1) * FRAMING_BYTES);
        if (!SSL_write_ex(self->ssl, data + done, chunk, &count)) {
            note_failure(self);
            return done;
        }
    }
}

/* What Python calls. */

static int raises(Session *self, int error) {
    if (*self->failure)
        PyErr_SetString(PyExc_OSError, self->failure);
    else if (error == EPIPE)
        PyErr_SetString(PyExc_ConnectionError, "the peer hung up");
    else if (error && error != EAGAIN)
        errno = error, PyErr_SetFromErrno(PyExc_OSError);
    return PyErr_Occurred() != NULL;
}

typedef size_t Loop(Session *, char *, size_t, int, int *);

static PyObject *move(Session *self, PyObject *arguments, const char *format, Loop *loop) {
    Py_buffer buffer;
    int for_ms, error = 0;
    size_t done = 0;
    if (!PyArg_ParseTuple(arguments, format, &buffer, &for_ms))
        return NULL;
    if (!*self->failure) {
        PyThreadState *thread = for_ms || buffer.len > BRIEF_BYTES ? PyEval_SaveThread() : NULL;
        ERR_clear_error(); /* Python's `ssl` and `hashlib` share this thread's errors with us */
        done = loop(self, buffer.buf, buffer.len, for_ms, &error);
        release_if_empty(&self->incoming);
        release_if_empty(&self->outgoing);
        if (thread)
            PyEval_RestoreThread(thread);
    }
    PyBuffer_Release(&buffer);
    return !done && raises(self, error) ? NULL : PyLong_FromSize_t(done);
}

static PyObject *read_into(Session *self, PyObject *arguments) {
    return move(self, arguments, "w*i", read_for);
}

static PyObject *write_from(Session *self, PyObject *arguments) {
    return move(self, arguments, "y*i", write_for);
}

static PyObject *flush(Session *self, PyObject *nothing) {
    int error = drain(self);
    release_if_empty(&self->outgoing);
    return raises(self, error) ? NULL : PyBool_FromLong(!error);
}

static PyObject *peer_certificate(Session *self) {
    unsigned char *der = NULL;
    int size = i2d_X509(SSL_get0_peer_certificate(self->ssl), &der);
    if (size <= 0)
        return PyErr_Format(PyExc_OSError, "%s", take_reason());
    PyObject *copy = PyBytes_FromStringAndSize((char *)der, size);
    OPENSSL_free(der);
    return copy;
}

static PyObject *shake_hands(Session *self, PyObject *nothing) {
    int error = 0;
    ERR_clear_error();
    for (int has_filled = 0; !*self->failure && !error; has_filled = 1) {
        int result = SSL_do_handshake(self->ssl);
        int goes_on = result != 1 && wants_records(self, result);
        drain(self); /* also after a failure: an alert tells the peer why it was rejected */
        if (result == 1)
            return peer_certificate(self);
        if (goes_on)
            error = has_filled ? EAGAIN : fill(self, 0);
    }
    release_if_empty(&self->incoming);
    return raises(self, error) ? NULL : Py_NewRef(Py_None);
}

static PyObject *peer_release(Session *self, PyObject *nothing) {
    const unsigned char *named;
    unsigned size;
    SSL_get0_alpn_selected(self->ssl, &named, &size);
    if (size)
        return PyBytes_FromStringAndSize((const char *)named, size);
    return PyBytes_FromStringAndSize(self->peer_release + 1, (unsigned char)*self->peer_release);
}

static PyObject *forget_socket(Session *self, PyObject *nothing) {
    self->socket = -1;
    Py_RETURN_NONE;
}

/* A caller names one release. OpenSSL has checked that the list of them is well formed. */
static int choose_release(SSL *ssl, const unsigned char **chosen, unsigned char *size,
                          const unsigned char *offered, unsigned offered_size, void *nothing) {
    Session *self = SSL_get_app_data(ssl);
    memcpy(self->peer_release, offered, 1 + *offered);
    if (memcmp(self->peer_release, self->release, 1 + *offered))
        return SSL_TLSEXT_ERR_NOACK;
    *chosen = offered + 1;
    *size = *offered;
    return SSL_TLSEXT_ERR_OK;
}

static PyObject *new_session(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *capsule;
    SSL_CTX *context;
    const char *release;
    int socket, is_server;
    if (!PyArg_ParseTuple(arguments, "Oips", &capsule, &socket, &is_server, &release) ||
        !(context = PyCapsule_GetPointer(capsule, "SSL_CTX")))
        return NULL;
    Session *self = (Session *)PyType_GenericAlloc(type, 0);
    BIO *bio;
    if (!self || !(self->ssl = SSL_new(context)) || !(bio = BIO_new(queues))) {
        Py_XDECREF((PyObject *)self);
        return errno = ENOMEM, PyErr_SetFromErrno(PyExc_OSError);
    }
    size_t size = least(strlen(release), sizeof self->release - 1);
    *self->release = (char)size;
    memcpy(self->release + 1, release, size);
    self->socket = socket;
    BIO_set_data(bio, self);
    BIO_set_init(bio, 1);
    SSL_set_bio(self->ssl, bio, bio);
    SSL_set_app_data(self->ssl, self);
    SSL_set_alpn_protos(self->ssl, (unsigned char *)self->release, 1 + size);
    (is_server ? SSL_set_accept_state : SSL_set_connect_state)(self->ssl);
    return (PyObject *)self;
}

static void free_session(Session *self) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)self);
    SSL_free(self->ssl);
    free(self->incoming.bytes);
    free(self->outgoing.bytes);
    PyObject_Free(self);
    Py_DECREF(type);
}

static void free_context(PyObject *capsule) {
    SSL_CTX_free(PyCapsule_GetPointer(capsule, "SSL_CTX"));
}

static PyObject *load_context(PyObject *module, PyObject *arguments) {
    const char *certificate, *key, *authority, *other_authority = NULL;
    if (!PyArg_ParseTuple(arguments, "yyy|y", &certificate, &key, &authority, &other_authority))
        return NULL;
    ERR_clear_error();
    /* The ciphers and their order are left to the host's openssl.cnf, as `ssl` leaves them. */
    SSL_CTX *context = SSL_CTX_new(TLS_method());
    if (!context || !SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) ||
        !SSL_CTX_use_certificate_chain_file(context, certificate) ||
        !SSL_CTX_use_PrivateKey_file(context, key, SSL_FILETYPE_PEM) ||
        !SSL_CTX_check_private_key(context) || !SSL_CTX_load_verify_file(context, authority) ||
        (other_authority && !SSL_CTX_load_verify_file(context, other_authority))) {
        PyErr_SetString(PyExc_OSError, take_reason());
        SSL_CTX_free(context);
        return NULL;
    }
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, NULL);
    /* No session is resumed, so every connection shows a certificate that is valid now. */
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
    SSL_CTX_set_alpn_select_cb(context, choose_release, NULL);
    return PyCapsule_New(context, "SSL_CTX", free_context);
}

#include "pieces.h"

static PyMethodDef methods[] = {
    {"shake_hands", (PyCFunction)shake_hands, METH_NOARGS},
    {"peer_release", (PyCFunction)peer_release, METH_NOARGS},
    {"read_into", (PyCFunction)read_into, METH_VARARGS},
    {"write", (PyCFunction)write_from, METH_VARARGS},
    {"flush", (PyCFunction)flush, METH_NOARGS},
    {"forget_socket", (PyCFunction)forget_socket, METH_NOARGS},
    {0},
};
static PyType_Slot slots[] = {
    {Py_tp_new, new_session}, {Py_tp_dealloc, free_session}, {Py_tp_methods, methods}, {0}};
static PyType_Spec session = {
    "splitledger.transport._session.Session", sizeof(Session), 0, Py_TPFLAGS_DEFAULT, slots};
static PyMethodDef functions[] = {
    {"load_context", load_context, METH_VARARGS},
    {"scatter", scatter, METH_VARARGS},
    {"gather", gather, METH_VARARGS},
    {0},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_session", NULL, -1, functions};

PyMODINIT_FUNC PyInit__session(void) {
    if (!(queues = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "queues")))
        return PyErr_NoMemory();
    BIO_meth_set_read(queues, take_incoming);
    BIO_meth_set_write(queues, add_outgoing);
    BIO_meth_set_ctrl(queues, control);
    PyObject *module = PyModule_Create(&definition);
    if (!module || !(session_type = PyType_FromSpec(&session)) ||
        PyModule_AddObjectRef(module, "Session", session_type))
        Py_CLEAR(module);
    return module;
}

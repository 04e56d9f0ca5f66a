// A stream of bytes that outlives its TCP connections. It lies below TLS, as an OpenSSL BIO, and
// `switchboard.py` gives it each connection. See journal/gang-links.md.
//
// It keeps what the other kernel has not acknowledged. Linux lets a process read all that its
// kernel has acknowledged, also after a reset. So it needs no receipts of its own.
#include <errno.h>
#include <linux/sockios.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "native.h"

enum { ROOM_MIN = 1 << 16 };
enum { BIO_READ = 1, BIO_WRITE = 2, BIO_RETRY = 8, BIO_FLUSH = 11 };  // OpenSSL's numbers.

typedef struct {
    char *bytes;
    size_t next, end, room;  // The bytes before `next` have been passed on.
} Buffer;

typedef struct {
    int64_t sent, received, empty_reads;  // Python reads these three.
    pthread_mutex_t lock;
    int fd, is_up;
    int64_t patience_ns, lost_at_ns;
    Buffer out, in;  // The second has only what was left in ended connections.
} Stream;

struct {  // Python fills it in, from the OpenSSL that it uses.
    Stream *(*get_data)(void *bio);
    void (*clear_flags)(void *bio, int flags), (*set_flags)(void *bio, int flags);
} lockstep_bio;

Stream *lockstep_stream_new(double patience_s) {
    Stream *stream = malloc(sizeof *stream);
    *stream = (Stream){0, 0, 0, PTHREAD_MUTEX_INITIALIZER, -1, 0, patience_s * 1e9, INT64_MAX};
    return stream;
}

static void reserve(Buffer *buffer, size_t room) {
    if (room > buffer->room && !(buffer->bytes = realloc(buffer->bytes, buffer->room = room))) abort();
}

static void go_down(Stream *stream) {
    if (stream->is_up) stream->lost_at_ns = lockstep_now_ns() + stream->patience_ns;
    stream->is_up = 0;
}

static size_t moved(Stream *stream, ssize_t result) {
    if (!result || (result < 0 && errno != EAGAIN && errno != EINTR)) go_down(stream);
    return result < 0 ? 0 : result;
}

static size_t transmit(Stream *stream, const char *data, size_t count) {
    if (!stream->is_up || !count) return 0;
    return moved(stream, send(stream->fd, data, count, MSG_DONTWAIT | MSG_NOSIGNAL));
}

static size_t repeat(Stream *stream) {
    Buffer *out = &stream->out;
    out->next += transmit(stream, out->bytes + out->next, out->end - out->next);
    return out->end - out->next;
}

static void keep(Stream *stream, const char *data, size_t count) {
    Buffer *out = &stream->out;
    unsigned unacknowledged;
    if (out->end + count > out->room) {
        if (!ioctl(stream->fd, SIOCOUTQ, &unacknowledged) && unacknowledged < out->end + count) {
            size_t needed = unacknowledged > count ? unacknowledged - count : 0;
            memmove(out->bytes, out->bytes + out->end - needed, needed);
            out->end = needed;
        }
        reserve(out, ROOM_MIN + 2 * out->end + count);
    }
    memcpy(out->bytes + out->end, data, count);
    out->next = out->end += count;
    stream->sent += count;
}

// Ends a call from OpenSSL, which is told to try again unless the stream is lost.
static int answer(void *bio, Stream *stream, int count, int direction) {
    int is_lost = !count && !stream->is_up && lockstep_now_ns() > stream->lost_at_ns;
    pthread_mutex_unlock(&stream->lock);
    lockstep_bio.clear_flags(bio, BIO_READ | BIO_WRITE | BIO_RETRY);
    if (is_lost) lockstep_note_broken(ETIMEDOUT);
    else if (!count) lockstep_bio.set_flags(bio, direction | BIO_RETRY);
    return count ?: -1;
}

int lockstep_stream_write(void *bio, const char *data, int count) {
    Stream *stream = lockstep_bio.get_data(bio);
    pthread_mutex_lock(&stream->lock);
    if ((count = repeat(stream) ? 0 : transmit(stream, data, count))) keep(stream, data, count);
    return answer(bio, stream, count, BIO_WRITE);
}

int lockstep_stream_read(void *bio, char *room, int size) {
    Stream *stream = lockstep_bio.get_data(bio);
    pthread_mutex_lock(&stream->lock);
    Buffer *in = &stream->in;
    size_t count = in->end - in->next < (size_t)size ? in->end - in->next : (size_t)size;
    if (count) {
        memcpy(room, in->bytes + in->next, count);
        in->next += count;
    } else if (stream->is_up) {
        stream->received += count = moved(stream, recv(stream->fd, room, size, MSG_DONTWAIT));
        if (!count) stream->empty_reads++, lockstep_note_poll();
    }
    return answer(bio, stream, count, BIO_READ);
}

long lockstep_stream_ctrl(void *bio, int command, long number, void *pointer) {
    return command == BIO_FLUSH;
}

// Empties its connection and lets go of it. Returns how many bytes have ever come.
int64_t lockstep_stream_halt(Stream *stream) {
    pthread_mutex_lock(&stream->lock);
    Buffer *in = &stream->in;
    if (in->next == in->end) in->next = in->end = 0;
    while (stream->fd >= 0) {
        reserve(in, in->end + ROOM_MIN);
        size_t count = moved(stream, recv(stream->fd, in->bytes + in->end, ROOM_MIN, MSG_DONTWAIT));
        in->end += count, stream->received += count;
        if (!count) stream->fd = -1;
    }
    go_down(stream);
    pthread_mutex_unlock(&stream->lock);
    return stream->received;
}

int lockstep_stream_is_up(Stream *stream) { return stream->is_up; }

void lockstep_stream_close(Stream *stream) {
    pthread_mutex_lock(&stream->lock);
    free(stream->in.bytes), free(stream->out.bytes);
    stream->in = stream->out = (Buffer){0}, stream->lost_at_ns = 0;
    pthread_mutex_unlock(&stream->lock);
}

// Goes on after the bytes that have `arrived`. It stays down if it no longer has all the others.
void lockstep_stream_resume(Stream *stream, int fd, int64_t arrived) {
    pthread_mutex_lock(&stream->lock);
    size_t missing = stream->sent - arrived;
    stream->fd = fd;
    if ((stream->is_up = missing <= stream->out.end)) stream->out.next = stream->out.end - missing;
    pthread_mutex_unlock(&stream->lock);
}

// Sends some of what an earlier connection lost. Returns whether this one has more to send.
int lockstep_stream_repeat(Stream *stream) {
    pthread_mutex_lock(&stream->lock);
    int has_more = repeat(stream) && stream->is_up;
    pthread_mutex_unlock(&stream->lock);
    return has_more;
}

/* An HTTP/1.1 load generator for one server on loopback.
 *
 *   load_generator PORT REQUEST_FILE RATE CONNECTIONS PIPELINE_DEPTH SECONDS SEED
 *
 * With RATE > 0, arrivals are Poisson and latency runs from the scheduled arrival, including any
 * wait for a free connection. With RATE = 0, every connection is kept busy. REQUEST_FILE holds
 * pairs of length-prefixed strings: a request, and bytes that a correct answer contains.
 * The output is one JSON object. Requests scheduled during the warm-up are not counted.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#define DEADLINE_S 0.150
#define WARM_UP_S 0.5
#define DRAIN_S 1.0
#define SAMPLE_COUNT_MAX 1024
#define DEPTH_MAX 256
#define REPLY_BYTES_MAX (1 << 17)
#define BUCKET_S 0.0001
#define BUCKET_COUNT 20000

typedef struct { char *bytes; uint32_t length; } Text;
typedef struct { Text request, expected; } Sample;
typedef struct { double scheduled_s; const Sample *sample; } Flight;
typedef struct {
    int descriptor, first, count;
    size_t buffered;
    char *buffer;
    Flight *flights;
} Connection;

static Sample samples[SAMPLE_COUNT_MAX];
static int sample_count, depth, epoll;
static Connection **free_slots; /* a stack with one entry for each request that may be sent */
static int free_count;
static double count_from_s;
static long on_time, refused, late, wrong, unanswered, in_flight, latency_counts[BUCKET_COUNT];

static void exit_with_error(const char *operation) {
    perror(operation);
    exit(1);
}

static double read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static int read_text(FILE *file, Text *text) {
    return fread(&text->length, 4, 1, file) == 1 && (text->bytes = malloc(text->length)) &&
           fread(text->bytes, text->length, 1, file) == 1;
}

static void read_samples(const char *path) {
    FILE *file = fopen(path, "rb");
    if (!file) exit_with_error(path);
    while (sample_count < SAMPLE_COUNT_MAX && read_text(file, &samples[sample_count].request) &&
           read_text(file, &samples[sample_count].expected))
        sample_count++;
    fclose(file);
}

static void open_connection(Connection *connection, int port) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    struct linger reset_on_close = {1, 0};
    int one = 1, descriptor = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(descriptor, (struct sockaddr *)&address, sizeof address)) exit_with_error("connect");
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close);
    *connection = (Connection){descriptor, 0, 0, 0, malloc(REPLY_BYTES_MAX),
                               calloc(depth, sizeof(Flight))};
    struct epoll_event event = {EPOLLIN, {.ptr = connection}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event);
}

/* Send on the connection at the top of the stack every request that is due and that it can take. */
static double send_requests(double due_s, double now_s, double rate) {
    Connection *connection = free_slots[free_count - 1];
    struct iovec parts[DEPTH_MAX];
    struct msghdr message = {.msg_iov = parts};
    while (free_count && free_slots[free_count - 1] == connection && due_s <= now_s) {
        const Sample *sample = &samples[lrand48() % sample_count];
        int index = (connection->first + connection->count++) % depth;
        connection->flights[index] = (Flight){rate ? due_s : now_s, sample};
        parts[message.msg_iovlen++] = (struct iovec){sample->request.bytes, sample->request.length};
        free_count--, in_flight++;
        unanswered += connection->flights[index].scheduled_s >= count_from_s;
        if (rate) due_s -= log(1 - drand48()) / rate;
    }
    if (sendmsg(connection->descriptor, &message, MSG_NOSIGNAL) < 0) exit_with_error("sendmsg");
    return due_s;
}

static void record_reply(Flight flight, const char *reply, const char *body, size_t body_bytes,
                         double now_s) {
    if (flight.scheduled_s < count_from_s) return;
    unanswered--;
    double latency_s = now_s - flight.scheduled_s;
    int status = atoi(reply + strlen("HTTP/1.1 "));
    Text expected = flight.sample->expected;
    if (status == 200 && !memmem(body, body_bytes, expected.bytes, expected.length)) wrong++;
    else if (latency_s > DEADLINE_S || status == 504) late++;
    else if (status == 200) on_time++;
    else refused++;
    if (status == 200) latency_counts[(int)fmin(latency_s / BUCKET_S, BUCKET_COUNT - 1)]++;
}

static void read_replies(Connection *connection) {
    char *reply = connection->buffer;
    ssize_t count = recv(connection->descriptor, reply + connection->buffered,
                         REPLY_BYTES_MAX - 1 - connection->buffered, MSG_DONTWAIT);
    if (count <= 0) { /* its requests stay in flight, and so count as late */
        epoll_ctl(epoll, EPOLL_CTL_DEL, connection->descriptor, NULL);
        return;
    }
    char *end = reply + connection->buffered + count, *body;
    *end = 0;
    double now_s = read_clock();
    while ((body = memmem(reply, end - reply, "\r\n\r\n", 4))) {
        char *header = strcasestr(reply, "\ncontent-length:");
        size_t body_bytes = header ? atol(header + strlen("\ncontent-length:")) : 0;
        if ((body += 4) + body_bytes > end) break;
        record_reply(connection->flights[connection->first], reply, body, body_bytes, now_s);
        connection->first = (connection->first + 1) % depth;
        connection->count--, in_flight--;
        free_slots[free_count++] = connection;
        reply = body + body_bytes;
    }
    memmove(connection->buffer, reply, connection->buffered = end - reply);
}

static double get_percentile_ms(double fraction) {
    long total = 0, seen = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) total += latency_counts[index];
    for (int index = 0; index < BUCKET_COUNT; index++)
        if ((seen += latency_counts[index]) >= fraction * total) return (index + 1) * BUCKET_S * 1e3;
    return 0;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 8 || (depth = atoi(arguments[5])) < 1 || depth > DEPTH_MAX) {
        fputs("usage: load_generator PORT FILE RATE CONNECTIONS DEPTH SECONDS SEED\n", stderr);
        return 2;
    }
    double rate = atof(arguments[3]), duration_s = atof(arguments[6]);
    int connection_count = atoi(arguments[4]);
    srand48(atol(arguments[7]));
    read_samples(arguments[2]);
    epoll = epoll_create1(0);
    Connection *connections = calloc(connection_count, sizeof *connections);
    free_slots = calloc((size_t)connection_count * depth, sizeof *free_slots);
    for (int index = 0; index < connection_count; index++) {
        open_connection(&connections[index], atoi(arguments[1]));
        for (int slot = 0; slot < depth; slot++) free_slots[free_count++] = &connections[index];
        if (index % 32 == 31) usleep(5000); /* stay within the server's listen backlog */
    }
    usleep(200000);

    double due_s = read_clock(), now_s;
    count_from_s = due_s + WARM_UP_S;
    double end_s = count_from_s + duration_s;
    while ((now_s = read_clock()) < end_s + DRAIN_S) {
        int is_sending = (rate ? due_s : now_s) < end_s;
        if (!is_sending && !in_flight) break;
        double limit_s = fmin(now_s, end_s);
        for (int count = 0; is_sending && free_count && due_s <= limit_s && count < 64; count++)
            due_s = send_requests(due_s, limit_s, rate);
        struct epoll_event events[64];
        int event_count = epoll_wait(epoll, events, 64, 0);
        /* Blocking in epoll would charge the server for waking this process, which a client on
         * another machine would not. */
        if (!event_count && !(is_sending && free_count && due_s <= now_s)) usleep(100);
        for (int index = 0; index < event_count; index++) read_replies(events[index].data.ptr);
    }
    late += unanswered + (long)(rate * fmax(0, end_s - fmax(due_s, count_from_s)));
    printf("{\"on_time\": %ld, \"refused\": %ld, \"late\": %ld, \"wrong\": %ld, \"p50_ms\": %.1f, "
           "\"p99_ms\": %.1f, \"max_ms\": %.1f}\n", on_time, refused, late, wrong,
           get_percentile_ms(0.5), get_percentile_ms(0.99), get_percentile_ms(1));
}

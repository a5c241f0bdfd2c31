// Hawser: ordered, low-delay streams over several lossy paths. See docs/library.md.
//
// Generated from crates/hawser-c; `UPDATE_HEADER=1 cargo test -p hawser-c` writes it anew.
//
// Every pointer must be null or valid for what the function does with it, and every handle one
// that has not been freed. A null where none is allowed gives HAWSER_INVALID. No function unwinds
// or keeps a pointer that it is given.

#ifndef HAWSER_H
#define HAWSER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The longest message, in bytes.
#define HAWSER_MAX_MESSAGE 65536

// How a call went. After any but HAWSER_OK and HAWSER_EMPTY, `hawser_error` has the reason in words.
typedef enum hawser_status {
  // It worked.
  HAWSER_OK = 0,
  // No event came in the time given.
  HAWSER_EMPTY = 1,
  // The receiver has not answered, so nothing can be sent yet.
  HAWSER_NO_EPOCH = 2,
  // The message is longer than HAWSER_MAX_MESSAGE.
  HAWSER_TOO_LONG = 3,
  // The endpoint's thread has not kept up with the sends.
  HAWSER_TOO_FAST = 4,
  // The stream has ended for good.
  HAWSER_CLOSED = 5,
  // A setting is wrong, there is no such peer or stream, or the system refused something.
  HAWSER_FAILED = 6,
  // A pointer is null, or a string is not UTF-8.
  HAWSER_INVALID = 7,
  // Hawser has a bug. Free the handle; nothing else can be asked of it.
  HAWSER_PANICKED = 8,
} hawser_status;

// What an event says. Within an epoch, messages and losses cover every number once, ascending.
typedef enum hawser_event_kind {
  // Message `seq`, intact and in time: `len` bytes at `data`, good until `valid_until_ns`.
  HAWSER_MESSAGE = 1,
  // The `count` messages from `seq` on missed their deadline, and will never be delivered.
  HAWSER_LOST = 2,
  // Message `seq`, which came just before, was released after its time, so it may have been seen
  // late.
  HAWSER_LATE = 3,
  // `epoch` begins. Numbering starts from zero, and nothing of an earlier epoch follows.
  HAWSER_NEW_EPOCH = 4,
  // `epoch` is over. A receiver has accounted for all before `seq`; a sender has sent them. If it
  // is `clean`, the sender sent no more; otherwise the rest is unknown.
  HAWSER_EPOCH_ENDED = 5,
  // The other end is not heard on any path. Losses are numbered when it is.
  HAWSER_LINK_DOWN = 6,
  // The other end is heard again.
  HAWSER_LINK_UP = 7,
  // An operator should read `text`.
  HAWSER_ALARM = 8,
  // Over a thousand events were waiting, so `count` were dropped: changes of the link, alarms,
  // and whole epochs of which nothing had been read.
  HAWSER_SKIPPED = 9,
} hawser_event_kind;

// Connections to any number of peers, carried by threads of its own. It is for one thread at
// a time, and does not survive a `fork`.
typedef struct hawser_endpoint hawser_endpoint;

// Yields a stream's events in order. It is for one thread at a time.
typedef struct hawser_receiver hawser_receiver;

// Sends a stream's messages. Threads may share it.
typedef struct hawser_sender hawser_sender;

// One path. It has exactly one of `relays`, `connect` and `listen`.
typedef struct hawser_path_config {
  // What this endpoint calls the path.
  const char *name;
  // What the connection may send on this end's hop, in bits a second.
  uint64_t rate_bps;
  // Go through one of these relays, each "host:port".
  const char *const *relays;
  // How many.
  size_t relay_count;
  // Admits this end to the relays, as `hawser token` prints it.
  const char *token;
  // Use no relay: the peer listens at this "host:port".
  const char *connect;
  // Use no relay: the peer connects to this "address:port".
  const char *listen;
  // The MTU of this end's hop.
  uint16_t mtu;
  // A claim of the minimum one-way delay from initiator to responder, in microseconds.
  uint32_t min_delay_us;
  // The same from responder to initiator; by default `min_delay_us`.
  uint32_t min_delay_back_us;
  // The local IP address to send from.
  const char *bind;
  // The network interface to send through.
  const char *interface;
  // The DSCP to mark datagrams with, below 64.
  uint8_t dscp;
} hawser_path_config;

// This end of one stream. The fields after `deadline_us` are only for a send stream.
typedef struct hawser_stream_config {
  // The same at both ends.
  const char *name;
  // "send" or "receive".
  const char *direction;
  // From send to delivery, in microseconds.
  uint32_t deadline_us;
  // "high", "normal" or "low".
  const char *priority;
  // "proportional", "copies" or "lean".
  const char *policy;
  // The share of messages that may miss the deadline with one path cut.
  double target_miss;
  // The most bytes on the wire for each byte of messages.
  double budget;
} hawser_stream_config;

// The connection to one peer. The fields are the keys of `[[peer]]` in docs/configuration.md.
// Here and in its paths and streams, a field that is zero or null has its default.
typedef struct hawser_peer_config {
  // What this endpoint calls the peer.
  const char *name;
  // "initiator" at one end, and "responder" at the other.
  const char *role;
  // The same at both ends.
  uint32_t id;
  // This end's private key, as `hawser keygen` writes it.
  const char *key;
  // The peer's public key.
  const char *public_key;
  // The interval between packets on an idle connection, in microseconds.
  uint32_t keep_alive_us;
  // A higher generation takes the connection over from a lower.
  uint32_t generation;
  // A claim that this host's wall clock is within this many microseconds of true time.
  uint32_t clock_error_us;
  // A claim that both ends run on one host.
  bool same_host;
  // In the same order at both ends.
  const struct hawser_path_config *paths;
  // How many.
  size_t path_count;
  // The streams in both directions.
  const struct hawser_stream_config *streams;
  // How many.
  size_t stream_count;
} hawser_peer_config;

// What a stream tells its application. The fields that its kind does not name are zero.
typedef struct hawser_event {
  // What it says.
  enum hawser_event_kind kind;
  // Whether the sender closed the epoch.
  bool clean;
  // The same at both ends. Epochs have no order.
  uint64_t epoch;
  // A message's number.
  uint64_t seq;
  // How many.
  uint64_t count;
  // Until `hawser_now_ns` reaches this, the message is provably within its deadline.
  uint64_t valid_until_ns;
  // The message, until it is released.
  const void *data;
  // Its length.
  size_t len;
  // What is wrong and what to do. It lasts until the handle's next event.
  const char *text;
} hawser_event;

// What the receiver will know a message as, whether it is delivered or lost.
typedef struct hawser_sent {
  // Its epoch.
  uint64_t epoch;
  // Its number.
  uint64_t seq;
} hawser_sent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts the connections of the endpoint's file at `path`, and sets `*endpoint`. It does not wait
// for the peers.
enum hawser_status hawser_open(const char *path, struct hawser_endpoint **endpoint);

// Starts an endpoint with no file and no peers, and sets `*endpoint`. It has `threads` worker
// threads, or one if that is zero.
enum hawser_status hawser_new(size_t threads, struct hawser_endpoint **endpoint);

// Starts a connection to one more peer, without disturbing the others. It blocks while DNS names
// are looked up. A wrong setting gives HAWSER_FAILED, and `hawser_error` names it.
enum hawser_status hawser_add_peer(struct hawser_endpoint *endpoint,
                                   const struct hawser_peer_config *config);

// Starts one more stream on the connection to `peer`, without disturbing the others.
enum hawser_status hawser_add_stream(struct hawser_endpoint *endpoint,
                                     const char *peer,
                                     const struct hawser_stream_config *config);

// Closes one stream, and waits until it has gone. A send stream first ends its epoch with its last
// number, which takes at most its deadline and half a second. Its handle must still be freed.
enum hawser_status hawser_remove_stream(struct hawser_endpoint *endpoint,
                                        const char *peer,
                                        const char *stream);

// Closes each stream of `peer` as `hawser_remove_stream` does, and then the connection.
enum hawser_status hawser_remove_peer(struct hawser_endpoint *endpoint, const char *peer);

// Sends what has been taken, ends each sender's epoch with its last number, and frees the endpoint,
// which may be null. That takes at most the longest deadline and half a second. The streams' handles
// then give HAWSER_CLOSED, even to a thread that is waiting, and must still be freed.
void hawser_close(struct hawser_endpoint *endpoint);

// The time in nanoseconds of CLOCK_MONOTONIC, which is the clock of `valid_until_ns`.
uint64_t hawser_now_ns(void);

// Why this thread's last failed call failed. The string lasts until another of its calls fails.
const char *hawser_error(void);

// Sets `*receiver` to the handle of a stream from `peer`. Each can be taken once.
enum hawser_status hawser_receiver_take(struct hawser_endpoint *endpoint,
                                        const char *peer,
                                        const char *stream,
                                        struct hawser_receiver **receiver);

// Releases the last message, and sets `*event` to the next event, or gives HAWSER_EMPTY after
// `timeout_ms`. A timeout of zero does not wait, and a negative one never ends. Signals do not
// interrupt it.
enum hawser_status hawser_recv(struct hawser_receiver *receiver,
                               struct hawser_event *event,
                               int timeout_ms);

// Says that the last message has been acted on or copied; its `data` is then gone. The clock is
// read again, since only that can prove that the thread was not stopped on the way. If the
// message's time has passed, the next event is HAWSER_LATE.
void hawser_release(struct hawser_receiver *receiver);

// A descriptor that is readable when there may be an event, or -1 for null. Poll it, and then call
// `hawser_recv` with a timeout of zero until that gives HAWSER_EMPTY. Do not read or close it.
int hawser_receiver_fd(const struct hawser_receiver *receiver);

// Frees the handle, which may be null.
void hawser_receiver_free(struct hawser_receiver *receiver);

// Sets `*sender` to the handle of a stream to `peer`. Each can be taken once.
enum hawser_status hawser_sender_take(struct hawser_endpoint *endpoint,
                                      const char *peer,
                                      const char *stream,
                                      struct hawser_sender **sender);

// Waits until messages can be sent, or gives HAWSER_NO_EPOCH after `timeout_ms`. A negative
// timeout never ends.
enum hawser_status hawser_wait_for_epoch(const struct hawser_sender *sender, int timeout_ms);

// Sends a copy of the `len` bytes at `data`, and sets `*sent` unless that is null. It never blocks.
// The deadline runs from the start of this call. A message that is refused gets no number.
enum hawser_status hawser_send(const struct hawser_sender *sender,
                               const void *data,
                               size_t len,
                               struct hawser_sent *sent);

// Sets `*event` to the next change of epoch or link, or alarm. It gives HAWSER_EMPTY at once if
// none is waiting. Only one thread at a time should ask.
enum hawser_status hawser_sender_event(const struct hawser_sender *sender,
                                       struct hawser_event *event);

// A descriptor that is readable when `hawser_sender_event` has something to say, or -1 for null.
// Poll it, but do not read or close it.
int hawser_sender_fd(const struct hawser_sender *sender);

// Frees the handle, which may be null. The stream lasts until it is removed, or its endpoint closed.
void hawser_sender_free(struct hawser_sender *sender);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* HAWSER_H */

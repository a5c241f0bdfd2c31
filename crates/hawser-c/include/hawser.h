// Hawser: ordered, low-delay streams over several lossy paths. See docs/library.md.
//
// Generated from crates/hawser-c; `UPDATE_HEADER=1 cargo test -p hawser-c` writes it anew.
//
// Every pointer must be null or valid for what the function does with it, and every handle one
// that has not been freed. A null where none is allowed gives HAWSER_INVALID. No function unwinds
// or keeps a pointer that it is given.
//
// A structure that starts with `size` may grow in later versions. Set `size` to its `sizeof`, and
// every field that you do not use to zero. The program then works with older and newer libraries.

#ifndef HAWSER_H
#define HAWSER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The longest message, in bytes.
#define HAWSER_MAX_MESSAGE 65536

// The bytes of a key as text, with its final zero.
#define HAWSER_KEY_SIZE 45

// The bytes of a name, with its final zero, rounded up.
#define HAWSER_NAME_SIZE 72

// How a call went. After any but HAWSER_OK and HAWSER_EMPTY, `hawser_error` has the reason in words.
// Later versions may add failures.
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
  // A pointer is null, a string is not UTF-8, or a structure's `size` is wrong.
  HAWSER_INVALID = 7,
  // Hawser has a bug. Free the handle; nothing else can be asked of it.
  HAWSER_PANICKED = 8,
  // The peer has no receive stream of this name, so nothing can be sent yet.
  HAWSER_REFUSED = 9,
} hawser_status;

// What an event says. Later versions may add kinds, which a program can ignore.
//
// At a receiver, the messages and losses of an epoch cover every number exactly once. They come in
// ascending order, unless the stream is unordered.
typedef enum hawser_event_kind {
  // At a receiver: message `seq` of `epoch`, intact and in time. It is `len` bytes at `data`, was
  // sent at most `age_ns` ago, and is good until `valid_until_ns`.
  HAWSER_MESSAGE = 1,
  // At a receiver: the `count` messages from `seq` on missed their deadline, and will never be delivered.
  HAWSER_LOST = 2,
  // At a receiver: the `count` messages of `epoch` from `seq` on were freed after their time, or
  // their age could not be confirmed, so the program may have seen them late.
  HAWSER_LATE = 3,
  // `epoch` begins. Numbering starts from zero, and nothing of an earlier epoch follows.
  HAWSER_NEW_EPOCH = 4,
  // `epoch` is over. A receiver has accounted for all before `seq`; a sender has sent nothing from
  // `seq` on. If it is `clean`, the sender closed the stream; otherwise the rest is unknown.
  // At a sender, the receiver never confirmed the last `count` messages before `seq`.
  HAWSER_EPOCH_ENDED = 5,
  // The other end is not heard on any path. Losses are numbered when it is.
  HAWSER_LINK_DOWN = 6,
  // The other end is heard again.
  HAWSER_LINK_UP = 7,
  // An operator should read `text`. Each of the peer's streams gets it.
  HAWSER_ALARM = 8,
  // Over a thousand events were waiting, so `count` were dropped: changes of the link, alarms,
  // and whole epochs of which nothing had been read.
  HAWSER_SKIPPED = 9,
  // At a sender: `count` of the `span` messages from `seq` on were taken, but no path could have
  // delivered them in time, so they were never sent. Send less. The two numbers differ only if over a
  // thousand events were left unread.
  HAWSER_SHED = 10,
  // At a sender: the peer has no receive stream of this name. The sender goes on asking.
  HAWSER_STREAM_REFUSED = 11,
  // This end of the stream has been closed.
  HAWSER_STREAM_CLOSED = 12,
  // At the receiver of an unordered stream: `count` of the `span` messages from `seq` on were lost. It
  // takes the place of HAWSER_LOST only if over a thousand separate losses were left unread.
  HAWSER_LOST_AMONG = 13,
  // At a sender: send at most `rate_bps` from now on. See also `survives_a_cut` and `missed`. The
  // first comes soon after each new epoch.
  HAWSER_TARGET_RATE = 14,
  // The console that `text` names is now in control of the responder. If none is, `text` is null. Each of the
  // peer's streams gets it, at the responder and at every console.
  HAWSER_CONTROLLER = 15,
  // At a receiver: `epoch` ended while the sender was not heard, and its last `count` messages from `seq` on were
  // never delivered. It comes near the start of the next epoch.
  HAWSER_LOST_AFTER_END = 16,
} hawser_event_kind;

// Connections to any number of peers, carried by threads of its own. Threads may share it. It does
// not survive a `fork`.
typedef struct hawser_endpoint hawser_endpoint;

// Yields events. Those of one stream keep their order. It is for one thread at a time.
typedef struct hawser_receiver hawser_receiver;

// Sends a stream's messages. Threads may share it.
typedef struct hawser_sender hawser_sender;

// One path. It has exactly one of `relays`, `connect` and `listen`.
typedef struct hawser_path_config {
  // Set this to `sizeof (hawser_path_config)`.
  size_t size;
  // What this endpoint calls the path.
  const char *name;
  // The most that the connection may send on this end's hop, in bits per second.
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
  // The DSCP to mark datagrams with, below 64.
  uint8_t dscp;
  // The path is meant to leave by the same interface as others that say so.
  bool shared_interface;
  // Do not send datagrams as ECN-capable. Some networks drop those.
  bool no_ecn;
  // The local IP address to send from.
  const char *bind;
  // The network interface to send through.
  const char *interface;
  // Its bytes cost money, so it carries only what the promise needs.
  bool metered;
} hawser_path_config;

// This end of one stream.
typedef struct hawser_stream_config {
  // Set this to `sizeof (hawser_stream_config)`.
  size_t size;
  // The same at both ends.
  const char *name;
  // "send" or "receive".
  const char *direction;
  // From send to delivery, in microseconds. The default is 60 ms.
  uint32_t deadline_us;
  // For a receive stream: hold each message until it is this many microseconds old, as a jitter buffer does.
  uint32_t steady_latency_us;
  // For a receive stream: hand over each message as soon as it has arrived, in any order.
  bool unordered;
  // This and the rest are for a send stream. "high", "normal" or "low".
  const char *priority;
  // "proportional", "copies" or "lean".
  const char *policy;
  // The share of messages that may miss the deadline with one path cut.
  double target_miss;
  // The most bytes on the wire for each byte of messages.
  double budget;
  // -1 to make all repairs blind. By default, and with 1, a short and lossy hop repairs what its far side lacks.
  int64_t hop_receipts;
} hawser_stream_config;

// One console that may control a responder.
typedef struct hawser_console_config {
  // Set this to `sizeof (hawser_console_config)`.
  size_t size;
  // 0 to 7. It is also in that console's tokens.
  uint8_t number;
  // What the events call it.
  const char *name;
  // Its public key.
  const char *public_key;
} hawser_console_config;

// The connection to one peer. The fields are keys of `[[peer]]` in docs/configuration.md.
// Here and in its paths and streams, a field that is zero or null has its default.
typedef struct hawser_peer_config {
  // Set this to `sizeof (hawser_peer_config)`.
  size_t size;
  // What this endpoint calls the peer.
  const char *name;
  // "initiator" at one end, and "responder" at the other.
  const char *role;
  // The same at both ends.
  uint32_t id;
  // This end's private key, from `hawser_generate_key` or `hawser keygen`.
  const char *key;
  // The peer's public key. It is null at a responder that lists `consoles`.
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
  // The consoles that may control the responder, listed alike at every end. See docs/handover.md.
  const struct hawser_console_config *consoles;
  // How many.
  size_t console_count;
  // At a console: 1 to be a standby, and -1 not to. By default all but the first in the list do.
  int32_t standby;
  // At the responder: a standby takes over once the controller has been silent for this many microseconds.
  uint32_t takeover_after_us;
  // Where a responder saves a release, and each end its peer's generation.
  const char *state_directory;
  // Among streams of one priority, an overloaded thread gives up those of the least important peer first; -32768 to 32767.
  int64_t importance;
} hawser_peer_config;

// What a stream tells its application. The fields that its kind does not name are zero. It and all
// that it points to last until `hawser_event_free`.
typedef struct hawser_event {
  // The size of this structure in the library's version. Later versions add fields at the end.
  size_t size;
  // What it says.
  enum hawser_event_kind kind;
  // Whether the sender closed the epoch.
  bool clean;
  // What this endpoint calls the peer. Every event has it.
  char peer[HAWSER_NAME_SIZE];
  // The stream's name. Every event has it.
  char stream[HAWSER_NAME_SIZE];
  // The same at both ends. Epochs have no order.
  uint64_t epoch;
  // A message's number.
  uint64_t seq;
  // How many messages.
  uint64_t count;
  // How many numbers they are among.
  uint64_t span;
  // The message's bytes. No zero follows them.
  const void *data;
  // Their length.
  size_t len;
  // An upper limit on the message's age when it was returned.
  uint64_t age_ns;
  // Until `hawser_now_ns` reaches this, the message is provably within its deadline. That clock
  // stands still while the host is suspended, so keep `expiry` and not this.
  uint64_t valid_until_ns;
  // What is wrong and what to do, or a console's name.
  const char *text;
  // The target rate in bits per second, counting only the bytes of messages.
  uint64_t rate_bps;
  // At that rate the stream keeps its deadline even if one more path is cut. It is false if the limits are
  // only what the working paths can carry, or if the stream has lately exceeded `largest_burst`.
  bool survives_a_cut;
  // The share of about the last second's messages that the receiver reported as lost, from 0 to 1.
  double missed;
  // The end of the message's time, for `hawser_has_expired`. It may be kept after the event is freed.
  uint64_t expiry;
  // The most bytes to send at once, such as a keyframe, in messages of about 1,200 bytes. Shorter ones count for more.
  uint64_t largest_burst;
} hawser_event;

// What the receiver will know a message as, whether it is delivered or lost. It will not grow.
typedef struct hawser_sent {
  // Its epoch.
  uint64_t epoch;
  // Its number.
  uint64_t seq;
} hawser_sent;

// The state of the connection to one peer.
typedef struct hawser_peer_stats {
  // Set this to `sizeof (hawser_peer_stats)`.
  size_t size;
  // Whether a handshake is complete.
  bool connected;
  // Whether recent packets from the peer are arriving.
  bool link_up;
  // Whether what this end sends would still arrive in time if any one working path failed.
  bool survives_a_cut;
  // How many paths it has.
  uint32_t path_count;
  // How much a message's age may be overestimated, or UINT64_MAX until that is known.
  uint64_t clock_uncertainty_ns;
} hawser_peer_stats;

// The state of one path.
typedef struct hawser_path_stats {
  // Set this to `sizeof (hawser_path_stats)`.
  size_t size;
  // What this endpoint calls it.
  char name[HAWSER_NAME_SIZE];
  // Why it does not work, such as "no_contact", or "". docs/monitoring.md explains the names.
  char obstacle[HAWSER_NAME_SIZE];
  // Whether the peer is heard on it, and it delivers what this end sends in time.
  bool works;
  // The one-way delay from this end, as an upper limit.
  uint64_t delay_ns;
  // The share of this end's recent packets that it lost, before FEC.
  double loss;
  // What its congestion controller lets this end send, in bits per second.
  uint64_t rate_bps;
  // Bytes of every kind that this end has sent on it, with IP and UDP headers.
  uint64_t bytes_sent;
  // The same for what has arrived.
  uint64_t bytes_received;
  // Whether either end has said that its bytes cost money.
  bool metered;
} hawser_path_stats;

// The counters of this end of one stream. They continue across epochs. Those of the other direction
// are zero.
typedef struct hawser_stream_stats {
  // Set this to `sizeof (hawser_stream_stats)`.
  size_t size;
  // At a sender: messages that got a number.
  uint64_t sent;
  // Those of them that were shed.
  uint64_t shed;
  // At a sender: sends that failed, and got no number.
  uint64_t failed;
  // At a receiver: messages that arrived in time.
  uint64_t received;
  // At a receiver: packets that no path brought in time, and that FEC recovered.
  uint64_t repaired;
  // Received messages that then became losses, because the program did not read them in time.
  uint64_t expired;
  // Received messages that were reported as late.
  uint64_t late;
  // At a receiver: messages that did not arrive in time.
  uint64_t lost;
} hawser_stream_stats;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts an endpoint with no file and no peers, and sets `*endpoint`. It has `threads` worker
// threads, or one if that is zero.
enum hawser_status hawser_new(size_t threads, struct hawser_endpoint **endpoint);

// Starts the connections of the endpoint's file at `path`, and sets `*endpoint`. It does not wait
// for the peers.
enum hawser_status hawser_open(const char *path, struct hawser_endpoint **endpoint);

// Attaches to the `hawser endpoint` that listens at the Unix socket `path`, and sets `*endpoint`. It has that service's
// streams with `ring = true` for this user, through shared memory. One program has a stream at a time, from its first
// sender or receiver on. The handles outlast the service's restarts. The calls that add, take or count fail.
enum hawser_status hawser_attach(const char *path,
                                 struct hawser_endpoint **endpoint);

// Reads the file of `hawser_open` again, and changes only what differs. New relays, tokens or
// addresses end no epoch. A stream with any other change is closed, and needs new handles.
enum hawser_status hawser_reload(const struct hawser_endpoint *endpoint);

// Writes to `buffer` what the last `hawser_open`, `hawser_reload` or `hawser_add_peer` accepted, but an
// operator should look at, such as a DNS name that was not found. There is a line for each warning.
// The text is cut to fit `size` bytes, with its final zero.
enum hawser_status hawser_warnings(const struct hawser_endpoint *endpoint,
                                   char *buffer,
                                   size_t size);

// Starts a connection to one more peer, without disturbing the others. It blocks while DNS names
// are looked up. A wrong setting gives HAWSER_FAILED, and `hawser_error` names it.
enum hawser_status hawser_add_peer(const struct hawser_endpoint *endpoint,
                                   const struct hawser_peer_config *config);

// Starts one more stream on the connection to `peer`, without disturbing the others.
enum hawser_status hawser_add_stream(const struct hawser_endpoint *endpoint,
                                     const char *peer,
                                     const struct hawser_stream_config *config);

// Closes one stream, and waits until it has gone. A send stream first ends its epoch with its last
// number, which takes at most its deadline and half a second. Its handles must still be freed.
enum hawser_status hawser_remove_stream(const struct hawser_endpoint *endpoint,
                                        const char *peer,
                                        const char *stream);

// Takes control of `peer`, with all its streams, from whichever of its `consoles` has it. It waits until the peer
// has confirmed that, and gives HAWSER_FAILED within three seconds otherwise.
enum hawser_status hawser_take(const struct hawser_endpoint *endpoint,
                               const char *peer);

// Gives control of `peer` up. The epochs of its streams end at once. It waits for the peer to confirm that,
// for three seconds at most.
enum hawser_status hawser_release(const struct hawser_endpoint *endpoint,
                                  const char *peer);

// Closes each stream of `peer` as `hawser_remove_stream` does, and then the connection.
enum hawser_status hawser_remove_peer(const struct hawser_endpoint *endpoint, const char *peer);

// Sends what has been taken, ends each sender's epoch with its last number, and frees the endpoint,
// which may be null. That takes at most the longest deadline and half a second. Its senders and
// receivers then give HAWSER_CLOSED, even to a thread that is waiting, and must still be freed.
void hawser_close(struct hawser_endpoint *endpoint);

// The time in nanoseconds of CLOCK_MONOTONIC, which is the clock of every time in this library.
uint64_t hawser_now_ns(void);

// Why this thread's last failed call failed. The string lasts until another of its calls fails.
const char *hawser_error(void);

// Whether the message with this `expiry` may be late by now, also if the host was suspended meanwhile. Ask just
// before an act that must not be late.
bool hawser_has_expired(uint64_t expiry);

// Frees an event, which may be null. Any thread may do so, also after its receiver has been freed.
//
// Free a message as soon as it has been acted on. The clock is read again here, since only that can
// prove that the thread was not stopped on the way. If the message's time has passed, its stream
// reports HAWSER_LATE.
void hawser_event_free(struct hawser_event *event);

// Makes a private key, and writes it and its public key as text. Each needs HAWSER_KEY_SIZE bytes.
// Give the public key to the other end.
enum hawser_status hawser_generate_key(char *key, char *public_key);

// Writes the public key of the private key `key` as text. It needs HAWSER_KEY_SIZE bytes.
enum hawser_status hawser_public_key(const char *key, char *public_key);

// Sets `*receiver` to a handle that gets events: those of one stream in either direction, or with a
// null `stream` those of all streams of `peer`, or with a null `peer` too those of the whole endpoint.
//
// An event goes to the narrowest of these that exists. Each can be taken again once it has been freed.
enum hawser_status hawser_receiver_take(const struct hawser_endpoint *endpoint,
                                        const char *peer,
                                        const char *stream,
                                        struct hawser_receiver **receiver);

// Sets `*event` to the next event, which must be freed with `hawser_event_free`. On failure it is set
// to null. The call gives HAWSER_EMPTY after `timeout_ms`, and HAWSER_CLOSED if no event will ever
// come. A timeout of zero does not wait, and a negative one never ends. Signals do not interrupt it.
enum hawser_status hawser_recv(struct hawser_receiver *receiver,
                               struct hawser_event **event,
                               int timeout_ms);

// The number up to which `epoch` is checked for hidden pauses of this host. Each earlier message that this handle
// has returned was on time then, or its HAWSER_LATE has been returned. A later one is in doubt. It does not wait.
// It is 0 on failure, and for an epoch that is not among a stream's last 16.
uint64_t hawser_checked(const struct hawser_receiver *receiver,
                        uint64_t epoch);

// A descriptor for your own event loop, or -1 on failure. When it is readable, call `hawser_recv` with
// a timeout of zero until that fails. Do not read or close it. The first call opens it.
int hawser_receiver_fd(const struct hawser_receiver *receiver);

// Frees the handle, which may be null. Its streams go on, and keep their unread events.
void hawser_receiver_free(struct hawser_receiver *receiver);

// Sets `*sender` to a handle of a stream to `peer`. Any number may be taken. The stream's events, such
// as HAWSER_SHED, come through `hawser_receiver_take`.
enum hawser_status hawser_sender_take(const struct hawser_endpoint *endpoint,
                                      const char *peer,
                                      const char *stream,
                                      struct hawser_sender **sender);

// Waits until messages can be sent. After `timeout_ms` it gives the status that a send would give. A
// negative timeout never ends.
enum hawser_status hawser_wait_for_epoch(const struct hawser_sender *sender,
                                         int timeout_ms);

// Sends a copy of the `len` bytes at `data`, and sets `*sent` unless that is null. It never blocks.
// The deadline runs from the start of this call. A message that is not taken gets no number.
enum hawser_status hawser_send(const struct hawser_sender *sender,
                               const void *data,
                               size_t len,
                               struct hawser_sent *sent);

// The same for a message whose deadline has run since `made_at_ns`, on the clock of `hawser_now_ns`.
enum hawser_status hawser_send_at(const struct hawser_sender *sender,
                                  const void *data,
                                  size_t len,
                                  uint64_t made_at_ns,
                                  struct hawser_sent *sent);

// Frees the handle, which may be null. The stream lasts until it is removed, or its endpoint closed.
void hawser_sender_free(struct hawser_sender *sender);

// Fills in `*stats`, whose `size` must be set. This and the two calls below wait for the peer's
// thread, for about a millisecond at most.
enum hawser_status hawser_get_peer_stats(const struct hawser_endpoint *endpoint,
                                         const char *peer,
                                         struct hawser_peer_stats *stats);

// The same for one of the peer's paths, counted from zero in the order of its settings.
enum hawser_status hawser_get_path_stats(const struct hawser_endpoint *endpoint,
                                         const char *peer,
                                         size_t index,
                                         struct hawser_path_stats *stats);

// The same for one of the peer's streams.
enum hawser_status hawser_get_stream_stats(const struct hawser_endpoint *endpoint,
                                           const char *peer,
                                           const char *stream,
                                           struct hawser_stream_stats *stats);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* HAWSER_H */

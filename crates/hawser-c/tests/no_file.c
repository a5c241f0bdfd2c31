// Two endpoints with no file: streams both ways, changes while they run, and wrong settings.
// The argument is an address.

#include <assert.h>
#include <hawser.h>
#include <string.h>

#define DEADLINE .size = sizeof(hawser_stream_config), .deadline_us = DEADLINE_MS * 1000

static bool says(const char *words) { return strstr(hawser_error(), words); }

static hawser_event *next_of_kind(hawser_receiver *receiver, hawser_event_kind kind) {
    for (hawser_event *event;; hawser_event_free(event)) {
        assert(hawser_recv(receiver, &event, 30000) == HAWSER_OK);
        if (event->kind == kind) return event;
        assert(event->kind == HAWSER_NEW_EPOCH || event->kind == HAWSER_STREAM_REFUSED ||
               event->kind == HAWSER_LINK_DOWN || event->kind == HAWSER_LINK_UP ||
               (event->kind == HAWSER_TARGET_RATE && event->rate_bps > 0 && event->largest_burst > 0));
    }
}

// Sends one message, and checks its bytes and its number at the other end.
static void carry(hawser_sender *sender, hawser_receiver *receiver, const char *text, uint64_t seq) {
    assert(hawser_wait_for_epoch(sender, 30000) == HAWSER_OK);
    assert(hawser_send(sender, text, strlen(text), NULL) == HAWSER_OK);
    hawser_event *event = next_of_kind(receiver, HAWSER_MESSAGE);
    assert(event->seq == seq && event->len == strlen(text) && !memcmp(event->data, text, event->len));
    hawser_event_free(event);
}

static void expect_clean_end(hawser_receiver *receiver, const char *peer, const char *stream, uint64_t next) {
    hawser_event *end = next_of_kind(receiver, HAWSER_EPOCH_ENDED);
    assert(end->clean && end->seq == next && !strcmp(end->peer, peer) && !strcmp(end->stream, stream));
    hawser_event_free(end);
}

int main(int argc, char **argv) {
    assert(argc == 2);
    char key[2][HAWSER_KEY_SIZE], public_key[2][HAWSER_KEY_SIZE], again[HAWSER_KEY_SIZE];
    for (int end = 0; end < 2; end++) assert(hawser_generate_key(key[end], public_key[end]) == HAWSER_OK);
    assert(hawser_public_key(key[0], again) == HAWSER_OK && !strcmp(again, public_key[0]));
    assert(strcmp(key[0], key[1]));

    hawser_endpoint *crane, *centre;
    assert(hawser_new(5000, &crane) == HAWSER_FAILED && says("threads"));
    assert(hawser_new(0, &crane) == HAWSER_OK && hawser_new(2, &centre) == HAWSER_OK);

    hawser_path_config path = {.size = sizeof path, .name = "direct", .rate_bps = 50000000, .connect = argv[1]};
    hawser_stream_config stream = {.name = "video", .direction = "send", DEADLINE, .priority = "low"};
    hawser_peer_config peer = {
        .size = sizeof peer, .name = "centre", .role = "initiator", .id = 7, .key = key[0], .public_key = public_key[1],
        .paths = &path, .path_count = 1, .streams = &stream, .stream_count = 1,
    };

#define REFUSED(place, wrong, status, words)                    \
    do {                                                        \
        hawser_peer_config good_peer = peer;                    \
        hawser_path_config good_path = path;                    \
        hawser_stream_config good_stream = stream;              \
        place = wrong;                                          \
        assert(hawser_add_peer(crane, &peer) == status);        \
        assert(says(words));                                    \
        peer = good_peer, path = good_path, stream = good_stream; \
    } while (0)
    REFUSED(peer.role, "sender", HAWSER_FAILED, "role: expected \"initiator\"");
    REFUSED(peer.size, 0, HAWSER_INVALID, "set `size`");
    REFUSED(path.size, 0, HAWSER_INVALID, "`paths` has the size 0");
    REFUSED(stream.unordered, true, HAWSER_FAILED, "peer[centre].send[video].delivery");
    REFUSED(peer.key, NULL, HAWSER_INVALID, "`key` is null");
    REFUSED(peer.paths, NULL, HAWSER_INVALID, "`paths` is null");
    REFUSED(peer.importance, 40000, HAWSER_INVALID, "importance");
    REFUSED(peer.keep_alive_us, 1, HAWSER_FAILED, "peer[centre].keep_alive");
    REFUSED(path.mtu, 100, HAWSER_FAILED, "peer[centre].path[direct].mtu");
    REFUSED(path.listen, argv[1], HAWSER_FAILED, "exactly one of");
    REFUSED(path.bind, "here", HAWSER_FAILED, "bind: invalid IP address");
    REFUSED(stream.priority, "urgent", HAWSER_FAILED, "priority: unknown priority `urgent`; use one of: high");
    REFUSED(stream.budget, 0.5, HAWSER_FAILED, "peer[centre].send[video].budget");
    REFUSED(stream.direction, "receive", HAWSER_FAILED, "peer[centre].receive[video].priority");
    const hawser_stream_config sent = stream;
    stream = (hawser_stream_config){.size = sizeof stream, .name = "video", .direction = "receive"};
    REFUSED(stream.hop_receipts, -1, HAWSER_FAILED, "peer[centre].receive[video].hop_receipts");
    stream = sent;
    assert(hawser_add_peer(crane, NULL) == HAWSER_INVALID);
    assert(hawser_add_peer(crane, &peer) == HAWSER_OK);
    assert(hawser_add_peer(crane, &peer) == HAWSER_FAILED && says("of another"));

    path.connect = NULL, path.listen = argv[1];
    stream.direction = "receive", stream.priority = NULL;
    peer.name = "crane", peer.role = "responder", peer.key = key[1], peer.public_key = public_key[0];
    assert(hawser_add_peer(centre, &peer) == HAWSER_OK);

    hawser_sender *video_out, *commands_out;
    hawser_receiver *video_in, *commands_in, *commands_events;
    assert(hawser_sender_take(crane, "centre", "video", &video_out) == HAWSER_OK);
    assert(hawser_receiver_take(centre, NULL, NULL, &video_in) == HAWSER_OK);
    carry(video_out, video_in, "first frame", 0);

    hawser_stream_config send = {.name = "commands", .direction = "send", DEADLINE, .priority = "high"};
    hawser_stream_config receive = {.name = "commands", .direction = "receive", DEADLINE};
    assert(hawser_add_stream(centre, "nobody", &send) == HAWSER_FAILED && says("no peer `nobody`"));
    assert(hawser_add_stream(centre, "crane", &send) == HAWSER_OK);
    assert(hawser_sender_take(centre, "crane", "commands", &commands_out) == HAWSER_OK);
    assert(hawser_receiver_take(centre, "crane", "commands", &commands_events) == HAWSER_OK);
    hawser_event_free(next_of_kind(commands_events, HAWSER_STREAM_REFUSED));
    assert(hawser_send(commands_out, "x", 1, NULL) == HAWSER_REFUSED && says("no receive stream"));
    assert(hawser_add_stream(crane, "centre", &receive) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "centre", NULL, &commands_in) == HAWSER_OK);
    carry(commands_out, commands_in, "hoist", 0);

    assert(hawser_remove_stream(centre, "crane", "commands") == HAWSER_OK);
    assert(hawser_remove_stream(centre, "crane", "commands") == HAWSER_FAILED && says("no stream"));
    assert(hawser_send(commands_out, "x", 1, NULL) == HAWSER_CLOSED);
    expect_clean_end(commands_in, "centre", "commands", 1);
    carry(video_out, video_in, "second frame", 1);

    hawser_peer_stats of_peer = {.size = sizeof of_peer};
    hawser_path_stats of_path = {.size = sizeof of_path};
    hawser_stream_stats of_stream = {.size = sizeof of_stream};
    assert(hawser_get_peer_stats(crane, "centre", &of_peer) == HAWSER_OK);
    assert(of_peer.connected && of_peer.path_count == 1);
    assert(hawser_get_path_stats(crane, "centre", 0, &of_path) == HAWSER_OK);
    assert(!strcmp(of_path.name, "direct") && of_path.bytes_sent > 0);
    assert(hawser_get_path_stats(crane, "centre", 1, &of_path) == HAWSER_FAILED);
    assert(hawser_get_stream_stats(centre, "crane", "video", &of_stream) == HAWSER_OK);
    assert(of_stream.received == 2 && of_stream.sent == 0 && of_stream.lost == 0);

    assert(hawser_take(crane, "centre") == HAWSER_OK);
    assert(hawser_release(centre, "crane") == HAWSER_FAILED && says("this end is the responder"));

    char warnings[8] = "old";
    assert(hawser_warnings(crane, warnings, sizeof warnings) == HAWSER_OK && strcmp(warnings, "old"));
    assert(hawser_reload(crane) == HAWSER_FAILED && says("not opened from a file"));

    assert(hawser_remove_peer(crane, "centre") == HAWSER_OK);
    expect_clean_end(video_in, "crane", "video", 2);

    hawser_sender_free(video_out), hawser_sender_free(commands_out);
    hawser_receiver_free(video_in), hawser_receiver_free(commands_in), hawser_receiver_free(commands_events);
    hawser_close(crane), hawser_close(centre);
}

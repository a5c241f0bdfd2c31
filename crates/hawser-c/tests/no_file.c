// Two endpoints with no file: streams both ways, changes while they run, and wrong settings.
// The arguments are an address, and then each end's private and public key.

#include <assert.h>
#include <hawser.h>
#include <string.h>

#define DEADLINE .deadline_us = DEADLINE_MS * 1000

static bool says(const char *words) { return strstr(hawser_error(), words); }

static hawser_event next_of_kind(hawser_receiver *receiver, hawser_event_kind kind) {
    hawser_event event;
    do {
        assert(hawser_recv(receiver, &event, 30000) == HAWSER_OK);
        assert(event.kind == kind || event.kind == HAWSER_NEW_EPOCH ||
               event.kind == HAWSER_LINK_DOWN || event.kind == HAWSER_LINK_UP);
    } while (event.kind != kind);
    return event;
}

// Sends one message, and checks its bytes and its number at the other end.
static void carry(hawser_sender *sender, hawser_receiver *receiver, const char *text, uint64_t seq) {
    assert(hawser_wait_for_epoch(sender, 30000) == HAWSER_OK);
    assert(hawser_send(sender, text, strlen(text), NULL) == HAWSER_OK);
    hawser_event event = next_of_kind(receiver, HAWSER_MESSAGE);
    assert(event.seq == seq && event.len == strlen(text) && !memcmp(event.data, text, event.len));
    hawser_release(receiver);
}

int main(int argc, char **argv) {
    assert(argc == 6);
    hawser_endpoint *crane, *centre;
    assert(hawser_new(5000, &crane) == HAWSER_FAILED && says("threads"));
    assert(hawser_new(0, &crane) == HAWSER_OK && hawser_new(2, &centre) == HAWSER_OK);

    hawser_path_config path = {.name = "direct", .rate_bps = 50000000, .connect = argv[1]};
    hawser_stream_config stream = {.name = "video", .direction = "send", DEADLINE, .priority = "low"};
    hawser_peer_config peer = {
        .name = "centre", .role = "initiator", .id = 7, .key = argv[2], .public_key = argv[5],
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
    REFUSED(peer.key, NULL, HAWSER_INVALID, "`key` is null");
    REFUSED(peer.paths, NULL, HAWSER_INVALID, "`paths` is null");
    REFUSED(peer.keep_alive_us, 1, HAWSER_FAILED, "peer[centre].keep_alive");
    REFUSED(path.mtu, 100, HAWSER_FAILED, "peer[centre].path[direct].mtu");
    REFUSED(path.listen, argv[1], HAWSER_FAILED, "exactly one of");
    REFUSED(path.bind, "here", HAWSER_FAILED, "bind: expected an IP address");
    REFUSED(stream.priority, "urgent", HAWSER_FAILED, "priority: expected \"high\"");
    REFUSED(stream.budget, 0.5, HAWSER_FAILED, "peer[centre].send[video].budget");
    REFUSED(stream.direction, "receive", HAWSER_FAILED, "peer[centre].receive[video].priority");
    assert(hawser_add_peer(crane, NULL) == HAWSER_INVALID);
    assert(hawser_add_peer(crane, &peer) == HAWSER_OK);
    assert(hawser_add_peer(crane, &peer) == HAWSER_FAILED && says("of another"));

    path.connect = NULL, path.listen = argv[1];
    stream.direction = "receive", stream.priority = NULL;
    peer.name = "crane", peer.role = "responder", peer.key = argv[4], peer.public_key = argv[3];
    assert(hawser_add_peer(centre, &peer) == HAWSER_OK);

    hawser_sender *video_out, *commands_out;
    hawser_receiver *video_in, *commands_in;
    assert(hawser_sender_take(crane, "centre", "video", &video_out) == HAWSER_OK);
    assert(hawser_receiver_take(centre, "crane", "video", &video_in) == HAWSER_OK);
    carry(video_out, video_in, "first frame", 0);

    hawser_stream_config send = {.name = "commands", .direction = "send", DEADLINE, .priority = "high"};
    hawser_stream_config receive = {.name = "commands", .direction = "receive", DEADLINE};
    assert(hawser_add_stream(centre, "nobody", &send) == HAWSER_FAILED && says("no peer `nobody`"));
    assert(hawser_add_stream(centre, "crane", &send) == HAWSER_OK);
    assert(hawser_add_stream(crane, "centre", &receive) == HAWSER_OK);
    assert(hawser_sender_take(centre, "crane", "commands", &commands_out) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "centre", "commands", &commands_in) == HAWSER_OK);
    carry(commands_out, commands_in, "hoist", 0);

    assert(hawser_remove_stream(centre, "crane", "commands") == HAWSER_OK);
    assert(hawser_remove_stream(centre, "crane", "commands") == HAWSER_FAILED && says("no stream"));
    assert(hawser_send(commands_out, "x", 1, NULL) == HAWSER_CLOSED);
    hawser_event end = next_of_kind(commands_in, HAWSER_EPOCH_ENDED);
    assert(end.clean && end.seq == 1);
    carry(video_out, video_in, "second frame", 1);

    assert(hawser_remove_peer(crane, "centre") == HAWSER_OK);
    end = next_of_kind(video_in, HAWSER_EPOCH_ENDED);
    assert(end.clean && end.seq == 2);

    hawser_sender_free(video_out), hawser_sender_free(commands_out);
    hawser_receiver_free(video_in), hawser_receiver_free(commands_in);
    hawser_close(crane), hawser_close(centre);
}

// A crane and two consoles with no file. The standby takes the crane. The arguments are an address and a state directory.

#include <assert.h>
#include <hawser.h>
#include <string.h>

static void expect_controller(hawser_receiver *receiver, const char *name) {
    hawser_event *event;
    for (;; hawser_event_free(event)) {
        assert(hawser_recv(receiver, &event, 30000) == HAWSER_OK);
        if (event->kind == HAWSER_CONTROLLER) break;
    }
    assert(!strcmp(event->text ? event->text : "", name));
    hawser_event_free(event);
}

int main(int argc, char **argv) {
    assert(argc == 3);
    enum { NORTH, SOUTH, CRANE };
    char key[3][HAWSER_KEY_SIZE], public_key[3][HAWSER_KEY_SIZE];
    hawser_endpoint *ends[3];
    for (int end = 0; end < 3; end++) {
        assert(hawser_generate_key(key[end], public_key[end]) == HAWSER_OK);
        assert(hawser_new(0, &ends[end]) == HAWSER_OK);
    }
    hawser_console_config consoles[] = {
        {.size = sizeof consoles[0], .number = 0, .name = "north", .public_key = public_key[NORTH]},
        {.size = sizeof consoles[0], .number = 1, .name = "south", .public_key = public_key[SOUTH]},
    };
    hawser_path_config path = {.size = sizeof path, .name = "direct", .listen = argv[1]};
    hawser_stream_config stream = {.size = sizeof stream, .name = "commands", .direction = "receive"};
    hawser_peer_config peer = {
        .size = sizeof peer, .name = "centre", .role = "responder", .id = 7, .key = key[CRANE],
        .paths = &path, .path_count = 1, .streams = &stream, .stream_count = 1,
        .consoles = consoles, .console_count = 2, .takeover_after_us = 1,
    };
    assert(hawser_add_peer(ends[CRANE], &peer) == HAWSER_FAILED && strstr(hawser_error(), "takeover_after"));
    peer.takeover_after_us = 0;
    peer.state_directory = argv[2];
    assert(hawser_add_peer(ends[CRANE], &peer) == HAWSER_OK);
    hawser_receiver *commands;
    assert(hawser_receiver_take(ends[CRANE], "centre", "commands", &commands) == HAWSER_OK);

    peer.state_directory = NULL, path.listen = NULL, path.connect = argv[1], stream.direction = "send";
    peer.name = "crane", peer.role = "initiator", peer.public_key = public_key[CRANE];
    expect_controller(commands, "");
    for (int end = NORTH; end <= SOUTH; end++) {
        peer.key = key[end];
        assert(hawser_add_peer(ends[end], &peer) == HAWSER_OK);
        assert(hawser_take(ends[end], "crane") == HAWSER_OK);
        expect_controller(commands, consoles[end].name);
    }

    hawser_receiver_free(commands);
    for (int end = 0; end < 3; end++) hawser_close(ends[end]);
}

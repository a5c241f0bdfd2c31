// Both ends of a connection in one program, with no file: commands go to the crane, and answers come back.

#include <hawser.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check(hawser_status status) {
    if (status == HAWSER_OK) return;
    fprintf(stderr, "%s\n", hawser_error());
    exit(1);
}

// Starts one end. The ends have the same id (17), different roles, and streams of the same names.
static hawser_endpoint *start(const char *peer, const char *role, const char *key, const char *peer_key,
                              hawser_path_config path, const char *sends, const char *receives) {
    hawser_stream_config streams[] = {
        {.size = sizeof streams[0], .name = sends, .direction = "send"},
        {.size = sizeof streams[0], .name = receives, .direction = "receive"},
    };
    hawser_peer_config config = {
        .size = sizeof config, .name = peer, .role = role, .id = 17, .key = key, .public_key = peer_key,
        .paths = &path, .path_count = 1, .streams = streams, .stream_count = 2,
    };
    hawser_endpoint *endpoint;
    check(hawser_new(0, &endpoint));
    check(hawser_add_peer(endpoint, &config));
    return endpoint;
}

// The next message, or null if it was lost. Messages come in line with other events.
static hawser_event *next_message(hawser_receiver *receiver) {
    hawser_event *event;
    while (hawser_recv(receiver, &event, 1000) == HAWSER_OK) {
        hawser_event_kind kind = event->kind;
        if (kind == HAWSER_MESSAGE) return event;
        hawser_event_free(event);
        if (kind == HAWSER_LOST) break;
    }
    return NULL;
}

int main(void) {
    // Each end has its own private key, and the other end's public key.
    char crane_key[HAWSER_KEY_SIZE], crane_public[HAWSER_KEY_SIZE];
    char console_key[HAWSER_KEY_SIZE], console_public[HAWSER_KEY_SIZE];
    check(hawser_generate_key(crane_key, crane_public));
    check(hawser_generate_key(console_key, console_public));

    hawser_path_config waits = {.size = sizeof waits, .name = "direct", .listen = "127.0.0.1:7317"};
    hawser_path_config calls = {.size = sizeof calls, .name = "direct", .connect = "127.0.0.1:7317"};
    hawser_endpoint *crane = start("console", "responder", crane_key, console_public, waits, "answers", "commands");
    hawser_endpoint *console = start("crane", "initiator", console_key, crane_public, calls, "commands", "answers");

    hawser_sender *commands, *answers;
    hawser_receiver *at_crane, *at_console;
    check(hawser_sender_take(console, "crane", "commands", &commands));
    check(hawser_receiver_take(crane, "console", "commands", &at_crane));
    check(hawser_sender_take(crane, "console", "answers", &answers));
    check(hawser_receiver_take(console, "crane", "answers", &at_console));

    // A send fails until the two ends have met.
    check(hawser_wait_for_epoch(commands, 10000));
    check(hawser_wait_for_epoch(answers, 10000));

    const char *words[] = {"hoist", "slew", "stop"};
    for (int i = 0; i < 3; i++) {
        check(hawser_send(commands, words[i], strlen(words[i]), NULL));
        hawser_event *command = next_message(at_crane);
        if (command) check(hawser_send(answers, command->data, command->len, NULL));
        hawser_event_free(command);

        hawser_event *answer = next_message(at_console);
        if (answer) printf("done: %.*s\n", (int)answer->len, (const char *)answer->data);
        else printf("%s or its answer was lost\n", words[i]);
        hawser_event_free(answer);
    }

    hawser_sender_free(commands), hawser_sender_free(answers);
    hawser_receiver_free(at_crane), hawser_receiver_free(at_console);
    hawser_close(console), hawser_close(crane);
}

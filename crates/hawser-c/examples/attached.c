// attached SOCKET PEER STREAM [send]: prints what a running `hawser endpoint` receives, or gives it
// each line of standard input to send.

#include <hawser.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>

static hawser_status print_events(hawser_endpoint *endpoint, const char *peer, const char *stream) {
    hawser_receiver *receiver = NULL;
    hawser_status status = hawser_receiver_take(endpoint, peer, stream, &receiver);
    hawser_event *event;
    while (status == HAWSER_OK && (status = hawser_recv(receiver, &event, -1)) == HAWSER_OK) {
        if (event->kind == HAWSER_MESSAGE) {
            printf("%" PRIu64 ": %.*s\n", event->seq, (int)event->len, (const char *)event->data);
        } else if (event->kind == HAWSER_LOST) {
            printf("lost %" PRIu64 " from %" PRIu64 "\n", event->count, event->seq);
        } else if (event->kind == HAWSER_NEW_EPOCH) {
            printf("epoch\n");
        }
        hawser_event_free(event);
    }
    hawser_receiver_free(receiver);
    return status;
}

static hawser_status send_lines(hawser_endpoint *endpoint, const char *peer, const char *stream) {
    hawser_sender *sender = NULL;
    hawser_status status = hawser_sender_take(endpoint, peer, stream, &sender);
    if (status == HAWSER_OK) status = hawser_wait_for_epoch(sender, 30000);
    char line[1024];
    hawser_sent sent;
    while (status == HAWSER_OK && fgets(line, sizeof line, stdin)) {
        status = hawser_send(sender, line, strcspn(line, "\n"), &sent);
        if (status == HAWSER_OK) printf("sent %" PRIu64 "\n", sent.seq);
    }
    hawser_sender_free(sender);
    return status;
}

int main(int count, char **arguments) {
    if (count < 4) return 2;
    setvbuf(stdout, NULL, _IOLBF, 0);
    hawser_endpoint *endpoint = NULL;
    hawser_status status = hawser_attach(arguments[1], &endpoint);
    if (status == HAWSER_OK)
        status = (count > 4 ? send_lines : print_events)(endpoint, arguments[2], arguments[3]);
    if (status != HAWSER_OK) fprintf(stderr, "%s\n", hawser_error());
    hawser_close(endpoint);
    return status != HAWSER_OK;
}

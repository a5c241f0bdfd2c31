// Prints what the crane sends, until its epoch ends.

#include <hawser.h>
#include <inttypes.h>
#include <stdio.h>

int main(void) {
    hawser_endpoint *endpoint = NULL;
    hawser_receiver *video = NULL;
    hawser_status status = hawser_open("receiver.toml", &endpoint);
    if (status == HAWSER_OK) status = hawser_receiver_take(endpoint, "crane", "video", &video);

    hawser_event *event;
    bool ended = false;
    while (!ended && status == HAWSER_OK && (status = hawser_recv(video, &event, -1)) == HAWSER_OK) {
        if (event->kind == HAWSER_MESSAGE) {
            printf("%" PRIu64 ": %.*s\n", event->seq, (int)event->len, (const char *)event->data);
        } else if (event->kind == HAWSER_LOST) {
            printf("lost %" PRIu64 " from %" PRIu64 "\n", event->count, event->seq);
        } else if (event->kind == HAWSER_LATE) {
            printf("%" PRIu64 " from %" PRIu64 " may have been late\n", event->count, event->seq);
        }
        ended = event->kind == HAWSER_EPOCH_ENDED;
        hawser_event_free(event);
    }

    if (status != HAWSER_OK) fprintf(stderr, "%s\n", hawser_error());
    hawser_receiver_free(video);
    hawser_close(endpoint);
    return status != HAWSER_OK;
}

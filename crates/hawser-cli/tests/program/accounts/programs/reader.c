// reader SOCKET: the reader of `../program.rs`, in C.

#include <hawser.h>
#include <inttypes.h>
#include <stdio.h>

static void print(const hawser_event *it) {
    if (it->kind == HAWSER_MESSAGE) {
        uint64_t index = 0;
        for (size_t at = 0; at < it->len; at++) index = index << 8 | ((const uint8_t *)it->data)[at];
        printf("message %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", it->epoch, it->seq, index);
    } else if (it->kind == HAWSER_LOST || it->kind == HAWSER_LOST_AMONG) {
        printf("lost %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", it->seq, it->seq + it->span, it->count);
    } else if (it->kind == HAWSER_LATE) {
        printf("late %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", it->epoch, it->seq, it->seq + it->count);
    } else if (it->kind == HAWSER_NEW_EPOCH) {
        printf("epoch %" PRIu64 "\n", it->epoch);
    } else if (it->kind == HAWSER_EPOCH_ENDED) {
        printf("end %" PRIu64 " %" PRIu64 " %d\n", it->epoch, it->seq, it->clean);
    }
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    hawser_endpoint *endpoint;
    hawser_receiver *receiver;
    if (count != 2 || hawser_attach(arguments[1], &endpoint) != HAWSER_OK ||
        hawser_receiver_take(endpoint, NULL, NULL, &receiver) != HAWSER_OK) {
        fprintf(stderr, "%s\n", hawser_error());
        return 1;
    }
    hawser_event *last = NULL;
    for (uint64_t most; scanf("%" SCNu64, &most) == 1; puts(most ? "empty" : "done")) {
        hawser_event_free(last);
        for (last = NULL; most > 0; most--) {
            hawser_event_free(last);
            if (hawser_recv(receiver, &last, 0) != HAWSER_OK) break;
            print(last);
        }
    }
    hawser_event_free(last);
    hawser_receiver_free(receiver);
    hawser_close(endpoint);
}

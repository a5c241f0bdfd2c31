// reader SOCKET PEER STREAM: attaches to a ring. For each message it prints when the read began, and the bytes in hex.

#include <hawser.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **arguments) {
    if (count != 4) return 2;
    setvbuf(stdout, NULL, _IOLBF, 0);
    hawser_endpoint *endpoint = NULL;
    hawser_receiver *receiver = NULL;
    while (hawser_attach(arguments[1], &endpoint) != HAWSER_OK) usleep(50000);
    while (hawser_receiver_take(endpoint, arguments[2], arguments[3], &receiver) != HAWSER_OK) usleep(50000);
    for (;;) {
        struct timespec began;
        clock_gettime(CLOCK_REALTIME, &began);
        hawser_event *event;
        if (hawser_recv(receiver, &event, 0) != HAWSER_OK) {
            usleep(5000);
            continue;
        }
        if (event->kind == HAWSER_MESSAGE) {
            printf("%lld.%09ld ", (long long)began.tv_sec, began.tv_nsec);
            for (size_t at = 0; at < event->len; at++) printf("%02x", ((const unsigned char *)event->data)[at]);
            printf("\n");
        }
        hawser_event_free(event);
    }
}

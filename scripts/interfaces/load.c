// load send|receive udp|ring|library PLACE BYTES COUNT: one application of scripts/time-interfaces.
// A sender sends COUNT messages each millisecond, for ever. A receiver ends after COUNT.

#include <arpa/inet.h>
#include <hawser.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static char message[HAWSER_MAX_MESSAGE];

static void check(hawser_status status) {
    if (status != HAWSER_OK) fprintf(stderr, "%s\n", hawser_error()), exit(1);
}

int main(int given, char **arguments) {
    if (given != 6) return 2;
    bool sends = !strcmp(arguments[1], "send"), is_udp = !strcmp(arguments[2], "udp");
    int len = atoi(arguments[4]), count = atoi(arguments[5]), udp = socket(AF_INET, SOCK_DGRAM, 0);
    hawser_endpoint *endpoint = NULL;
    hawser_sender *sender = NULL;
    hawser_receiver *receiver = NULL;
    if (is_udp) {
        struct sockaddr_in port = {AF_INET, htons(atoi(arguments[3])), {htonl(INADDR_LOOPBACK)}, {0}};
        setsockopt(udp, SOL_SOCKET, SO_RCVBUF, &(int){4 << 20}, sizeof(int));
        if ((sends ? connect : bind)(udp, (struct sockaddr *)&port, sizeof port)) return 1;
    } else {
        check((strcmp(arguments[2], "ring") ? hawser_open : hawser_attach)(arguments[3], &endpoint));
        check(sends ? hawser_sender_take(endpoint, "peer", "load", &sender)
                    : hawser_receiver_take(endpoint, "peer", "load", &receiver));
    }
    for (uint64_t due = hawser_now_ns(); sends; due += 1000000) {
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1000000000, due % 1000000000}, NULL);
        for (int index = 0; index < count; index++)
            is_udp ? send(udp, message, len, 0) : hawser_send(sender, message, len, NULL);
    }
    while (count > 0 && is_udp) count -= recv(udp, message, sizeof message, 0) == len;
    for (hawser_event *event; count > 0; hawser_event_free(event)) {
        check(hawser_recv(receiver, &event, -1));
        count -= event->kind == HAWSER_MESSAGE;
    }
    return 0;
}

// A program waits for a message's check, and keeps its expiry while its host is suspended.

#include <assert.h>
#include <hawser.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static atomic_int seconds_asleep;

// The library reads its clocks through this. Only these two count a suspension.
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME) time->tv_sec += seconds_asleep;
    return failed;
}

int main(void) {
    hawser_endpoint *console, *crane;
    hawser_sender *sender;
    hawser_receiver *receiver;
    assert(hawser_open("sender.toml", &console) == HAWSER_OK);
    assert(hawser_open("receiver.toml", &crane) == HAWSER_OK);
    assert(hawser_sender_take(console, "console", "video", &sender) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "crane", "video", &receiver) == HAWSER_OK);
    assert(hawser_wait_for_epoch(sender, 30000) == HAWSER_OK);
    assert(hawser_send(sender, "hoist", 5, NULL) == HAWSER_OK);

    uint64_t expiry = 0, epoch = 0;
    while (!expiry) {
        hawser_event *event;
        assert(hawser_recv(receiver, &event, 30000) == HAWSER_OK);
        expiry = event->expiry, epoch = event->epoch;
        hawser_event_free(event);
    }
    assert(!hawser_has_expired(expiry));
    for (int tries = 0; tries < 3000 && !hawser_checked(receiver, epoch); tries++) usleep(10000);
    assert(hawser_checked(receiver, epoch) == 1 && hawser_checked(receiver, epoch + 1) == 0);
    seconds_asleep = 60;
    assert(hawser_has_expired(expiry));

    hawser_close(console), hawser_close(crane);
    hawser_sender_free(sender), hawser_receiver_free(receiver);
}

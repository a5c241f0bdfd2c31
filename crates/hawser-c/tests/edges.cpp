// The edges of the C API, from C++: misuse, lateness, descriptors and closing.

#include <hawser.h>
#include <poll.h>

#include <cassert>
#include <chrono>
#include <cstring>
#include <memory>
#include <thread>
#include <vector>

static bool says(const char *words) { return std::strstr(hawser_error(), words); }

static bool readable(int fd, int timeout_ms) {
    pollfd entry{fd, POLLIN, 0};
    return poll(&entry, 1, timeout_ms) == 1;
}

using Event = std::shared_ptr<hawser_event>;

// The next event but for changes of the link, which a busy machine may cause at any time.
static Event next(hawser_receiver *receiver) {
    for (;;) {
        hawser_event *raw;
        assert(hawser_recv(receiver, &raw, 30000) == HAWSER_OK && raw->size == sizeof *raw);
        Event event(raw, hawser_event_free);
        if (event->kind != HAWSER_LINK_DOWN && event->kind != HAWSER_LINK_UP) return event;
    }
}

int main() {
    hawser_endpoint *crane, *console;
    hawser_sender *sender;
    hawser_receiver *receiver, *at_sender;
    hawser_event *raw;
    Event event;
    hawser_sent sent;

    assert(hawser_open("absent.toml", &crane) == HAWSER_FAILED && !crane && says("absent.toml"));
    assert(hawser_open(nullptr, &crane) == HAWSER_INVALID && says("`path` is null"));
    assert(hawser_open("\xff", &crane) == HAWSER_INVALID && says("UTF-8"));
    assert(hawser_open("sender.toml", nullptr) == HAWSER_INVALID);
    assert(hawser_sender_take(nullptr, "console", "video", &sender) == HAWSER_INVALID);
    assert(hawser_send(nullptr, "x", 1, nullptr) == HAWSER_INVALID);
    assert(hawser_recv(nullptr, &raw, 0) == HAWSER_INVALID && !raw);
    assert(hawser_receiver_fd(nullptr) == -1);
    hawser_event_free(nullptr), hawser_receiver_free(nullptr), hawser_sender_free(nullptr);
    hawser_close(nullptr);

    assert(hawser_open("sender.toml", &crane) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "console", "video", &at_sender) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "console", "video", &receiver) == HAWSER_FAILED);
    assert(says("another handle"));
    assert(hawser_receiver_take(crane, nullptr, "video", &receiver) == HAWSER_INVALID);
    assert(hawser_sender_take(crane, "console", "video", &sender) == HAWSER_OK);
    assert(hawser_send(sender, "x", 1, nullptr) == HAWSER_NO_EPOCH);
    assert(hawser_wait_for_epoch(sender, 1) == HAWSER_NO_EPOCH);
    assert(hawser_recv(at_sender, &raw, 0) == HAWSER_EMPTY);
    assert(!readable(hawser_receiver_fd(at_sender), 0));

    assert(hawser_open("receiver.toml", &console) == HAWSER_OK);
    assert(hawser_receiver_take(console, "crane", "video", &receiver) == HAWSER_OK);
    hawser_sender *wrong;
    assert(hawser_sender_take(console, "crane", "video", &wrong) == HAWSER_FAILED);
    assert(says("no send stream `video`"));
    assert(hawser_wait_for_epoch(sender, -1) == HAWSER_OK && readable(hawser_receiver_fd(at_sender), 0));
    event = next(at_sender);
    assert(event->kind == HAWSER_NEW_EPOCH);
    const uint64_t epoch = event->epoch;
    assert(readable(hawser_receiver_fd(receiver), 30000));
    event = next(receiver);
    assert(event->kind == HAWSER_NEW_EPOCH && event->epoch == epoch);

    std::vector<char> big(HAWSER_MAX_MESSAGE + 1, 'b');
    assert(hawser_send(sender, big.data(), big.size(), &sent) == HAWSER_TOO_LONG);
    assert(hawser_send(sender, nullptr, 1, &sent) == HAWSER_INVALID);

    // A message that is freed in time is not reported.
    assert(hawser_send(sender, nullptr, 0, &sent) == HAWSER_OK && sent.epoch == epoch);
    event = next(receiver);
    assert(event->kind == HAWSER_MESSAGE && event->seq == 0 && event->len == 0);
    event.reset();

    // One that is held too long stays whole and is reported late, and those behind it are lost.
    for (uint64_t seq = 1; seq <= 3; seq++)
        assert(hawser_send(sender, big.data(), 5000, &sent) == HAWSER_OK && sent.seq == seq);
    const auto all_due = std::chrono::steady_clock::now() + std::chrono::milliseconds(DEADLINE_MS);
    event = next(receiver);
    assert(event->kind == HAWSER_MESSAGE && event->seq == 1 && event->len == 5000);
    std::this_thread::sleep_until(all_due);
    assert(hawser_now_ns() > event->valid_until_ns && !std::memcmp(event->data, big.data(), 5000));
    event.reset();
    event = next(receiver);
    assert(event->kind == HAWSER_LATE && event->seq == 1);
    event = next(receiver);
    assert(event->kind == HAWSER_LOST && event->seq == 2 && event->count == 2);

    // A message that is past its deadline when it is sent is shed, and both ends are told.
    assert(hawser_send_at(sender, "x", 1, hawser_now_ns() - DEADLINE_MS * 2000000ull, &sent) == HAWSER_OK);
    for (auto end : {at_sender, receiver}) {
        do event = next(end);
        while (end == at_sender && event->kind == HAWSER_TARGET_RATE);
        assert(event->kind == (end == receiver ? HAWSER_LOST : HAWSER_SHED));
        assert(event->seq == 4 && event->count == 1);
    }
    assert(hawser_reload(crane) == HAWSER_OK);

    hawser_close(crane);
    event = next(receiver);
    assert(event->kind == HAWSER_EPOCH_ENDED && event->seq == 5 && event->count == 0 && event->clean);
    assert(hawser_send(sender, "x", 1, nullptr) == HAWSER_CLOSED);
    assert(next(at_sender)->kind == HAWSER_EPOCH_ENDED && next(at_sender)->kind == HAWSER_STREAM_CLOSED);
    assert(hawser_recv(at_sender, &raw, 0) == HAWSER_CLOSED);

    // Closing wakes a thread that is waiting.
    std::thread closer(hawser_close, console);
    while (hawser_recv(receiver, &raw, -1) == HAWSER_OK) hawser_event_free(raw);
    assert(says("closed"));
    closer.join();
    hawser_sender_free(sender), hawser_receiver_free(receiver), hawser_receiver_free(at_sender);
}

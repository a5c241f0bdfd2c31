// The edges of the C API, from C++: misuse, lateness, descriptors and closing.

#include <hawser.h>
#include <poll.h>

#include <cassert>
#include <chrono>
#include <cstring>
#include <thread>
#include <vector>

static bool says(const char *words) { return std::strstr(hawser_error(), words); }

static bool readable(int fd, int timeout_ms) {
    pollfd entry{fd, POLLIN, 0};
    return poll(&entry, 1, timeout_ms) == 1;
}

// The next event but for changes of the link, which a busy machine may cause at any time.
static hawser_event next(hawser_receiver *receiver) {
    hawser_event event;
    do assert(hawser_recv(receiver, &event, 30000) == HAWSER_OK);
    while (event.kind == HAWSER_LINK_DOWN || event.kind == HAWSER_LINK_UP);
    return event;
}

int main() {
    hawser_endpoint *crane, *console;
    hawser_sender *sender;
    hawser_receiver *receiver;
    hawser_event event;
    hawser_sent sent;

    assert(hawser_open("absent.toml", &crane) == HAWSER_FAILED && !crane && says("absent.toml"));
    assert(hawser_open(nullptr, &crane) == HAWSER_INVALID && says("`path` is null"));
    assert(hawser_open("\xff", &crane) == HAWSER_INVALID && says("UTF-8"));
    assert(hawser_open("sender.toml", nullptr) == HAWSER_INVALID);
    assert(hawser_sender_take(nullptr, "console", "video", &sender) == HAWSER_INVALID);
    assert(hawser_send(nullptr, "x", 1, nullptr) == HAWSER_INVALID);
    assert(hawser_recv(nullptr, &event, 0) == HAWSER_INVALID);
    assert(hawser_sender_fd(nullptr) == -1 && hawser_receiver_fd(nullptr) == -1);
    hawser_release(nullptr), hawser_receiver_free(nullptr), hawser_sender_free(nullptr);
    hawser_close(nullptr);

    assert(hawser_open("sender.toml", &crane) == HAWSER_OK);
    assert(hawser_receiver_take(crane, "console", "video", &receiver) == HAWSER_FAILED);
    assert(says("no receive stream `video`"));
    assert(hawser_sender_take(crane, "console", "video", &sender) == HAWSER_OK);
    assert(hawser_send(sender, "x", 1, nullptr) == HAWSER_NO_EPOCH);
    assert(hawser_wait_for_epoch(sender, 1) == HAWSER_NO_EPOCH);
    assert(hawser_sender_event(sender, &event) == HAWSER_EMPTY);
    assert(!readable(hawser_sender_fd(sender), 0));

    assert(hawser_open("receiver.toml", &console) == HAWSER_OK);
    assert(hawser_receiver_take(console, "crane", "video", &receiver) == HAWSER_OK);
    assert(hawser_wait_for_epoch(sender, -1) == HAWSER_OK && readable(hawser_sender_fd(sender), 0));
    assert(hawser_sender_event(sender, &event) == HAWSER_OK && event.kind == HAWSER_NEW_EPOCH);
    const uint64_t epoch = event.epoch;
    assert(readable(hawser_receiver_fd(receiver), 30000));
    event = next(receiver);
    assert(event.kind == HAWSER_NEW_EPOCH && event.epoch == epoch);

    std::vector<char> big(HAWSER_MAX_MESSAGE + 1, 'b');
    assert(hawser_send(sender, big.data(), big.size(), &sent) == HAWSER_TOO_LONG);
    assert(hawser_send(sender, nullptr, 1, &sent) == HAWSER_INVALID);

    // A message that is released in time is not reported.
    assert(hawser_send(sender, nullptr, 0, &sent) == HAWSER_OK && sent.epoch == epoch);
    event = next(receiver);
    assert(event.kind == HAWSER_MESSAGE && event.seq == 0 && event.len == 0);
    hawser_release(receiver);

    // One that is held too long stays whole and is reported late, and those behind it are lost.
    for (uint64_t seq = 1; seq <= 3; seq++)
        assert(hawser_send(sender, big.data(), 5000, &sent) == HAWSER_OK && sent.seq == seq);
    const auto all_due = std::chrono::steady_clock::now() + std::chrono::milliseconds(DEADLINE_MS);
    event = next(receiver);
    assert(event.kind == HAWSER_MESSAGE && event.seq == 1 && event.len == 5000);
    std::this_thread::sleep_until(all_due);
    assert(hawser_now_ns() > event.valid_until_ns && !std::memcmp(event.data, big.data(), 5000));
    event = next(receiver);
    assert(event.kind == HAWSER_LATE && event.seq == 1);
    event = next(receiver);
    assert(event.kind == HAWSER_LOST && event.seq == 2 && event.count == 2);

    hawser_close(crane);
    event = next(receiver);
    assert(event.kind == HAWSER_EPOCH_ENDED && event.seq == 4 && event.clean);
    assert(hawser_send(sender, "x", 1, nullptr) == HAWSER_CLOSED);
    while (hawser_sender_event(sender, &event) == HAWSER_OK) {}
    assert(hawser_sender_event(sender, &event) == HAWSER_CLOSED);

    // Closing wakes a thread that is waiting.
    std::thread closer(hawser_close, console);
    while (hawser_recv(receiver, &event, -1) == HAWSER_OK) {}
    assert(says("closed"));
    closer.join();
    hawser_sender_free(sender), hawser_receiver_free(receiver);
}

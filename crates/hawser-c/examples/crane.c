// Sends each line of standard input to the console.

#include <hawser.h>
#include <stdio.h>
#include <string.h>

int main(void) {
    hawser_endpoint *endpoint = NULL;
    hawser_sender *video = NULL;
    hawser_status status = hawser_open("sender.toml", &endpoint);
    if (status == HAWSER_OK) status = hawser_sender_take(endpoint, "console", "video", &video);
    if (status == HAWSER_OK) status = hawser_wait_for_epoch(video, 30000);

    char line[1024];
    while (status == HAWSER_OK && fgets(line, sizeof line, stdin))
        status = hawser_send(video, line, strcspn(line, "\n"), NULL);

    if (status != HAWSER_OK) fprintf(stderr, "%s\n", hawser_error());
    hawser_sender_free(video);
    hawser_close(endpoint);
    return status != HAWSER_OK;
}

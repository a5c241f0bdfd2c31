// pipeline SOCKET PLUGIN SYNC: the reader of `../program.rs`, as a GStreamer pipeline.
//
// A buffer is read when it leaves the source, whose thread then stalls until it may give another. Losses and lateness
// are from the bus. Only the debug log has the epochs.

#include <gst/gst.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>

static GMutex lock;
static GCond changed;
static uint64_t allowed;
// The present epoch, and that of the next `hawser-late`.
static _Atomic uint64_t epoch, late_epoch;

static void allow(uint64_t most) {
    g_mutex_lock(&lock);
    allowed = most;
    g_cond_broadcast(&changed);
    g_mutex_unlock(&lock);
}

static GstPadProbeReturn on_buffer(GstPad *pad, GstPadProbeInfo *info, gpointer unused) {
    GstBuffer *buffer = GST_PAD_PROBE_INFO_BUFFER(info);
    uint64_t index;
    gst_buffer_extract(buffer, 0, &index, sizeof index);
    printf("message %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", epoch, buffer->offset, GUINT64_FROM_BE(index));
    g_mutex_lock(&lock);
    allowed -= allowed > 0;
    while (allowed == 0 && !GST_PAD_IS_FLUSHING(pad))
        g_cond_wait_until(&changed, &lock, g_get_monotonic_time() + 5000);
    g_mutex_unlock(&lock);
    return GST_PAD_PROBE_OK;
}

static GstBusSyncReply on_message(GstBus *bus, GstMessage *message, gpointer unused) {
    uint64_t first, last, count;
    gboolean is_lost = gst_message_has_name(message, "hawser-lost");
    if (is_lost || gst_message_has_name(message, "hawser-late")) {
        gst_structure_get(gst_message_get_structure(message), "first", G_TYPE_UINT64, &first, "last", G_TYPE_UINT64,
                          &last, "count", G_TYPE_UINT64, &count, NULL);
        if (!is_lost) printf("late %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", late_epoch, first, last + 1);
        else if (!gst_structure_has_field(gst_message_get_structure(message), "earlier"))
            printf("lost %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", first, last + 1, count);
        late_epoch = epoch;
    } else if (GST_MESSAGE_TYPE(message) == GST_MESSAGE_ERROR) {
        g_error("%s", gst_structure_to_string(gst_message_get_structure(message)));
    }
    gst_message_unref(message);
    return GST_BUS_DROP;
}

static void on_log(GstDebugCategory *category, GstDebugLevel level, const char *file, const char *function, int line,
                   GObject *object, GstDebugMessage *message, gpointer unused) {
    const char *text = gst_debug_message_get(message), *named = strstr(text, "Epoch(");
    if (!named) return;
    uint64_t value = g_ascii_strtoull(strpbrk(named, "0123456789"), NULL, 10);
    if (g_str_has_prefix(text, "NewEpoch")) {
        printf("epoch %" PRIu64 "\n", epoch = late_epoch = value);
    } else if (g_str_has_prefix(text, "Late")) {
        late_epoch = value;
    } else if (g_str_has_prefix(text, "EpochEnded")) {
        uint64_t next = g_ascii_strtoull(strstr(text, "next: ") + 6, NULL, 10);
        printf("end %" PRIu64 " %" PRIu64 " %d\n", value, next, strstr(text, "clean: true") != NULL);
    }
}

int main(int count, char **arguments) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    gst_init(NULL, NULL);
    if (count != 4 || !gst_plugin_load_file(arguments[2], NULL)) return 1;
    gst_debug_remove_log_function(NULL);
    gst_debug_add_log_function(on_log, NULL, NULL);
    gst_debug_set_threshold_for_name("hawser", GST_LEVEL_INFO);

    GstElement *pipeline = gst_parse_launch(
        g_strdup_printf("hawsersrc name=source socket=%s ! fakesink async=false sync=%s", arguments[1], arguments[3]),
        NULL);
    GstElement *source = gst_bin_get_by_name(GST_BIN(pipeline), "source");
    gst_pad_add_probe(gst_element_get_static_pad(source, "src"), GST_PAD_PROBE_TYPE_BUFFER, on_buffer, NULL, NULL);
    gst_bus_set_sync_handler(gst_element_get_bus(pipeline), on_message, NULL, NULL);
    if (gst_element_set_state(pipeline, GST_STATE_PLAYING) == GST_STATE_CHANGE_FAILURE) return 1;
    for (uint64_t most; scanf("%" SCNu64, &most) == 1; puts("done")) allow(most);
    gst_element_set_state(pipeline, GST_STATE_NULL);
}

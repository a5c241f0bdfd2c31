# XD13. A cut-off host confirms a release on no word

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A host was cut off, and a desk got control of its crane at the standby. The first host confirmed that desk's release in 10 ms, and the crane got 300 more commands in 3 s.

**Cause.** The host took a session that the crane had long left, or an end that it had once heard, for the crane's word.

**Fix.** A host numbers its questions across all cranes, and a release notes the last number. With no word from the desk, it succeeds only when the desk's last crane has answered a later question. If the desk had none, all the host's cranes must, and it must have one.

**Cost.** Such a release takes a round trip, and for a desk with no crane one question to each crane. It fails as `not_connected`, after up to 2 s, while one of those is silent. That holds too for the repeat of a release that has succeeded.

**What remains.** The desk may have got another crane from another host. The answer says `"connected": false`.

**Test.** `a_host_that_is_cut_off_confirms_no_release_on_what_its_crane_has_said_before`. With one crane, the model's judge no longer excuses a release that the desk has not answered.

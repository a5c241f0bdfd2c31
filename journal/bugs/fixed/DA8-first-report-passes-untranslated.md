# DA8. First report passes untranslated

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A player got sender reports with a camera's own SSRC and timestamp.

**Cause.** A translation begins only with the camera's first RTP packet.

**Fix.** The splice leaves out the RTCP of a source that it does not translate.

**Cost.** Such a report counts as handed over, as RTCP does that nothing listens for.

**Test.** `a_player_gets_no_bye_and_no_report_of_a_source_that_it_does_not_know`. It failed before the fix.

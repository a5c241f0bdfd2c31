# CC11. One crane's FEC spoiled the next crane's sources

Status: fixed

Found by the third outside test of clients (a model).

**How it showed.** After a crane with video and FEC under one SSRC, the video of one with two passed untranslated in about half of the changes.

**Cause.** That of VF7: FEC that came first took the video's source.

**Fix.** That of VF7.

**Cost.** The higher type gets a new SSRC at the player. One of its packets may first pass under the old one.

**Test.** `video_keeps_its_source_whether_or_not_each_camera_gives_another_type_the_same_ssrc`. It was not run before the fix.

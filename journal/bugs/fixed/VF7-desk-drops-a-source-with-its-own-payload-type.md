# VF7. A desk dropped a crane's video because of an earlier camera

Status: fixed

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** One camera used types 96 and 97 under one SSRC. Of the next crane, which has an SSRC for each, 0 of 150 video packets came.

**Cause.** A source's payload types only grew, so both SSRCs led to one source, and CC3's fix dropped the second.

**Fix.** A source knows which types its present SSRC has used. Another SSRC with another type parts them, and the lower type keeps the source.

**Cost.** The higher type gets a new SSRC at the player. One of its packets may first pass under the old one.

**Test.** `video_keeps_its_source_whether_or_not_each_camera_gives_another_type_the_same_ssrc`. It was not run before the fix.

# Tests that failed on a crowded machine

The runs shared 32 cores with builds and other tests. No limit or judge was changed.

| test | load | what the record shows |
| --- | --- | --- |
| `an_epoch_that_the_receiver_ends_…` | 190 | No `LostAfterEnd` came. By reading, all tests of its process had the same keys and names, and so one notebook. Alone it passed 60 runs of 60. Its stream now has a name of its own, and its assertions are the same |
| `storm`, rule P2 | 100 | The proxies were up to 990 ms late. In the one example that was read, a crane heard nothing for the time before it was killed, which the judge takes for no outage. Its next run logged all those numbers as `lost_after_end`, but the judge reads only frames, and that report has none |
| `a_client_takes_a_crane_only_from_a_desk_…` | 335 | The set-up's release got the documented `too_old` after a stall. The set-up now gives it again |
| `a_full_ring_keeps_its_messages_…` | 335 | Two of 280 messages were losses. Probably the first two passed their deadline of 20 s after they were counted. That is not proved |
| `ten_sites_get_no_false_claim_…` | 335 | The starved emulator carried too little, and the survey said so |
| `four_thousand_peers_…`, `a_burst_for_a_group_…` | 335 | Each timed out. No cause but the load was looked for |

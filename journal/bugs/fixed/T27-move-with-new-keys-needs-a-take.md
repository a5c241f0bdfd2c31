# T27. The guide leaves out a take after a move with new keys

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** One roll-out moved a crane with a standby to a new host, and gave it new keys, as the guide says for a host that is not trusted. The crane then obeyed nobody.

**Cause.** The fault is the guide's, which was written for a crane with no list. The controller's name and key both change, so it has been removed, and [H4](H4-editing-the-consoles.md) demands that an edit then gives the crane to no other.

**Fix.** The guide has the `take`, and says which files change. The program is unchanged: to give the crane to a console that it has never heard of would bring H4 back.

**Test.** None is new. `an_edited_list_keeps_the_controller_by_its_key_or_its_name_and_gives_the_crane_to_no_other` demands this behaviour.

`hawser fleet` now also warns of such a move: see [T2](T2-fleet-swaps-the-consoles-keys.md#the-attack).

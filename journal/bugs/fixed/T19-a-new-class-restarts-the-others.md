# T19. A new tunnel class restarts every class behind it

Status: fixed

**Who found it.** A black-box test, on real processes.


**How it showed.** A reload put a class in front of three others. All of them ended their epochs, and 230 of 3,000 urgent packets were refused.

**Cause.** A stream's settings had its class's place in the list, and a reload restarts a stream whose settings differ.

**Fix.** They have the class's name. The workers label packets by a hash of it, which means the same in the old table and the new one.

**Test.** `a_class_is_added_and_removed_and_the_others_keep_their_streams`, which failed before the fix.

**Cost.** None that was measured. The new class's own packets are still refused until both ends have it.

## The attack on real processes

By a black-box test, at 68912aa6. In 67 reloads, the classes that did not change lost nothing.

# A soak of an hour

The outside test's recording rig played d816df5f for 3,700 s: seven cranes, two consoles and six relays, all on one core that builds shared for much of the time.

- There were 2,884,931 sends, 38,744 epochs, 2,688 processes, and 11,739 faults and commands.
- No message was wrong, repeated, out of order or silently late, and no descriptor leaked.
- The relays grew by 90 KiB a minute: [Z17](../bugs/open/Z17-memory-may-grow-without-end.md).
- **The checker flagged P73** for four of nine senders, which counted fewer messages as `received` than were delivered, by up to 0.3%. The likely cause is that a message which is named late no longer counts as received. That was not traced.
- The rig stalled 23,076 times, so the shares of misses say nothing.

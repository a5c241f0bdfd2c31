# AES-GCM-SIV, so that a repeated nonce does no harm

[AEGIS in the SIV mode](cipher.md) has since taken the place of AES-GCM-SIV and GMAC, with the same property.

**The problem.** A process that is restored from a snapshot, or cloned, repeats its packet numbers under the same keys. Under AES-GCM that reveals the XOR of two
messages and allows forgery. Nothing in the restored memory shows that it is a copy. [O8](../bugs/limits/O8-raced-first-initial-and-guessed-tags.md) had an expected failure for it.

## The options

Nanoseconds to seal / to open, with 8 bytes of associated data. Each is the best of 200 rounds of 1,000 calls, in two runs, on quiet cores of an AMD EPYC with VAES.
The cores change speed, so plain GCM took up to 275 / 261 for 1,206 bytes.

| bytes | 11 | 70 | 262 | 1,206 | 8,800 |
| --- | --- | --- | --- | --- | --- |
| AES-128-GCM, aws-lc-rs 1.20 (as before) | 135 / 114 | 153 / 128 | 160 / 173 | 185 / 183 | 517 / 515 |
| **AES-128-GCM-SIV, aws-lc-rs** | 123 / 176 | 177 / 214 | 238 / 251 | 475 / 426 | 2,377 / 1,874 |
| AES-128-GCM-SIV, `aes-gcm-siv` 0.12 | 233 / 239 | 246 / 247 | 302 / 293 | 562 / 569 | 2,472 / 2,594 |
| AES-SIV, `aes-siv` 0.8 | 234 / 219 | 331 / 305 | 611 / 591 | 2,014 / 2,004 | 13,212 / 13,319 |
| Deoxys-II, `deoxys` 0.2 | 521 / 525 | 1,569 / 1,561 | 4,764 / 4,771 | 20,259 / 20,502 | 146,533 / 146,410 |
| GCM with a nonce from `getrandom` for each packet | 443 / 90 | 457 / 104 | 469 / 117 | 538 / 181 | 866 / 510 |

**We chose aws-lc's GCM-SIV.** It adds about 0.53 µs to a full message, at both ends together, and about 0.15 µs to a control packet. It adds no byte and no dependency, and nothing at a relay.

A random nonce is 0.18 µs cheaper for a full message, but not as safe: it relies on a hypervisor that tells the kernel of a restore. It also adds 12 bytes to every symbol
and repair, and costs more for short packets. We had guessed that `aes-gcm-siv` would win, since its AES can use VAES and aws-lc's GCM-SIV cannot. It did not.
aws-lc's assembly for GCM-SIV is for x86 only, and **the cost on arm64 has not been measured.**

## The rest

- **Short tags** stay SipHash and GMAC, since a relay computes them for every datagram. A repeated nonce gives GMAC's key away, so they have keys of their own. A forged one can only lose messages.
- **Each secret mixes in new bytes from the kernel.** Before, one seed for each connection decided all its later handshakes. That alone was not enough: a responder drew the seed of its next
  ephemeral key when the last session began. It now draws it when an Initiation needs it, and keeps it for 500 ms, so that copies on several paths still get one answer.
- **No negotiation.** An offer of both ciphers would keep the weak one in the code. This is version 4. With real processes of a4f87b33 as the sender, the receiver or the relays, both sides of each mixed hop
  logged `wrong_version`. The far end, whose own hop matches, logged `no_peer`, which now mentions the release. Keys, secrets and tokens that a4f87b33 wrote work unchanged.

**Tests.** `a_process_that_is_restored_from_a_snapshot_uses_no_nonce_again`, `texts_that_were_sealed_with_one_nonce_do_not_add_up_to_a_forgery` and `two_copies_of_either_end_do_not_make_the_same_session`.

# ZL3. Some issuing authorities in `client_ca` are no longer believed

Status: open

Found by the outside test of the fixes of receipts and services (a model), on real processes.

**How it shows.** One has a critical policy extension, or a SHA-1 signature, and its root is in the file too. All its clients get 403, and `check` is silent. It came with the fix of XF11.

**Cause,** from reading. It is now an intermediate, which webpki parses more strictly than an anchor.

**Fix to try.** Try each intermediate at the load, and keep an unusable one as an anchor once its own chain is checked. No fix has been built.

[Its script](../../../tests/open-bugs/clients/zl3-a-listed-issuing-authority-is-no-longer-believed.py) is expected to fail.

# One stream cannot hurt another

In 0.1.0, one crane with valid keys could stop the other streams of its thread, and so could cranes that merely died.
[`docs/runtime.md`](../docs/runtime.md#isolation) has the rules that now prevent it.

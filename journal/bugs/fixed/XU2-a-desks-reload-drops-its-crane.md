# XU2. A desk's reload drops its crane, although no port has moved

Status: fixed

Found by the outside test of a shift (a model).

**How it showed.** A desk reloaded a stream's `silent_after` or `deadline`, and had no crane afterwards. In 17283166 its log blamed the host.

**Cause.** A port closes with its last stream, and any port that closed took the crane away. With two hosts, one host's stream sometimes kept the port open. A direct drive then went on with the old deadline.

**Fix.** A port that the new file has at the same address opens anew, and the desk keeps its crane and the port's count. A direct drive restarts that one stream. A desk whose reload ends the connection to its crane's host logs `reloaded`.

**Cost.** The stream has a gap of one or two round trips. What it cuts off is numbered or refused.

**Tests.** `api::edits`, and `a_desk_whose_reloads_open_its_port_anew_gets_a_number_for_each_message`.
`accounts::desks` expected a desk's new deadline to end its control, against the manual. It now demands that control stays, with every number.

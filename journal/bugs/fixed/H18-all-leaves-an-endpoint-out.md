# H18. `release --all` succeeds, and has left an endpoint's cranes out

Status: fixed

**How it showed.** By reading, and then on real processes. A machine had two endpoints, and one hung up on the command. An endpoint does so with 16 commands under way, or with no descriptor or thread left. The command succeeded, and said nothing of that one. `take --all` did the same.

**Cause.** Any error counted as an empty list of cranes. Only a process that kept silent was named.

**Fix.** Only a relay, a stranger and a process that has ended have no cranes. After any other error the command says that the process does not answer, and fails.

**Test.** `a_command_for_all_cranes_fails_if_an_endpoint_hangs_up_on_it`, which fails with the old program. A bare socket stands for the endpoint.

**Cost.** None.

## The attack

By reading only: just a refused connection, a missing socket and a 404 count as "no cranes". No fault was found.
